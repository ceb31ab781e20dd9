// Checks that compactions beside the rounds keep the disk space of a cluster just below its capacity.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::early_compaction_test {
namespace {

// The parameter is both the seed and the node count.
class EarlyCompactionTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kRoundCount = 120;
  static constexpr uint64_t kRemovalsPerRound = 50;  // This exceeds the length of a list.

  // All users lie below all items, so every list has the live items with the lowest IDs.
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1}, .k = 10, .snapshot_interval = 0s};
    scenario_.failure_domain_count = scenario_.config.node_count = GetParam();
    scenario_.config.shard_count = 48;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.tuning.min_replan_count = 1'000'000;
    scenario_.tuning.min_disk_excess_bytes = 0;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    SetDiskLimits(1e9);
    pb::WriteRequest request;
    for (uint64_t id = 0; id < (kRoundCount + 1) * kRemovalsPerRound; ++id) {
      AppendValue(*request.mutable_item_ids(), id);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(id));
    }
    for (uint64_t id = 0; id < 1000; ++id) {
      AppendValue(*request.mutable_user_ids(), id);
      AppendValue(*request.mutable_user_vectors(), -1.0F - id);
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
    AdvanceTime(5s);
    SetDiskLimits(1e9 * GetStatus(0).GetValue().disk_capacity_used() / 0.97);
    ASSERT_NEAR(GetStatus(0).GetValue().disk_capacity_used(), 0.97, 0.02);
  }

  void SetDiskLimits(double byte_count) {
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetDisk(machine).GetConditions().limit_bytes = static_cast<uint64_t>(byte_count);
      cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
    }
    AdvanceTime(4s);
  }

  std::string PinFirstSnapshot() {
    return DescribeResult(RunCall(cluster_->CallNode<bool>(0, [](Node& node) -> Task<bool> {
      pb::PinRequest request;
      request.set_snapshot(1);
      co_await node.PinSnapshot(request);
      co_return true;
    })));
  }

  void ExpireItems(uint64_t count) {
    pb::WriteRequest request;
    while (count-- > 0) AppendValue(*request.mutable_expired_item_ids(), last_id_++);
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
  }
};

// Checkpoints would free the space only two snapshots later.
TEST_P(EarlyCompactionTest, NoRoundWaitsAlthoughEachReplacesAllLists) {
  std::map probe_counts = GetProbeCounts();
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  for (uint64_t round = 1; round <= kRoundCount; ++round, AdvanceTime(5s)) {
    ExpireItems(kRemovalsPerRound);
    if (round % 12 == 0) ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }
  EXPECT_GT(GetProbeCounts()["early_compaction"], probe_counts["early_compaction"]);
  EXPECT_EQ(GetProbeCounts()["round_awaited_disk_space"] - probe_counts["round_awaited_disk_space"], 0);
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
}

// The rounds of one snapshot follow each other at once, faster than the nodes delete any segment.
TEST_P(EarlyCompactionTest, NoRoundWaitsInSnapshotsThatSearchAllUsers) {
  std::map probe_counts = GetProbeCounts();
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  const auto take_snapshots = [&](int snapshot_count, int search_period) {
    for (int index = 0; index < snapshot_count; ++index, AdvanceTime(5s)) {
      const bool searches_all_users = index % search_period == 0;
      ExpireItems(searches_all_users ? kRemovalsPerRound : 1);
      ASSERT_EQ(TakeSnapshot(0).GetValue().search_count(), searches_all_users ? 1000 : 0);
    }
  };
  take_snapshots(12, /*search_period=*/4);
  SetDiskLimits(cluster_->GetDisk(0).GetConditions().limit_bytes * 0.97 / 0.94);
  take_snapshots(8, /*search_period=*/1);
  EXPECT_GT(GetProbeCounts()["early_compaction"], probe_counts["early_compaction"]);
  EXPECT_EQ(GetProbeCounts()["round_awaited_disk_space"] - probe_counts["round_awaited_disk_space"], 0);
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
}

TEST_P(EarlyCompactionTest, AnExportEndsBeforeARoundWaitsAndOnlyOnceItKeepsMuchObsoleteData) {
  SetDiskLimits(cluster_->GetDisk(0).GetConditions().limit_bytes * 0.97 / 0.75);
  std::map probe_counts = GetProbeCounts();
  for (int count = 0; count < 12; ++count, AdvanceTime(5s)) {
    ASSERT_EQ(PinFirstSnapshot(), "OK");
    ExpireItems(1);
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }
  for (int count = 0; count < 24; ++count, AdvanceTime(5s)) {
    ExpireItems(5);
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }
  EXPECT_THAT(PinFirstSnapshot(), testing::StartsWith("GONE"));
  EXPECT_GT(GetProbeCounts()["export_pin_revoked"], probe_counts["export_pin_revoked"]);
  EXPECT_EQ(GetProbeCounts()["round_awaited_disk_space"] - probe_counts["round_awaited_disk_space"], 0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, EarlyCompactionTest, testing::Values(3, 5, 12));

}  // namespace
}  // namespace snapknn::node::early_compaction_test
