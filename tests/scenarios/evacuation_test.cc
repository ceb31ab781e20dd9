// Checks that a stopping node hands over its work without delaying a snapshot, and never waits in vain.
#include <numeric>
#include <stop_token>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::evacuation_test {
namespace {

class EvacuationTest : public ClusterFixture {
 protected:
  // Shards are copied over many epochs, as in a large cluster.
  EvacuationTest() {
    scenario_.background_job_delay = 100ms;
    scenario_.tuning.min_replan_count = 16;
  }

  void SetUp() override {
    ClusterFixture::SetUp();
    initial_probe_counts_ = GetProbeCounts();
  }

  uint64_t CountNewProbes(const std::string& name) {
    return GetProbeCounts()[name] - initial_probe_counts_[name];
  }

  // Acts as SIGTERM does.
  void StartStop(size_t machine, Duration timeout = 5min) {
    ++stopping_count_;
    SpawnTask(cluster_->GetClient(), [this, machine, timeout]() -> Task<> {
      const auto stop_node = [this, timeout](Node& node) -> Task<bool> {
        co_await node.EvacuateNode(timeout, second_signal_.get_token());
        co_await node.StopGracefully();
        co_return true;
      };
      co_await cluster_->CallNode<bool>(machine, stop_node, 10min);
      cluster_->KillProcess(machine);
      --stopping_count_;
    });
    cluster_->GetClient().ResumeProcess();
  }

  double MeasureStopSeconds() {
    return MeasureTimeUntil([&] { return stopping_count_ == 0; }) / 1.0s;
  }

  void WaitUntilStopping(size_t observer, size_t machine) {
    ASSERT_LT(MeasureTimeUntil([&] { return GetNodeState(observer, machine) == "stopping"; }), 5s);
  }

  void DelayShardLoads(Duration delay) {
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetConditions(machine).background_job_delay = delay;
  }

  // Writes, publishes and looks up through `machine` until `is_done`. Nothing may fail or wait for a timeout.
  void RunLoadUntil(size_t machine, const std::function<bool()>& is_done) {
    LookupRequest request{.user_ids = std::vector<uint64_t>(1000)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 0);
    const auto look_up_all_shards = [&](Node& node, Callback<LookupReply> callback) {
      node.StartLookup(request, std::move(callback));
    };
    const auto run_load = [&] {
      const Duration start_time = scheduler_.GetTime();
      EXPECT_EQ(DescribeResult(WriteRows(machine)), "OK");
      EXPECT_EQ(DescribeResult(TakeSnapshot(machine)), "OK");
      EXPECT_EQ(DescribeResult(RunCall(cluster_->CallWithCallback<LookupReply>(machine, look_up_all_shards))),
                "OK");
      EXPECT_LT((scheduler_.GetTime() - start_time) / 1.0s, 0.5);
      return is_done();
    };
    ASSERT_LT(MeasureTimeUntil(run_load), 2min);
  }

  bool IsReady(size_t machine) {
    const auto get_readiness = [](Node& node) { return node.GetReadiness(); };
    return RunCall(cluster_->CallNode<Readiness>(machine, get_readiness)).GetValue().is_ready;
  }

  std::map<std::string, uint64_t, std::less<>> initial_probe_counts_;
  std::stop_source second_signal_;
  size_t stopping_count_ = 0;
};

TEST_P(EvacuationTest, RollingRestartRebuildsNothingAndKeepsEveryBackup) {
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    const size_t observer = (machine + 1) % kNodeCount;
    StartStop(machine);
    RunLoadUntil(observer, [&] { return stopping_count_ == 0; });
    const pb::ClusterStatus status = GetStatus(observer).GetValue();
    EXPECT_EQ(status.missing_backup_count(), 0);
    EXPECT_THAT(status.problems(), testing::ElementsAre(simulation::GetNodeName(machine) + " is down"));
    cluster_->StartProcess(machine);
    RunLoadUntil(observer, [&] { return IsReady(machine); });
    EXPECT_GT(GetStatus(observer).GetValue().nodes(static_cast<int>(machine)).primary_shard_count(), 0);
  }
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), kNodeCount);
  EXPECT_EQ(CountNewProbes("lost_owner_replaced"), 0);
  EXPECT_EQ(CountNewProbes("lease_awaited"), 0);
}

// The load goes through the draining node, which answers without a lease before it leaves.
TEST_P(EvacuationTest, DrainDelaysNoSnapshot) {
  const size_t machine = GetPeer(0);
  pb::AdminRequest request;
  request.set_drain_node(simulation::GetNodeName(machine));
  ASSERT_TRUE(RunCall(cluster_->CallNode<bool>(machine, [request](Node& node) -> Task<bool> {
                co_await node.RunAdminAction(request);
                co_return true;
              })).IsOk());
  RunLoadUntil(machine, [&] {
    const uint64_t snapshot = TakeSnapshot(coordinator_).GetValue().snapshot();
    EXPECT_EQ(LookUpUsers(machine).GetValue().snapshot, snapshot);
    return GetStatus(coordinator_).GetValue().drained_nodes_size() == 1;
  });
  RunLoadUntil(coordinator_, [] { return true; });
  EXPECT_EQ(CountNewProbes("lease_awaited"), 0);
}

TEST_P(EvacuationTest, StoppingNodeServesButIsNotReady) {
  DelayShardLoads(1h);
  StartStop(GetPeer(0));
  WaitUntilStopping(coordinator_, GetPeer(0));
  EXPECT_FALSE(IsReady(GetPeer(0)));
  const Duration end_time = scheduler_.GetTime() + 5s;
  RunLoadUntil(GetPeer(0), [&] { return scheduler_.GetTime() > end_time; });
  EXPECT_EQ(stopping_count_, 1);
}

TEST_P(EvacuationTest, EvacuatesTwoNodesAtOnce) {
  StartStop(coordinator_);
  StartStop(GetPeer(0));
  RunLoadUntil(GetPeer(1), [&] { return stopping_count_ == 0; });
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), 2);
  EXPECT_EQ(CountNewProbes("lost_owner_replaced"), 0);
}

TEST_P(EvacuationTest, LeavesALiveCopyOfEverySegment) {
  cluster_->AddMachine();
  cluster_->AddMachine();
  for (const size_t machine : {kNodeCount, kNodeCount + 1})
    ASSERT_LT(MeasureTimeUntil([&] { return IsReady(machine); }), 2min);
  // A writer draws two of its successors, so the test stops the three holders of a new write's segment.
  const simulation::Disk::Image old_files = cluster_->GetDisk(0).GetImage();
  ASSERT_TRUE(WriteRows(0).IsOk());
  std::string segment_name;
  for (const auto& [name, contents] : cluster_->GetDisk(0).GetImage()) {
    if (name.ends_with(".segment") && !old_files.contains(name)) segment_name = name;
  }
  size_t observer = 0;
  for (const size_t machine : cluster_->GetMachines()) {
    if (cluster_->GetDisk(machine).GetImage().contains(segment_name)) {
      StartStop(machine);
    } else {
      observer = machine;
    }
  }
  EXPECT_LT(MeasureStopSeconds(), 60);
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), 3);
  AdvanceTime(2s);
  EXPECT_EQ(GetStatus(observer).GetValue().unavailable_segment_count(), 0);
  EXPECT_GT(CountNewProbes("segment_evacuated"), 0);
}

TEST_P(EvacuationTest, StopOfAMajorityOrOfAllNodesWaitsForNothing) {
  for (const size_t count : {size_t{3}, kNodeCount}) {
    DelayShardLoads(1h);
    for (size_t machine = 0; machine < count; ++machine) {
      AdvanceTime(scheduler_.GetRandom().DrawOneOf<Duration>({1us, 3ms, 400ms}));
      StartStop(machine);
    }
    EXPECT_LT(MeasureStopSeconds(), 3.5);
    DelayShardLoads(0s);
    StartAllNodes();
    EXPECT_LT(MeasureVisibilitySeconds(0), 30);
    MeasureTimeUntil([&] {
      return std::ranges::all_of(cluster_->GetMachines(), [&](size_t machine) { return IsReady(machine); });
    });
  }
}

TEST_P(EvacuationTest, SkipsTheEvacuationWithoutTheCapacity) {
  const auto set_disk_limits = [&](uint64_t limit_bytes) {
    for (size_t machine = 0; machine < kNodeCount; ++machine) {
      cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
      cluster_->GetDisk(machine).GetConditions().limit_bytes = limit_bytes;
    }
    AdvanceTime(2s);
  };
  set_disk_limits(1'000'000'000);
  set_disk_limits(static_cast<uint64_t>(1e9 * GetStatus(0).GetValue().disk_capacity_used() / 0.9));
  ASSERT_LT(GetStatus(0).GetValue().disk_capacity_used(), 1);
  DelayShardLoads(1h);
  // The capacity allows for the loss of one node, but not of two.
  StartStop(GetPeer(0));
  AdvanceTime(5s);
  ASSERT_EQ(stopping_count_, 1);
  StartStop(GetPeer(1));
  EXPECT_LT(MeasureStopSeconds(), 0.5);
}

TEST_P(EvacuationTest, EndsAtTheTimeout) {
  DelayShardLoads(1h);
  StartStop(GetPeer(0), 20s);
  EXPECT_NEAR(MeasureStopSeconds(), 20, 0.5);
  DelayShardLoads(0s);
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 1);
}

TEST_P(EvacuationTest, EndsOnASecondSignal) {
  DelayShardLoads(1h);
  StartStop(GetPeer(0));
  AdvanceTime(20s);
  ASSERT_EQ(stopping_count_, 1);
  cluster_->GetProcess(GetPeer(0)).PostCallback([&] { second_signal_.request_stop(); });
  EXPECT_LT(MeasureStopSeconds(), 0.1);
}

TEST_P(EvacuationTest, EndsInAMetadataOutage) {
  DelayShardLoads(1h);
  StartStop(GetPeer(0));
  WaitUntilStopping(coordinator_, GetPeer(0));
  cluster_->GetMetadata().GetConditions().outage_count = 1;
  EXPECT_LT(MeasureStopSeconds(), 15);
}

TEST_P(EvacuationTest, ContinuesAfterTheLossOfAnotherNode) {
  StartStop(GetPeer(0));
  WaitUntilStopping(coordinator_, GetPeer(0));
  cluster_->KillProcess(GetParam() % 2 == 0 ? coordinator_ : GetPeer(1));
  EXPECT_LT(MeasureStopSeconds(), 60);
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), 1);
  EXPECT_EQ(DescribeResult(LookUpUsers(GetPeer(2))), "OK");
}

TEST_P(EvacuationTest, StartsDuringAnElection) {
  cluster_->KillProcess(coordinator_);
  AdvanceTime(1s);
  StartStop(GetPeer(0));
  EXPECT_LT(MeasureStopSeconds(), 60);
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), 1);
}

TEST_P(EvacuationTest, NodeThatIsKilledMeanwhileReturnsWithItsShare) {
  StartStop(GetPeer(0));
  WaitUntilStopping(coordinator_, GetPeer(0));
  AdvanceTime(scheduler_.GetRandom().DrawDuration(1ms, 300ms));
  cluster_->KillProcess(GetPeer(0));
  MeasureStopSeconds();
  cluster_->StartProcess(GetPeer(0));
  ASSERT_LT(MeasureTimeUntil([&] { return IsReady(GetPeer(0)); }), 2min);
  const pb::NodeStatus node = GetStatus(coordinator_).GetValue().nodes(static_cast<int>(GetPeer(0)));
  EXPECT_EQ(node.state(), "live");
  EXPECT_GT(node.primary_shard_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EvacuationTest, testing::Range(0, 4));

// With one shard, most nodes own no rows, and wait only for their segments.
class SlowRepairEvacuationTest : public EvacuationTest {
 protected:
  SlowRepairEvacuationTest() {
    scenario_.config.failure_timeout = 15s;
    shard_count_ = 1;
  }
};

TEST_P(SlowRepairEvacuationTest, NewCoordinatorLeavesALiveCopyOfEverySegment) {
  constexpr size_t kObserver = kNodeCount + 3;
  for (size_t machine = kNodeCount; machine <= kObserver; ++machine) cluster_->AddMachine();
  for (size_t machine = kNodeCount; machine <= kObserver; ++machine)
    ASSERT_LT(MeasureTimeUntil([&] { return IsReady(machine); }), 2min);
  // A writer stores a segment on its own disk and on those of its successors.
  const size_t first_machine = coordinator_ == 0 || coordinator_ == 1 ? 2 : coordinator_ == 2 ? 3 : 0;
  ASSERT_EQ(DescribeResult(WriteRows(first_machine)), "OK");
  const auto set_disks_full = [&](bool is_full) {
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetDisk(machine).GetConditions().is_full = is_full;
  };
  // No segment can be copied until the coordinator has changed.
  set_disks_full(true);
  for (size_t machine = first_machine; machine < first_machine + 3; ++machine) StartStop(machine);
  AdvanceTime(2s);
  StartStop(coordinator_);
  AdvanceTime(2s);
  set_disks_full(false);
  EXPECT_LT(MeasureStopSeconds(), 120);
  AdvanceTime(30s);
  EXPECT_EQ(GetStatus(kObserver).GetValue().unavailable_segment_count(), 0);
  EXPECT_EQ(CountNewProbes("evacuated_node_left"), 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowRepairEvacuationTest, testing::Range(0, 12));

}  // namespace
}  // namespace snapknn::node::evacuation_test
