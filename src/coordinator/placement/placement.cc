#include "coordinator/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/error.h"
#include "coordinator/models/resource_model.h"
#include "coordinator/placement/partition_owners.h"

namespace snapknn::coordinator {
namespace {

constexpr uint32_t kMaxCopyCount = 3;

// The nodes that can take one kind of copy, ordered by how many they have.
class LoadOrder {
 public:
  LoadOrder(std::span<const rpc::NodeId> nodes, std::span<const rpc::NodeId> holders) {
    for (const rpc::NodeId node : nodes) loads_[node] = 0;
    for (const rpc::NodeId holder : holders) {
      if (loads_.contains(holder)) ++loads_[holder];
    }
    for (const auto& [node, load] : loads_) order_.emplace(load, node);
  }

  // A node that cannot take copies counts as overloaded.
  int64_t GetLoad(rpc::NodeId node) const { return loads_.contains(node) ? loads_.at(node) : INT32_MAX; }

  // Returns the least loaded node that `is_allowed`, or kNoNode. `start` rotates the choice among equals.
  template <typename Predicate>
  rpc::NodeId FindNode(rpc::NodeId start, Predicate is_allowed) const {
    const auto first = order_.lower_bound({order_.begin()->first, start});
    for (auto entry = first; entry != order_.end() && entry->first == order_.begin()->first; ++entry) {
      if (is_allowed(entry->second)) return entry->second;
    }
    const auto entry = std::ranges::find_if(order_, is_allowed, &std::pair<int64_t, rpc::NodeId>::second);
    return entry == order_.end() ? rpc::kNoNode : entry->second;
  }

  void MoveCopy(rpc::NodeId& holder, rpc::NodeId target) {
    AddLoad(std::exchange(holder, target), -1);
    AddLoad(target, 1);
  }

 private:
  void AddLoad(rpc::NodeId node, int64_t change) {
    if (!loads_.contains(node)) return;
    order_.erase({loads_[node], node});
    order_.emplace(loads_[node] += change, node);
  }

  std::map<rpc::NodeId, int64_t> loads_;
  std::set<std::pair<int64_t, rpc::NodeId>> order_;
};

// Moves at most one live copy of each shard, and returns whether anything changed. A node gives up a copy for
// the sake of balance only if it has more than `min_donor_share` times the mean.
bool ImproveAssignment(pb::Placement& placement, double min_donor_share, bool separates_all_copies) {
  const auto node_count = static_cast<rpc::NodeId>(placement.members_size());
  const auto get_member = [&](rpc::NodeId node) -> const pb::Member& {
    return placement.members(static_cast<int>(node));
  };
  const auto is_live = [&](rpc::NodeId node) {
    return node < node_count && get_member(node).incarnation() != 0;
  };
  const std::vector<rpc::NodeId> nodes = ListEligibleNodes(placement);
  // A domain with this many nodes may hold both copies.
  const size_t min_shared_domain_size = separates_all_copies ? nodes.size() : nodes.size() / 2 + 1;
  std::map<std::string_view, size_t> domain_sizes;
  for (const rpc::NodeId node : nodes) ++domain_sizes[get_member(node).failure_domain()];
  const auto are_separate = [&](rpc::NodeId node, rpc::NodeId other) {
    if (!is_live(other)) return true;
    const std::string& domain = get_member(node).failure_domain();
    return domain != get_member(other).failure_domain() ||
           (node != other && domain_sizes[domain] >= min_shared_domain_size);
  };

  std::vector<rpc::NodeId> primaries(placement.primaries().begin(), placement.primaries().end());
  std::vector<rpc::NodeId> backups(placement.backups().begin(), placement.backups().end());
  for (size_t shard = 0; shard < primaries.size(); ++shard) {
    if (!is_live(primaries[shard])) std::swap(primaries[shard], backups[shard]);
    if (backups[shard] == primaries[shard]) backups[shard] = rpc::kNoNode;
  }
  LoadOrder primary_loads(nodes, primaries);
  LoadOrder backup_loads(nodes, backups);
  const double mean_load = 1.0 * primaries.size() / nodes.size();
  const auto is_uneven = [&](const LoadOrder& loads, rpc::NodeId holder, rpc::NodeId target) {
    return loads.GetLoad(target) + 1 < loads.GetLoad(holder) &&
           loads.GetLoad(holder) > min_donor_share * mean_load;
  };
  for (size_t shard = 0; shard < primaries.size(); ++shard) {
    rpc::NodeId& primary = primaries[shard];
    rpc::NodeId& backup = backups[shard];
    const auto rebalance_copy = [&](LoadOrder& loads, rpc::NodeId& holder, rpc::NodeId other,
                                    rpc::NodeId start) {
      const rpc::NodeId target =
          loads.FindNode(start, [&](rpc::NodeId node) { return are_separate(node, other); });
      const bool is_better =
          target != rpc::kNoNode && (is_uneven(loads, holder, target) || !are_separate(holder, other));
      if (is_better) loads.MoveCopy(holder, target);
      return is_better;
    };
    // Backups start from a pseudorandom node, so that many peers share a lost node's shards.
    const auto backup_start = static_cast<rpc::NodeId>(MixBits(shard) % node_count);
    if (!is_live(backup)) {
      if (!is_live(primary)) rebalance_copy(primary_loads, primary, backup, 0);
      backup = rpc::kNoNode;
      // The shard needs a new copy anyway. If its primary has too many shards, that copy takes over the role.
      const rpc::NodeId successor =
          primary_loads.FindNode(backup_start, [&](rpc::NodeId node) { return are_separate(node, primary); });
      if (successor != rpc::kNoNode && primary_loads.GetLoad(primary) > std::ceil(mean_load) &&
          primary_loads.GetLoad(successor) + 1 < primary_loads.GetLoad(primary)) {
        backup_loads.MoveCopy(backup, primary);
        primary_loads.MoveCopy(primary, successor);
      } else if (!rebalance_copy(backup_loads, backup, primary, backup_start)) {
        backup = primary;
      }
    } else if (is_uneven(primary_loads, primary, backup) &&
               primary_loads.GetLoad(backup) == primary_loads.GetLoad(primary_loads.FindNode(0, is_live))) {
      const rpc::NodeId old_primary = primary;
      primary_loads.MoveCopy(primary, backup);
      backup_loads.MoveCopy(backup, old_primary);
    } else if (nodes == std::vector{primary}) {
      backup = primary;
    } else if (!rebalance_copy(primary_loads, primary, backup, 0)) {
      rebalance_copy(backup_loads, backup, primary, backup_start);
    }
  }
  const bool has_changed = !std::ranges::equal(primaries, placement.primaries()) ||
                           !std::ranges::equal(backups, placement.backups());
  placement.mutable_primaries()->Assign(primaries.begin(), primaries.end());
  placement.mutable_backups()->Assign(backups.begin(), backups.end());
  return has_changed;
}

}  // namespace

pb::Schema CreateSchema(const ClusterConfig& config) {
  pb::Schema schema;
  schema.set_dimension(config.space.dimension);
  schema.set_k(config.k);
  schema.set_model(config.model);
  schema.set_metric(static_cast<uint32_t>(config.space.metric));
  schema.set_window_ms(config.window.count());
  schema.set_exclusion_limit(config.exclusion_limit);
  if (config.shard_hash) schema.set_shard_hash(static_cast<uint32_t>(*config.shard_hash));
  schema.set_shard_count(config.shard_count > 0 ? config.shard_count
                                                : std::clamp(32 * config.node_count, 64U,
                                                             4096 / config.node_count * config.node_count));
  return schema;
}

void CheckSchema(const pb::Schema& given, const pb::Schema& stored) {
  const auto check_value = [](std::string_view flag, auto given_value, auto stored_value) {
    if (given_value == stored_value) return;
    throw Error(ErrorCode::kInvalid, "{} is {}, but the cluster has {}", flag, given_value, stored_value);
  };
  check_value("--dimension", given.dimension(), stored.dimension());
  check_value("--k", given.k(), stored.k());
  const auto describe_model = [](const pb::Schema& schema) {
    return schema.model().empty() ? "none" : "'" + schema.model() + "'";
  };
  check_value("--model", describe_model(given), describe_model(stored));
  check_value("--metric", GetMetricName(static_cast<Metric>(given.metric())),
              GetMetricName(static_cast<Metric>(stored.metric())));
  check_value("--window in ms", given.window_ms(), stored.window_ms());
  check_value("--exclusion-limit", given.exclusion_limit(),
              stored.exclusion_limit() == 0 ? ClusterConfig().exclusion_limit : stored.exclusion_limit());
  if (stored.has_shard_hash()) CheckShardHash(given, stored);
}

void CheckShardHash(const pb::Schema& given, const pb::Schema& stored) {
  if (!given.has_shard_hash() || given.shard_hash() == stored.shard_hash()) return;
  throw Error(ErrorCode::kInvalid, "--shard-hash is {}, but the cluster has {}",
              GetShardHashName(static_cast<ShardHash>(given.shard_hash())),
              GetShardHashName(static_cast<ShardHash>(stored.shard_hash())));
}

pb::Placement CreatePlacement(const ClusterConfig& config) {
  pb::Placement placement;
  pb::Schema& schema = *placement.mutable_schema() = CreateSchema(config);
  if (!schema.has_shard_hash())
    schema.set_shard_hash(static_cast<uint32_t>(GetDefaultShardHash(schema.shard_count())));
  placement.mutable_primaries()->Resize(static_cast<int>(schema.shard_count()), rpc::kNoNode);
  placement.mutable_backups()->Resize(static_cast<int>(schema.shard_count()), rpc::kNoNode);
  return placement;
}

void SetLiveMembers(pb::Placement& placement, std::span<const pb::Member> responsive) {
  std::map<std::string, pb::Member*> members;
  for (pb::Member& member : *placement.mutable_members()) {
    member.clear_incarnation();
    member.clear_memory_limit_bytes();
    member.clear_lacks_memory();
    member.clear_is_evacuating();
    members[member.name()] = &member;
  }
  for (const pb::Member& process : responsive) {
    pb::Member& member =
        members.contains(process.name()) ? *members[process.name()] : *placement.add_members();
    const bool is_draining = member.is_draining();
    member = process;
    member.set_is_draining(is_draining);
    // A new coordinator has copied `process` from the previous placement.
    member.clear_lacks_memory();
    member.set_last_incarnation(process.incarnation());
  }
  const auto member_count =
      static_cast<uint32_t>(std::ranges::count(placement.members(), false, &pb::Member::is_draining));
  placement.mutable_schema()->set_copy_count(
      std::max(placement.schema().copy_count(), std::min(kMaxCopyCount, member_count)));
}

void MarkMembersThatLackMemory(const pb::Placement& previous, pb::Placement& placement,
                               const ClusterLoad& load) {
  std::vector<int> nodes;
  for (const rpc::NodeId node : ListEligibleNodes(placement)) nodes.push_back(static_cast<int>(node));
  const auto get_available_bytes = [&](int node) -> double {
    const uint64_t limit_bytes = placement.members(node).memory_limit_bytes();
    return limit_bytes == 0 ? INFINITY : std::max(1.0, ComputeRowMemoryLimit(limit_bytes));
  };
  std::ranges::stable_sort(nodes, {}, get_available_bytes);
  size_t best_count = 0;
  double best_share = INFINITY;
  const size_t survivor_count = CountSurvivingMembers(placement);
  for (size_t count = 0; count < nodes.size(); ++count) {
    const int node = nodes[count];
    // Rows are spread evenly, so the smallest of the remaining nodes sets their capacity.
    const auto predict_share = [&](size_t holder_count) {
      return PredictNodeUsage(load, holder_count, placement.members(node).memory_limit_bytes())
                 .GetMemoryBytes() /
             get_available_bytes(node);
    };
    // The margin keeps limits that differ only slightly from costing a node its share.
    const bool has_headroom =
        predict_share(std::min(survivor_count, nodes.size() - count)) < (count == 0 ? 1 : 0.99);
    if (const double share = predict_share(nodes.size() - count); has_headroom || share < best_share) {
      best_count = count;
      best_share = share;
    }
    if (has_headroom) break;
    // The capacity has allowed for a process that holds a share. It keeps it, so no rows move back and forth.
    if (node < previous.members_size() && !previous.members(node).lacks_memory() &&
        previous.members(node).incarnation() == placement.members(node).incarnation())
      break;
  }
  for (const int node : std::span(nodes).first(best_count))
    placement.mutable_members(node)->set_lacks_memory(true);
}

bool CanSpareCoordinator(const pb::Placement& placement, rpc::NodeId node) {
  // In a smaller cluster, the coordinator's state costs less capacity than its share. Members that are down
  // or drained count, because the rows that were admitted before must still fit.
  constexpr int kMinMemberCount = 9;
  constexpr int kMinOtherHolderCount = 2;  // A primary and a backup.
  if (placement.members_size() < kMinMemberCount || std::cmp_greater_equal(node, placement.members_size()) ||
      CountSurvivingMembers(placement) <= kMinOtherHolderCount)
    return false;
  const pb::Member& member = placement.members(static_cast<int>(node));
  return member.incarnation() != 0 && !member.is_draining() &&
         std::ranges::count_if(placement.members(), IsEligible) - IsEligible(member) >= kMinOtherHolderCount;
}

// A small holder limits the memory capacity, which only the backups justify.
bool CanMarkedMemberHoldBackups(const pb::Placement& placement,
                                absl::FunctionRef<ClusterLoad()> estimate_load) {
  uint64_t limit_bytes = 0;
  for (const pb::Member& member : placement.members()) {
    if (member.lacks_memory() && !member.is_draining() && !member.is_evacuating())
      limit_bytes = std::max(limit_bytes, member.memory_limit_bytes());
  }
  if (limit_bytes == 0 || std::ranges::count_if(placement.members(), IsEligible) > 1) return false;
  const size_t holder_count = std::min<size_t>(2, CountSurvivingMembers(placement));
  return 2 * PredictNodeUsage(estimate_load(), holder_count, limit_bytes).GetMemoryBytes() <
         ComputeRowMemoryLimit(limit_bytes);
}

std::vector<rpc::NodeId> InterleaveDomains(const pb::Placement& placement, std::vector<rpc::NodeId> nodes) {
  std::map<std::string_view, std::vector<rpc::NodeId>> nodes_by_domain;
  for (const rpc::NodeId node : nodes)
    nodes_by_domain[placement.members(static_cast<int>(node)).failure_domain()].push_back(node);
  // Domains of equal size take turns in the order of their first nodes.
  std::map<rpc::NodeId, std::pair<double, rpc::NodeId>> ranks;
  for (const auto& [domain, members] : nodes_by_domain) {
    for (size_t index = 0; index < members.size(); ++index)
      ranks[members[index]] = {(index + 0.5) / members.size(), members.front()};
  }
  std::ranges::sort(nodes, {}, [&](rpc::NodeId node) { return ranks.at(node); });
  return nodes;
}

void AssignShards(pb::Placement& placement, bool separates_all_copies) {
  // The copies of lost and draining nodes move first, and then those of nodes above the mean. In any other
  // order, a node would give up copies only to receive others.
  for (const double min_donor_share : {static_cast<double>(placement.members_size()), 1.0, 0.0}) {
    while (ImproveAssignment(placement, min_donor_share, separates_all_copies)) continue;
  }
}

}  // namespace snapknn::coordinator
