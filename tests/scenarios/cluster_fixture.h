// Runs whole nodes on simulated machines, for tests that script one fault. Time is simulated, so the
// durations that they check do not depend on the load of the real machine.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/cluster.h"

namespace snapknn::node {

// The test's parameter is the seed.
class ClusterFixture : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kNodeCount = 5;

  void StartCluster() {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1},
                        .k = 2,
                        .window = 7 * 24h,
                        .node_count = kNodeCount,
                        .snapshot_interval = 0s};
    scenario_.config.erase_timeout = erase_timeout_;
    scenario_.config.shard_count = shard_count_;
    scenario_.config.shard_hash = shard_hash_;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.failure_domain_count = kNodeCount;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
  }

  // Creates the cluster with a few users and items, and publishes them.
  void SetUp() override {
    StartCluster();
    AdvanceTime(2s);
    for (size_t index = 0; index < 8 * kNodeCount; ++index) ASSERT_TRUE(WriteRows(index % kNodeCount).IsOk());
    ASSERT_TRUE(TakeSnapshot(0).IsOk());
    AdvanceTime(scheduler_.GetRandom().DrawDuration(1s, 2s));
    const std::string name = GetStatus(0).GetValue().coordinator();
    while (simulation::GetNodeName(coordinator_) != name) ++coordinator_;
  }

  // A node repeats a transfer whose rows differ from the primary's, which would hide the bug behind it.
  void TearDown() override { EXPECT_EQ(GetProbeCounts()["transfer_mismatch"], expected_mismatch_count_); }

  // Returns a machine other than the first coordinator.
  size_t GetPeer(size_t index) const { return (coordinator_ + 1 + index) % kNodeCount; }

  template <typename T>
  Result<T> RunCall(Task<simulation::Reply<T>> call) {
    std::optional<Result<T>> result;
    SpawnTask(cluster_->GetClient(), [&]() -> Task<> { result = (co_await std::move(call)).result; });
    cluster_->GetClient().ResumeProcess();
    while (!result) scheduler_.RunNextEvent();
    return *std::move(result);
  }

  void AdvanceTime(Duration duration) {
    bool has_passed = false;
    scheduler_.ScheduleEvent(duration, [&] { has_passed = true; });
    while (!has_passed) scheduler_.RunNextEvent();
  }

  // Repeats `attempt` until it succeeds or two minutes have passed, and returns the time taken.
  Duration MeasureTimeUntil(const std::function<bool()>& attempt) {
    const Duration start_time = scheduler_.GetTime();
    while (!attempt() && scheduler_.GetTime() - start_time < 2min) AdvanceTime(10ms);
    return scheduler_.GetTime() - start_time;
  }

  // Returns the seconds from the first attempt of a write until a snapshot contains it.
  double MeasureVisibilitySeconds(size_t machine) {
    return MeasureTimeUntil([&] { return WriteRows(machine).IsOk() && TakeSnapshot(machine).IsOk(); }) / 1.0s;
  }

  // Writes one new user and one new item.
  Result<uint64_t> WriteRows(size_t machine) { return RunCall(StartWrite(machine)); }

  Task<simulation::Reply<uint64_t>> StartWrite(size_t machine) {
    pb::WriteRequest request;
    AppendValue(*request.mutable_item_ids(), ++last_id_);
    AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    return SendWrite(machine, request);
  }

  Task<simulation::Reply<uint64_t>> SendWrite(size_t machine, const pb::WriteRequest& request) {
    return cluster_->CallWithCallback<uint64_t>(machine, [request](Node& node, Callback<uint64_t> callback) {
      node.StartWrite(request, std::move(callback));
    });
  }

  Result<pb::SnapshotRecord> TakeSnapshot(size_t machine) {
    pb::SnapshotRequest request;
    request.set_timeout_ms(12'000);
    return RunCall(cluster_->CallNode<pb::SnapshotRecord>(
        machine, [request](Node& node) { return node.TakeSnapshot(request, {}); }));
  }

  Result<LookupReply> LookUpUsers(size_t machine) {
    return RunCall(
        cluster_->CallWithCallback<LookupReply>(machine, [](Node& node, Callback<LookupReply> callback) {
          node.StartLookup({.user_ids = {1, 2, 3, 4, 5, 6, 7, 8}}, std::move(callback));
        }));
  }

  Result<pb::ClusterStatus> GetStatus(size_t machine) {
    return RunCall(
        cluster_->CallNode<pb::ClusterStatus>(machine, [](Node& node) { return node.GetStatus(); }));
  }

  pb::RoutingTable GetRoutingTable(size_t machine) {
    const auto get_table = [](Node& node) -> Task<pb::RoutingTable> { co_return node.GetRoutingTable(); };
    return RunCall(cluster_->CallNode<pb::RoutingTable>(machine, get_table)).GetValue();
  }

  // Returns the state of `machine` in the status that `observer` gives, or an empty string.
  std::string GetNodeState(size_t observer, size_t machine) {
    Result<pb::ClusterStatus> status = GetStatus(observer);
    return status.IsOk() ? status.GetValue().nodes().at(static_cast<int>(machine)).state() : "";
  }

  void KillAllNodes() {
    for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->KillProcess(machine);
  }

  void StartAllNodes() {
    for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->StartProcess(machine);
  }

  // Returns the error as a client would read it, or "OK".
  template <typename T>
  static std::string DescribeResult(const Result<T>& result) {
    return result.IsOk() ? "OK"
                         : fmt::format("{} {}", GetErrorCodeName(result.GetError().GetCode()),
                                       result.GetError().what());
  }

  simulation::Scheduler scheduler_{static_cast<uint64_t>(GetParam())};
  simulation::Scenario scenario_{};
  std::optional<simulation::Cluster> cluster_;
  std::chrono::milliseconds erase_timeout_ = ClusterConfig().erase_timeout;
  uint32_t shard_count_ = ClusterConfig().shard_count;
  std::optional<ShardHash> shard_hash_;
  size_t coordinator_ = 0;
  uint64_t last_id_ = 0;
  uint64_t expected_mismatch_count_ = GetProbeCounts()["transfer_mismatch"];
};

}  // namespace snapknn::node
