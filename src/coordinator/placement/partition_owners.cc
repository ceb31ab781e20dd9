#include "coordinator/placement/partition_owners.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>

#include "base/probe.h"
#include "coordinator/placement/standby_owners.h"

namespace snapknn::coordinator {
namespace {

using rpc::NodeId;

// Partitions move from a live owner only if a node's load differs from the mean by more than this fraction.
constexpr double kLoadTolerance = 0.1;
// A region gets further members until they can take its orphaned partitions below this multiple of the mean
// load. So about 14 nodes rebuild a lost one's share, and none of them needs a second move.
constexpr double kFillLoad = 1.075;
// A node whose load stays outside these multiples of the mean calls for new regions.
constexpr double kMinLoad = 0.5;
constexpr double kMaxLoad = 1.25;
// So do these means per node, which cost deliveries and metadata.
constexpr size_t kMaxRegionsPerNode = 4;
constexpr size_t kMaxRunsPerNode = 32;

uint32_t GetPlannedNodeCount(const pb::Plan& plan) {
  uint32_t weight_sum = 0;
  for (const pb::Plan::Group& group : plan.groups()) weight_sum += rpc::GetGroupWeight(group);
  return plan.node_count() > 0 ? plan.node_count() : weight_sum;
}

void StoreRuns(std::span<const NodeId> owners, pb::Plan::Group& group) {
  group.set_weight(rpc::GetGroupWeight(group));
  group.clear_nodes();
  group.clear_shard_counts();
  for (auto first = owners.begin(); first != owners.end();) {
    const auto end = std::find_if(first, owners.end(), [&](NodeId node) { return node != *first; });
    group.add_nodes(*first);
    group.add_shard_counts(end - first);
    first = end;
  }
}

// Changes the fewest owners in `group` so that each node has its count in `target_counts`, with few runs.
void ApplyCounts(const std::map<NodeId, int64_t>& target_counts, uint32_t shard_count,
                 pb::Plan::Group& group) {
  std::vector<NodeId> owners(shard_count);  // In the group's shard order.
  std::map<NodeId, int64_t> deficits = target_counts;
  std::vector<std::span<NodeId>> runs;
  for (auto first = owners.begin(); const auto [node, count] : rpc::ListOwnerRuns(group, shard_count)) {
    deficits[node] -= count;
    if (count > 0) runs.emplace_back(first, count);
    first = std::fill_n(first, count, node);
  }
  std::ranges::stable_sort(runs, {}, &std::span<NodeId>::size);
  for (const std::span<NodeId> run : runs) {
    int64_t& deficit = deficits[run[0]];
    const int64_t count = std::clamp<int64_t>(-deficit, 0, std::ssize(run));
    deficit += count;
    std::ranges::fill(run.last(count), rpc::kNoNode);
  }
  const auto fill_position = [&](NodeId& owner, NodeId node) {
    if (owner != rpc::kNoNode || node == rpc::kNoNode || deficits[node] == 0) return;
    --deficits[owner = node];
  };
  for (size_t index = 1; index < shard_count; ++index) fill_position(owners[index], owners[index - 1]);
  for (size_t index = shard_count - 1; index > 0; --index) fill_position(owners[index - 1], owners[index]);
  for (auto owner = owners.begin(); const auto& [node, deficit] : deficits) {
    for (; deficit > 0; ++owner) fill_position(*owner, node);
  }
  StoreRuns(owners, group);
}

// Returns the owners in the group's shard order.
std::vector<NodeId> ListOwners(const pb::Plan::Group& group, uint32_t shard_count) {
  std::vector<NodeId> owners;
  for (const auto [node, count] : rpc::ListOwnerRuns(group, shard_count))
    owners.insert(owners.end(), count, node);
  return owners;
}

// Returns placement.plan after the unfinished moves of `previous` whose destinations are still eligible, or
// nothing if there are none.
std::optional<pb::Plan> ApplyUnfinishedMoves(const pb::Placement& previous, const pb::Placement& placement) {
  const uint64_t plan_id = placement.plan().id();
  if (!previous.has_next_plan() || previous.plan().id() != plan_id || previous.next_plan().id() != plan_id)
    return std::nullopt;
  std::vector<bool> is_valid_destination;
  for (int node = 0; node < previous.members_size(); ++node) {
    const pb::Member& member = placement.members(node);
    is_valid_destination.push_back(IsEligible(member) &&
                                   member.incarnation() == previous.members(node).incarnation());
    // The moves may be those of a drain that has been cancelled.
    if (is_valid_destination.back() && !IsEligible(previous.members(node))) return std::nullopt;
  }
  const uint32_t shard_count = placement.schema().shard_count();
  std::optional<pb::Plan> plan;
  for (int region = 0; region < placement.plan().groups_size(); ++region) {
    const std::vector<NodeId> sources = ListOwners(previous.plan().groups(region), shard_count);
    const std::vector<NodeId> destinations = ListOwners(previous.next_plan().groups(region), shard_count);
    std::vector<NodeId> owners = ListOwners(placement.plan().groups(region), shard_count);
    bool has_move = false;
    for (uint32_t index = 0; index < shard_count; ++index) {
      const NodeId destination = destinations[index];
      if (destination != sources[index] && is_valid_destination[destination])
        has_move |= std::exchange(owners[index], destination) != destination;
    }
    if (!has_move) continue;
    if (!plan) plan = placement.plan();
    StoreRuns(owners, *plan->mutable_groups(region));
  }
  return plan;
}

// Balances how many partitions of each region each node owns. A partition's load is its group's weight, so
// the nodes of a new plan have equal loads. Only the net changes of the counts cause moves.
//
// A node's home region is the one that gives it the most load. It is a guest in its other groups.
class OwnerBalancer {
 public:
  // Only `nodes` receive partitions.
  OwnerBalancer(const pb::Placement& placement, const pb::Plan& plan, std::vector<NodeId> nodes,
                uint32_t max_direct_node_count)
      : plan_(plan),
        shard_count_(placement.schema().shard_count()),
        nodes_(std::move(nodes)),
        uses_relays_(nodes_.size() > max_direct_node_count),
        counts_(plan.groups_size()),
        regions_(placement.members_size()),
        loads_(placement.members_size()) {
    for (uint32_t region = 0; region < counts_.size(); ++region) {
      for (const auto [node, count] : rpc::ListOwnerRuns(plan.groups(static_cast<int>(region)), shard_count_))
        AddPartitions(region, node, count);
      max_weight_ = std::max(max_weight_, GetWeight(region));
      mean_load_ += static_cast<double>(GetWeight(region)) * shard_count_ / nodes_.size();
    }
    initial_counts_ = counts_;
    // A new item may reach 1.25 sqrt(P) + 8 nodes. The log, its shard and the deltas take 5 of them, or 7
    // with relays. The standbys come on top. A plan that never met this bound, such as one with a single
    // region, has no limit.
    const bool is_bounded = 1.25 * plan.groups_size() >= std::sqrt(GetPlannedNodeCount(plan));
    max_fan_out_ =
        is_bounded ? static_cast<size_t>(1.25 * std::sqrt(nodes_.size())) + (uses_relays_ ? 1 : 3) : SIZE_MAX;
  }

  // Reassigns all partitions of the nodes for which `is_removed` holds. Loads below `min_load` times the mean
  // count as that much, so that an idle node does not have to rebuild a whole share alone.
  void RemoveOwners(const auto& is_removed, double min_load) {
    for (const NodeId node : nodes_) loads_[node] = std::max(loads_[node], min_load * mean_load_);
    for (uint32_t region = 0; region < counts_.size(); ++region) {
      int64_t orphan_count = 0;
      for (const NodeId node : plan_.groups(static_cast<int>(region)).nodes()) {
        if (!is_removed(node)) continue;
        regions_with_removed_owners_.insert(region);
        const int64_t count = counts_[region][node];
        orphan_count += count;
        AddPartitions(region, node, -count);
      }
      if (orphan_count > 0) AssignOrphans(region, orphan_count);
    }
  }

  void BalanceLoads() {
    const double min_deviation = std::max(kLoadTolerance * mean_load_, max_weight_);
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      // An idle node comes first, because it also relieves the busiest ones.
      for (const int sign : {-1, 1}) {
        for (const NodeId node : nodes_) {
          if (sign * (loads_[node] - mean_load_) < min_deviation) continue;
          while (MoveTowardMean(node, sign)) has_moved = true;
        }
      }
    }
  }

  // Returns nothing if no owner has changed.
  std::optional<pb::Plan> BuildPlan() const {
    std::optional<pb::Plan> plan;
    for (uint32_t region = 0; region < counts_.size(); ++region) {
      if (counts_[region] == initial_counts_[region] && !regions_with_removed_owners_.contains(region))
        continue;
      if (!plan) plan = plan_;
      ApplyCounts(counts_[region], shard_count_, *plan->mutable_groups(static_cast<int>(region)));
    }
    return plan;
  }

  size_t CountAllowedGuests(uint32_t region) const {
    return (max_fan_out_ - std::min(max_fan_out_, CountFanOut(region))) / (uses_relays_ ? 2 : 1);
  }

  bool ExceedsLimits() const {
    size_t member_count = 0;
    size_t run_count = 0;
    for (uint32_t region = 0; region < counts_.size(); ++region) {
      const bool is_modified = !plan_.groups(static_cast<int>(region)).shard_counts().empty();
      if (is_modified && CountFanOut(region) > max_fan_out_) return true;
      member_count += counts_[region].size();
      run_count += plan_.groups(static_cast<int>(region)).nodes_size();
    }
    const auto is_uneven = [&](NodeId node) {
      return loads_[node] - max_weight_ > kMaxLoad * mean_load_ ||
             loads_[node] + max_weight_ < kMinLoad * mean_load_;
    };
    return member_count > kMaxRegionsPerNode * nodes_.size() || run_count > kMaxRunsPerNode * nodes_.size() ||
           std::ranges::any_of(nodes_, is_uneven);
  }

 private:
  struct Move {
    uint32_t region;
    NodeId source;
    NodeId target;
    int64_t count;
  };

  double GetWeight(uint32_t region) const {
    return rpc::GetGroupWeight(plan_.groups(static_cast<int>(region)));
  }
  double GetLoad(uint32_t region, NodeId node) const { return GetWeight(region) * counts_[region].at(node); }
  uint32_t FindHomeRegion(NodeId node) const {
    return std::ranges::max(regions_[node], {}, [&](uint32_t region) { return GetLoad(region, node); });
  }

  void AddPartitions(uint32_t region, NodeId node, int64_t count) {
    loads_[node] += GetWeight(region) * count;
    regions_[node].insert(region);
    if ((counts_[region][node] += count) > 0) return;
    counts_[region].erase(node);
    regions_[node].erase(region);
  }

  // Returns the nodes that an item of the region reaches. A guest may be in another relay group, and then
  // needs a relay of its own.
  size_t CountFanOut(uint32_t region) const {
    const auto is_guest = [&](const auto& entry) { return FindHomeRegion(entry.first) != region; };
    return counts_[region].size() + (uses_relays_ ? std::ranges::count_if(counts_[region], is_guest) : 0);
  }

  // One delivery stays free for a node that joins the group while the members that it replaces still serve.
  bool CanJoin(uint32_t region, NodeId node) const {
    return CountFanOut(region) + (uses_relays_ && !regions_[node].empty() ? 2 : 1) < max_fan_out_;
  }

  std::vector<NodeId> SortByLoad(int sign) const {
    std::vector<NodeId> nodes = nodes_;
    std::ranges::stable_sort(nodes, {}, [&](NodeId node) { return sign * loads_[node]; });
    return nodes;
  }

  void AssignOrphans(uint32_t region, int64_t orphan_count) {
    std::vector<NodeId> receivers;
    double free_load = 0;
    const auto add_receiver = [&](NodeId node) {
      receivers.push_back(node);
      free_load += std::max(0.0, kFillLoad * mean_load_ - loads_[node]);
    };
    for (const auto& [node, count] : counts_[region]) {
      if (std::ranges::binary_search(nodes_, node)) add_receiver(node);
    }
    for (const NodeId node : SortByLoad(1)) {
      if (counts_[region].contains(node)) continue;
      if (orphan_count == 0 || free_load >= GetWeight(region) * orphan_count) break;
      if (!receivers.empty() && !CanJoin(region, node)) break;
      AddPartitions(region, node, 1);
      --orphan_count;
      add_receiver(node);
    }
    for (; orphan_count > 0; --orphan_count)
      AddPartitions(region, std::ranges::min(receivers, {}, [&](NodeId node) { return loads_[node]; }), 1);
  }

  // Returns a move between `node` and `partner` that narrows the gap between their loads, and takes the load
  // of `partner` no further than `tolerance` from the mean. `sign` is 1 if `node` gives and -1 if it takes.
  std::optional<Move> FindMove(uint32_t region, NodeId node, NodeId partner, int sign,
                               double tolerance) const {
    const auto [source, target] = sign > 0 ? std::pair(node, partner) : std::pair(partner, node);
    const double weight = GetWeight(region);
    const double gap = loads_[source] - loads_[target];
    const double partner_room = tolerance * mean_load_ + sign * (mean_load_ - loads_[partner]);
    if (gap <= weight || partner_room < weight) return std::nullopt;
    // A guest leaves the group entirely if it can, which lowers the fan-out.
    const int64_t count = counts_[region].at(source);
    const double load = weight * count;
    if (load < gap && load <= partner_room && FindHomeRegion(source) != region &&
        loads_[target] + load <= (1 + kLoadTolerance) * mean_load_)
      return Move{region, source, target, count};
    // Small steps spread the change over all partners.
    const double step =
        std::min({gap / 2, partner_room, std::abs(loads_[node] - mean_load_), mean_load_ / 64});
    return Move{region, source, target, std::clamp<int64_t>(step / weight, 1, count)};
  }

  // Prefers a guest that leaves, and then the partner whose load differs most from that of `node`.
  std::optional<Move> FindMoveInGroups(NodeId node, int sign, double tolerance) const {
    std::optional<Move> best_move;
    std::pair<bool, double> best_rank;
    for (const uint32_t region : regions_[node]) {
      for (const auto& [partner, count] : counts_[region]) {
        const std::optional<Move> move = FindMove(region, node, partner, sign, tolerance);
        if (!move) continue;
        const std::pair rank(move->count == counts_[region].at(move->source),
                             std::abs(loads_[node] - loads_[partner]));
        if (best_move && rank <= best_rank) continue;
        best_move = move;
        best_rank = rank;
      }
    }
    return best_move;
  }

  // Prefers the source's smallest share, so that a returning node takes back what its guests received.
  std::optional<Move> FindMoveToNewMember(NodeId node, int sign, double tolerance) const {
    for (const NodeId partner : SortByLoad(sign)) {
      const NodeId source = sign > 0 ? node : partner;
      std::vector<uint32_t> regions(regions_[source].begin(), regions_[source].end());
      std::ranges::stable_sort(regions, {}, [&](uint32_t region) { return GetLoad(region, source); });
      for (const uint32_t region : regions) {
        const std::optional<Move> move = FindMove(region, node, partner, sign, tolerance);
        if (move && (move->count == counts_[region].at(source) || CanJoin(region, move->target))) return move;
      }
    }
    return std::nullopt;
  }

  // Every move lowers the sum of the squared loads, so the moves come to an end.
  bool MoveTowardMean(NodeId node, int sign) {
    const double deviation = sign * (loads_[node] - mean_load_);
    if (deviation <= 0) return false;
    std::optional<Move> move = FindMoveInGroups(node, sign, kLoadTolerance);
    if (deviation > kLoadTolerance * mean_load_) {
      if (!move) move = FindMoveToNewMember(node, sign, kLoadTolerance);
      // The partner then exceeds the tolerance itself, and passes the load on to its other groups.
      if (!move) move = FindMoveInGroups(node, sign, INFINITY);
      if (!move) move = FindMoveToNewMember(node, sign, INFINITY);
    }
    if (!move) return false;
    AddPartitions(move->region, move->source, -move->count);
    AddPartitions(move->region, move->target, move->count);
    return true;
  }

  const pb::Plan& plan_;
  const uint32_t shard_count_;
  const std::vector<NodeId> nodes_;
  const bool uses_relays_;
  size_t max_fan_out_ = 0;
  double mean_load_ = 0;
  double max_weight_ = 0;  // Even in a new plan, a load differs from the mean by up to one such partition.
  std::vector<std::map<NodeId, int64_t>> counts_;  // These two are indexed by region, and omit zeros.
  std::vector<std::map<NodeId, int64_t>> initial_counts_;
  std::set<uint32_t> regions_with_removed_owners_;
  std::vector<std::set<uint32_t>> regions_;  // These two are indexed by node.
  std::vector<double> loads_;
};

}  // namespace

bool IsEligible(const pb::Member& member) {
  return member.incarnation() != 0 && !member.is_draining() && !member.is_evacuating() &&
         !member.lacks_memory();
}

bool OwnsRows(const pb::Placement& placement, NodeId node) {
  const auto has_node = [&](const auto& nodes) { return std::ranges::count(nodes, node) > 0; };
  const auto is_member = [&](const pb::Plan::Group& group) { return has_node(group.nodes()); };
  return has_node(placement.primaries()) || has_node(placement.backups()) ||
         has_node(placement.target_primaries()) || has_node(placement.target_backups()) ||
         std::ranges::any_of(placement.plan().groups(), is_member) ||
         std::ranges::any_of(placement.next_plan().groups(), is_member);
}

std::vector<NodeId> ListEligibleNodes(const pb::Placement& placement) {
  std::vector<NodeId> live_nodes;
  std::vector<NodeId> eligible_nodes;
  for (NodeId node = 0; const pb::Member& member : placement.members()) {
    if (member.incarnation() != 0) live_nodes.push_back(node);
    if (IsEligible(member)) eligible_nodes.push_back(node);
    ++node;
  }
  return eligible_nodes.empty() ? live_nodes : eligible_nodes;
}

std::vector<size_t> CountAllowedGuests(const pb::Placement& placement, uint32_t max_direct_node_count) {
  const OwnerBalancer balancer(placement, placement.plan(), ListEligibleNodes(placement),
                               max_direct_node_count);
  std::vector<size_t> counts(placement.plan().groups_size());
  for (uint32_t region = 0; region < counts.size(); ++region)
    counts[region] = balancer.CountAllowedGuests(region);
  return counts;
}

void ReplaceLostOwners(const pb::Placement& previous, pb::Placement& placement,
                       uint32_t max_direct_node_count) {
  const auto get_incarnation = [](const pb::Placement& source, NodeId node) {
    return std::cmp_less(node, source.members_size()) ? source.members(static_cast<int>(node)).incarnation()
                                                      : 0;
  };
  const auto is_new = [&](NodeId node) {
    return get_incarnation(placement, node) != get_incarnation(previous, node);
  };
  std::vector<NodeId> nodes = ListEligibleNodes(placement);
  const bool spares_new_nodes = 4 * std::ranges::count_if(nodes, is_new) <= std::ssize(nodes);
  if (spares_new_nodes) std::erase_if(nodes, is_new);
  const auto is_lost = [&](NodeId node) {
    return get_incarnation(placement, node) == 0 || (spares_new_nodes && is_new(node)) ||
           placement.members(static_cast<int>(node)).lacks_memory();
  };
  const auto replace_owners = [&](pb::Plan& plan) {
    OwnerBalancer balancer(placement, plan, nodes, max_direct_node_count);
    balancer.RemoveOwners(is_lost, 1 - kLoadTolerance);
    std::optional<pb::Plan> new_plan = balancer.BuildPlan();
    if (!new_plan) return;
    CountProbe("lost_owner_replaced");
    plan = *std::move(new_plan);
  };
  PromoteStandbyOwners(previous, placement, is_lost, nodes);
  replace_owners(*placement.mutable_plan());
  if (placement.has_next_plan()) replace_owners(*placement.mutable_next_plan());
}

void RebalanceOwners(pb::Placement& placement, uint32_t max_direct_node_count,
                     const pb::Placement& previous) {
  if (placement.has_next_plan() && placement.next_plan().id() != placement.plan().id()) return;
  placement.clear_next_plan();
  const std::vector<NodeId> nodes = ListEligibleNodes(placement);
  const std::optional<pb::Plan> moved_plan = ApplyUnfinishedMoves(previous, placement);
  OwnerBalancer balancer(placement, moved_plan ? *moved_plan : placement.plan(), nodes,
                         max_direct_node_count);
  balancer.RemoveOwners([&](NodeId node) { return !std::ranges::binary_search(nodes, node); }, 0);
  balancer.BalanceLoads();
  std::optional<pb::Plan> plan = balancer.BuildPlan();
  if (!plan) plan = moved_plan;
  if (!plan) return;
  CountProbe("owners_rebalanced");
  *placement.mutable_next_plan() = *std::move(plan);
}

bool NeedsNewRegions(const pb::Placement& placement, uint32_t max_direct_node_count) {
  const std::vector<NodeId> nodes = ListEligibleNodes(placement);
  const size_t planned_count = GetPlannedNodeCount(placement.plan());
  if (nodes.size() >= 2 * planned_count || 2 * nodes.size() <= planned_count) return true;
  return placement.plan().groups_size() > 1 &&
         OwnerBalancer(placement, placement.plan(), nodes, max_direct_node_count).ExceedsLimits();
}

}  // namespace snapknn::coordinator
