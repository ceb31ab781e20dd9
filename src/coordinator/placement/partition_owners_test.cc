#include "coordinator/placement/partition_owners.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <map>
#include <random>
#include <ranges>
#include <set>

#include "coordinator/placement/placement.h"
#include "coordinator/placement/standby_owners.h"

namespace snapknn::coordinator::partition_owners_test {
namespace {

using rpc::NodeId;

constexpr uint32_t kMaxDirectNodeCount = 64;

// Applies changes of membership to a placement as the coordinator does. Loads are in units of one node of a
// new plan.
class PlacementModel {
 public:
  PlacementModel(uint32_t node_count, uint32_t region_count, bool has_standbys = false)
      : placement(CreatePlacement({.node_count = node_count})) {
    for (uint32_t node = 0; node < node_count; ++node) placement.add_members()->set_incarnation(1);
    const std::vector<NodeId> nodes = ListEligibleNodes(placement);
    placement.mutable_plan()->set_id(1);
    for (uint32_t region = 0; region < region_count; ++region) {
      placement.mutable_plan()->add_groups()->mutable_nodes()->Assign(
          nodes.begin() + region * nodes.size() / region_count,
          nodes.begin() + (region + 1) * nodes.size() / region_count);
    }
    has_standbys_ = has_standbys;
    UpdateStandbyOwners();
  }

  void UpdateStandbyOwners() {
    if (has_standbys_) AssignStandbyOwners(pb::Placement(placement), placement, kMaxDirectNodeCount);
  }

  // The key is an owner and its standby owner.
  std::map<std::pair<NodeId, NodeId>, double> GetStandbyLoads() const {
    std::map<std::pair<NodeId, NodeId>, double> loads;
    for (int region = 0; region < placement.standby_groups_size(); ++region) {
      const pb::Plan::Group& group = placement.standby_groups(region);
      const std::vector<NodeId> owners = ListOwners(placement.plan().groups(region));
      for (size_t index = 0; const NodeId node : ListOwners(group))
        loads[{owners.at(index++), node}] += 1.0 * group.weight() / GetShardCount();
    }
    return loads;
  }

  // Each of these returns the load that moves until the placement is stable.
  double LoseNode(NodeId node) { return SetIncarnation(node, 0); }
  double StartNode(NodeId node) { return SetIncarnation(node, ++last_incarnation_); }
  double AddNode() {
    placement.add_members();
    return StartNode(placement.members_size() - 1);
  }
  double DrainNode(NodeId node) {
    placement.mutable_members(static_cast<int>(node))->set_is_draining(true);
    const double moved_load = SettleOwners(pb::Placement(placement));
    EXPECT_EQ(GetLoads()[node], 0);
    *placement.mutable_members(static_cast<int>(node)) = {};
    return moved_load;
  }

  std::map<NodeId, double> GetLoads() const {
    std::map<NodeId, double> loads;
    for (const pb::Plan::Group& group : placement.plan().groups()) {
      for (const auto [node, count] : rpc::ListOwnerRuns(group, GetShardCount()))
        loads[node] += 1.0 * count * rpc::GetGroupWeight(group) / GetShardCount();
    }
    return loads;
  }

  double GetMeanLoad() const {
    double total = 0;
    for (const auto& [node, load] : GetLoads()) total += load;
    return total / ListEligibleNodes(placement).size();
  }

  double GetSkew() const { return std::ranges::max(GetLoads() | std::views::values) / GetMeanLoad(); }

  // Counts the members and the relays of the largest group, and the 5 or 6 deliveries that every item has.
  size_t CountMaxFanOut() const {
    const rpc::Topology topology(placement);
    const bool uses_relays = topology.GetLiveNodes().size() > kMaxDirectNodeCount;
    size_t max_count = 0;
    for (int region = 0; region < placement.plan().groups_size(); ++region) {
      const std::vector<NodeId>& members = topology.GetGroup(1, region);
      std::set<uint32_t> relay_groups;
      for (const NodeId node : members) {
        EXPECT_TRUE(topology.IsLive(node));
        relay_groups.insert(topology.GetRelayGroup(node));
      }
      max_count = std::max(max_count, members.size() + (uses_relays ? 6 + relay_groups.size() : 5));
    }
    return max_count;
  }

  bool NeedsRegions() const { return NeedsNewRegions(placement, kMaxDirectNodeCount); }

  pb::Placement placement;
  std::map<NodeId, double> rebuilt_loads;  // What each node received in the first epoch of the last change.

 private:
  uint32_t GetShardCount() const { return placement.schema().shard_count(); }

  double SetIncarnation(NodeId node, uint64_t incarnation) {
    const pb::Placement previous = placement;
    placement.mutable_members(static_cast<int>(node))->set_incarnation(incarnation);
    return SettleOwners(previous);
  }

  std::vector<NodeId> ListOwners(const pb::Plan::Group& group) const {
    std::vector<NodeId> owners;
    for (const auto [node, count] : rpc::ListOwnerRuns(group, GetShardCount()))
      owners.insert(owners.end(), count, node);
    return owners;
  }

  std::map<NodeId, double> GetReceivedLoads(const pb::Plan& source, const pb::Plan& target) const {
    std::map<NodeId, double> loads;
    for (int region = 0; region < source.groups_size(); ++region) {
      const pb::Plan::Group& group = target.groups(region);
      if (group.SerializeAsString() == source.groups(region).SerializeAsString()) continue;
      const std::vector<NodeId> old_owners = ListOwners(source.groups(region));
      const std::vector<NodeId> new_owners = ListOwners(group);
      EXPECT_EQ(new_owners.size(), GetShardCount());
      for (size_t index = 0; index < new_owners.size(); ++index) {
        if (old_owners[index] != new_owners[index])
          loads[new_owners[index]] += 1.0 * group.weight() / GetShardCount();
      }
    }
    return loads;
  }

  double SettleOwners(const pb::Placement& previous) {
    ReplaceLostOwners(previous, placement, kMaxDirectNodeCount);
    rebuilt_loads = GetReceivedLoads(previous.plan(), placement.plan());
    double moved_load = 0;
    for (const auto& [node, load] : rebuilt_loads) moved_load += load;
    RebalanceOwners(placement, kMaxDirectNodeCount);
    UpdateStandbyOwners();
    if (!placement.has_next_plan()) return moved_load;
    for (const auto& [node, load] : GetReceivedLoads(placement.plan(), placement.next_plan()))
      moved_load += load;
    *placement.mutable_plan() = placement.next_plan();
    RebalanceOwners(placement, kMaxDirectNodeCount);
    EXPECT_FALSE(placement.has_next_plan()) << "a second rebalancing moves partitions again";
    UpdateStandbyOwners();
    return moved_load;
  }

  uint64_t last_incarnation_ = 1;
  bool has_standbys_ = false;
};

struct PlanShape {
  uint32_t node_count;
  uint32_t region_count;
};

class PartitionOwnersTest : public testing::TestWithParam<std::tuple<PlanShape, bool>> {
 protected:
  void ExpectWithinLimits() const {
    const double node_count = ListEligibleNodes(model_.placement).size();
    EXPECT_FALSE(model_.NeedsRegions());
    EXPECT_LE(model_.CountMaxFanOut(), 1.25 * std::sqrt(node_count) + 8);
    EXPECT_LE(model_.GetSkew(), 1.13);
  }

  const PlanShape shape_ = std::get<PlanShape>(GetParam());
  PlacementModel model_{shape_.node_count, shape_.region_count, std::get<bool>(GetParam())};
};

TEST_P(PartitionOwnersTest, LeavesANewPlanAsItIs) {
  const pb::Placement before = model_.placement;
  ReplaceLostOwners(before, model_.placement, kMaxDirectNodeCount);
  RebalanceOwners(model_.placement, kMaxDirectNodeCount);
  EXPECT_EQ(model_.placement.SerializeAsString(), before.SerializeAsString());
  ExpectWithinLimits();
}

TEST_P(PartitionOwnersTest, SpreadsALostShareAndRestoresTheGroupsAtTheReturn) {
  EXPECT_NEAR(model_.LoseNode(1), 1, 0.02);
  EXPECT_GE(model_.rebuilt_loads.size(), std::min(shape_.node_count / 2, 8U));
  ExpectWithinLimits();

  EXPECT_NEAR(model_.StartNode(1), 1, 0.02);
  ExpectWithinLimits();
  const rpc::Topology topology(model_.placement);
  size_t member_count = 0;
  for (uint32_t region = 0; region < shape_.region_count; ++region)
    member_count += topology.GetGroup(1, region).size();
  EXPECT_EQ(member_count, shape_.node_count);
}

TEST_P(PartitionOwnersTest, MovesOneShareFromADrainedNode) {
  EXPECT_NEAR(model_.DrainNode(2), 1, 0.02);
  EXPECT_THAT(model_.rebuilt_loads, testing::IsEmpty());
  ExpectWithinLimits();
}

TEST_P(PartitionOwnersTest, MovesOneShareToAnAddedNode) {
  EXPECT_LE(model_.AddNode(), 1.1);
  EXPECT_GE(model_.GetLoads()[shape_.node_count], 0.89 * model_.GetMeanLoad());
  ExpectWithinLimits();
}

TEST_P(PartitionOwnersTest, StaysWithinItsLimitsOverARandomHistory) {
  constexpr int kChangeCount = 200;
  const int initial_count = static_cast<int>(shape_.node_count);
  const int max_deviation = std::clamp(initial_count / 6, 1, 8);
  std::mt19937 random(initial_count);
  std::vector<NodeId> down_nodes;
  double total_shares = 0;
  for (int change = 0; change < kChangeCount; ++change) {
    SCOPED_TRACE(change);
    const std::vector<NodeId> nodes = ListEligibleNodes(model_.placement);
    const int deviation = static_cast<int>(nodes.size()) - initial_count;
    const NodeId node = nodes[random() % nodes.size()];
    const bool is_planned = random() % 2 == 0;
    double share = model_.GetLoads()[node];
    double moved_load = 0;
    if (deviation == max_deviation || (deviation > -max_deviation && random() % 2 == 0)) {
      moved_load = is_planned ? model_.DrainNode(node) : model_.LoseNode(node);
      if (!is_planned) down_nodes.push_back(node);
    } else if (is_planned || down_nodes.empty()) {
      moved_load = model_.AddNode();
      share = model_.GetLoads()[model_.placement.members_size() - 1];
    } else {
      moved_load = model_.StartNode(down_nodes.back());
      share = model_.GetLoads()[down_nodes.back()];
      down_nodes.pop_back();
    }
    EXPECT_LE(moved_load, 3 * share);
    total_shares += moved_load / share;
    EXPECT_FALSE(model_.NeedsRegions());
    EXPECT_LE(model_.GetSkew(), 1.25);
    if (change % 10 == 0) EXPECT_LE(model_.CountMaxFanOut(), 1.25 * std::sqrt(nodes.size() + 1) + 8);
  }
  EXPECT_LE(total_shares / kChangeCount, 1.5);
}

const std::vector<PlanShape> kShapes{{4, 1},  {4, 2},   {4, 4},   {12, 3},   {12, 6},    {12, 12},
                                     {38, 6}, {38, 19}, {38, 38}, {384, 20}, {384, 170}, {384, 384}};

std::string FormatShape(const testing::TestParamInfo<std::tuple<PlanShape, bool>>& info) {
  const auto [shape, has_standbys] = info.param;
  return std::to_string(shape.node_count) + "Nodes" + std::to_string(shape.region_count) + "Regions" +
         (has_standbys ? "WithStandbys" : "");
}

INSTANTIATE_TEST_SUITE_P(Shapes, PartitionOwnersTest,
                         testing::Combine(testing::ValuesIn(kShapes), testing::Bool()), FormatShape);

class StandbyOwnersTest : public PartitionOwnersTest {
 protected:
  // Returns the largest standby load of a node over the mean.
  double CheckStandbyOwners() const {
    std::map<NodeId, double> loads;
    for (const auto& [nodes, load] : model_.GetStandbyLoads()) {
      const auto [owner, standby_owner] = nodes;
      EXPECT_NE(standby_owner, owner);
      EXPECT_TRUE(IsEligible(model_.placement.members().at(static_cast<int>(standby_owner))));
      loads[standby_owner] += load;
    }
    return std::ranges::max(loads | std::views::values) / model_.GetMeanLoad();
  }
};

TEST_P(StandbyOwnersTest, SpreadsTheStandbysEvenlyAndKeepsThem) {
  EXPECT_LE(CheckStandbyOwners(), 1.25);
  const std::string before = model_.placement.SerializeAsString();
  model_.UpdateStandbyOwners();
  EXPECT_EQ(model_.placement.SerializeAsString(), before);
}

TEST_P(StandbyOwnersTest, PromotesExactlyTheStandbyOwners) {
  const rpc::Topology before(model_.placement);
  model_.placement.mutable_members(1)->clear_incarnation();
  ReplaceLostOwners(before.GetPlacement(), model_.placement, kMaxDirectNodeCount);
  model_.UpdateStandbyOwners();
  const rpc::Topology after(model_.placement);
  size_t needless_change_count = 0;
  size_t lost_count = 0;
  for (uint32_t region = 0; region < shape_.region_count; ++region) {
    for (uint32_t shard = 0; shard < before.GetShardCount(); ++shard) {
      const NodeId owner = before.GetOwner(region, shard);
      const NodeId standby_owner = before.GetStandbyOwner(region, shard);
      ASSERT_EQ(after.GetOwner(region, shard), owner == 1 ? standby_owner : owner);
      const bool is_lost = owner == 1 || standby_owner == 1;
      lost_count += is_lost;
      needless_change_count += !is_lost && after.GetStandbyOwner(region, shard) != standby_owner;
    }
  }
  // The promoted guests use up the fan-out of their group, and so replace its other standby owners.
  EXPECT_LE(needless_change_count, 2 * lost_count);
  CheckStandbyOwners();
}

TEST_P(StandbyOwnersTest, StaysEvenThroughARollingRestart) {
  for (NodeId node = 0; node < std::min(shape_.node_count, 12U); ++node) {
    model_.LoseNode(node);
    model_.StartNode(node);
    EXPECT_LE(CheckStandbyOwners(), 1.4);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, StandbyOwnersTest,
                         testing::Combine(testing::ValuesIn(kShapes), testing::Values(true)), FormatShape);

TEST(StandbyOwnersChangeTest, UsesOtherDomainsIfTheyCanTakeOver) {
  const auto count_local_standbys = [](std::string_view domains) {
    PlacementModel model(domains.size(), 2, /*has_standbys=*/true);
    for (int node = 0; const char domain : domains)
      model.placement.mutable_members(node++)->set_failure_domain({domain});
    model.UpdateStandbyOwners();
    return std::ranges::count_if(model.GetStandbyLoads() | std::views::keys, [&](auto nodes) {
      return domains.at(nodes.first) == domains.at(nodes.second);
    });
  };
  EXPECT_EQ(count_local_standbys("aabbcc"), 0);
  EXPECT_EQ(count_local_standbys("aaabbc"), 0);
  EXPECT_GT(count_local_standbys("aaaabc"), 0);
  EXPECT_GT(count_local_standbys("aaabbb"), 0);
}

// Known issue: release 0.7 has planned groups of consecutive nodes, which stay until the next replan.
TEST(StandbyOwnersChangeTest, GroupWithinOneDomainGivesALostNodeToOneStandbyOwner) {
  constexpr int kNodeCount = 66;
  PlacementModel model(kNodeCount, 8, /*has_standbys=*/true);
  for (int node = 0; node < kNodeCount; ++node)
    model.placement.mutable_members(node)->set_failure_domain(std::to_string(node / 11));
  model.UpdateStandbyOwners();
  const pb::Placement previous = model.placement;
  model.placement.mutable_members(1)->clear_incarnation();
  ReplaceLostOwners(previous, model.placement, kMaxDirectNodeCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(model.GetSkew(), 1.5), "GetSkew");
}

TEST(StandbyOwnersChangeTest, AssignsNoneOnOneNodeOrDuringAReplan) {
  EXPECT_EQ(rpc::Topology(PlacementModel(1, 1, true).placement).GetStandbyOwner(0, 0), rpc::kNoNode);
  PlacementModel model(4, 2, true);
  *model.placement.mutable_next_plan() = PlacementModel(4, 4).placement.plan();
  model.placement.mutable_next_plan()->set_id(2);
  model.UpdateStandbyOwners();
  EXPECT_FALSE(rpc::Topology(model.placement).HasStandbyOwners());
}

TEST(PartitionOwnersChangeTest, NeedsNewRegionsForTwiceOrHalfTheNodes) {
  PlacementModel growing(12, 3);
  for (int count = 13; count <= 24; ++count) {
    growing.AddNode();
    if (count <= 16) EXPECT_FALSE(growing.NeedsRegions()) << count;
  }
  EXPECT_TRUE(growing.NeedsRegions());

  PlacementModel shrinking(12, 3);
  for (NodeId node = 0; node < 6; ++node) {
    EXPECT_FALSE(shrinking.NeedsRegions()) << node;
    shrinking.DrainNode(2 * node);
  }
  EXPECT_TRUE(shrinking.NeedsRegions());
}

TEST(PartitionOwnersChangeTest, SpreadsTheShareOfARestartedNodeUnlessManyHaveRestarted) {
  PlacementModel model(12, 3);
  model.StartNode(5);
  EXPECT_GE(model.rebuilt_loads.size(), 6);
  EXPECT_FALSE(model.rebuilt_loads.contains(5));

  const pb::Placement previous = model.placement;
  for (int node = 0; node < 4; ++node) model.placement.mutable_members(node)->set_incarnation(100);
  ReplaceLostOwners(previous, model.placement, kMaxDirectNodeCount);
  EXPECT_EQ(model.placement.plan().SerializeAsString(), previous.plan().SerializeAsString());
}

TEST(PartitionOwnersChangeTest, ReplacesAWholeLostGroupInBothPlansOfAReplan) {
  PlacementModel model(12, 6);
  *model.placement.mutable_next_plan() = PlacementModel(12, 3).placement.plan();
  model.placement.mutable_next_plan()->set_id(2);
  model.placement.set_moved_shard_count(100);
  const pb::Placement previous = model.placement;
  for (const int node : {0, 1}) model.placement.mutable_members(node)->clear_incarnation();
  ReplaceLostOwners(previous, model.placement, kMaxDirectNodeCount);
  RebalanceOwners(model.placement, kMaxDirectNodeCount);
  const rpc::Topology topology(model.placement);
  EXPECT_EQ(topology.GetPlans().size(), 2);
  for (uint32_t shard = 0; shard < topology.GetShardCount(); ++shard)
    EXPECT_TRUE(topology.IsLive(topology.GetOwner(0, shard)));
}

}  // namespace
}  // namespace snapknn::coordinator::partition_owners_test
