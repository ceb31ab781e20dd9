// Moves the readers between three simulated clusters. The tools are killed, suspended and run concurrently,
// their steps arrive twice and late, an operator sets the reads, and nodes fail.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "protocol/read_setting.h"
#include "protocol/records.h"
#include "simulation/cluster.h"
#include "simulation/task_group.h"

namespace snapknn::node::switch_test {
namespace {

using testing::HasSubstr;
using Step = pb::SwitchStep;

constexpr size_t kClusterCount = 3;
constexpr size_t kNodeCount = 3;
// BEGIN, PREPARE, PAUSE, COMMIT, ACTIVATE and REDIRECT.
constexpr size_t kStepCount = 6;

struct ToolFaults {
  size_t killed_step_index = kStepCount;  // The tool ends before this step.
  double delay_probability = 0;           // Of a suspension before a step, and of its late repetition.
};

class SwitchTest : public testing::TestWithParam<int> {
 protected:
  // Afterwards each cluster has had the readers, so no operator may turn a second one on.
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1}, .k = 2, .node_count = kNodeCount, .snapshot_interval = 1s};
    scenario_.config.shard_count = kNodeCount;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.failure_domain_count = kNodeCount;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    scenario_.has_read_fences = true;
    for (size_t index = 0; index < kClusterCount; ++index)
      clusters_.emplace_back(scheduler_, scenario_)
          .SetSwitchProbe(std::bind_front(&SwitchTest::ProbeSource, this));
    tasks_.emplace(GetRuntime(), random_);
    RunTask([this]() -> Task<> {
      co_await SleepFor(GetRuntime(), 3s);
      co_await RunTool(0, 1, {});
      co_await RunTool(1, 2, {});
    });
    ASSERT_THAT(ListServingClusters(), testing::ElementsAre(2));
  }

  simulation::Process& GetRuntime() { return clusters_[0].GetClient(); }
  pb::Head ReadHead(size_t index) {
    return ParseMessage<pb::Head>(clusters_[index].GetMetadata().GetNewestHead());
  }

  std::vector<size_t> ListServingClusters() {
    std::vector<size_t> indices;
    for (size_t index = 0; index < kClusterCount; ++index) {
      if (!IsFenced(ReadHead(index).reads())) indices.push_back(index);
    }
    return indices;
  }

  void RunTask(const std::function<Task<>()>& task) {
    bool is_finished = false;
    SpawnTask(GetRuntime(), [&]() -> Task<> {
      co_await task();
      is_finished = true;
    });
    clusters_[0].GetClient().ResumeProcess();
    while (!is_finished) scheduler_.RunNextEvent();
  }

  // Each cluster has its own client process.
  template <typename T>
  Task<T> RunOnClient(size_t index, std::function<Task<simulation::Reply<T>>(simulation::Cluster&)> call) {
    co_return co_await AwaitCallback<T>(GetRuntime(), [&](const Callback<T>& callback) {
      clusters_[index].GetClient().PostCallback([this, index, call, callback] {
        SpawnTask(clusters_[index].GetClient(), [this, index, call, callback]() -> Task<> {
          const Result<T> result = (co_await call(clusters_[index])).result;
          GetRuntime().PostCallback([callback, result] { callback(result); });
        });
      });
    });
  }

  // Retries as the tool's client does.
  template <typename T>
  Task<T> CallCluster(size_t index, std::function<Task<T>(Node&)> function) {
    const auto call = [function](simulation::Cluster& cluster) {
      return cluster.CallNode<T>(cluster.DrawMachine(), function);
    };
    for (const Duration deadline = scheduler_.GetTime() + 20s;;) {
      Result<T> result = co_await CatchError(RunOnClient<T>(index, call));
      const ErrorCode code = result.IsOk() ? ErrorCode::kInvalid : result.GetError().GetCode();
      if ((code != ErrorCode::kTryAgain && code != ErrorCode::kUnreachable) ||
          scheduler_.GetTime() > deadline)
        co_return std::move(result.GetValue());
      co_await SleepFor(GetRuntime(), 100ms);
    }
  }

  Task<> RunAction(size_t index, pb::AdminRequest request) {
    const auto run_action = [request](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    };
    co_await CallCluster<bool>(index, run_action);
  }

  Task<pb::ClusterStatus> GetStatus(size_t index) {
    return CallCluster<pb::ClusterStatus>(index, [](Node& node) { return node.GetCoordinatorStatus(); });
  }

  // Returns the error message, or "OK".
  Task<std::string> SetReads(size_t index, std::string setting) {
    pb::AdminRequest request;
    *request.mutable_reads() = ParseReadSetting(setting);
    const std::optional<Error> error = co_await CatchError(RunAction(index, request));
    co_return error ? error->what() : "OK";
  }

  Task<SwitchOutcome> ProbeSource(Runtime& runtime, pb::SwitchSource source) {
    co_await SleepFor(runtime, random_.DrawDuration(1ms, 300ms));
    simulation::Cluster& cluster = clusters_[std::stoi(source.endpoints(0))];
    const size_t machine = cluster.DrawMachine();
    if (!are_clusters_connected_ || !cluster.IsRunning(machine))
      throw Error(ErrorCode::kUnreachable, "the source does not answer");
    const Node& node = cluster.GetNode(machine);
    const SwitchOutcome outcome = GetSwitchOutcome(source, node.GetClusterId(), node.GetReadSetting());
    co_await SleepFor(runtime, random_.DrawDuration(1ms, 300ms));
    co_return outcome;
  }

  Task<uint64_t> PublishSnapshotAbove(size_t index, uint64_t snapshot) {
    pb::AdminRequest request;
    request.mutable_advance()->set_snapshot(snapshot + 1);
    co_await RunAction(index, request);
    const auto take_snapshot = [](Node& node) {
      pb::SnapshotRequest snapshot_request;
      snapshot_request.set_timeout_ms(5000);
      return node.TakeSnapshot(snapshot_request, {});
    };
    co_return (co_await CallCluster<pb::SnapshotRecord>(index, take_snapshot)).snapshot();
  }

  // Sends the steps of `snapknn switch`, but checks nothing itself and never cleans up.
  Task<> SendSteps(size_t source, size_t target, ToolFaults faults) {
    const pb::ClusterStatus source_status = co_await GetStatus(source);
    const pb::ClusterStatus target_status = co_await GetStatus(target);
    pb::AdminRequest request;
    Step& step = *request.mutable_switch_step();
    step.set_switch_id(fmt::format("switch-{}", ++tool_count_));
    step.set_target_cluster_id(target_status.cluster_id());
    step.set_pause_number(1);
    step.set_pause_limit_ms(500);
    step.add_destinations(fmt::format("cluster-{}:7001", target));
    step.mutable_source()->set_cluster_id(source_status.cluster_id());
    step.mutable_source()->set_change_count(source_status.switch_state().change_count() + 1);
    step.mutable_source()->add_endpoints(std::to_string(source));
    *step.mutable_source()->mutable_received_release_ids() =
        source_status.switch_state().received_release_ids();
    const std::array<Step::Action, kStepCount> actions{Step::BEGIN,  Step::PREPARE,  Step::PAUSE,
                                                       Step::COMMIT, Step::ACTIVATE, Step::REDIRECT};
    for (const Step::Action action : std::span(actions).first(faults.killed_step_index)) {
      const size_t index = action == Step::PREPARE || action == Step::ACTIVATE ? target : source;
      step.set_action(action);
      step.set_expected_change_count(
          (index == source ? source_status : target_status).switch_state().change_count());
      if (action == Step::COMMIT) {
        // The source must refuse a target that has not caught up.
        const bool skips_catch_up = random_.DrawBool(faults.delay_probability);
        const uint64_t snapshot = (co_await GetStatus(source)).snapshot().snapshot();
        step.set_target_snapshot(co_await PublishSnapshotAbove(target, skips_catch_up ? 0 : snapshot + 100));
      }
      if (random_.DrawBool(faults.delay_probability))
        co_await SleepFor(GetRuntime(), random_.DrawDuration(100ms, 10s));
      if (random_.DrawBool(faults.delay_probability)) {
        tasks_->StartTask([this, index, request]() -> Task<> {
          co_await SleepFor(GetRuntime(), random_.DrawDuration(500ms, 15s));
          co_await CatchError(RunAction(index, request));
        });
      }
      co_await RunAction(index, request);
    }
  }

  // Returns the error message, or "OK".
  Task<std::string> RunTool(size_t source, size_t target, ToolFaults faults) {
    const std::optional<Error> error = co_await CatchError(SendSteps(source, target, faults));
    co_return error ? error->what() : "OK";
  }

  // A reader may still send its lookups to any of the clusters. Returns whether this one answers.
  Task<bool> CheckLookup(size_t index) {
    const uint64_t min_snapshot = newest_snapshot_;
    const auto look_up = [](simulation::Cluster& cluster) {
      return cluster.CallWithCallback<LookupReply>(
          cluster.DrawMachine(),
          [](Node& node, Callback<LookupReply> callback) { node.StartLookup({}, std::move(callback)); });
    };
    Result<LookupReply> reply = co_await CatchError(RunOnClient<LookupReply>(index, look_up));
    EXPECT_LE(ListServingClusters().size(), 1);
    if (!reply.IsOk()) co_return false;
    EXPECT_GE(reply.GetValue().snapshot, min_snapshot) << "cluster " << index;
    newest_snapshot_ = std::max(newest_snapshot_, reply.GetValue().snapshot);
    co_return true;
  }

  // Returns the cluster that answers once no switch is left, which must be within `timeout`.
  Task<size_t> WaitForReads(Duration timeout) {
    for (const Duration deadline = scheduler_.GetTime() + timeout; scheduler_.GetTime() < deadline;) {
      size_t idle_count = 0;
      std::optional<size_t> serving_index;
      for (size_t index = 0; index < kClusterCount; ++index) {
        idle_count += ReadHead(index).switch_state().running().phase() == pb::SwitchState::IDLE;
        if (co_await CheckLookup(index)) serving_index = index;
      }
      if (serving_index && idle_count == kClusterCount) co_return *serving_index;
      co_await SleepFor(GetRuntime(), 100ms);
    }
    ADD_FAILURE() << "no cluster answers, or a switch remains";
    co_return 0;
  }

  Task<> RestartNode(size_t index) {
    simulation::Cluster& cluster = clusters_[index];
    size_t machine = 0;
    while (simulation::GetNodeName(machine) != ReadHead(index).coordinator_name()) ++machine;
    if (random_.DrawBool()) machine = cluster.DrawMachine();
    scheduler_.ScheduleEvent(0s, [&cluster, machine] { cluster.KillProcess(machine); });
    scheduler_.ScheduleEvent(5s, [&cluster, machine] { cluster.StartProcess(machine); });
    co_await SleepFor(GetRuntime(), 6s);
  }

  void StartAfterRandomDelay(std::function<Task<>()> task) {
    tasks_->StartTask([this, task = std::move(task)]() -> Task<> {
      co_await SleepFor(GetRuntime(), random_.DrawDuration(1ms, 2s));
      co_await task();
    });
  }

  // Returns the cluster that serves afterwards.
  Task<size_t> RunRandomRound(size_t serving_index) {
    simulation::TaskGroup readers(GetRuntime(), random_);
    readers.StartPeriodicTask(30ms,
                              [this]() -> Task<> { co_await CheckLookup(random_.DrawIndex(kClusterCount)); });
    for (int count = 0; count < 3; ++count) {
      const size_t source = count == 0 ? serving_index : random_.DrawIndex(kClusterCount);
      const size_t target = (source + 1 + random_.DrawIndex(kClusterCount - 1)) % kClusterCount;
      const ToolFaults faults{std::min(kStepCount, 1 + random_.DrawIndex(2 * kStepCount)), 0.15};
      StartAfterRandomDelay([=, this]() -> Task<> { co_await RunTool(source, target, faults); });
    }
    const bool turns_reads_off = random_.DrawBool(0.2);
    for (size_t count = random_.DrawIndex(4); count > 0; --count) {
      const std::string setting = turns_reads_off && random_.DrawBool() ? "OFF" : "ON";
      StartAfterRandomDelay(
          [=, this]() -> Task<> { co_await SetReads(random_.DrawIndex(kClusterCount), setting); });
    }
    if (random_.DrawBool(0.3))
      StartAfterRandomDelay([this] { return RestartNode(random_.DrawIndex(kClusterCount)); });
    co_await tasks_->StopTasks();
    for (size_t index = 0; turns_reads_off && index < kClusterCount; ++index) co_await SetReads(index, "ON");
    serving_index = co_await WaitForReads(30s);
    co_await readers.StopTasks();
    co_return serving_index;
  }

  simulation::Scheduler scheduler_{static_cast<uint64_t>(GetParam())};
  simulation::Random& random_ = scheduler_.GetRandom();
  simulation::Scenario scenario_{};
  std::deque<simulation::Cluster> clusters_;
  std::optional<simulation::TaskGroup> tasks_;
  bool are_clusters_connected_ = true;
  size_t tool_count_ = 0;
  uint64_t newest_snapshot_ = 0;
};

TEST_P(SwitchTest, OneClusterAnswersSoonAfterAKillAtEveryStep) {
  RunTask([this]() -> Task<> {
    size_t source = 2;
    for (size_t step_count = 1; step_count <= kStepCount; ++step_count) {
      const size_t target = (source + 1 + GetParam() % 2) % kClusterCount;
      EXPECT_EQ(co_await RunTool(source, target, {.killed_step_index = step_count}), "OK");
      const size_t expected_index = step_count >= 4 ? target : source;
      source = co_await WaitForReads(8s);
      EXPECT_EQ(source, expected_index);
    }
  });
}

TEST_P(SwitchTest, ClustersThatReleasedTheirReadersRefuseToServe) {
  RunTask([this]() -> Task<> {
    EXPECT_THAT(co_await RunTool(0, 1, {}), HasSubstr("no longer has the readers"));
    EXPECT_EQ(co_await SetReads(1, "OFF"), "OK");
    EXPECT_THAT(co_await RunTool(1, 0, {}), HasSubstr("no longer has the readers"));
    EXPECT_THAT(co_await SetReads(1, "ON"), HasSubstr("would see snapshot numbers fall"));
    EXPECT_EQ(co_await RunTool(2, 0, {}), "OK");
    EXPECT_EQ(co_await WaitForReads(1s), 0);
  });
}

TEST_P(SwitchTest, RenewalsDoNotDelayTheRedirectionAfterTheCommit) {
  RunTask([this]() -> Task<> {
    EXPECT_EQ(co_await RunTool(2, 0, {.killed_step_index = 4}), "OK");
    pb::AdminRequest renewal;
    renewal.mutable_switch_step()->set_switch_id(ReadHead(2).reads().release_id());
    for (const Duration deadline = scheduler_.GetTime() + 6s; scheduler_.GetTime() < deadline;) {
      co_await CatchError(RunAction(2, renewal));
      co_await SleepFor(GetRuntime(), 250ms);
    }
    EXPECT_EQ(ReadHead(2).reads().mode(), pb::ReadSetting::MOVED);
    EXPECT_THAT(ListServingClusters(), testing::ElementsAre(0));
  });
}

TEST_P(SwitchTest, ATargetThatCannotReachItsSourceReportsAProblem) {
  RunTask([this]() -> Task<> {
    are_clusters_connected_ = false;
    EXPECT_EQ(co_await RunTool(2, 0, {.killed_step_index = 4}), "OK");
    co_await SleepFor(GetRuntime(), 11s);
    EXPECT_THAT(ListServingClusters(), testing::IsEmpty());
    const pb::ClusterStatus status = co_await GetStatus(0);
    EXPECT_TRUE(status.switch_state().is_blocked());
    EXPECT_THAT(status.problems(), testing::Contains(HasSubstr("the source does not answer")));
    are_clusters_connected_ = true;
    EXPECT_EQ(co_await WaitForReads(3s), 0);
    EXPECT_THAT((co_await GetStatus(0)).problems(), testing::IsEmpty());
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, SwitchTest, testing::Range(0, 2));

using RandomSwitchTest = SwitchTest;

TEST_P(RandomSwitchTest, AtMostOneClusterServesAndNoNumberFalls) {
  RunTask([this]() -> Task<> {
    size_t serving_index = 2;
    size_t move_count = 0;
    // A seed whose switches all fail would check little.
    for (int round = 0; (round < 8 || move_count < 2) && !HasFailure(); ++round) {
      const size_t previous_index = std::exchange(serving_index, co_await RunRandomRound(serving_index));
      move_count += serving_index != previous_index;
      EXPECT_LT(round, 100);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSwitchTest, testing::Range(0, 20));

}  // namespace
}  // namespace snapknn::node::switch_test
