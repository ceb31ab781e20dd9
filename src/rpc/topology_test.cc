#include "rpc/topology.h"

#include <gmock/gmock.h>

#include <map>

namespace snapknn::rpc {
namespace {

using testing::SizeIs;

constexpr uint32_t kShardCount = 1280;
constexpr uint64_t kPlanId = 1;

// Region r has the nodes from r * group_size on.
pb::Placement CreatePlacement(uint32_t region_count, uint32_t group_size,
                              std::initializer_list<int> lost_nodes) {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(kShardCount);
  placement.mutable_plan()->set_id(kPlanId);
  for (NodeId node = 0; node < region_count * group_size; ++node) {
    placement.add_members()->set_incarnation(1);
    if (node % group_size == 0) placement.mutable_plan()->add_groups();
    placement.mutable_plan()->mutable_groups()->rbegin()->add_nodes(node);
  }
  for (const int node : lost_nodes) placement.mutable_members(node)->clear_incarnation();
  return placement;
}

TEST(TopologyTest, SpreadsLostPartitionsOverTemporaryOwners) {
  const Topology before(CreatePlacement(20, 2, {}));
  const Topology after(CreatePlacement(20, 2, {1}));
  std::map<NodeId, uint32_t> moved_counts;
  for (uint32_t region = 0; region < 20; ++region) {
    EXPECT_THAT(before.GetGroup(kPlanId, region), SizeIs(2));
    EXPECT_THAT(after.GetGroup(kPlanId, region), SizeIs(region == 0 ? 32 : 2));
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      const NodeId owner = after.GetOwner(region, shard);
      EXPECT_TRUE(after.IsLive(owner));
      EXPECT_THAT(after.GetGroup(kPlanId, region), testing::Contains(owner).Times(1));
      if (before.GetOwner(region, shard) == 1) {
        ++moved_counts[owner];
      } else {
        EXPECT_EQ(owner, before.GetOwner(region, shard));
      }
    }
  }
  EXPECT_THAT(moved_counts, SizeIs(32));
  for (const auto& [node, count] : moved_counts) EXPECT_LT(count, kShardCount / 2 / 16);
}

TEST(TopologyTest, MovesFewPartitionsWhenATemporaryOwnerIsLost) {
  const Topology before(CreatePlacement(20, 2, {1}));
  const NodeId temporary_owner = before.GetGroup(kPlanId, 0).back();
  const Topology after(CreatePlacement(20, 2, {1, static_cast<int>(temporary_owner)}));
  const NodeId replacement = after.GetGroup(kPlanId, 0).back();
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    if (before.GetOwner(0, shard) == temporary_owner) continue;
    EXPECT_THAT(after.GetOwner(0, shard), testing::AnyOf(before.GetOwner(0, shard), replacement));
  }
}

TEST(TopologyTest, ReturnsPartitionsToAJoiningMemberInShardOrder) {
  pb::Placement placement = CreatePlacement(20, 2, {});
  placement.mutable_members(1)->set_pending_transfer_count(kShardCount - 100);
  const Topology topology(placement);
  EXPECT_TRUE(topology.HasPendingTransfers());
  EXPECT_THAT(topology.GetGroup(kPlanId, 0), SizeIs(32));
  uint32_t owned_count = 0;
  for (uint32_t shard = 1; shard < kShardCount; shard += 2) {
    EXPECT_TRUE(shard >= 100 || topology.GetOwner(0, shard) == 1);
    owned_count += topology.GetOwner(0, shard) == 1;
  }
  EXPECT_LT(owned_count, 50 + kShardCount / 2 / 16);
}

TEST(TopologyTest, LimitsTemporaryOwnersByGroupSizeAndLiveNodeCount) {
  EXPECT_THAT(Topology(CreatePlacement(2, 40, {1})).GetGroup(kPlanId, 0), SizeIs(39));
  EXPECT_THAT(Topology(CreatePlacement(3, 2, {0, 1})).GetGroup(kPlanId, 0),
              testing::UnorderedElementsAre(2, 3, 4, 5));
}

}  // namespace
}  // namespace snapknn::rpc
