#include "coordinator/placement/standby_owners.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "base/probe.h"
#include "coordinator/placement/partition_owners.h"

namespace snapknn::coordinator {
namespace {

// With this many standby owners per owner, a promotion adds too little load to each to need a second move.
constexpr double kMaxStandbyOwnerCount = 14;
// A standby owner keeps its partitions up to this multiple of an even share.
constexpr double kMaxStandbyShare = 1.125;
// It is replaced if another node can, and all of its standbys exceed this multiple of the mean load.
constexpr double kMaxStandbyLoad = 1.25;

// Consecutive partitions, in the shard order of their region.
struct StandbyRun {
  rpc::NodeId owner;
  rpc::NodeId standby_owner;
  uint32_t shard_count;
};

// Returns the owners of a region in `placement`, with the standby owners that `previous` has for the same
// plan.
std::vector<StandbyRun> ListStandbyRuns(const pb::Placement& previous, const pb::Placement& placement,
                                        int region) {
  const uint32_t shard_count = placement.schema().shard_count();
  std::vector<rpc::OwnerRun> standby_runs{{rpc::kNoNode, shard_count}};
  if (previous.plan().id() == placement.plan().id() && !previous.standby_groups().empty())
    standby_runs = rpc::ListOwnerRuns(previous.standby_groups(region), shard_count);
  std::vector<StandbyRun> runs;
  auto standby_run = standby_runs.begin();
  for (auto [owner, remaining_count] : rpc::ListOwnerRuns(placement.plan().groups(region), shard_count)) {
    while (remaining_count > 0) {
      const uint32_t count = std::min(remaining_count, standby_run->shard_count);
      runs.push_back({owner, standby_run->node, count});
      remaining_count -= count;
      if ((standby_run->shard_count -= count) == 0) ++standby_run;
    }
  }
  return runs;
}

// Returns a group with the `node` of each run, in the shard order of `plan_group`.
pb::Plan::Group EncodeRuns(const pb::Plan::Group& plan_group, std::span<const StandbyRun> runs,
                           rpc::NodeId StandbyRun::* node) {
  pb::Plan::Group group;
  group.set_weight(rpc::GetGroupWeight(plan_group));
  for (const StandbyRun& run : runs) {
    if (group.nodes().empty() || *group.nodes().rbegin() != run.*node) {
      group.add_nodes(run.*node);
      group.add_shard_counts(0);
    }
    *group.mutable_shard_counts()->rbegin() += run.shard_count;
  }
  return group;
}

// The partitions of one owner in one region.
struct OwnerShare {
  // Sets `counts` to what each standby owner keeps, and `added_counts` to what the receivers gain.
  void DivideShards() {
    uint32_t unassigned_count = shard_count;
    for (auto& [node, count] : counts) {
      const double max_count = std::ranges::count(receivers, node) == 0
                                   ? 0
                                   : std::ceil(kMaxStandbyShare * shard_count / receivers.size());
      count = std::min<double>(count, max_count);
      unassigned_count -= count;
    }
    std::vector<uint32_t> totals(receivers.size());
    std::ranges::transform(receivers, totals.begin(), [&](rpc::NodeId node) { return counts[node]; });
    for (; unassigned_count > 0 && !receivers.empty(); --unassigned_count) {
      const auto total = std::ranges::min_element(totals);
      ++*total;
      ++added_counts[receivers[total - totals.begin()]];
    }
  }

  uint32_t shard_count = 0;
  double load = 0;
  std::map<rpc::NodeId, uint32_t> counts;  // The keys of these two are standby owners.
  std::map<rpc::NodeId, uint32_t> added_counts;
  std::vector<rpc::NodeId> receivers;  // The standby owners of the new placement.
  size_t max_receiver_count = 0;
};

class StandbyAssigner {
 public:
  StandbyAssigner(const pb::Placement& previous, const pb::Placement& placement)
      : placement_(placement),
        nodes_(ListEligibleNodes(placement)),
        shares_(placement.plan().groups_size()),
        domains_(placement.members_size()),
        owned_loads_(placement.members_size()),
        standby_loads_(placement.members_size()) {
    std::map<std::string_view, size_t> domain_indices;
    for (size_t node = 0; const pb::Member& member : placement.members())
      domains_[node++] =
          domain_indices.try_emplace(member.failure_domain(), domain_indices.size()).first->second;
    for (const rpc::NodeId node : nodes_) ++domain_sizes_[domains_[node]];
    for (int region = 0; region < placement.plan().groups_size(); ++region) {
      for (const StandbyRun& run : runs_.emplace_back(ListStandbyRuns(previous, placement, region))) {
        const double load =
            static_cast<double>(run.shard_count) * rpc::GetGroupWeight(placement.plan().groups(region));
        OwnerShare& share = shares_[region][run.owner];
        share.shard_count += run.shard_count;
        share.load += load;
        if (IsCandidate(run.owner, run.standby_owner)) share.counts[run.standby_owner] += run.shard_count;
        owned_loads_[run.owner] += load;
        mean_load_ += load / nodes_.size();
      }
    }
  }

  // The members of the group come first, because their promotion adds nothing to the fan-out. The guests then
  // even out the standby loads.
  void ChooseReceivers(std::span<const size_t> max_guest_counts) {
    VisitShares([&](size_t region, rpc::NodeId owner, OwnerShare& share) {
      const auto is_candidate = [&](rpc::NodeId node) { return IsCandidate(owner, node); };
      const auto members = std::views::keys(shares_[region]);
      const auto even_count =
          static_cast<size_t>(std::ceil(kMaxStandbyOwnerCount * share.load / owned_loads_[owner]));
      const size_t allowed_count =
          std::ranges::count_if(members, is_candidate) + std::min(even_count, max_guest_counts[region]);
      share.max_receiver_count =
          std::min({even_count, std::max<size_t>(allowed_count, 1), size_t{share.shard_count}});
      AddReceivers(owner, share, members);
    });
    VisitShares([&](size_t, rpc::NodeId owner, OwnerShare& share) {
      AddReceivers(owner, share, std::views::keys(share.counts), kMaxStandbyLoad * mean_load_);
    });
    VisitShares([&](size_t, rpc::NodeId owner, OwnerShare& share) {
      AddReceivers(owner, share, nodes_);
      share.DivideShards();
    });
  }

  // Call it once per region, after ChooseReceivers.
  pb::Plan::Group TakeGroup(int region) {
    std::vector<StandbyRun> runs;
    const auto take_shards = [&](StandbyRun& run, rpc::NodeId node, uint32_t& quota) {
      const uint32_t count = std::min(run.shard_count, quota);
      if (count > 0) runs.push_back({run.owner, node, count});
      run.shard_count -= count;
      quota -= count;
    };
    for (StandbyRun run : runs_[region]) {
      OwnerShare& share = shares_[region].at(run.owner);
      take_shards(run, run.standby_owner, share.counts[run.standby_owner]);
      for (auto& [node, count] : share.added_counts) take_shards(run, node, count);
      if (run.shard_count > 0) runs.push_back({run.owner, rpc::kNoNode, run.shard_count});
    }
    return EncodeRuns(placement_.plan().groups(region), runs, &StandbyRun::standby_owner);
  }

 private:
  void VisitShares(absl::FunctionRef<void(size_t region, rpc::NodeId owner, OwnerShare&)> visit) {
    for (size_t region = 0; region < shares_.size(); ++region) {
      for (auto& [owner, share] : shares_[region]) visit(region, owner, share);
    }
  }

  // Only a cluster of three or more domains survives the loss of one. If the owner's domain has most of the
  // nodes, the others could not hold its partitions.
  bool IsCandidate(rpc::NodeId owner, rpc::NodeId node) const {
    if (node == owner || !std::ranges::binary_search(nodes_, node)) return false;
    return domains_[node] != domains_[owner] || domain_sizes_.size() < 3 ||
           2 * domain_sizes_.at(domains_[node]) > nodes_.size();
  }

  // Adds those of `nodes` whose standby load stays within `max_load`. Prefers the present standby owners up
  // to kMaxStandbyLoad, and then the lowest loads.
  void AddReceivers(rpc::NodeId owner, OwnerShare& share, const auto& nodes, double max_load = INFINITY) {
    const size_t missing_count = share.max_receiver_count - share.receivers.size();
    if (missing_count == 0) return;
    const double load = share.load / std::clamp<size_t>(nodes_.size() - 1, 1, share.max_receiver_count);
    std::vector<std::tuple<bool, double, rpc::NodeId>> ranks;
    for (const rpc::NodeId node : nodes) {
      if (standby_loads_[node] + load <= max_load && IsCandidate(owner, node) &&
          std::ranges::count(share.receivers, node) == 0)
        ranks.emplace_back(
            !share.counts.contains(node) || standby_loads_[node] + load > kMaxStandbyLoad * mean_load_,
            standby_loads_[node], node);
    }
    const std::span selected = std::span(ranks).first(std::min(ranks.size(), missing_count));
    std::ranges::partial_sort(ranks, ranks.begin() + std::ssize(selected));
    for (const auto& [is_new, old_load, node] : selected) {
      share.receivers.push_back(node);
      standby_loads_[node] += load;
    }
  }

  const pb::Placement& placement_;
  const std::vector<rpc::NodeId> nodes_;
  double mean_load_ = 0;
  std::vector<std::map<rpc::NodeId, OwnerShare>> shares_;  // These two are indexed by region.
  std::vector<std::vector<StandbyRun>> runs_;
  std::vector<size_t> domains_;  // These three are indexed by node.
  std::vector<double> owned_loads_;
  std::vector<double> standby_loads_;
  std::map<size_t, size_t> domain_sizes_;  // It counts the eligible nodes.
};

}  // namespace

void AssignStandbyOwners(const pb::Placement& previous, pb::Placement& placement,
                         uint32_t max_direct_node_count) {
  placement.clear_standby_groups();
  const bool has_new_regions =
      placement.has_next_plan() && placement.next_plan().id() != placement.plan().id();
  if (has_new_regions) return;
  StandbyAssigner assigner(previous, placement);
  assigner.ChooseReceivers(CountAllowedGuests(placement, max_direct_node_count));
  for (int region = 0; region < placement.plan().groups_size(); ++region)
    *placement.add_standby_groups() = assigner.TakeGroup(region);
}

void PromoteStandbyOwners(const pb::Placement& previous, pb::Placement& placement,
                          absl::FunctionRef<bool(rpc::NodeId)> is_lost,
                          std::span<const rpc::NodeId> receivers) {
  for (int region = 0; region < placement.plan().groups_size(); ++region) {
    std::vector<StandbyRun> runs = ListStandbyRuns(previous, placement, region);
    bool has_promotion = false;
    for (StandbyRun& run : runs) {
      if (!is_lost(run.owner) || !std::ranges::binary_search(receivers, run.standby_owner)) continue;
      run.owner = run.standby_owner;
      has_promotion = true;
    }
    if (!has_promotion) continue;
    CountProbe("standby_owner_promoted");
    pb::Plan::Group& group = *placement.mutable_plan()->mutable_groups(region);
    group = EncodeRuns(group, runs, &StandbyRun::owner);
  }
}

}  // namespace snapknn::coordinator
