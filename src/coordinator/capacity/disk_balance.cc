#include "coordinator/capacity/disk_balance.h"

#include <algorithm>

#include "segments/copy_rule.h"

namespace snapknn::coordinator {
namespace {

// These are multiples of the mean fill. Steering the writes costs nothing, so it starts first. Moves start
// only if that does not suffice, as after a node is added to a small cluster.
constexpr double kAvoidedFill = 1.05;
constexpr double kMoveEndFill = 1.1;
constexpr double kMoveStartFill = 1.15;
// These are shares of a disk's limit. A repair passes no admission, so it must leave room for the rounds. A
// failure domain with few disks would otherwise be filled by its one copy of each segment.
constexpr double kMaxRepairFill = 0.9;
constexpr double kMaxNewDomainFill = 0.8;

}  // namespace

DiskBalance::DiskBalance(const rpc::Topology& topology, std::span<const pb::NodeStatus> usages,
                         uint64_t min_excess_bytes)
    : topology_(topology),
      min_excess_bytes_(static_cast<double>(min_excess_bytes)),
      disks_(topology.GetPlacement().members_size()) {
  double used_bytes = 0;
  double limit_bytes = 0;
  for (const pb::NodeStatus& usage : usages) {
    const rpc::NodeId node = topology.FindNode(usage.name());
    if (!topology.IsLive(node) || topology.GetMember(node).is_draining() ||
        topology.GetMember(node).is_evacuating())
      continue;
    used_bytes += disks_[node].used_bytes = static_cast<double>(usage.disk_bytes());
    limit_bytes += disks_[node].limit_bytes = std::max(1.0, static_cast<double>(usage.disk_limit_bytes()));
    disks_[node].has_limit = usage.disk_limit_bytes() > 0;
    nodes_by_fill_.emplace(GetFill(node), node);
    mean_fill_ = used_bytes / limit_bytes;
  }
  for (const auto& [fill, node] : nodes_by_fill_) disks_[node].is_source = ExceedsFill(node, kMoveStartFill);
}

bool DiskBalance::ExceedsFill(rpc::NodeId node, double mean_factor) const {
  const double mean_bytes = mean_fill_ * disks_[node].limit_bytes;
  return disks_[node].used_bytes > std::max(mean_factor * mean_bytes, mean_bytes + min_excess_bytes_);
}

std::vector<rpc::NodeId> DiskBalance::ListFullNodes() const {
  std::vector<rpc::NodeId> nodes;
  for (rpc::NodeId node = 0; node < disks_.size(); ++node) {
    if (ExceedsFill(node, kAvoidedFill)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<rpc::NodeId> DiskBalance::ListReservedNodes() const {
  std::vector<rpc::NodeId> nodes = ListFullNodes();
  std::erase_if(nodes, [&](rpc::NodeId node) { return !IsReserved(node); });
  return nodes;
}

bool DiskBalance::IsReserved(rpc::NodeId node) const {
  return ExceedsFill(node, kAvoidedFill) && !HasRoom(node, 0, kMaxNewDomainFill);
}

bool DiskBalance::SharesDomain(rpc::NodeId node, std::span<const rpc::NodeId> holders,
                               rpc::NodeId excluded_node) const {
  return std::ranges::any_of(holders, [&](rpc::NodeId holder) {
    return holder != excluded_node && disks_[holder].limit_bytes > 0 &&
           topology_.GetDomainIndex(holder) == topology_.GetDomainIndex(node);
  });
}

bool DiskBalance::HasRoom(rpc::NodeId node, uint64_t byte_count, double max_fill) const {
  const Disk& disk = disks_[node];
  return !disk.has_limit || disk.used_bytes + static_cast<double>(byte_count) <= max_fill * disk.limit_bytes;
}

rpc::NodeId DiskBalance::FindTarget(std::span<const rpc::NodeId> holders, rpc::NodeId source,
                                    uint64_t byte_count) const {
  rpc::NodeId target = rpc::kNoNode;
  for (const auto& [fill, node] : nodes_by_fill_) {
    if (std::ranges::count(holders, node) > 0 || !HasRoom(node, byte_count, kMaxRepairFill)) continue;
    if (!SharesDomain(node, holders, source) && !IsReserved(node)) return node;
    if (target == rpc::kNoNode) target = node;
  }
  return target;
}

void DiskBalance::AddBytes(rpc::NodeId node, double byte_count) {
  nodes_by_fill_.erase({GetFill(node), node});
  disks_[node].used_bytes += byte_count;
  nodes_by_fill_.emplace(GetFill(node), node);
}

rpc::NodeId DiskBalance::ChooseTarget(std::span<const rpc::NodeId> holders, uint64_t byte_count) {
  const rpc::NodeId target = FindTarget(holders, rpc::kNoNode, byte_count);
  if (target != rpc::kNoNode) AddBytes(target, static_cast<double>(byte_count));
  return target;
}

rpc::NodeId DiskBalance::ChooseTargetInNewDomain(std::span<const rpc::NodeId> holders, uint64_t byte_count) {
  for (const auto& entry : nodes_by_fill_) {
    const rpc::NodeId target = entry.second;
    const auto shares_domain = [&](rpc::NodeId holder) {
      return topology_.GetDomainIndex(holder) == topology_.GetDomainIndex(target);
    };
    if (std::ranges::any_of(holders, shares_domain) || !HasRoom(target, byte_count, kMaxNewDomainFill))
      continue;
    AddBytes(target, static_cast<double>(byte_count));
    return target;
  }
  return rpc::kNoNode;
}

rpc::NodeId DiskBalance::ChooseSurplusHolder(std::span<const rpc::NodeId> holders, uint64_t byte_count) {
  rpc::NodeId surplus_holder = rpc::kNoNode;
  for (const rpc::NodeId node : holders) {
    if (segments::CopyRule(topology_).CanRemoveCopy(holders, node) &&
        (surplus_holder == rpc::kNoNode || GetFill(node) > GetFill(surplus_holder)))
      surplus_holder = node;
  }
  if (surplus_holder != rpc::kNoNode) AddBytes(surplus_holder, -static_cast<double>(byte_count));
  return surplus_holder;
}

bool DiskBalance::NeedsMoves() const { return std::ranges::any_of(disks_, &Disk::is_source); }

std::optional<DiskBalance::Move> DiskBalance::ChooseMove(std::span<const rpc::NodeId> holders,
                                                         uint64_t byte_count) {
  rpc::NodeId source = rpc::kNoNode;
  for (const rpc::NodeId node : holders) {
    if (disks_[node].is_source && (source == rpc::kNoNode || GetFill(node) > GetFill(source))) source = node;
  }
  if (source == rpc::kNoNode) return std::nullopt;
  const rpc::NodeId target = FindTarget(holders, source, byte_count);
  if (target == rpc::kNoNode) return std::nullopt;
  const auto size = static_cast<double>(byte_count);
  if (disks_[target].used_bytes + size > kAvoidedFill * mean_fill_ * disks_[target].limit_bytes ||
      (SharesDomain(target, holders, source) && !SharesDomain(source, holders, source))) {
    return std::nullopt;
  }
  AddBytes(source, -size);
  AddBytes(target, size);
  disks_[source].is_source = ExceedsFill(source, kMoveEndFill);
  return Move{source, target};
}

}  // namespace snapknn::coordinator
