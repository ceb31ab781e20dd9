#include "coordinator/capacity.h"

#include <gmock/gmock.h>

#include "coordinator/placement.h"

namespace snapknn::coordinator {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr uint64_t kMegabyte = 1'000'000;

// The cluster has four empty nodes, each with 1,000 MB of memory and 100 GB of disk space.
class CapacityTest : public testing::Test {
 protected:
  CapacityTest() {
    pb::Placement placement = CreatePlacement(config_);
    pb::Plan::Group* group = placement.mutable_plan()->add_groups();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].set_name(fmt::format("node-{}", index));
      nodes_[index].set_memory_limit_bytes(1000 * kMegabyte);
      nodes_[index].set_disk_limit_bytes(100'000 * kMegabyte);
      pb::Member* member = placement.add_members();
      member->set_name(nodes_[index].name());
      member->set_incarnation(1);
      group->add_nodes(index);
    }
    placement.mutable_schema()->set_copy_count(3);
    AssignShards(placement);
    state_.topology = std::make_shared<rpc::Topology>(placement);
  }

  pb::ClusterStatus RecordAndDescribe(Duration time = 0s) {
    capacity_.RecordUsage(time, nodes_);
    pb::ClusterStatus status;
    capacity_.DescribeHeadroom({}, status);
    return status;
  }

  void SetDiskLimits(const std::vector<uint64_t>& megabytes) {
    for (size_t index = 0; index < nodes_.size(); ++index)
      nodes_[index].set_disk_limit_bytes(megabytes[index] * kMegabyte);
  }

  ClusterConfig config_{.node_count = 4};
  ClusterState state_;
  std::vector<pb::NodeStatus> nodes_{4};
  Capacity capacity_{config_, state_};
};

TEST_F(CapacityTest, NodesWithoutLimitsRefuseNothing) {
  nodes_.assign(4, {});
  EXPECT_FALSE(RecordAndDescribe().has_memory_headroom_bytes());
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 1'000'000'000'000}));
}

TEST_F(CapacityTest, MemoryKeepsRoomForOneLostNode) {
  nodes_[2].set_required_memory_bytes(500 * kMegabyte);
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 4 * 500.0 / (3 * 650), 1e-4);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({}); }, ThrowsMessage<Error>(HasSubstr("memory on node-2")));
}

TEST_F(CapacityTest, LossOfANodeStopsNoWrites) {
  nodes_.pop_back();
  nodes_[2].set_required_memory_bytes(640 * kMegabyte);
  EXPECT_GT(RecordAndDescribe().memory_headroom_bytes(), 0);
}

TEST_F(CapacityTest, RowsCountBeforeTheNodesReportThem) {
  RecordAndDescribe(0s);
  EXPECT_THROW(capacity_.RequireHeadroom({.item_count = 20'000'000}), Error);
  state_.head.mutable_totals()->set_item_count(20'000'000);
  EXPECT_LT(RecordAndDescribe(kRequiredMemoryWindow).memory_headroom_bytes(), 0);
  EXPECT_GT(RecordAndDescribe(1min).memory_headroom_bytes(), 0);
}

TEST_F(CapacityTest, SpillableRowsUseUpSpareMemory) {
  RecordAndDescribe();
  EXPECT_GT(capacity_.EstimateSpareMemory(), 0);
  state_.head.mutable_totals()->set_item_count(2'000'000);
  EXPECT_LT(capacity_.EstimateSpareMemory(), 0);
  EXPECT_NO_THROW(capacity_.RequireHeadroom({}));
}

TEST_F(CapacityTest, CopiesNeedDistinctDisks) {
  SetDiskLimits({100, 100, 100, 100});
  EXPECT_NEAR(RecordAndDescribe().disk_headroom_bytes(), 285 * kMegabyte, kMegabyte);
  SetDiskLimits({5000, 100, 5000, 100});
  EXPECT_NEAR(RecordAndDescribe().disk_headroom_bytes(), 285 * kMegabyte, kMegabyte);
}

TEST_F(CapacityTest, UsersNeedDiskSpaceForTheirFutureLists) {
  SetDiskLimits({100, 100, 100, 100});
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 50'000}));
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.user_count = 50'000}); },
              ThrowsMessage<Error>(HasSubstr("disk space")));
}

TEST_F(CapacityTest, CompactionNeedsBothGarbageAndShortSpace) {
  state_.head.mutable_totals()->set_item_count(1000);
  pb::Segment* segment = state_.rounds.rows[1].add_deltas()->mutable_segment();
  segment->set_size(10 * kMegabyte);
  RecordAndDescribe();
  EXPECT_FALSE(capacity_.IsCompactionDue());
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(node.disk_limit_bytes());
  RecordAndDescribe();
  EXPECT_TRUE(capacity_.IsCompactionDue());
  segment->set_size(300'000);
  EXPECT_FALSE(capacity_.IsCompactionDue());
}

TEST_F(CapacityTest, FullClusterIsAProblem) {
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  nodes_[2].set_required_memory_bytes(500 * kMegabyte);
  EXPECT_THAT(RecordAndDescribe().problems(), ElementsAre(AllOf(HasSubstr("full"), HasSubstr("node-2"))));
}

TEST_F(CapacityTest, RefusalIsAProblemUntilAWriteFitsOrTimePasses) {
  RecordAndDescribe(1min);
  EXPECT_THROW(capacity_.RequireHeadroom({.item_count = 20'000'000}), Error);
  EXPECT_THAT(RecordAndDescribe(70s).problems(), ElementsAre(HasSubstr("--memory-limit")));
  capacity_.RequireHeadroom({.item_count = 1});
  EXPECT_THAT(RecordAndDescribe(70s).problems(), IsEmpty());
  EXPECT_THROW(capacity_.RequireHeadroom({.item_count = 20'000'000}), Error);
  EXPECT_THAT(RecordAndDescribe(2min).problems(), IsEmpty());
}

TEST_F(CapacityTest, BlockedReclamationNamesItsCause) {
  const auto fill_disks = [&](uint64_t megabytes) {
    for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(megabytes * kMegabyte);
  };
  state_.head.mutable_totals()->set_item_count(1000);
  state_.rounds.rows[1].add_deltas()->mutable_segment()->set_size(10 * kMegabyte);
  state_.snapshots.rows[0].mutable_round()->set_number(5);
  state_.head.set_snapshot_interval_ms(0);
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  fill_disks(62'000);
  EXPECT_THAT(RecordAndDescribe().problems(), ElementsAre(HasSubstr("Request snapshots")));
  state_.head.set_snapshot_interval_ms(1000);
  state_.head.set_export_round(5);
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  state_.head.set_export_round(4);
  EXPECT_THAT(RecordAndDescribe().problems(), ElementsAre(HasSubstr("an export")));
  state_.head.clear_export_round();
  fill_disks(100'000);
  EXPECT_THAT(RecordAndDescribe().problems(), Contains(HasSubstr("no room for a checkpoint")));
}

TEST_F(CapacityTest, CheckpointsWaitForSpace) {
  const uint32_t shard_count = state_.topology->GetShardCount();
  state_.head.mutable_totals()->set_item_count(1'000'000);
  RecordAndDescribe();
  EXPECT_EQ(capacity_.CountAllowedCheckpoints(), shard_count);
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(90'000 * kMegabyte);
  RecordAndDescribe();
  state_.checkpoints.rows[GetCheckpointKey(0, 1)].set_round(1);
  EXPECT_EQ(capacity_.CountAllowedCheckpoints(), shard_count / 2 - 1);
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(node.disk_limit_bytes());
  RecordAndDescribe();
  EXPECT_EQ(capacity_.CountAllowedCheckpoints(), 0);
}

}  // namespace
}  // namespace snapknn::coordinator
