#include "coordinator/capacity/capacity.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "coordinator/placement/placement.h"
#include "partition/planner.h"
#include "protocol/headroom.h"

namespace snapknn::coordinator::capacity_test {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr uint64_t kMegabyte = 1'000'000;

constexpr uint64_t kGibibyte = uint64_t{1} << 30;
// A node of 1,000 MB has this much memory for rows.
constexpr double kRowMemoryBytes = 650e6 - kProcessBytes;

// The cluster starts with four empty nodes, each with 1,000 MB of memory and 100 GB of disk space.
class CapacityTest : public testing::Test {
 protected:
  CapacityTest() { CreateCluster(4, 1000 * kMegabyte, 100'000 * kMegabyte); }

  void CreateCluster(uint32_t node_count, uint64_t memory_limit_bytes, uint64_t disk_limit_bytes) {
    config_.node_count = node_count;
    nodes_.assign(node_count, {});
    pb::Placement placement = CreatePlacement(config_);
    pb::Plan::Group* group = placement.mutable_plan()->add_groups();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].set_name(fmt::format("node-{}", index));
      nodes_[index].set_memory_limit_bytes(memory_limit_bytes);
      nodes_[index].set_required_memory_bytes(kProcessBytes);
      nodes_[index].set_disk_limit_bytes(disk_limit_bytes);
      pb::Member* member = placement.add_members();
      member->set_name(nodes_[index].name());
      member->set_incarnation(1);
      member->set_memory_limit_bytes(memory_limit_bytes);
      group->add_nodes(index);
    }
    placement.mutable_schema()->set_copy_count(3);
    AssignShards(placement);
    state_.topology = std::make_shared<rpc::Topology>(placement);
  }

  void EditPlacement(const std::function<void(pb::Placement&)>& edit) {
    pb::Placement placement = state_.topology->GetPlacement();
    edit(placement);
    AssignShards(placement);
    state_.topology = std::make_shared<rpc::Topology>(placement);
  }

  void LoseLastNode() {
    nodes_.pop_back();
    EditPlacement(
        [&](pb::Placement& placement) { placement.mutable_members(nodes_.size())->set_incarnation(0); });
  }

  void ApplyMarks() {
    EditPlacement([&](pb::Placement& placement) {
      for (pb::Member& member : *placement.mutable_members()) member.clear_lacks_memory();
      capacity_.MarkSparedCoordinator(placement);
    });
  }

  void CreateRegionsOfTwoNodes() {
    EditPlacement([&](pb::Placement& placement) {
      placement.mutable_plan()->clear_groups();
      for (size_t node = 0; node < nodes_.size(); node += 2) {
        pb::Plan::Group* group = placement.mutable_plan()->add_groups();
        group->add_nodes(node);
        group->add_nodes(node + 1);
      }
    });
  }

  MemorySkew RecordAndMeasureSkew() {
    RecordAndDescribe();
    return capacity_.MeasureMemorySkew();
  }

  double EstimateRequiredMemory(const pb::Head& head) const {
    RowBytes rows = EstimateRowBytes(config_, head);
    if (state_.topology->GetPlacement().schema().copy_count() > 1)
      AddBackupItemBytes(config_, head.totals(), rows);
    return rows.required_memory;
  }

  // Every node then reports an even share of the rows.
  void StoreRows(uint64_t item_count, uint64_t user_count = 0, double ball_copies = 1) {
    state_.head.mutable_totals()->set_item_count(item_count);
    state_.head.mutable_totals()->set_user_count(user_count);
    state_.head.mutable_totals()->set_ball_copy_count(user_count * ball_copies);
    const double row_bytes = EstimateRequiredMemory(state_.head) / nodes_.size();
    for (pb::NodeStatus& node : nodes_) node.set_required_memory_bytes(kProcessBytes + row_bytes);
  }

  // Returns the item count at which memory_capacity_used is `share`, on nodes of 1,000 MB.
  uint64_t CountItems(double share, size_t survivor_count = 3) const {
    pb::Head head;
    head.mutable_totals()->set_item_count(1);
    return share * survivor_count * kRowMemoryBytes / EstimateRequiredMemory(head);
  }

  void AddRequiredMemory(size_t node_index, uint64_t byte_count) {
    nodes_[node_index].set_required_memory_bytes(nodes_[node_index].required_memory_bytes() + byte_count);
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

  ClusterConfig config_;
  ClusterState state_;
  std::vector<pb::NodeStatus> nodes_;
  Capacity capacity_{config_, state_};
};

TEST_F(CapacityTest, NodesWithoutLimitsRefuseNothing) {
  nodes_.assign(4, {});
  EXPECT_FALSE(RecordAndDescribe().has_memory_headroom_bytes());
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 1'000'000'000'000}));
}

TEST_F(CapacityTest, MemoryKeepsRoomForOneLostNode) {
  StoreRows(CountItems(0.99));
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 0.99, 1e-4);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.item_count = CountItems(0.02)}); },
              ThrowsMessage<Error>(HasSubstr("not enough memory:")));
}

TEST_F(CapacityTest, CountsStoredAndWrittenLabels) {
  StoreRows(CountItems(0.5));
  const int64_t disk_headroom_bytes = RecordAndDescribe().disk_headroom_bytes();
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.item_count = 1, .label_bytes = 200 * kMegabyte}); },
              ThrowsMessage<Error>(HasSubstr("not enough memory:")));
  state_.head.mutable_totals()->set_label_bytes(100 * kMegabyte);
  EXPECT_LT(RecordAndDescribe().memory_capacity_used(), 0.6);
  EXPECT_LT(RecordAndDescribe().disk_headroom_bytes(), disk_headroom_bytes - 300 * kMegabyte);
  state_.head.mutable_totals()->set_label_memory_bytes(1000 * kMegabyte);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({}); }, ThrowsMessage<Error>(HasSubstr("not enough memory:")));
}

TEST_F(CapacityTest, LossOfANodeStopsNoWrites) {
  LoseLastNode();
  StoreRows(CountItems(0.99));
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 0.99, 1e-4);
}

TEST_F(CapacityTest, NodesThatHaveNotReportedCountLikeTheOthers) {
  StoreRows(CountItems(0.9));
  const pb::ClusterStatus expected = RecordAndDescribe();
  nodes_.resize(2);
  EXPECT_EQ(RecordAndDescribe().memory_headroom_bytes(), expected.memory_headroom_bytes());
  EXPECT_EQ(RecordAndDescribe().disk_headroom_bytes(), expected.disk_headroom_bytes());
}

TEST_F(CapacityTest, RemovalsFreeCapacityWithTheNextSnapshotAlthoughTheNodesKeepTheMemory) {
  StoreRows(CountItems(1));
  state_.head.mutable_totals()->set_item_count(CountItems(0.8));
  state_.head.mutable_totals()->set_removed_item_count(CountItems(0.2));
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 1, 1e-4);
  state_.head.mutable_totals()->clear_removed_item_count();
  EXPECT_NEAR(RecordAndDescribe(1min).memory_capacity_used(), 0.8, 1e-4);
}

TEST_F(CapacityTest, OverheadOfOneNodeCostsNothingUpToATenthOfItsLimit) {
  StoreRows(CountItems(0.5));
  AddRequiredMemory(2, 100 * kMegabyte);
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 0.5, 1e-4);
}

TEST_F(CapacityTest, AdmittedRowsTakeNoNodeAboveThreeQuartersOfItsLimit) {
  AddRequiredMemory(2, 400 * kMegabyte);
  const double bytes_per_survivor = RecordAndDescribe().memory_headroom_bytes() / 3.0;
  EXPECT_NEAR(nodes_[2].required_memory_bytes() + bytes_per_survivor, 750 * kMegabyte, kMegabyte);
  // The reports do not show these rows yet.
  state_.head.mutable_totals()->set_item_count(CountItems(0.6));
  RecordAndDescribe(kRequiredMemoryWindow);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({}); }, ThrowsMessage<Error>(HasSubstr("memory on node-2")));
}

TEST_F(CapacityTest, FastLoadCountsOnce) {
  AddRequiredMemory(2, 150 * kMegabyte);
  const double overhead_share = RecordAndDescribe().memory_capacity_used();
  ASSERT_GT(overhead_share, 0.05);
  // Each report shows the rows of 2 s earlier.
  for (int second = 1; second <= 12; ++second) {
    StoreRows(CountItems(0.1 * std::clamp(second - 2, 0, 8)));
    AddRequiredMemory(2, 150 * kMegabyte);
    const double row_share = 0.1 * std::min(second, 8);
    state_.head.mutable_totals()->set_item_count(CountItems(row_share));
    EXPECT_NEAR(RecordAndDescribe(second * 1s).memory_capacity_used(), row_share + overhead_share, 1e-3)
        << second;
  }
}

class ReturnedNodeTest : public CapacityTest {
 protected:
  // The survivors keep all memory that they needed without the last node.
  ReturnedNodeTest() {
    const auto full_topology = state_.topology;
    const pb::NodeStatus last_node = nodes_.back();
    LoseLastNode();
    StoreRows(CountItems(0.95));
    RecordAndDescribe();
    state_.topology = full_topology;
    nodes_.push_back(last_node);
  }
};

TEST_F(ReturnedNodeTest, MemoryThatTheNextLossReusesCostsNoCapacity) {
  EXPECT_NEAR(RecordAndDescribe(1min).memory_capacity_used(), 0.95, 1e-3);
  AddRequiredMemory(0, 100 * kMegabyte + 0.1 * kRowMemoryBytes);
  EXPECT_NEAR(RecordAndDescribe(2min).memory_capacity_used(), 1.05, 1e-3);
}

TEST_F(ReturnedNodeTest, NextCoordinatorInheritsTheEstimates) {
  RecordAndDescribe(1min);
  Capacity next_capacity(config_, state_);
  for (const pb::Member& member : state_.topology->GetPlacement().members()) {
    next_capacity.GetOverheadEstimator().RecordProcess(
        member, capacity_.GetOverheadEstimator().GetOverhead(member.name()));
  }
  next_capacity.RecordUsage(2min, nodes_);
  EXPECT_NO_THROW(next_capacity.RequireHeadroom({.item_count = CountItems(0.04)}));
}

TEST_F(CapacityTest, MemoryOfRemovedRowsCountsAlthoughANodeWasNeverLost) {
  StoreRows(CountItems(1));
  RecordAndDescribe();
  state_.head.mutable_totals()->set_item_count(CountItems(0.4));
  const double overhead_bytes = 0.6 * 0.75 * kRowMemoryBytes - 100 * kMegabyte;
  EXPECT_NEAR(RecordAndDescribe(1min).memory_capacity_used(), 0.4 + overhead_bytes / kRowMemoryBytes, 1e-3);
}

// These are the sizes of 1,000 local nodes on a machine of 128 GiB.
class ThousandNodeTest : public CapacityTest {
 protected:
  static constexpr uint32_t kNodeCount = 1000;
  static constexpr uint64_t kItemCount = 2'000'000;
  static constexpr uint64_t kUserCount = 300'000;

  ThousandNodeTest() {
    CreateCluster(kNodeCount, 116 * kMegabyte, 100 * kMegabyte);
    StoreRows(kItemCount, kUserCount);
    state_.head.set_coordinator_name(nodes_[0].name());
    for (size_t index = 0; index < kNodeCount; ++index)
      nodes_[index].set_required_memory_bytes((index == 0 ? 86 : 42 + index % 5) * kMegabyte);
  }
};

TEST_F(ThousandNodeTest, NewItemReachesAtMost50Nodes) {
  EXPECT_LT(RecordAndDescribe().memory_capacity_used(), 0.1);
  // The vectors are isotropic, and each ball crosses every region, so no data needs more copies.
  const size_t dimension = config_.space.dimension;
  std::mt19937 generator(1);
  const auto draw_vectors = [&](size_t count) {
    std::vector<float> vectors(count * dimension);
    std::ranges::generate(vectors, [&] { return std::normal_distribution<float>()(generator); });
    return vectors;
  };
  const std::vector<float> items = draw_vectors(8000);
  const std::vector<uint64_t> ball_ids(200);
  const std::vector<float> centers = draw_vectors(ball_ids.size());
  const std::vector<Neighbor> bounds(ball_ids.size(), {2.0 * dimension, 0});
  ParallelRunner runner;
  const partition::PlannerOutput plan = partition::CreatePlan(
      {.space = config_.space,
       .node_count = static_cast<uint32_t>(capacity_.GetModel().GetResources().row_holder_count),
       .item_count = kItemCount,
       .user_count = kUserCount,
       .item_sample = items,
       .ball_sample = {ball_ids, centers, bounds},
       .max_ball_copies = capacity_.ComputeMaxBallCopies(),
       .max_node_row_count = capacity_.ComputeMaxPartitionRows(/*tolerance_share=*/0.5),
       .max_region_count = capacity_.ComputeMaxRegionCount()},
      runner);
  EXPECT_THAT(plan.group_sizes, testing::Each(testing::Le(50)));
}

TEST_F(ThousandNodeTest, CoordinatorHoldsNoRowsAndTheOthersKeepRoomForALoss) {
  const int64_t headroom_bytes = RecordAndDescribe().memory_headroom_bytes();
  ApplyMarks();
  EXPECT_THAT(state_.topology->GetPlacement().primaries(), testing::Each(testing::Ne(0)));
  EXPECT_THAT(state_.topology->GetPlacement().backups(), testing::Each(testing::Ne(0)));
  LoseLastNode();
  EXPECT_NEAR(RecordAndDescribe(1h).memory_headroom_bytes(), headroom_bytes, 2 * kMegabyte);
  EXPECT_EQ(capacity_.GetModel().GetResources().surviving_holder_count, kNodeCount - 2);
}

TEST_F(ThousandNodeTest, CoordinatorGetsItsShareBackOnceItsStateHasShrunk) {
  RecordAndDescribe();
  ApplyMarks();
  nodes_[0].set_required_memory_bytes(40 * kMegabyte);
  RecordAndDescribe(1min);
  EXPECT_EQ(capacity_.GetModel().GetSparedCoordinator(), 0);
  RecordAndDescribe(1h);
  ApplyMarks();
  EXPECT_THAT(state_.topology->GetPlacement().primaries(), Contains(0));
}

// The coordinator's state takes 60% of its limit, and the other nodes hold 0.99 of their capacity.
class FullSparedClusterTest : public CapacityTest {
 protected:
  void FillCluster(uint32_t node_count, uint32_t domain_count) {
    CreateCluster(node_count, 1000 * kMegabyte, 100'000 * kMegabyte);
    EditPlacement([&](pb::Placement& placement) {
      for (uint32_t node = 0; node < node_count; ++node)
        placement.mutable_members(node)->set_failure_domain(std::to_string(node * domain_count / node_count));
    });
    state_.head.set_coordinator_name(nodes_[0].name());
    StoreRows(CountItems(0.99, node_count - node_count / domain_count - 1));
    AddRequiredMemory(0, 600 * kMegabyte);
    ASSERT_NEAR(RecordAndDescribe().memory_capacity_used(), 0.99, 1e-4);
    ApplyMarks();
  }

  void ReplaceCoordinator(uint64_t state_bytes) {
    nodes_.erase(nodes_.begin());
    EditPlacement([](pb::Placement& placement) { placement.mutable_members(0)->set_incarnation(0); });
    state_.head.set_coordinator_name(nodes_[0].name());
    StoreRows(state_.head.totals().item_count());
    AddRequiredMemory(0, state_bytes);
  }

  void ExpectSameCapacity(rpc::NodeId coordinator) {
    for (const Duration time : {1h, 2h}) {
      EXPECT_NEAR(RecordAndDescribe(time).memory_capacity_used(), 0.99, 1e-4);
      ApplyMarks();
      EXPECT_THAT(state_.topology->GetPlacement().primaries(), testing::Each(testing::Ne(coordinator)));
    }
  }
};

TEST_F(FullSparedClusterTest, LossOfANodeCostsNoCapacity) {
  FillCluster(9, 9);
  LoseLastNode();
  ExpectSameCapacity(0);
}

TEST_F(FullSparedClusterTest, LossOfAFailureDomainCostsNoCapacity) {
  FillCluster(12, 3);
  while (nodes_.size() > 8) LoseLastNode();
  ExpectSameCapacity(0);
}

TEST_F(FullSparedClusterTest, LossOfTheCoordinatorCostsNoCapacity) {
  FillCluster(9, 9);
  ReplaceCoordinator(600 * kMegabyte);
  ExpectSameCapacity(1);
}

// The gain is below a 20th of the capacity.
TEST_F(FullSparedClusterTest, SuccessorIsSparedIfTheRowsFitOnlyThen) {
  FillCluster(9, 9);
  ReplaceCoordinator(200 * kMegabyte);
  ExpectSameCapacity(1);
}

TEST_F(FullSparedClusterTest, CoordinatorGetsItsShareBackEarlyOnlyIfThatAddsMuchRoom) {
  FillCluster(9, 9);
  const auto report_state = [&](Duration time, uint64_t state_bytes) {
    nodes_[0].set_required_memory_bytes(kProcessBytes + state_bytes);
    return RecordAndDescribe(time).memory_capacity_used();
  };
  EXPECT_NEAR(report_state(30s, 165 * kMegabyte), 0.99, 1e-4);
  EXPECT_NEAR(report_state(1min, 0), 0.99 * 7 / 8, 1e-4);
}

TEST_F(FullSparedClusterTest, DrainOfTheCoordinatorCostsAHolder) {
  FillCluster(9, 9);
  for (const std::string_view name : {"node-0", "node-1"})
    EXPECT_EQ(capacity_.GetModel().SumResources(name).surviving_holder_count, 6) << name;
}

TEST_F(CapacityTest, MemoryIsUnevenOnlyIfOneGroupExceedsTheOthers) {
  CreateRegionsOfTwoNodes();
  StoreRows(CountItems(0.5));
  AddRequiredMemory(0, 400 * kMegabyte);
  EXPECT_FALSE(RecordAndMeasureSkew().is_uneven);
  AddRequiredMemory(1, 400 * kMegabyte);
  EXPECT_TRUE(RecordAndMeasureSkew().is_uneven);
  EXPECT_TRUE(RecordAndMeasureSkew().is_nearly_full);
  for (const size_t node_index : {2, 3}) AddRequiredMemory(node_index, 400 * kMegabyte);
  EXPECT_FALSE(RecordAndMeasureSkew().is_uneven);
}

TEST_F(CapacityTest, RefusedWriteMakesMemoryNearlyFull) {
  StoreRows(CountItems(0.8));
  EXPECT_FALSE(RecordAndMeasureSkew().is_nearly_full);
  EXPECT_THROW(capacity_.RequireHeadroom({.item_count = CountItems(0.3)}), Error);
  EXPECT_TRUE(RecordAndMeasureSkew().is_nearly_full);
}

TEST_F(CapacityTest, ItemsOfSeveralRegionsAreChargedToTheFullestGroup) {
  nodes_[3].set_required_memory_bytes(680 * kMegabyte);
  pb::Head head;
  head.mutable_totals()->set_item_count(1);
  const uint64_t item_count = 200e6 / EstimateRowBytes(config_, head).required_memory;
  RecordAndDescribe();
  EXPECT_EQ(capacity_.GetGroupUtilization({.item_count = item_count}), 0);
  CreateRegionsOfTwoNodes();
  RecordAndDescribe();
  EXPECT_NEAR(capacity_.GetGroupUtilization({.item_count = item_count}), 1, 1e-4);
}

TEST_F(CapacityTest, AppliedItemsAndTheirLabelsAreChargedUntilTheWindowOfTheNodesHasPassed) {
  CreateRegionsOfTwoNodes();
  for (const auto& [item_count, label_bytes] :
       {std::pair(CountItems(1), uint64_t{0}), {1, 200 * kMegabyte}}) {
    const Duration start_time = label_bytes == 0 ? 0min : 1min;
    pb::LogEntry entry;
    entry.set_item_count(item_count);
    entry.set_label_bytes(label_bytes);
    Backlog backlog;
    backlog.CountEntry(entry, 1);
    RecordAndDescribe(start_time);
    EXPECT_FALSE(capacity_.HasGroupHeadroom(backlog));
    capacity_.RecordAppliedEntry(entry);
    RecordAndDescribe(start_time + kRequiredMemoryWindow);
    EXPECT_FALSE(capacity_.HasGroupHeadroom({}));
    RecordAndDescribe(start_time + 2 * kRequiredMemoryWindow);
    EXPECT_TRUE(capacity_.HasGroupHeadroom({}));
  }
}

TEST_F(CapacityTest, RowsThatKeepTheirLabelsOrFiltersCountAsTheLargestOnes) {
  SetDiskLimits({2500, 2500, 2500, 2500});
  StoreRows(100'000, 10'000);
  state_.head.mutable_totals()->set_label_bytes(500 * kMegabyte);
  state_.head.mutable_totals()->set_filter_bytes(500 * kMegabyte);
  state_.head.set_max_label_bytes(30'000);
  state_.head.set_max_filter_bytes(300'000);
  ASSERT_LT(RecordAndDescribe().disk_capacity_used(), 0.9);
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 15'000}));
  EXPECT_THROW(capacity_.RequireHeadroom({.item_count = 15'000, .updated_item_count = 15'000}), Error);
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 1000, .updated_item_count = 1000}));
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.user_count = 1500}));
  EXPECT_THROW(capacity_.RequireHeadroom({.user_count = 1500, .unfiltered_user_count = 1500}), Error);
}

TEST_F(CapacityTest, SmallerDiskIsUndersizedOnlyIfTheStoredRowsExceedTheCapacityWithIt) {
  const auto find_undersized_disks = [&](uint64_t last_disk_megabytes) {
    SetDiskLimits({1000, 1000, 1000, last_disk_megabytes});
    RecordAndDescribe();
    Capacity::UsagesByName usages;
    for (const pb::NodeStatus& node : nodes_) usages[node.name()] = &node;
    return capacity_.FindUndersizedDisks(usages, {.item_count = 500'000});
  };
  StoreRows(1'400'000);
  EXPECT_THAT(find_undersized_disks(800), IsEmpty());
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.item_count = 500'000}); }, testing::Throws<Error>());
  EXPECT_THAT(find_undersized_disks(700), ElementsAre("node-3"));
}

TEST_F(CapacityTest, SmallestMemoryLimitDecides) {
  nodes_[1].set_memory_limit_bytes(200 * kMegabyte);
  EXPECT_NEAR(RecordAndDescribe().memory_headroom_bytes(), 3 * (130e6 - kProcessBytes), kMegabyte);
}

TEST_F(CapacityTest, DrainMustLeaveRoomForTheLossOfAnotherNode) {
  StoreRows(CountItems(0.99, /*survivor_count=*/2));
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroomForDrain("node-3", {}));
  EXPECT_THAT([&] { capacity_.RequireHeadroomForDrain("node-3", {.item_count = CountItems(0.02)}); },
              ThrowsMessage<Error>(HasSubstr("draining 'node-3' would leave not enough memory")));
}

TEST_F(CapacityTest, DrainNeedsDiskSpaceOnTheOtherNodes) {
  CreateCluster(5, 1000 * kMegabyte, 1000 * kMegabyte);
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(600 * kMegabyte);
  EXPECT_GT(RecordAndDescribe().disk_headroom_bytes(), 0);
  EXPECT_THAT([&] { capacity_.RequireHeadroomForDrain("node-0", {}); },
              ThrowsMessage<Error>(HasSubstr("not enough disk space")));
}

TEST_F(CapacityTest, FullestScratchFileLimitsTheDiskCapacity) {
  CreateCluster(24, 1000 * kMegabyte, 1000 * kMegabyte);
  CreateRegionsOfTwoNodes();
  nodes_[5].set_spilled_bytes(700 * kMegabyte);
  nodes_[5].set_disk_bytes(700 * kMegabyte);
  const MemorySkew skew = RecordAndMeasureSkew();
  EXPECT_TRUE(skew.is_uneven && skew.is_nearly_full);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({}); },
              ThrowsMessage<Error>(HasSubstr("disk space for spilled rows on node-5")));
}

// After the loss of another node, this one needs a copy of every segment.
TEST_F(CapacityTest, LargeScratchFileLimitsTheSegmentsOfASmallCluster) {
  CreateCluster(4, 1000 * kMegabyte, 1000 * kMegabyte);
  CreateRegionsOfTwoNodes();
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(500 * kMegabyte);
  EXPECT_LT(RecordAndDescribe().disk_capacity_used(), 1);
  nodes_[0].set_spilled_bytes(500 * kMegabyte);
  EXPECT_GT(RecordAndDescribe().disk_capacity_used(), 1);
}

TEST_F(CapacityTest, ItemsThatWouldSpillAreChargedToTheFullestDisk) {
  CreateCluster(4, 1000 * kMegabyte, 100 * kMegabyte);
  CreateRegionsOfTwoNodes();
  nodes_[3].set_disk_bytes(80 * kMegabyte);
  RecordAndDescribe();
  EXPECT_LT(capacity_.GetGroupUtilization({.item_count = 100'000}), 1);
  nodes_[3].set_resident_bytes(800 * kMegabyte);
  RecordAndDescribe();
  EXPECT_GT(capacity_.GetGroupUtilization({.item_count = 100'000}), 1);
}

TEST_F(CapacityTest, DrainCountsEarlierDrainsAndIsNeverRefusedForANodeThatIsLeavingOrDown) {
  CreateCluster(6, 1000 * kMegabyte, 100'000 * kMegabyte);
  StoreRows(CountItems(0.99, /*survivor_count=*/4));
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroomForDrain("node-1", {}));
  EditPlacement([](pb::Placement& placement) { placement.mutable_members(0)->set_is_draining(true); });
  EXPECT_THROW(capacity_.RequireHeadroomForDrain("node-1", {}), Error);
  LoseLastNode();
  RecordAndDescribe();
  for (const std::string_view name : {"node-0", "node-5"})
    EXPECT_NO_THROW(capacity_.RequireHeadroomForDrain(name, {.item_count = CountItems(1)}));
}

struct Machines {
  uint32_t count;
  uint64_t memory_bytes;
  uint64_t disk_bytes;
  double joined_memory_share;  // The memory_capacity_used after the join of separated topics.
};

class FullSizeCapacityTest : public CapacityTest, public testing::WithParamInterface<Machines> {
 protected:
  static constexpr uint64_t kItemCount = 2'000'000'000;
  static constexpr uint64_t kUserCount = 300'000'000;

  // The default memory limit is 90% of the machine.
  FullSizeCapacityTest() {
    CreateCluster(GetParam().count, 0.9 * GetParam().memory_bytes, GetParam().disk_bytes);
  }

  // On separated topics, a ball has about two copies, and the fullest of 500 nodes indexes 1.55 times the
  // mean.
  pb::ClusterStatus JoinSeparatedTopics() {
    constexpr double kBallCopies = 2.1;
    StoreRows(kItemCount, kUserCount, kBallCopies);
    AddRequiredMemory(1, 0.55 * (kItemCount + kBallCopies * kUserCount) *
                             partition::GetIndexRowBytes(config_.space) / nodes_.size());
    // A quarter of the segments is obsolete, and no row is cached.
    const RowBytes rows = EstimateRowBytes(config_, state_.head);
    *state_.snapshots.rows[0].mutable_record() = state_.head.totals();
    state_.checkpoints.segment_bytes = rows.checkpoints / 0.75;
    for (pb::NodeStatus& node : nodes_) {
      node.set_spilled_bytes(rows.spillable_memory / nodes_.size());
      node.set_disk_bytes(node.spilled_bytes() + 3 * state_.checkpoints.segment_bytes / nodes_.size());
    }
    return RecordAndDescribe();
  }
};

INSTANTIATE_TEST_SUITE_P(, FullSizeCapacityTest,
                         testing::Values(Machines{450, 4 * kGibibyte, 24'000 * kMegabyte, 0.721},
                                         Machines{12, 128 * kGibibyte, 1'050'000 * kMegabyte, 0.932}));

TEST_P(FullSizeCapacityTest, AdmitsAllUsersBeforeTheFirstSearch) {
  StoreRows(kItemCount);
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.user_count = kUserCount}));
  EXPECT_THROW(capacity_.RequireHeadroom({.user_count = 3 * kUserCount}), Error);
}

TEST_P(FullSizeCapacityTest, AdmitsWritesAfterTheJoinOfSeparatedTopics) {
  const pb::ClusterStatus status = JoinSeparatedTopics();
  EXPECT_NEAR(status.memory_capacity_used(), GetParam().joined_memory_share, 0.002);
  EXPECT_NEAR(status.disk_capacity_used(), 0.878, 0.002);
  EXPECT_THAT(status.problems(), IsEmpty());
  EXPECT_NO_THROW(
      capacity_.RequireHeadroom({.item_count = kItemCount / 100, .user_count = kUserCount / 100}));
}

// Known issue: the backups' copies of the items take a part of the intended headroom.
TEST_P(FullSizeCapacityTest, JoinOfSeparatedTopicsLeavesTooLittleHeadroom) {
  const pb::ClusterStatus status = JoinSeparatedTopics();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(status.disk_capacity_used(), 0.85), "disk_capacity_used");
  if (GetParam().count == 12) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(status.memory_capacity_used(), 0.9), "memory_capacity_used");
  } else {
    EXPECT_LT(status.memory_capacity_used(), 0.9);
  }
}

TEST_P(FullSizeCapacityTest, CoordinatorHasRoomForRegionsOfTwoNodes) {
  RecordAndDescribe();
  EXPECT_GE(capacity_.ComputeMaxRegionCount(), GetParam().count / 2);
}

TEST_F(CapacityTest, ManyShardsOnSmallNodesLimitTheRegions) {
  for (const auto& [shard_count, region_count] : {std::pair(2048, 30), {16'384, 8}}) {
    config_.shard_count = shard_count;
    CreateCluster(80, 100 * kMegabyte, 200 * kMegabyte);
    RecordAndDescribe();
    EXPECT_EQ(capacity_.ComputeMaxRegionCount(), region_count);
  }
}

// Known issue: the bound of an item's fan-out takes precedence over the coordinator's memory.
TEST_F(CapacityTest, FewestRegionsOfManyShardsExceedTheMemoryOfTheCoordinator) {
  constexpr double kMeasuredPartitionBytes = 250;  // It includes the state of the shards.
  config_.shard_count = 32'768;
  CreateCluster(128, 100 * kMegabyte, 200 * kMegabyte);
  RecordAndDescribe();
  const double partition_bytes =
      kMeasuredPartitionBytes * config_.shard_count * capacity_.ComputeMaxRegionCount();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(kProcessBytes + partition_bytes, 100 * kMegabyte), "partition_bytes");
}

TEST_F(CapacityTest, BallsOfUsersThatAwaitTheirSearchCountWithTheirFilters) {
  CreateCluster(10, 1000 * kMegabyte, 100'000 * kMegabyte);
  StoreRows(1000, 10'000, 0);
  state_.head.set_pending_search_count(10'000);
  state_.head.mutable_totals()->set_filter_bytes(900 * kMegabyte);
  // Each copy of all filters takes 0.25 of the capacity, and a fifth of the balls is beside such a copy.
  state_.head.mutable_totals()->set_label_memory_bytes(0.5 * 9 * kRowMemoryBytes);
  EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), 0.7, 0.01);
  EXPECT_THAT(capacity_.ComputeMaxBallCopies(), AllOf(testing::Gt(2), testing::Lt(2.5)));

  CreateCluster(1, 9000 * kMegabyte, 100'000 * kMegabyte);
  EXPECT_LT(RecordAndDescribe(1min).memory_capacity_used(), 0.5);
}

TEST_P(FullSizeCapacityTest, PlanMayHaveAsManyCopiesAsFit) {
  StoreRows(kItemCount, kUserCount, 0);
  state_.head.set_pending_search_count(kUserCount);
  RecordAndDescribe();
  const double ball_copies = capacity_.ComputeMaxBallCopies();
  EXPECT_GT(ball_copies, 4);
  state_.head.clear_pending_search_count();
  StoreRows(kItemCount, kUserCount, ball_copies);
  EXPECT_THAT(RecordAndDescribe(1min).problems(), IsEmpty());
  StoreRows(kItemCount, kUserCount, 1.2 * ball_copies);
  EXPECT_THAT(RecordAndDescribe(2min).problems(), ElementsAre(HasSubstr("full")));
}

// Returns the disk capacity that the rows take on nodes of 4 GiB, with 2.1 copies of a ball.
double EstimateDiskCapacity(uint64_t user_count, uint64_t item_count, uint32_t node_count,
                            bool counts_backup_items = false) {
  pb::Head head;
  head.mutable_totals()->set_user_count(user_count);
  head.mutable_totals()->set_item_count(item_count);
  head.mutable_totals()->set_ball_copy_count(node_count == 1 ? user_count : 2.1 * user_count);
  const uint32_t survivor_count = node_count - (node_count > 2);
  RowBytes rows = EstimateRowBytes({}, head);
  if (counts_backup_items) AddBackupItemBytes({}, head.totals(), rows);
  return EstimatePeakDiskBytes(rows, survivor_count * ComputeRowMemoryLimit(4 * kGibibyte), survivor_count,
                               std::min(node_count, 3U));
}

TEST(DiskModelTest, UserWithItsItemsTakesAtMost28KilobytesFrom32Nodes) {
  for (const uint32_t node_count : {32, 38, 384, 450}) {
    const uint64_t user_count = uint64_t{300'000'000} * std::min(node_count, 384U) / 384;
    EXPECT_LE(EstimateDiskCapacity(user_count, user_count * 20 / 3, node_count) / user_count, 28e3)
        << node_count;
    EXPECT_LE(
        EstimateDiskCapacity(user_count, user_count * 20 / 3, node_count, /*counts_backup_items=*/true) /
            user_count,
        30e3)
        << node_count;
  }
}

TEST(DiskModelTest, OneNodeNeedsAtMost16GigabytesForAMillionUsersAndItems) {
  EXPECT_LE(EstimateDiskCapacity(1'000'000, 1'000'000, 1), 16e9);
}

// `cluster up` divides 95% of the free space, and of a machine's 32 GiB, among its nodes.
TEST_F(CapacityTest, LocalClustersOfTheDocumentationFitInto70Gigabytes) {
  CreateCluster(4, 0.95 * 0.9 * 8 * kGibibyte, 0.95 * 70e9 / 4);
  StoreRows(8'000'000, 1'200'000, 2);
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  CreateCluster(1, 0.95 * 0.9 * 32 * kGibibyte, 0.95 * 70e9);
  EditPlacement([](pb::Placement& placement) { placement.mutable_schema()->set_copy_count(1); });
  StoreRows(20'000'000, 3'000'000);
  EXPECT_THAT(RecordAndDescribe(1min).problems(), IsEmpty());
}

class ListBudgetGrantTest : public CapacityTest {
 protected:
  static constexpr uint64_t kUserCount = 100'000;

  ListBudgetGrantTest() { StoreRows(1000, kUserCount); }

  void SetCapacityUsed(double share) {
    const double factor = RecordAndDescribe().disk_capacity_used() / share;
    for (pb::NodeStatus& node : nodes_) node.set_disk_limit_bytes(factor * node.disk_limit_bytes());
    ASSERT_NEAR(RecordAndDescribe().disk_capacity_used(), share, 1e-4);
  }

  void CommitRound() { state_.head.mutable_round()->set_number(state_.head.round().number() + 1); }
};

TEST_F(ListBudgetGrantTest, BudgetsFallFromTheLargestToTheSmallestAsTheDisksFill) {
  RecordAndDescribe();
  engine::ListBudgets budgets = capacity_.GrantListBudgets({});
  EXPECT_EQ(budgets, engine::GetMaxListBudgets(config_));
  for (const double share : {0.1, 0.3, 0.6, 0.999}) {
    SetCapacityUsed(share);
    const engine::ListBudgets previous = std::exchange(budgets, capacity_.GrantListBudgets({}));
    EXPECT_LT(budgets.delta_quota_bytes, previous.delta_quota_bytes);
    EXPECT_LE(budgets.entry_budget, previous.entry_budget);
  }
  EXPECT_EQ(budgets, (engine::ListBudgets{166, 128}));
  EXPECT_TRUE(capacity_.GetSegmentSpace().HasDiskSpaceForRound({}));
}

TEST_F(ListBudgetGrantTest, WriteThatNeedsTheGrantedSpaceIsAdmittedDuringTheNextRound) {
  SetCapacityUsed(0.5);
  capacity_.GrantListBudgets({});
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.user_count = kUserCount * 7 / 10}));
  const Backlog write{.user_count = kUserCount * 9 / 10};
  EXPECT_THAT([&] { capacity_.RequireHeadroom(write); },
              ThrowsMessage<Error>(HasSubstr("the running round")));
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  CommitRound();
  capacity_.GrantListBudgets({});
  EXPECT_NO_THROW(capacity_.RequireHeadroom(write));
}

TEST_F(ListBudgetGrantTest, RetryWithoutRoomToCopyAllSpilledListsEditsFewOfThem) {
  const auto get_retry_quota = [&](uint64_t memory_megabytes, uint64_t free_bytes_per_user) {
    for (pb::NodeStatus& node : nodes_) {
      node.set_memory_limit_bytes(memory_megabytes * kMegabyte);
      node.set_disk_bytes(node.disk_limit_bytes() - free_bytes_per_user * kUserCount / nodes_.size());
    }
    RecordAndDescribe();
    CommitRound();
    EXPECT_EQ(capacity_.GrantListBudgets({}).delta_quota_bytes, 128);
    return capacity_.GrantListBudgets({}).delta_quota_bytes;
  };
  EXPECT_EQ(get_retry_quota(100, 4000), 128);
  EXPECT_EQ(get_retry_quota(1000, 2000), 128);
  // A fifth of the users then get an edit of 15 bytes, and two rows of at most 2.8 KB.
  EXPECT_EQ(get_retry_quota(100, 2000), 3);
}

TEST_F(ListBudgetGrantTest, SurplusEntriesCountAsUsedButDoNotRaiseTheNextGrant) {
  SetCapacityUsed(0.5);
  const engine::ListBudgets budgets = capacity_.GrantListBudgets({});
  CommitRound();
  state_.head.set_list_entry_count(kUserCount * engine::GetMinListBudgets(config_).entry_budget);
  EXPECT_NEAR(RecordAndDescribe().disk_capacity_used(), 0.5, 1e-4);
  state_.head.set_list_entry_count(kUserCount * budgets.entry_budget);
  EXPECT_GT(RecordAndDescribe().disk_capacity_used(), 0.52);
  EXPECT_EQ(capacity_.GrantListBudgets({}), budgets);
}

TEST_F(CapacityTest, UsersOfAPlanForBallsMayGetTheCopiesOfASquareGrid) {
  state_.head.mutable_totals()->set_user_count(1'000'000);
  state_.head.set_pending_search_count(1'000'000);
  const double first_share = RecordAndDescribe().memory_capacity_used();
  EditPlacement([](pb::Placement& placement) { placement.mutable_plan()->set_ball_count(1'000'000); });
  EXPECT_EQ(RecordAndDescribe().memory_capacity_used(), first_share);
  EditPlacement([](pb::Placement& placement) {
    pb::Plan& plan = *placement.mutable_plan();
    plan.mutable_groups(0)->mutable_nodes()->RemoveLast();
    plan.add_groups()->add_nodes(3);
  });
  EXPECT_GT(RecordAndDescribe().memory_capacity_used(), 1.1 * first_share);
}

TEST_F(CapacityTest, BallsWithoutItemsGetAsFewCopiesAsFit) {
  EditPlacement([](pb::Placement& placement) { placement.mutable_plan()->set_ball_count(1'000'000); });
  StoreRows(0, 1'800'000, 2);
  EXPECT_GT(RecordAndDescribe().memory_capacity_used(), 1);
  const double ball_copies = capacity_.ComputeMaxBallCopies();
  EXPECT_LT(ball_copies, 2);
  StoreRows(0, 1'800'000, ball_copies);
  EXPECT_LT(RecordAndDescribe(1min).memory_capacity_used(), 1);
}

TEST_F(CapacityTest, BallsThatRemovalsHaveWidenedMustFitBesideTheOverhead) {
  const auto store_rows = [&](uint64_t item_count, double ball_copies, Duration time) {
    StoreRows(item_count, 1'400'000, ball_copies);
    AddRequiredMemory(0, 220 * kMegabyte);
    return RecordAndDescribe(time).memory_capacity_used();
  };
  EditPlacement([](pb::Placement& placement) { placement.mutable_plan()->set_item_count(1000); });
  EXPECT_GT(store_rows(1000, 2, 0s), 1);
  EXPECT_FALSE(capacity_.DoBallCopiesExceedMemory());
  EXPECT_GT(store_rows(100, 2, 1min), 1);
  EXPECT_TRUE(capacity_.DoBallCopiesExceedMemory());
  EXPECT_LT(store_rows(100, capacity_.ComputeMaxBallCopies(), 2min), 1);
}

TEST_F(CapacityTest, NewCoordinatorAdmitsNothingWithoutTheUsage) {
  StoreRows(CountItems(1.1));
  std::vector<pb::NodeStatus> reports;
  Capacity capacity(config_, state_, [&] { capacity.RecordUsage(0s, reports); });
  const auto drain_node = [&] { capacity.RequireHeadroomForDrain("node-3", {}); };
  EXPECT_THAT(drain_node, ThrowsMessage<Error>(HasSubstr("is waiting")));
  EXPECT_THAT([&] { capacity.RequireHeadroom({}); }, ThrowsMessage<Error>(HasSubstr("is waiting")));
  reports = nodes_;
  EXPECT_THAT(drain_node, ThrowsMessage<Error>(HasSubstr("not enough memory")));
}

TEST_F(CapacityTest, FirstRoundOfAnEpochDoesNotCountOnALostDisk) {
  const Backlog backlog{.byte_count = 70'000 * kMegabyte};
  Capacity capacity(config_, state_, [&] { capacity.RecordUsage(0s, nodes_); });
  EXPECT_TRUE(capacity.GetSegmentSpace().HasDiskSpaceForRound(backlog));
  LoseLastNode();
  EditPlacement([](pb::Placement& placement) { placement.set_epoch(placement.epoch() + 1); });
  EXPECT_FALSE(capacity.GetSegmentSpace().HasDiskSpaceForRound(backlog));
}

TEST_F(CapacityTest, FirstStatusOfATermHasTheHeadroom) {
  Capacity capacity(config_, state_, [&] { capacity.RecordUsage(0s, nodes_); });
  pb::ClusterStatus status;
  capacity.DescribeHeadroom({}, status);
  EXPECT_GT(status.disk_headroom_bytes(), 0);
}

TEST_F(CapacityTest, DisksThatHaveNotReportedAreAsFullAsTheOthers) {
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(90'000 * kMegabyte);
  nodes_.resize(2);
  EXPECT_GT(RecordAndDescribe().disk_capacity_used(), 1);
}

TEST_F(CapacityTest, NewNodeNeedsMemoryForItsShareOrTheLimitOfTheOthers) {
  StoreRows(CountItems(0.5));
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireMemoryToJoin("added", 600 * kMegabyte));
  EXPECT_THAT([&] { capacity_.RequireMemoryToJoin("added", 400 * kMegabyte); },
              ThrowsMessage<Error>(HasSubstr("--memory-limit")));
  EXPECT_NO_THROW(capacity_.RequireMemoryToJoin("node-1", 400 * kMegabyte));
  StoreRows(CountItems(2));
  EXPECT_NO_THROW(capacity_.RequireMemoryToJoin("added", 1000 * kMegabyte));
}

TEST_F(CapacityTest, CancellingADrainNeedsMemoryForAShareOrTheLimitOfTheHolders) {
  EditPlacement([](pb::Placement& placement) {
    for (int node = 0; node < 4; ++node)
      placement.mutable_members(node)->set_memory_limit_bytes((node < 2 ? 400 : 1000) * kMegabyte);
    placement.mutable_members(0)->set_is_draining(true);
    placement.mutable_members(1)->set_lacks_memory(true);
  });
  StoreRows(CountItems(0.1));
  EXPECT_NO_THROW(capacity_.RequireMemoryToUndrain("node-0", 400 * kMegabyte));
  StoreRows(CountItems(2));
  EXPECT_THAT([&] { capacity_.RequireMemoryToUndrain("node-0", 400 * kMegabyte); },
              ThrowsMessage<Error>(HasSubstr("--memory-limit")));
  EXPECT_NO_THROW(capacity_.RequireMemoryToUndrain("node-0", 995 * kMegabyte));
}

TEST_F(CapacityTest, CancellingADrainKeepsNoRoomForASecondLostNode) {
  EditPlacement([](pb::Placement& placement) { placement.mutable_members(0)->set_is_draining(true); });
  LoseLastNode();
  const double small_share = ComputeRowMemoryLimit(400 * kMegabyte) / kRowMemoryBytes;
  StoreRows(CountItems(0.99 * small_share));
  EXPECT_NO_THROW(capacity_.RequireMemoryToUndrain("node-0", 400 * kMegabyte));
  StoreRows(CountItems(1.01 * small_share));
  EXPECT_THROW(capacity_.RequireMemoryToUndrain("node-0", 400 * kMegabyte), Error);
}

TEST_F(CapacityTest, RestartedMemberGetsItsShareOnlyIfTheClusterKeepsHeadroom) {
  nodes_[0].set_memory_limit_bytes(400 * kMegabyte);
  Capacity::UsagesByName usages;
  for (const pb::NodeStatus& node : nodes_) usages[node.name()] = &node;
  for (const double share : {0.99, 1.01}) {
    StoreRows(CountItems(share * ComputeRowMemoryLimit(400 * kMegabyte) / kRowMemoryBytes));
    EXPECT_NEAR(RecordAndDescribe().memory_capacity_used(), share, 1e-4);
    EXPECT_EQ(capacity_.DescribeLowLimit("node-0", usages).empty(), share < 1);
  }
}

TEST_F(CapacityTest, MoreMemoryOnOtherNodesDoesNotMakeAScratchFileUneven) {
  CreateCluster(8, 1000 * kMegabyte, 10'000 * kMegabyte);
  CreateRegionsOfTwoNodes();
  StoreRows(CountItems(0.9, 7));
  // A node of 1,000 MB is expected to spill 1,966 MB of these rows.
  nodes_[0].set_disk_limit_bytes(2419 * kMegabyte);
  for (pb::NodeStatus& node : nodes_) node.set_spilled_bytes(1814 * kMegabyte);
  EXPECT_FALSE(RecordAndMeasureSkew().is_uneven);
  for (pb::NodeStatus& node : std::span(nodes_).subspan(1)) {
    node.set_memory_limit_bytes(10'000 * kMegabyte);
    node.set_spilled_bytes(0);
  }
  EXPECT_FALSE(RecordAndMeasureSkew().is_uneven);
  nodes_[0].set_spilled_bytes(2298 * kMegabyte);
  EXPECT_TRUE(RecordAndMeasureSkew().is_uneven);
}

TEST_F(CapacityTest, ASmallNodeNeedsRoomForAllHotItems) {
  const uint64_t item_count = 100 * kMegabyte / partition::GetIndexRowBytes(config_.space);
  StoreRows(item_count);
  RecordAndDescribe();
  nodes_[0].set_memory_limit_bytes(150 * kMegabyte);
  Capacity::UsagesByName usages;
  for (const pb::NodeStatus& node : nodes_) usages[node.name()] = &node;
  EXPECT_NO_THROW(capacity_.RequireMemoryToJoin("added", 150 * kMegabyte));
  EXPECT_EQ(capacity_.DescribeLowLimit("node-0", usages), "");
  state_.head.mutable_totals()->set_hot_item_count(item_count);
  EXPECT_THROW(capacity_.RequireMemoryToJoin("added", 150 * kMegabyte), Error);
  EXPECT_THAT(capacity_.DescribeLowLimit("node-0", usages), HasSubstr("--memory-limit"));
  EXPECT_EQ(capacity_.DescribeLowLimit("node-1", usages), "");
}

TEST_F(CapacityTest, UnprocessedUsersNeedTheOverheadOfTheirShards) {
  config_.shard_count = 4096;
  CreateCluster(4, 100 * kMegabyte, 100'000 * kMegabyte);
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.user_count = 100}));
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.user_count = 10'000}); },
              ThrowsMessage<Error>(HasSubstr("not enough memory")));
}

TEST_F(CapacityTest, DefaultShardCountsCostNoCapacity) {
  for (const uint32_t node_count : {1, 2, 3, 4, 16, 128}) {
    CreateCluster(node_count, 100 * kMegabyte, 100'000 * kMegabyte);
    state_.head.mutable_totals()->set_user_count(uint64_t{10'000} * node_count);
    const double usable_bytes = (node_count - (node_count > 2)) * ComputeRowMemoryLimit(100 * kMegabyte);
    const double headroom_bytes = RecordAndDescribe().memory_headroom_bytes();
    EXPECT_NEAR(headroom_bytes, usable_bytes - capacity_.GetModel().EstimateFutureBytes({}).required_memory,
                1);
  }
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

TEST_F(CapacityTest, ThreeEqualFailureDomainsKeepTheirCapacityWithoutOneNode) {
  CreateCluster(6, 1000 * kMegabyte, 100 * kMegabyte);
  EditPlacement([](pb::Placement& placement) {
    for (int index = 0; index < 6; ++index)
      placement.mutable_members(index)->set_failure_domain(std::to_string(index % 3));
  });
  const int64_t headroom_bytes = RecordAndDescribe().disk_headroom_bytes();
  LoseLastNode();
  EXPECT_NEAR(RecordAndDescribe().disk_headroom_bytes(), headroom_bytes, kMegabyte);
}

TEST_F(CapacityTest, ThreeFailureDomainsKeepTheirCapacityWithoutALargeDisk) {
  CreateCluster(9, 1000 * kMegabyte, 100 * kMegabyte);
  for (int index = 0; index < 6; ++index) nodes_[index].set_disk_limit_bytes(20 * kMegabyte);
  EditPlacement([](pb::Placement& placement) {
    for (int index = 0; index < 9; ++index)
      placement.mutable_members(index)->set_failure_domain(std::to_string(index % 3));
  });
  const int64_t headroom_bytes = RecordAndDescribe().disk_headroom_bytes();
  LoseLastNode();
  EXPECT_NEAR(RecordAndDescribe().disk_headroom_bytes(), headroom_bytes, kMegabyte);
}

TEST_F(CapacityTest, LossOfAMinorityDomainRaisesNeitherShare) {
  for (const std::string_view domains :
       {"abcd", "aabbcc", "aaabbbccc", "aabbbcccc", "aaaaaabbcc", "abcdeeffff"}) {
    SCOPED_TRACE(domains);
    CreateCluster(domains.size(), 1000 * kMegabyte, 10'000 * kMegabyte);
    nodes_.back().set_disk_limit_bytes(30'000 * kMegabyte);
    EditPlacement([&](pb::Placement& placement) {
      for (size_t index = 0; index < domains.size(); ++index)
        placement.mutable_members(index)->set_failure_domain(std::string(1, domains[index]));
    });
    StoreRows(1'000'000, 100'000);
    const pb::ClusterStatus initial = RecordAndDescribe();
    while (domains[nodes_.size() - 1] == domains.back()) {
      LoseLastNode();
      StoreRows(1'000'000, 100'000);
      EXPECT_LE(RecordAndDescribe().memory_capacity_used(), initial.memory_capacity_used());
      EXPECT_LE(RecordAndDescribe().disk_capacity_used(), initial.disk_capacity_used());
    }
  }
}

TEST_F(CapacityTest, RowsOfAPartlyAppliedRecordCountOnce) {
  Backlog backlog;
  for (const uint64_t position : {1, 2}) {
    pb::LogEntry& entry = *state_.log.rows[1].add_entries();
    entry.set_first_position(position);
    entry.set_request_count(1);
    entry.set_item_count(CountItems(0.45));
    backlog.CountEntry(entry, 1);
  }
  state_.head.mutable_record_progress()->set_entry_count(1);
  state_.head.mutable_record_progress()->set_row_count(CountItems(0.3));
  StoreRows(CountItems(0.75));
  RecordAndDescribe();
  pb::ClusterStatus status;
  capacity_.DescribeHeadroom(backlog, status);
  EXPECT_NEAR(status.memory_capacity_used(), 0.9, 1e-4);
}

TEST_F(CapacityTest, EveryDiskMustHoldItsOwnSpilledRows) {
  CreateCluster(8, 1000 * kMegabyte, 100'000 * kMegabyte);
  const Backlog backlog{.item_count = CountItems(0.9, 7)};
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom(backlog));
  nodes_[2].set_disk_limit_bytes(100 * kMegabyte);
  RecordAndDescribe();
  EXPECT_THAT([&] { capacity_.RequireHeadroom(backlog); },
              ThrowsMessage<Error>(HasSubstr("spilled rows on node-2")));
}

TEST_F(CapacityTest, DiskWithoutRoomForSpilledRowsStaysOutAlsoIfMemoryIsShort) {
  CreateCluster(8, 1000 * kMegabyte, 100'000 * kMegabyte);
  pb::NodeStatus small_node = nodes_.back();
  small_node.set_disk_limit_bytes(100 * kMegabyte);
  LoseLastNode();
  Capacity::UsagesByName usages = {{small_node.name(), &small_node}, {"added", &small_node}};
  for (const pb::NodeStatus& node : nodes_) usages[node.name()] = &node;
  for (const double memory_share : {0.01, 0.9, 1.1}) {
    SCOPED_TRACE(memory_share);
    StoreRows(CountItems(memory_share, 7));
    RecordAndDescribe();
    EXPECT_EQ(capacity_.FindUndersizedDisks(usages, {}).size(), memory_share > 0.5 ? 1 : 0);
    EXPECT_EQ(capacity_.DescribeLowLimit("added", usages).empty(), memory_share < 0.5);
    EXPECT_EQ(capacity_.DescribeLowLimit("node-0", usages), "");
  }
}

TEST_F(CapacityTest, CopiesNeedDistinctFailureDomains) {
  const auto get_headroom_megabytes = [&](std::string_view domains) {
    CreateCluster(domains.size(), 1000 * kMegabyte, 100 * kMegabyte);
    EditPlacement([&](pb::Placement& placement) {
      for (size_t index = 0; index < domains.size(); ++index)
        placement.mutable_members(index)->set_failure_domain(std::string(1, domains[index]));
    });
    return RecordAndDescribe().disk_headroom_bytes() / 1e6;
  };
  EXPECT_NEAR(get_headroom_megabytes("aaabbbccc"), 6 * 95, 1);
  EXPECT_NEAR(get_headroom_megabytes("aaaaaaaab"), 8 * 95, 1);
  EXPECT_NEAR(get_headroom_megabytes("aaaabbbbc"), 3 * 95, 1);
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.item_count = 400'000}); },
              ThrowsMessage<Error>(HasSubstr("disk space in the failure domain 'c'")));
  EXPECT_NEAR(get_headroom_megabytes("aaaaaaabc"), 3 * 95, 1);
  for (const size_t index : {7, 8}) nodes_[index].set_disk_bytes(100 * kMegabyte);
  RecordAndDescribe();
  EXPECT_FALSE(capacity_.GetSegmentSpace().HasDiskSpaceForRound({}));
}

// Alternating between the two fuller disks would store 300 MB, but a writer gives each of them a copy.
TEST_F(CapacityTest, FreeSpaceAllowsForACopyInEachOfThreeFailureDomains) {
  EditPlacement([](pb::Placement& placement) {
    for (int node = 0; node < 4; ++node)
      placement.mutable_members(node)->set_failure_domain(std::to_string(node % 3));
  });
  nodes_[1].set_disk_bytes(nodes_[1].disk_limit_bytes() - 100 * kMegabyte);
  nodes_[2].set_disk_bytes(nodes_[2].disk_limit_bytes() - 200 * kMegabyte);
  RecordAndDescribe();
  EXPECT_NEAR(capacity_.GetSegmentSpace().GetFreeSegmentBytes(), 200 * kMegabyte, 1);
}

TEST_F(CapacityTest, UsersNeedDiskSpaceForTheirFutureLists) {
  SetDiskLimits({100, 100, 100, 100});
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.item_count = 50'000}));
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.user_count = 50'000}); },
              ThrowsMessage<Error>(HasSubstr("disk space")));
}

TEST_F(CapacityTest, RowCostsOfTheStatusPredictTheAdmission) {
  // These disks are full before rows spill, after rows spill, and after the memory.
  for (const uint64_t disk_megabytes : {500, 6000, 1'000'000}) {
    CreateCluster(4, 1000 * kMegabyte, disk_megabytes * kMegabyte);
    StoreRows(10'000, 1000);
    const pb::ClusterStatus status = RecordAndDescribe();
    uint64_t count = 1000;
    while (DescribeMissingHeadroom(status, {count, 5 * count, 500 * count}).empty()) count += count / 200;
    const auto admit_rows = [&](uint64_t user_count) {
      capacity_.RequireHeadroom(
          {.item_count = 5 * user_count, .user_count = user_count, .exclusion_count = 500 * user_count});
    };
    EXPECT_NO_THROW(admit_rows(count - count / 100));
    EXPECT_THROW(admit_rows(count + count / 100), Error);
  }
}

TEST_F(CapacityTest, UnprocessedExclusionsNeedDiskSpace) {
  SetDiskLimits({100, 100, 100, 100});
  RecordAndDescribe();
  EXPECT_NO_THROW(capacity_.RequireHeadroom({.exclusion_count = 5'000'000}));
  EXPECT_THAT([&] { capacity_.RequireHeadroom({.exclusion_count = 10'000'000}); },
              ThrowsMessage<Error>(HasSubstr("disk space")));
}

TEST_F(CapacityTest, CompactionNeedsBothGarbageAndShortSpace) {
  state_.head.mutable_totals()->set_item_count(1000);
  state_.rounds.segment_bytes = 10 * kMegabyte;
  RecordAndDescribe();
  EXPECT_FALSE(capacity_.GetSegmentSpace().IsCompactionDue());
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(node.disk_limit_bytes());
  RecordAndDescribe();
  EXPECT_TRUE(capacity_.GetSegmentSpace().IsCompactionDue());
  state_.rounds.segment_bytes = 300'000;
  EXPECT_FALSE(capacity_.GetSegmentSpace().IsCompactionDue());
  // This checkpoint replaces its segments two snapshots later.
  pb::Checkpoint& checkpoint = state_.checkpoints.rows[GetShardKey(0, 1)];
  checkpoint.set_round(1);
  checkpoint.add_segments()->set_size(100'000);
  state_.checkpoints.segment_bytes = 100'000;
  EXPECT_FALSE(capacity_.GetSegmentSpace().IsCompactionDue());
}

// A round of this backlog needs 270 MB, and 450 MB with a compaction. Orphans take the rest of the disks.
TEST_F(CapacityTest, ReplacedSegmentsCountAsFreeOnlyOnce) {
  const Backlog backlog{.byte_count = 90 * kMegabyte};
  const auto report_free_space = [&](Duration time, uint64_t megabytes) {
    for (pb::NodeStatus& node : nodes_)
      node.set_disk_bytes(node.disk_limit_bytes() - megabytes * kMegabyte / nodes_.size());
    RecordAndDescribe(time);
  };
  const auto replace_segments = [&](Duration time, uint64_t old_free_megabytes, uint64_t new_free_megabytes) {
    state_.rounds.segment_bytes = 60 * kMegabyte;
    report_free_space(time, old_free_megabytes);
    EXPECT_FALSE(capacity_.GetSegmentSpace().HasDiskSpaceForRound(backlog));
    state_.rounds.segment_bytes = 0;
    report_free_space(time + config_.failure_timeout / 2, new_free_megabytes);
  };
  // The nodes have yet to delete the 180 MB of copies.
  replace_segments(0s, 300, 300);
  EXPECT_TRUE(capacity_.GetSegmentSpace().HasDiskSpaceForRound(backlog));
  // They have deleted them.
  replace_segments(1h, 150, 330);
  EXPECT_FALSE(capacity_.GetSegmentSpace().HasDiskSpaceForRound(backlog));
}

TEST_F(CapacityTest, FullClusterIsAProblem) {
  EXPECT_THAT(RecordAndDescribe().problems(), IsEmpty());
  nodes_[2].set_required_memory_bytes(760 * kMegabyte);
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
  state_.rounds.segment_bytes = 10 * kMegabyte;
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
  EXPECT_EQ(capacity_.GetSegmentSpace().CountAllowedCheckpoints(), shard_count);
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(90'000 * kMegabyte);
  RecordAndDescribe();
  state_.checkpoints.rows[GetShardKey(0, 1)].set_round(1);
  EXPECT_EQ(capacity_.GetSegmentSpace().CountAllowedCheckpoints(), shard_count / 2 - 1);
  for (pb::NodeStatus& node : nodes_) node.set_disk_bytes(node.disk_limit_bytes());
  RecordAndDescribe();
  EXPECT_EQ(capacity_.GetSegmentSpace().CountAllowedCheckpoints(), 0);
}

}  // namespace
}  // namespace snapknn::coordinator::capacity_test
