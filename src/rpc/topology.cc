#include "rpc/topology.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace snapknn::rpc {
namespace {

// Returns the position of each shard in the order of a group's runs. The hash spreads any part of a run over
// all shard indices, so that all primaries take part in rebuilding a lost member. In a large cluster, a
// member of a new plan instead has the shards of one residue, which few primaries hold, so that it needs few
// peers.
std::vector<uint32_t> ComputeShardPositions(uint32_t shard_count, uint32_t weight) {
  constexpr uint32_t kFibonacciMultiplier = 0x9e3779b9;
  constexpr uint32_t kMaxSmallClusterShardCount = 2048;  // This is the default of 64 nodes.
  const uint32_t modulus = shard_count > kMaxSmallClusterShardCount ? weight : 1;
  std::vector<uint32_t> shards(shard_count);
  std::iota(shards.begin(), shards.end(), 0);
  std::ranges::sort(shards, {}, [&](uint32_t shard) {
    return std::pair(shard % modulus, shard / modulus * kFibonacciMultiplier);
  });
  std::vector<uint32_t> positions(shard_count);
  for (uint32_t position = 0; const uint32_t shard : shards) positions[shard] = position++;
  return positions;
}

}  // namespace

uint32_t GetGroupWeight(const pb::Plan::Group& group) {
  return group.weight() > 0 ? group.weight() : group.nodes_size();
}

std::vector<OwnerRun> ListOwnerRuns(const pb::Plan::Group& group, uint32_t shard_count) {
  const uint32_t weight = GetGroupWeight(group);
  std::vector<OwnerRun> runs;
  for (int index = 0; index < group.nodes_size(); ++index) {
    runs.push_back({group.nodes(index), group.shard_counts().empty()
                                            ? (shard_count + weight - 1 - index) / weight
                                            : group.shard_counts(index)});
  }
  return runs;
}

Topology::Topology(pb::Placement placement) : placement_(std::move(placement)) {
  for (NodeId node = 0; node < static_cast<NodeId>(placement_.members_size()); ++node) {
    nodes_by_name_.emplace(GetMember(node).name(), node);
    destinations_.push_back(rpc::GetDestination(GetMember(node)));
    if (IsLive(node)) live_nodes_.push_back(node);
  }
  IndexDomains();
  if (live_nodes_.empty()) return;
  plans_.push_back(&placement_.plan());
  regions_ = CreateRegions(placement_.plan().groups());
  next_regions_ = CreateRegions(placement_.next_plan().groups());
  standby_regions_ = CreateRegions(placement_.standby_groups());
  AssignRelayGroups();
  if (placement_.moved_shard_count() > 0) {
    const bool is_larger = 2 * placement_.moved_shard_count() > GetShardCount();
    plans_.insert(is_larger ? plans_.begin() : plans_.end(), &placement_.next_plan());
  }
}

uint64_t Topology::GetMinUnequalMemoryLimit() const {
  std::set<uint64_t> limits;
  for (const NodeId node : live_nodes_) limits.insert(GetMember(node).memory_limit_bytes());
  limits.erase(0);
  return limits.size() > 1 ? *limits.begin() : 0;
}

void Topology::IndexDomains() {
  std::unordered_map<std::string_view, uint32_t> indices;
  std::set<uint32_t> member_domains;
  std::set<uint32_t> live_domains;
  for (const pb::Member& member : placement_.members()) {
    const uint32_t index = indices.try_emplace(member.failure_domain(), indices.size()).first->second;
    domain_indices_.push_back(index);
    if (member.is_draining()) continue;
    member_domains.insert(index);
    if (member.incarnation() != 0) live_domains.insert(index);
  }
  member_domain_count_ = member_domains.size();
  live_domain_count_ = live_domains.size();
}

std::vector<Topology::Region> Topology::CreateRegions(
    const google::protobuf::RepeatedPtrField<pb::Plan::Group>& groups) {
  std::vector<Region> regions;
  for (const pb::Plan::Group& group : groups) {
    const uint32_t weight = GetGroupWeight(group);
    std::vector<uint32_t>& positions = shard_positions_by_weight_[weight];
    if (positions.empty()) positions = ComputeShardPositions(GetShardCount(), weight);
    Region& region = regions.emplace_back(Region{.shard_positions = positions});
    std::map<NodeId, uint32_t> shard_counts;
    for (uint32_t end = 0; const auto [node, count] : ListOwnerRuns(group, GetShardCount())) {
      region.run_ends.push_back(end += count);
      region.run_nodes.push_back(node);
      if (count > 0) shard_counts[node] += count;
    }
    uint32_t max_count = 1;
    for (const auto [node, count] : shard_counts) {
      region.members.push_back(node);
      region.member_loads.push_back(count * weight);
      max_count = std::max(max_count, count);
    }
    region.effective_size = (GetShardCount() + max_count / 2) / max_count;
  }
  return regions;
}

NodeId Topology::Region::FindOwner(uint32_t shard) const {
  return run_nodes[std::ranges::upper_bound(run_ends, shard_positions[shard]) - run_ends.begin()];
}

void Topology::AssignRelayGroups() {
  constexpr uint32_t kNoRelayGroup = UINT32_MAX;
  const auto relay_group_size = static_cast<size_t>(std::sqrt(live_nodes_.size()));
  relay_group_indices_.assign(placement_.members_size(), kNoRelayGroup);
  relay_group_ranks_.resize(placement_.members_size());
  relay_groups_.emplace_back();
  const auto add_group = [&](std::span<const NodeId> nodes) {
    // A group that is much larger than a relay group is split.
    const size_t part_size = nodes.size() > 3 * relay_group_size ? relay_group_size : nodes.size();
    for (size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = nodes[index];
      if (relay_group_indices_[node] != kNoRelayGroup) continue;
      if (index % part_size == 0 && 3 * relay_groups_.back().size() >= 2 * relay_group_size)
        relay_groups_.emplace_back();
      relay_group_indices_[node] = relay_groups_.size() - 1;
      relay_group_ranks_[node] = relay_groups_.back().size();
      relay_groups_.back().push_back(node);
    }
  };
  // A member of several groups counts in the one that gives it the most load.
  std::vector<uint32_t> max_loads(placement_.members_size());
  for (const Region& region : regions_) {
    for (size_t index = 0; const NodeId node : region.members)
      max_loads[node] = std::max(max_loads[node], region.member_loads[index++]);
  }
  for (const Region& region : regions_) {
    std::vector<NodeId> nodes;
    for (size_t index = 0; const NodeId node : region.members) {
      if (region.member_loads[index++] == max_loads[node] && IsLive(node)) nodes.push_back(node);
    }
    add_group(nodes);
  }
  for (const NodeId& node : live_nodes_) add_group({&node, 1});
}

NodeId Topology::FindNode(std::string_view name) const {
  const auto found = nodes_by_name_.find(name);
  return found == nodes_by_name_.end() ? kNoNode : found->second;
}

std::string Topology::FormatNames(const std::vector<NodeId>& nodes) const {
  constexpr size_t kMaxNameCount = 4;
  std::string text;
  for (const NodeId node : std::span(nodes).first(std::min(nodes.size(), kMaxNameCount)))
    text += (text.empty() ? "" : ", ") + GetMember(node).name();
  return nodes.size() > kMaxNameCount ? fmt::format("{} and {} more", text, nodes.size() - kMaxNameCount)
                                      : text;
}

bool Topology::IsLive(NodeId node) const {
  return node < static_cast<NodeId>(placement_.members_size()) && GetMember(node).incarnation() != 0;
}

std::vector<NodeId> Topology::ListDownNodes() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < static_cast<NodeId>(placement_.members_size()); ++node) {
    if (!IsLive(node) && !GetMember(node).is_retired()) nodes.push_back(node);
  }
  return nodes;
}

const pb::Plan& Topology::GetPlan(uint32_t shard) const {
  return shard < placement_.moved_shard_count() ? placement_.next_plan() : placement_.plan();
}

bool Topology::AwaitsPartitions(NodeId node) const {
  const auto has_node = [&](const Region& region) {
    return std::ranges::binary_search(region.members, node);
  };
  return placement_.next_plan().id() == placement_.plan().id() && std::ranges::none_of(regions_, has_node) &&
         std::ranges::any_of(next_regions_, has_node);
}

std::vector<const pb::Plan*> Topology::ListPlansWithNext() const {
  std::vector<const pb::Plan*> plans = plans_;
  if (placement_.has_next_plan() &&
      std::ranges::count(plans, placement_.next_plan().id(), &pb::Plan::id) == 0)
    plans.push_back(&placement_.next_plan());
  return plans;
}

NodeId Topology::GetIncomingOwner(uint32_t region, uint32_t shard) const {
  if (!HasMovingPartitions(shard)) return kNoNode;
  const NodeId owner = GetNextOwner(region, shard);
  const bool has_partition =
      placement_.next_plan().id() == placement_.plan().id() && owner == GetOwner(region, shard);
  return has_partition ? kNoNode : owner;
}

uint32_t Topology::GetMinGroupSize() const {
  uint32_t size = UINT32_MAX;
  for (const pb::Plan* plan : GetPlans()) {
    for (int region = 0; region < plan->groups_size(); ++region)
      size = std::min(size, GetEffectiveGroupSize(plan->id(), region));
  }
  return size;
}

}  // namespace snapknn::rpc
