// Checks the admission of items that may all belong to one region, and nodes with unequal memory limits.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::group_memory_test {
namespace {

class GroupMemoryTest : public ClusterFixture {
 protected:
  GroupMemoryTest() { scenario_.tuning.min_replan_count = 16; }

  std::string WriteItems(uint64_t item_count) {
    pb::WriteRequest request;
    for (uint64_t row = 0; row < item_count; ++row) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    return DescribeResult(RunCall(SendWrite(GetPeer(0), request)));
  }

  // Restarts node 1 with `limit_bytes`, among nodes of 1 GB.
  void RestartWithSmallLimit(uint64_t limit_bytes) {
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
      cluster_->GetDisk(machine).GetConditions().limit_bytes = 1'000'000'000;
    }
    cluster_->KillProcess(1);
    cluster_->GetConditions(1).memory_limit_bytes = limit_bytes;
    cluster_->StartProcess(1);
    AdvanceTime(1min);
  }
};

TEST_P(GroupMemoryTest, ItemsWaitUntilTheNodesHaveReportedThoseThatMayFillOneGroup) {
  ASSERT_EQ(TakeSnapshot(0).GetValue().region_count(), 2);
  // The cluster has room for 32 MB of items, and a group of two nodes for 22 MB.
  for (const size_t machine : cluster_->GetMachines()) {
    cluster_->GetConditions(machine).memory_limit_bytes = 100'000'000;
    cluster_->GetDisk(machine).GetConditions().limit_bytes = 1'000'000'000;
    cluster_->GetConditions(machine).required_memory_bytes = 67'000'000;
  }
  AdvanceTime(2 * kRequiredMemoryWindow);
  ASSERT_EQ(WriteItems(200'000), "OK");
  EXPECT_THAT(WriteItems(1), testing::StartsWith("BUSY the backlog of recent items"));

  pb::WriteRequest removal;
  AppendValue(*removal.mutable_expired_item_ids(), uint64_t{1});
  EXPECT_EQ(DescribeResult(RunCall(SendWrite(GetPeer(0), removal))), "OK");
  EXPECT_LT(MeasureTimeUntil([&] { return WriteItems(1) == "OK"; }), 1min);
}

TEST_P(GroupMemoryTest, SmallestLimitSetsTheSizeOfARound) {
  RestartWithSmallLimit(100'000'000);
  ASSERT_TRUE(TakeSnapshot(0).IsOk());
  ASSERT_EQ(WriteItems(110'000), "OK");  // Their load is just over twice the 3.1 MB of a round.
  EXPECT_GE(TakeSnapshot(0).GetValue().round_count(), 3);
}

TEST_P(GroupMemoryTest, SmallNodeThatAnOutageNeedsGetsNoShare) {
  ASSERT_EQ(WriteItems(20'000), "OK");
  ASSERT_TRUE(TakeSnapshot(0).IsOk());
  RestartWithSmallLimit(49'500'000);  // This leaves 0.2 MB for rows.
  ASSERT_EQ(GetNodeState(0, 1), "quarantined");
  for (const size_t machine : {2, 3}) cluster_->KillProcess(machine);
  AdvanceTime(1min);
  EXPECT_EQ(GetStatus(0).GetValue().nodes(1).primary_shard_count(), 0);
  EXPECT_THAT(GetStatus(0).GetValue().problems(),
              testing::Contains(testing::StartsWith("node-1 holds no shards")));
  EXPECT_EQ(WriteItems(1), "OK");
  EXPECT_TRUE(TakeSnapshot(0).IsOk());

  for (const size_t machine : {2, 3}) cluster_->StartProcess(machine);
  RestartWithSmallLimit(500'000'000);
  EXPECT_GT(GetStatus(0).GetValue().nodes(1).primary_shard_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupMemoryTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::group_memory_test
