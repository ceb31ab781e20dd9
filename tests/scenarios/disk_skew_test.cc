// Checks that the disks of a running cluster fill evenly.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::disk_skew_test {
namespace {

class DiskSkewTest : public ClusterFixture {
 protected:
  // A disk must hold many segments, because they move whole.
  DiskSkewTest() {
    scenario_.tuning.min_disk_excess_bytes = 0;
    scenario_.tuning.delta_bytes = 4000;
  }

  // Each write becomes a log segment of a few kilobytes.
  void WriteItemsThrough(size_t machine) {
    for (int write = 0; write < 200; ++write, AdvanceTime(50ms)) {
      pb::WriteRequest request;
      for (int item = 0; item < 200; ++item) {
        AppendValue(*request.mutable_item_ids(), ++last_id_);
        AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
      }
      ASSERT_TRUE(RunCall(SendWrite(machine, request)).IsOk());
    }
  }

  // Returns the bytes on the fullest disk over the mean.
  static double GetSkew(const pb::ClusterStatus& status) {
    double total_bytes = 0;
    double max_bytes = 0;
    for (const pb::NodeStatus& node : status.nodes()) {
      total_bytes += node.disk_bytes();
      max_bytes = std::max<double>(max_bytes, node.disk_bytes());
    }
    return max_bytes * status.nodes_size() / total_bytes;
  }
};

TEST_P(DiskSkewTest, WritesThroughOneNodeAvoidItsDisk) {
  const auto count_moved_bytes = [&] {
    uint64_t byte_count = 0;
    const pb::ClusterStatus status = GetStatus(0).GetValue();
    for (const pb::NodeStatus& node : status.nodes()) byte_count += node.moved_bytes();
    return byte_count;
  };
  const uint64_t old_moved_bytes = count_moved_bytes();
  WriteItemsThrough(GetPeer(0));
  AdvanceTime(500ms);
  const pb::ClusterStatus status = GetStatus(0).GetValue();
  EXPECT_LE(GetSkew(status), 1.2);
  // With a copy of every write, that node would have to give up two thirds of a mean disk.
  EXPECT_LT(count_moved_bytes() - old_moved_bytes, status.nodes(0).disk_bytes() / 5);
}

TEST_P(DiskSkewTest, SegmentsMoveToAddedNodes) {
  WriteItemsThrough(GetPeer(0));
  ASSERT_TRUE(TakeSnapshot(0).IsOk());
  AdvanceTime(5s);
  for (int count = 0; count < 2; ++count) cluster_->AddMachine();
  AdvanceTime(30s);
  const pb::ClusterStatus status = GetStatus(0).GetValue();
  ASSERT_EQ(status.nodes_size(), kNodeCount + 2);
  EXPECT_LE(GetSkew(status), 1.2);
  EXPECT_EQ(status.under_replicated_segment_count(), 0);

  // The moved copies suffice for a restart without two of the first nodes.
  for (const size_t machine : cluster_->GetMachines()) cluster_->KillProcess(machine);
  for (const size_t machine : cluster_->GetMachines()) {
    if (machine >= 2) cluster_->StartProcess(machine);
  }
  EXPECT_LT(MeasureVisibilitySeconds(2), 60);
}

TEST_P(DiskSkewTest, RepairsBesideAnEmptyDiskThatFailsEveryWrite) {
  WriteItemsThrough(GetPeer(0));
  ASSERT_TRUE(TakeSnapshot(0).IsOk());
  cluster_->AddMachine();
  cluster_->GetDisk(kNodeCount).GetConditions().is_full = true;
  AdvanceTime(5s);
  cluster_->KillProcess(GetPeer(1));
  AdvanceTime(60s);
  EXPECT_EQ(GetStatus(coordinator_).GetValue().under_replicated_segment_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskSkewTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::disk_skew_test
