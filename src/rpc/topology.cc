#include "rpc/topology.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace snapknn::rpc {
namespace {

// More nodes rebuild a lost member's partitions sooner, but each of them then receives the region's new items
// and searches. All nodes must agree on the value, so a change needs a new kPeerProtocolVersion.
constexpr size_t kMinRebuildNodeCount = 32;

// Rendezvous hashing: a key prefers the nodes with the largest weights, so when a node leaves, only its own
// keys move.
auto GetWeightFunction(uint64_t key) {
  return [key](NodeId node) { return MixBits(MixBits(key) + node); };
}

}  // namespace

Topology::Topology(pb::Placement placement) : placement_(std::move(placement)) {
  for (NodeId node = 0; node < static_cast<NodeId>(placement_.members_size()); ++node) {
    nodes_by_name_.emplace(GetMember(node).name(), node);
    destinations_.push_back(rpc::GetDestination(GetMember(node)));
    if (IsLive(node)) live_nodes_.push_back(node);
  }
  if (live_nodes_.empty()) return;
  plans_.push_back(&placement_.plan());
  groups_ = FindLiveGroups(placement_.plan());
  AssignRelayGroups();
  AddTemporaryOwners(placement_.plan(), groups_);
  if (placement_.moved_shard_count() > 0) {
    const bool is_larger = 2 * placement_.moved_shard_count() > GetShardCount();
    plans_.insert(is_larger ? plans_.begin() : plans_.end(), &placement_.next_plan());
    next_groups_ = FindLiveGroups(placement_.next_plan());
    AddTemporaryOwners(placement_.next_plan(), next_groups_);
  }
}

std::vector<std::vector<NodeId>> Topology::FindLiveGroups(const pb::Plan& plan) const {
  std::vector<std::vector<NodeId>> groups;
  for (const pb::Plan::Group& group : plan.groups()) {
    std::vector<NodeId>& nodes = groups.emplace_back();
    std::ranges::copy_if(group.nodes(), std::back_inserter(nodes), [&](NodeId node) { return IsLive(node); });
  }
  return groups;
}

void Topology::AddTemporaryOwners(const pb::Plan& plan, std::vector<std::vector<NodeId>>& groups) const {
  const size_t min_size = std::min(kMinRebuildNodeCount, live_nodes_.size());
  for (int region = 0; region < plan.groups_size(); ++region) {
    std::vector<NodeId>& nodes = groups[region];
    const auto is_complete = [&](NodeId node) { return HoldsPartitions(node, GetShardCount() - 1); };
    if (nodes.size() >= min_size || std::ranges::all_of(plan.groups(region).nodes(), is_complete)) continue;
    std::vector<NodeId> candidates = live_nodes_;
    std::erase_if(candidates, [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
    const auto end = candidates.begin() + static_cast<ptrdiff_t>(min_size - nodes.size());
    std::ranges::partial_sort(candidates, end, std::greater(), GetWeightFunction(region + 1));
    nodes.insert(nodes.end(), candidates.begin(), end);
  }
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
  for (const std::vector<NodeId>& group : groups_) add_group(group);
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

bool Topology::HasPendingTransfers() const {
  return std::ranges::any_of(placement_.members(), &pb::Member::pending_transfer_count);
}

bool Topology::HoldsPartitions(NodeId node, uint32_t shard) const {
  return IsLive(node) && shard + GetMember(node).pending_transfer_count() < GetShardCount();
}

const pb::Plan& Topology::GetPlan(uint32_t shard) const {
  return shard < placement_.moved_shard_count() ? placement_.next_plan() : placement_.plan();
}

const std::vector<NodeId>& Topology::GetGroup(uint64_t plan_id, uint32_t region) const {
  return (plan_id == placement_.plan().id() ? groups_ : next_groups_)[region];
}

NodeId Topology::GetOwner(uint32_t region, uint32_t shard) const {
  const pb::Plan& plan = GetPlan(shard);
  const auto& nodes = plan.groups(static_cast<int>(region)).nodes();
  const NodeId node = nodes[static_cast<int>(shard % nodes.size())];
  if (HoldsPartitions(node, shard)) return node;
  return *std::ranges::max_element(GetGroup(plan.id(), region), {}, GetWeightFunction(shard));
}

}  // namespace snapknn::rpc
