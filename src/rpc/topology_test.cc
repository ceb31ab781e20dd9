#include "rpc/topology.h"

#include <gmock/gmock.h>

#include <map>

namespace snapknn::rpc::topology_test {
namespace {

using testing::ElementsAre;

constexpr uint32_t kShardCount = 1280;
constexpr uint64_t kPlanId = 1;

// Region r has the nodes from r * group_size on.
pb::Placement CreatePlacement(uint32_t region_count, uint32_t group_size) {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(kShardCount);
  placement.mutable_plan()->set_id(kPlanId);
  for (NodeId node = 0; node < region_count * group_size; ++node) {
    placement.add_members()->set_incarnation(1);
    if (node % group_size == 0) placement.mutable_plan()->add_groups();
    placement.mutable_plan()->mutable_groups()->rbegin()->add_nodes(node);
  }
  return placement;
}

// Gives half of the partitions of node 1 to node 0 and node 5.
void SplitSecondRun(pb::Plan::Group& group) {
  group.set_weight(2);
  group.add_nodes(5);
  group.add_nodes(0);
  for (const uint32_t count : {640, 320, 160, 160}) group.add_shard_counts(count);
}

TEST(TopologyTest, GivesEachMemberOfALargeClusterOneResidueOfTheShards) {
  pb::Placement placement = CreatePlacement(2, 7);
  placement.mutable_schema()->set_shard_count(4096);
  const Topology topology(placement);
  for (uint32_t shard = 0; shard < 4096; ++shard) EXPECT_EQ(topology.GetOwner(1, shard), 7 + shard % 7);
  EXPECT_EQ(topology.GetEffectiveGroupSize(kPlanId, 1), 7);
}

TEST(TopologyTest, GivesEachMemberOfASmallClusterShardsOfEveryPrimary) {
  const Topology topology(CreatePlacement(2, 2));
  std::array<int, 4> counts_by_primary{};
  for (uint32_t shard = 0; shard < kShardCount; ++shard)
    counts_by_primary[shard % 4] += topology.GetOwner(0, shard) == 0 ? 1 : 0;
  for (const int count : counts_by_primary) EXPECT_NEAR(count, kShardCount / 8.0, kShardCount / 100.0);
}

TEST(TopologyTest, SpreadsEachRunOverAllShardIndices) {
  pb::Placement placement = CreatePlacement(8, 2);
  SplitSecondRun(*placement.mutable_plan()->mutable_groups(0));
  const Topology topology(placement);
  EXPECT_THAT(topology.GetGroup(kPlanId, 0), ElementsAre(0, 1, 5));
  EXPECT_EQ(topology.GetEffectiveGroupSize(kPlanId, 0), 2);
  EXPECT_EQ(topology.GetRelayGroup(5), topology.GetRelayGroup(4));
  EXPECT_NE(topology.GetRelayGroup(5), topology.GetRelayGroup(0));
  for (uint32_t first = 0; first < kShardCount; first += kShardCount / 8) {
    std::map<NodeId, int> counts;
    for (uint32_t shard = first; shard < first + kShardCount / 8; ++shard)
      ++counts[topology.GetOwner(0, shard)];
    EXPECT_NEAR(counts[0], 100, 2);
    EXPECT_NEAR(counts[1], 40, 2);
    EXPECT_NEAR(counts[5], 20, 2);
  }
}

TEST(TopologyTest, KeepsTheOwnersUntilANextPlanWithTheSameRegionsReplacesThePlan) {
  pb::Placement placement = CreatePlacement(1, 2);
  while (placement.members_size() < 6) placement.add_members()->set_incarnation(1);
  *placement.mutable_next_plan() = placement.plan();
  SplitSecondRun(*placement.mutable_next_plan()->mutable_groups(0));
  const Topology topology(placement);
  EXPECT_THAT(topology.GetGroup(kPlanId, 0), ElementsAre(0, 1));
  uint32_t moving_count = 0;
  for (uint32_t shard = 0; shard < kShardCount; ++shard)
    moving_count += topology.GetOwner(0, shard) != topology.GetNextOwner(0, shard);
  EXPECT_EQ(moving_count, 320);
  EXPECT_TRUE(topology.AwaitsPartitions(5));
  EXPECT_FALSE(topology.AwaitsPartitions(0));
  EXPECT_FALSE(topology.AwaitsPartitions(4));
}

}  // namespace
}  // namespace snapknn::rpc::topology_test
