// Chooses the nodes for copies of segments so that all disks fill at the same rate.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "protocol/api.pb.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {

// A disk's fill is its used bytes, spilled rows included, over its limit. Each chosen copy counts toward the
// later choices. Only live nodes that are not draining take part.
class DiskBalance {
 public:
  struct Move {
    rpc::NodeId source;
    rpc::NodeId target;
  };

  // A disk counts as too full only if it holds `min_excess_bytes` more than at the mean fill. `topology` must
  // outlive this object.
  DiskBalance(const rpc::Topology& topology, std::span<const pb::NodeStatus> usages,
              uint64_t min_excess_bytes);

  // Returns the nodes that writers should avoid, in ascending order.
  std::vector<rpc::NodeId> ListFullNodes() const;
  // Returns those of them that are too full to get a copy merely for their failure domain.
  std::vector<rpc::NodeId> ListReservedNodes() const;

  // Returns the least filled node that has room and is none of `holders`, in a failure domain without a copy
  // if there is one, or kNoNode.
  rpc::NodeId ChooseTarget(std::span<const rpc::NodeId> holders, uint64_t byte_count);
  // The same for a segment that lacks only a failure domain. The node is in none of the domains of `holders`.
  rpc::NodeId ChooseTargetInNewDomain(std::span<const rpc::NodeId> holders, uint64_t byte_count);
  // Returns the fullest of `holders` that satisfies CopyRule::CanRemoveCopy, or kNoNode. All of `holders`
  // must take part.
  rpc::NodeId ChooseSurplusHolder(std::span<const rpc::NodeId> holders, uint64_t byte_count);

  // Returns whether a disk is so full that copies should move off it.
  bool NeedsMoves() const;
  // Returns a move of one copy off such a disk, unless it would leave the segment in fewer failure domains.
  std::optional<Move> ChooseMove(std::span<const rpc::NodeId> holders, uint64_t byte_count);

 private:
  struct Disk {
    double used_bytes = 0;
    double limit_bytes = 0;  // It is 0 for a node that takes no part.
    bool has_limit = false;
    bool is_source = false;
  };

  double GetFill(rpc::NodeId node) const { return disks_[node].used_bytes / disks_[node].limit_bytes; }
  bool ExceedsFill(rpc::NodeId node, double mean_factor) const;
  // Returns whether a holder other than `excluded_node` is in the failure domain of `node`.
  bool SharesDomain(rpc::NodeId node, std::span<const rpc::NodeId> holders, rpc::NodeId excluded_node) const;
  bool IsReserved(rpc::NodeId node) const;
  bool HasRoom(rpc::NodeId node, uint64_t byte_count, double max_fill) const;
  rpc::NodeId FindTarget(std::span<const rpc::NodeId> holders, rpc::NodeId source, uint64_t byte_count) const;
  void AddBytes(rpc::NodeId node, double byte_count);

  const rpc::Topology& topology_;
  const double min_excess_bytes_;
  std::vector<Disk> disks_;  // Indexed by node.
  std::set<std::pair<double, rpc::NodeId>> nodes_by_fill_;
  double mean_fill_ = 0;
};

}  // namespace snapknn::coordinator
