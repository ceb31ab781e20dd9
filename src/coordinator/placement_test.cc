#include "coordinator/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/error.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {
namespace {

std::vector<pb::Member> CreateMembers(uint32_t node_count, uint32_t domain_count) {
  std::vector<pb::Member> members(node_count);
  for (uint32_t node = 0; node < node_count; ++node) {
    members[node].set_name("node-" + std::to_string(node));
    members[node].set_failure_domain(std::to_string(node % domain_count));
    members[node].set_incarnation(1);
  }
  return members;
}

// Returns the number of placements until the assignment is stable, and checks that each keeps a live copy.
int SettleShards(pb::Placement& placement) {
  for (int step = 0; step < 20; ++step) {
    const pb::Placement before = placement;
    if (!AssignShards(placement)) return step;
    for (int shard = 0; shard < placement.primaries_size(); ++shard) {
      if (before.primaries(shard) == rpc::kNoNode) continue;
      const std::set<rpc::NodeId> old_nodes{before.primaries(shard), before.backups(shard)};
      EXPECT_TRUE(old_nodes.contains(placement.primaries(shard)) ||
                  old_nodes.contains(placement.backups(shard)));
    }
  }
  ADD_FAILURE() << "the assignment does not settle";
  return -1;
}

void ExpectBalancedAndSeparate(const pb::Placement& placement, size_t node_count) {
  std::map<rpc::NodeId, int> primary_counts;
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    const pb::Member& primary = placement.members(placement.primaries(shard));
    const pb::Member& backup = placement.members(placement.backups(shard));
    EXPECT_NE(primary.failure_domain(), backup.failure_domain());
    EXPECT_NE(primary.incarnation() * backup.incarnation(), 0);
    ++primary_counts[placement.primaries(shard)];
  }
  ASSERT_EQ(primary_counts.size(), node_count);
  for (const auto& [node, count] : primary_counts)
    EXPECT_NEAR(count, 1.0 * placement.primaries_size() / node_count, 2);
}

TEST(PlacementTest, FollowsFailuresReturnsAndDrains) {
  for (const auto [node_count, domain_count] : {std::pair{3U, 3U}, {16U, 16U}, {16U, 4U}, {1000U, 100U}}) {
    SCOPED_TRACE(node_count);
    const std::vector<pb::Member> members = CreateMembers(node_count, domain_count);
    pb::Placement placement = CreatePlacement({.node_count = node_count});
    SetLiveMembers(placement, members);
    EXPECT_LE(SettleShards(placement), 2);
    ExpectBalancedAndSeparate(placement, node_count);

    SetLiveMembers(placement, std::span(members).subspan(1));
    SettleShards(placement);
    ExpectBalancedAndSeparate(placement, node_count - 1);

    SetLiveMembers(placement, members);
    SettleShards(placement);
    ExpectBalancedAndSeparate(placement, node_count);

    placement.mutable_members(2)->set_is_draining(true);
    SettleShards(placement);
    ExpectBalancedAndSeparate(placement, node_count - 1);
    EXPECT_EQ(std::ranges::count(placement.backups(), 2), 0);
  }
}

TEST(PlacementTest, SpreadsALostNodesShardsOverManyPeers) {
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, CreateMembers(16, 16));
  SettleShards(placement);
  std::set<rpc::NodeId> peers;
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    if (placement.primaries(shard) == 0) peers.insert(placement.backups(shard));
  }
  EXPECT_GE(peers.size(), 8);
}

TEST(PlacementTest, OnlyPromotesBackupsIfNoNewOneIsAllowed) {
  const std::vector<pb::Member> members = CreateMembers(16, 16);
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, members);
  SettleShards(placement);
  const pb::Placement before = placement;

  SetLiveMembers(placement, std::span(members).subspan(1));
  AssignShards(placement, 0);
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    EXPECT_EQ(placement.primaries(shard),
              before.primaries(shard) == 0 ? before.backups(shard) : before.primaries(shard));
    EXPECT_EQ(placement.backups(shard),
              before.backups(shard) == 0 ? before.primaries(shard) : before.backups(shard));
  }
  int epoch_count = 0;
  while (AssignShards(placement, 15)) ASSERT_LT(++epoch_count, 20);
  EXPECT_GE(epoch_count, 4);
  ExpectBalancedAndSeparate(placement, 15);
}

TEST(PlacementTest, GivesARestartedNodeItsShardsOverSeveralEpochs) {
  std::vector<pb::Member> members = CreateMembers(16, 16);
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, members, 16);
  EXPECT_FALSE(rpc::Topology(placement).HasPendingTransfers());
  SettleShards(placement);

  members[3].set_incarnation(2);
  int64_t copy_count = 0;
  for (int epoch = 0; epoch < placement.primaries_size() / 16; ++epoch) {
    EXPECT_EQ(rpc::Topology(placement).HasPendingTransfers(), epoch > 0);
    SetLiveMembers(placement, members, 16);
    AssignShards(placement);
    const int64_t old_count = std::exchange(copy_count, std::ranges::count(placement.primaries(), 3) +
                                                            std::ranges::count(placement.backups(), 3));
    EXPECT_LE(copy_count, old_count + 6);
  }
  EXPECT_FALSE(rpc::Topology(placement).HasPendingTransfers());
  SettleShards(placement);
  ExpectBalancedAndSeparate(placement, 16);
}

TEST(PlacementTest, DefersNothingIfOverAQuarterOfTheNodesRestart) {
  std::vector<pb::Member> members = CreateMembers(16, 16);
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, members, 16);
  SettleShards(placement);
  for (int node = 0; node < 5; ++node) members[node].set_incarnation(2);
  SetLiveMembers(placement, members, 16);
  EXPECT_FALSE(rpc::Topology(placement).HasPendingTransfers());
  EXPECT_FALSE(AssignShards(placement));
}

TEST(PlacementTest, FixesTheExclusionLimitAndReadsZeroAsTheDefault) {
  const pb::Schema default_schema = CreateSchema({});
  const pb::Schema custom_schema = CreateSchema({.exclusion_limit = 100});
  EXPECT_NO_THROW(CheckSchema(custom_schema, custom_schema));
  EXPECT_THROW(CheckSchema(default_schema, custom_schema), Error);
  pb::Schema version_1_schema = default_schema;
  version_1_schema.clear_exclusion_limit();
  EXPECT_NO_THROW(CheckSchema(default_schema, version_1_schema));
  EXPECT_THROW(CheckSchema(custom_schema, version_1_schema), Error);
}

TEST(PlacementTest, AddsCopiesAsASingleNodeGetsPeers) {
  pb::Placement placement = CreatePlacement({.node_count = 1});
  SetLiveMembers(placement, CreateMembers(1, 1));
  SettleShards(placement);
  EXPECT_EQ(placement.schema().copy_count(), 1);
  EXPECT_EQ(placement.backups(0), 0);
  SetLiveMembers(placement, CreateMembers(4, 4));
  SettleShards(placement);
  EXPECT_EQ(placement.schema().copy_count(), 3);
  ExpectBalancedAndSeparate(placement, 4);
}

}  // namespace
}  // namespace snapknn::coordinator
