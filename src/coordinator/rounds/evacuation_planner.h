// The coordinator's part of a planned stop. A stopping node is marked in the placement, so planned moves take
// its shards and partitions, and it leaves between two rounds once it has none. Its segments stay,
// and only those get another copy that would have no live one.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/membership/membership.h"
#include "coordinator/segments/segment_repair.h"

namespace snapknn::coordinator {

class EvacuationPlanner {
 public:
  EvacuationPlanner(const ClusterState& state, const Membership& membership, const Capacity& capacity,
                    const SegmentRepair& repair)
      : state_(state), membership_(membership), capacity_(capacity), repair_(repair) {}

  // Returns why the nodes that are not stopping cannot take over from the others, or an empty string.
  std::string DescribeRefusal();
  // Returns whether the next placement would start an evacuation, or remove an evacuated node.
  bool IsPlacementOutdated();
  // Removes the evacuated nodes from the live `processes` of the next placement, and sets `is_evacuating` for
  // the others.
  void UpdateProcesses(std::vector<pb::Member>& processes);

 private:
  bool IsStopping(const pb::Member& process) const;
  // A coordinator hands over its role first.
  bool RequestsEvacuation(const pb::Member& process) const {
    return IsStopping(process) && membership_.IsLive(process) && !membership_.IsCoordinator(process);
  }
  std::vector<rpc::NodeId> ListEvacuatedNodes() const;

  const ClusterState& state_;
  const Membership& membership_;
  const Capacity& capacity_;
  const SegmentRepair& repair_;
  // These nodes had the capacity for all rows. That is checked once, because rows exist twice while they
  // move.
  std::vector<rpc::NodeId> accepted_receivers_;
};

}  // namespace snapknn::coordinator
