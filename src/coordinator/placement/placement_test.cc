#include "coordinator/placement/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "coordinator/placement/shard_moves.h"

namespace snapknn::coordinator::placement_test {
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

TEST(PlacementTest, NewProcessGetsNoShardsIfTheOthersHoldMoreWithoutIt) {
  const auto count_shards = [](uint64_t limit_bytes, double row_bytes, bool is_new) {
    std::vector<pb::Member> members = CreateMembers(3, 3);
    for (pb::Member& member : members) member.set_memory_limit_bytes(1'000'000'000);
    members[0].set_memory_limit_bytes(limit_bytes);
    pb::Placement previous = CreatePlacement({.node_count = 3});
    SetLiveMembers(previous, members);
    AssignShards(previous);
    pb::Placement placement = previous;
    members[0].set_incarnation(is_new ? 2 : 1);
    // The second placement must keep the decision of the first.
    for (int epoch = 0; epoch < 2; ++epoch, previous = placement) {
      SetLiveMembers(placement, members);
      MarkMembersThatLackMemory(previous, placement, {.rows = {.required_memory = row_bytes}});
      AssignShards(placement);
    }
    return std::ranges::count(placement.primaries(), 0) + std::ranges::count(placement.backups(), 0);
  };
  EXPECT_EQ(count_shards(100'000'000, 200e6, true), 0);
  EXPECT_EQ(count_shards(100'000'000, 5e9, true), 0);
  // Admission keeps room for a lost node, so it would count only two shares of 33 MB.
  EXPECT_EQ(count_shards(100'000'000, 80e6, true), 0);
  EXPECT_GT(count_shards(100'000'000, 50e6, true), 0);
  EXPECT_GT(count_shards(100'000'000, 200e6, false), 0);
  EXPECT_GT(count_shards(900'000'000, 5e9, true), 0);
}

// An epoch that left the marks unchanged would be followed by another one for ever.
TEST(PlacementTest, MarkedMemberGetsShardsOnlyForMissingBackupsAndInOneEpoch) {
  const auto clears_mark = [](std::vector<uint64_t> megabytes, const ClusterLoad& load) {
    std::vector<pb::Member> members = CreateMembers(3, 3);
    for (size_t index = 0; index < 3; ++index)
      members[index].set_memory_limit_bytes(megabytes[index] * 1'000'000);
    pb::Placement previous = CreatePlacement({.node_count = 3});
    SetLiveMembers(previous, members);
    MarkMembersThatLackMemory({}, previous, {.rows = {.required_memory = 500e6}});
    EXPECT_TRUE(previous.members(0).lacks_memory());
    if (!CanMarkedMemberHoldBackups(previous, [&] { return load; })) return false;
    // These are the processes that a new coordinator knows.
    members.assign(previous.members().begin(), previous.members().end());
    pb::Placement placement = previous;
    SetLiveMembers(placement, members);
    MarkMembersThatLackMemory(previous, placement, load);
    EXPECT_LE(std::ranges::count_if(placement.members(), &pb::Member::lacks_memory), 1);
    return true;
  };
  EXPECT_TRUE(clears_mark({100, 100, 1000}, {.rows = {.required_memory = 30e6}}));
  EXPECT_TRUE(clears_mark({100, 400, 1000}, {.rows = {.required_memory = 200e6}}));
  EXPECT_FALSE(clears_mark({100, 400, 1000}, {.rows = {.required_memory = 500e6}}));
  EXPECT_FALSE(clears_mark({100, 100, 1000}, {.rows = {.required_memory = 40e6}}));
  EXPECT_FALSE(clears_mark({100, 100, 1000}, {.unused_entry_bytes = 100e6}));
  EXPECT_FALSE(clears_mark({100, 100, 1000}, {.shard_bytes = 50e6}));
  EXPECT_FALSE(clears_mark({100, 1000, 1000}, {}));
}

// Returns the largest count of hash slots of which a node is the primary, relative to the mean.
double ComputeSlotImbalance(const pb::Placement& placement) {
  const ShardMap shard_map(ShardHash::kCrc16, placement.primaries_size());
  std::map<uint32_t, uint32_t> slot_counts;
  for (uint32_t shard = 0; const uint32_t node : placement.primaries()) {
    slot_counts[node] += shard_map.GetFirstSlot(shard + 1) - shard_map.GetFirstSlot(shard);
    ++shard;
  }
  return 1.0 * std::ranges::max(slot_counts | std::views::values) * slot_counts.size() / kHashSlotCount;
}

TEST(PlacementTest, NodesGetEqualSlotCountsAlthoughShardsDiffer) {
  for (const uint32_t node_count : {3, 12, 63, 73, 100, 127, 250, 1000}) {
    const std::vector<pb::Member> members = CreateMembers(node_count + 1, node_count + 1);
    pb::Placement placement = CreatePlacement({.node_count = node_count});
    for (const uint32_t live_count : {node_count, node_count + 1}) {
      SetLiveMembers(placement, std::span(members).first(live_count));
      AssignShards(placement);
      EXPECT_LT(ComputeSlotImbalance(placement), 1.04) << live_count << " of " << node_count << " nodes";
    }
  }
}

TEST(PlacementTest, OnlyNewClustersOfVersion8DefaultToCrc16) {
  const pb::Schema crc16 = CreateSchema({.shard_hash = ShardHash::kCrc16});
  const pb::Schema splitmix64 = CreateSchema({.shard_hash = ShardHash::kSplitMix64});
  EXPECT_THROW(CheckSchema(splitmix64, CreatePlacement({}).schema()), Error);
  EXPECT_NO_THROW(CheckSchema(crc16, CreatePlacement({}).schema()));
  pb::Placement placement_of_version_7 = CreatePlacement({});
  placement_of_version_7.mutable_schema()->clear_shard_hash();
  for (const pb::Placement& placement :
       {placement_of_version_7, CreatePlacement({.shard_count = kHashSlotCount + 1})}) {
    EXPECT_THROW(CheckShardHash(crc16, placement.schema()), Error);
    EXPECT_NO_THROW(CheckShardHash(splitmix64, placement.schema()));
    EXPECT_NO_THROW(CheckShardHash(CreateSchema({}), placement.schema()));
  }
}

TEST(PlacementTest, FollowsFailuresReturnsAndDrains) {
  for (const auto [node_count, domain_count] : {std::pair{3U, 3U}, {16U, 16U}, {16U, 4U}, {1000U, 100U}}) {
    SCOPED_TRACE(node_count);
    const std::vector<pb::Member> members = CreateMembers(node_count, domain_count);
    pb::Placement placement = CreatePlacement({.node_count = node_count});
    SetLiveMembers(placement, members);
    AssignShards(placement);
    ExpectBalancedAndSeparate(placement, node_count);

    SetLiveMembers(placement, std::span(members).subspan(1));
    AssignShards(placement);
    ExpectBalancedAndSeparate(placement, node_count - 1);

    SetLiveMembers(placement, members);
    AssignShards(placement);
    ExpectBalancedAndSeparate(placement, node_count);

    placement.mutable_members(2)->set_is_draining(true);
    AssignShards(placement);
    ExpectBalancedAndSeparate(placement, node_count - 1);
    EXPECT_EQ(std::ranges::count(placement.backups(), 2), 0);
  }
}

TEST(PlacementTest, GivesTheFirstNodesOfANewDomainOnlyTheirShare) {
  std::vector<pb::Member> members = CreateMembers(32, 1);
  for (pb::Member& member : std::span(members).subspan(16)) member.set_failure_domain("new");
  pb::Placement placement = CreatePlacement({.node_count = 16});
  for (size_t node_count = 16; node_count <= members.size(); ++node_count) {
    SetLiveMembers(placement, std::span(members).first(node_count));
    AssignShards(placement);
    for (rpc::NodeId node = 0; node < node_count; ++node) {
      ASSERT_NEAR(
          std::ranges::count(placement.primaries(), node) + std::ranges::count(placement.backups(), node),
          2.0 * placement.primaries_size() / node_count, 4)
          << node_count;
    }
  }
  ExpectBalancedAndSeparate(placement, members.size());
}

TEST(PlacementTest, SeparatesAllCopiesBesideADomainWithMostNodes) {
  for (const std::string_view domains : {"aab", "aabbb", "aaaab", "aaaaaabc", "aaaaaaaaaaaaaaaabb"}) {
    SCOPED_TRACE(domains);
    std::vector<pb::Member> members = CreateMembers(domains.size(), 1);
    for (size_t node = 0; node < domains.size(); ++node)
      members[node].set_failure_domain(std::string(1, domains[node]));
    pb::Placement placement = CreatePlacement({.node_count = static_cast<uint32_t>(domains.size())});
    SetLiveMembers(placement, std::span(members).first(domains.size() - 1));
    AssignShards(placement, /*separates_all_copies=*/true);
    SetLiveMembers(placement, members);
    AssignShards(placement, /*separates_all_copies=*/true);
    ExpectBalancedAndSeparate(placement, domains.size());
  }
}

TEST(PlacementTest, SpreadsALostNodesShardsOverManyPeers) {
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, CreateMembers(16, 16));
  AssignShards(placement);
  std::set<rpc::NodeId> peers;
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    if (placement.primaries(shard) == 0) peers.insert(placement.backups(shard));
  }
  EXPECT_GE(peers.size(), 8);
}

// Commits the next epoch of `placement`, in which `members` are live. Before it, the nodes report their
// target copies as loaded if `is_loaded` says so. Checks that no round has to wait for a copy while the shard
// has a live one.
void StartEpoch(pb::Placement& placement, std::span<const pb::Member> members, ShardMoves& moves,
                const std::function<bool(uint32_t shard)>& is_loaded) {
  const rpc::Topology previous(placement);
  for (const rpc::NodeId node : previous.GetLiveNodes()) {
    pb::CopyReport report;
    report.set_epoch(previous.GetEpoch());
    for (uint32_t shard = 0; shard < previous.GetShardCount(); ++shard) {
      if (previous.LacksTargetCopy(node, shard) && is_loaded(shard)) report.add_loaded_shards(shard);
    }
    moves.RecordReport(previous, node, report, 0s);
  }
  placement.set_epoch(placement.epoch() + 1);
  SetLiveMembers(placement, members);
  moves.PlaceShards(previous, placement);
  for (int shard = 0; shard < placement.primaries_size(); ++shard) {
    std::set<rpc::NodeId> holders;
    for (const rpc::NodeId node : {previous.GetPrimary(shard), previous.GetBackup(shard)}) {
      if (previous.GetMember(node).incarnation() == placement.members(node).incarnation())
        holders.insert(node);
    }
    if (holders.empty()) {
      EXPECT_EQ(placement.backups(shard), placement.primaries(shard));
      continue;
    }
    EXPECT_TRUE(holders.contains(placement.primaries(shard)) || holders.contains(placement.backups(shard)));
    for (const rpc::NodeId node : {placement.primaries(shard), placement.backups(shard)})
      EXPECT_TRUE(holders.contains(node) || (previous.LacksTargetCopy(node, shard) && is_loaded(shard)));
  }
}

TEST(ShardMovesTest, SwitchesInOnlyLoadedCopiesAndKeepsItsTargets) {
  std::vector<pb::Member> members = CreateMembers(16, 16);
  pb::Placement placement = CreatePlacement({.node_count = 16});
  SetLiveMembers(placement, std::span(members).first(15));
  AssignShards(placement);
  ShardMoves moves;
  const auto expect_settling = [&](std::span<const pb::Member> live_members, size_t holder_count) {
    StartEpoch(placement, live_members, moves, [](uint32_t) { return false; });
    const pb::Placement first = placement;
    ASSERT_TRUE(rpc::Topology(placement).HasMovingShards());
    EXPECT_FALSE(moves.IsSwitchDue(rpc::Topology(placement), 1h, 1s));
    for (uint32_t epoch = 0; epoch < 6; ++epoch)
      StartEpoch(placement, live_members, moves, [&](uint32_t shard) { return shard % 3 == epoch % 3; });
    EXPECT_FALSE(rpc::Topology(placement).HasMovingShards());
    EXPECT_TRUE(std::ranges::equal(placement.primaries(), first.target_primaries()));
    EXPECT_TRUE(std::ranges::equal(placement.backups(), first.target_backups()));
    EXPECT_TRUE(std::ranges::none_of(placement.members(), &pb::Member::is_joining));
    ExpectBalancedAndSeparate(placement, holder_count);
  };
  expect_settling(members, 16);
  members[3].set_incarnation(2);
  expect_settling(members, 16);
  for (pb::Member& member : members) member.set_incarnation(3);
  expect_settling(members, 16);
  expect_settling(std::span(members).subspan(1), 15);
  placement.mutable_members(2)->set_is_draining(true);
  expect_settling(std::span(members).subspan(1), 14);
}

TEST(ShardMovesTest, PromotesTheBackupOfAShardThatHasLostRows) {
  pb::Placement placement = CreatePlacement({.node_count = 4});
  SetLiveMembers(placement, CreateMembers(4, 4));
  AssignShards(placement);
  const rpc::Topology previous(placement);
  pb::CopyReport report;
  report.add_lost_shards(5);
  ShardMoves moves;
  moves.RecordReport(previous, previous.GetPrimary(5), report, 0s);
  moves.PlaceShards(previous, placement);
  const rpc::Topology next(placement);
  EXPECT_EQ(next.GetPrimary(5), previous.GetBackup(5));
  EXPECT_TRUE(next.LacksTargetCopy(previous.GetPrimary(5), 5));
  for (uint32_t shard = 0; shard < next.GetShardCount(); ++shard)
    EXPECT_EQ(next.IsShardMoving(shard), shard == 5);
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
  AssignShards(placement);
  EXPECT_EQ(placement.schema().copy_count(), 1);
  EXPECT_EQ(placement.backups(0), 0);
  SetLiveMembers(placement, CreateMembers(4, 4));
  AssignShards(placement);
  EXPECT_EQ(placement.schema().copy_count(), 3);
  ExpectBalancedAndSeparate(placement, 4);
}

}  // namespace
}  // namespace snapknn::coordinator::placement_test
