#include "coordinator/disk_balance.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

// These are multiples of the mean fill. Steering the writes costs nothing, so it starts first. Moves start
// only if that does not suffice, as after a node is added to a small cluster.
constexpr double kAvoidedFill = 1.05;
constexpr double kMoveEndFill = 1.1;
constexpr double kMoveStartFill = 1.15;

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
    if (!topology.IsLive(node) || topology.GetMember(node).is_draining()) continue;
    used_bytes += disks_[node].used_bytes = static_cast<double>(usage.disk_bytes());
    limit_bytes += disks_[node].limit_bytes = std::max(1.0, static_cast<double>(usage.disk_limit_bytes()));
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

bool DiskBalance::SharesDomain(rpc::NodeId node, std::span<const rpc::NodeId> holders,
                               rpc::NodeId excluded_node) const {
  return std::ranges::any_of(holders, [&](rpc::NodeId holder) {
    return holder != excluded_node && disks_[holder].limit_bytes > 0 &&
           topology_.GetMember(holder).failure_domain() == topology_.GetMember(node).failure_domain();
  });
}

rpc::NodeId DiskBalance::FindTarget(std::span<const rpc::NodeId> holders, rpc::NodeId source) const {
  rpc::NodeId target = rpc::kNoNode;
  for (const auto& [fill, node] : nodes_by_fill_) {
    if (std::ranges::count(holders, node) > 0) continue;
    if (!SharesDomain(node, holders, source)) return node;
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
  const rpc::NodeId target = FindTarget(holders, rpc::kNoNode);
  if (target != rpc::kNoNode) AddBytes(target, static_cast<double>(byte_count));
  return target;
}

bool DiskBalance::NeedsMoves() const { return std::ranges::any_of(disks_, &Disk::is_source); }

std::optional<DiskBalance::Move> DiskBalance::ChooseMove(std::span<const rpc::NodeId> holders,
                                                         uint64_t byte_count) {
  rpc::NodeId source = rpc::kNoNode;
  for (const rpc::NodeId node : holders) {
    if (disks_[node].is_source && (source == rpc::kNoNode || GetFill(node) > GetFill(source))) source = node;
  }
  if (source == rpc::kNoNode) return std::nullopt;
  const rpc::NodeId target = FindTarget(holders, source);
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
