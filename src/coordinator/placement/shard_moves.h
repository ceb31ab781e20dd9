// Moves the shards to the nodes that AssignShards chooses, without making a round wait for a copy that it
// does not need. Such a copy is only a target of the placement until its node has loaded it.
#pragma once

#include <map>
#include <set>

#include "base/runtime.h"
#include "protocol/peer.pb.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {

class ShardMoves {
 public:
  // Ignores a report of another epoch than that of `topology`.
  void RecordReport(const rpc::Topology& topology, rpc::NodeId node, const pb::CopyReport& report,
                    Duration now);

  // Returns whether a new epoch would switch in a copy. The first loaded copy waits `batch_delay` for others.
  bool IsSwitchDue(const rpc::Topology& topology, Duration now, Duration batch_delay) const;
  bool HasLoadedTarget(const rpc::Topology& topology, uint32_t shard) const {
    return HasCopy(loaded_copies_, topology, topology.GetTargetPrimary(shard), shard) ||
           HasCopy(loaded_copies_, topology, topology.GetTargetBackup(shard), shard);
  }

  // Sets the holders and the targets of the shards in `placement`, which follows `previous` and has its live
  // members. A shard keeps one of its live copies, which serves lookups while the nodes learn of the others.
  void PlaceShards(const rpc::Topology& previous, pb::Placement& placement,
                   bool separates_all_copies = false) const;

 private:
  using Copies = std::set<std::pair<rpc::NodeId, uint32_t>>;

  bool HasCopy(const Copies& copies, const rpc::Topology& topology, rpc::NodeId node, uint32_t shard) const {
    return epoch_ == topology.GetEpoch() && copies.contains({node, shard});
  }

  uint64_t epoch_ = 0;  // The other members describe this epoch.
  Copies loaded_copies_;
  Copies lost_copies_;
  Duration first_load_time_ = 0s;
};

}  // namespace snapknn::coordinator
