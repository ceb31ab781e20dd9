// Checks the admission of items that may all belong to one region.
#include "node/cluster_fixture_test.h"

namespace snapknn::node {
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

INSTANTIATE_TEST_SUITE_P(Seeds, GroupMemoryTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node
