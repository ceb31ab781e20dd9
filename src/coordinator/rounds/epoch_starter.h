// Starts an epoch: commits a placement, and brings every live node to the newest committed round under it.
#pragma once

#include "coordinator/health/health_monitor.h"
#include "coordinator/membership/domain_policy.h"
#include "coordinator/placement/shard_moves.h"
#include "coordinator/rounds/evacuation_planner.h"
#include "coordinator/rounds/eviction_cost_model.h"
#include "coordinator/rounds/partition_mover.h"
#include "coordinator/rounds/replanner.h"
#include "coordinator/segments/segment_repair.h"

namespace snapknn::coordinator {

class EpochStarter {
 public:
  EpochStarter(Term& term, const ClusterState& state, PhaseTracker& phases, rpc::Rpc& rpc,
               Membership& membership, StepCaller& steps, SegmentRepair& repair, Replanner& replanner,
               HealthMonitor& health, DomainPolicy& domains, const Capacity& capacity)
      : term_(term),
        state_(state),
        phases_(phases),
        rpc_(rpc),
        membership_(membership),
        steps_(steps),
        repair_(repair),
        replanner_(replanner),
        health_(health),
        domains_(domains),
        capacity_(capacity),
        mover_(term, state, phases, steps) {}

  // Waits until it is known which nodes survived whatever ended the last epoch, and until they are a quorum.
  Task<> WaitForNodes();
  Task<> StartEpoch();
  // Adds the placement to `reply` if the process lacks it, and will get no configure step.
  void AddPlacement(const pb::HeartbeatRequest& request, pb::HeartbeatReply& reply) const;
  PartitionMover& GetPartitionMover() { return mover_; }
  const EvictionCostModel& GetEvictionCosts() const { return eviction_costs_; }
  // Returns the size of the last attempt at the next round, as the nodes have reported it to this epoch.
  const pb::RoundSize& GetAbortedRoundSize() const { return aborted_round_size_; }

  // Returns whether a new placement would improve on the current one.
  bool IsPlacementOutdated();
  // Returns why the stopping nodes should not wait for their evacuation, or an empty string.
  std::string DescribeEvacuationRefusal();
  // Throws Error(kInvalid) for an unknown node, or if too few would remain for a majority or for the
  // copies. A nonzero `min_copy_count` lets the copy count fall to that value.
  // The transaction calls `require_headroom`, which refuses the drain by throwing.
  Task<> DrainNode(std::string name, uint32_t min_copy_count, std::function<void()> require_headroom);
  // Cancels a drain, or makes a drained node a member again. Throws Error(kInvalid) for an unknown node,
  // and Error(kTryAgain) unless the node is running and `request_time` follows the last drain request.
  // `require_memory` gets the node's memory limit, and may throw.
  Task<> UndrainNode(std::string name, Duration request_time, std::function<void(uint64_t)> require_memory);
  // Returns the live draining nodes if the other members lack a live majority.
  std::vector<rpc::NodeId> ListBlockedDrains() const;
  void RecordSuccessfulRound();
  // Ends the epoch if the process has lost state, or if that lets a faulty node be evicted.
  void RecordCopies(const pb::Member& process, const pb::CopyReport& report);

  // Returns whether an epoch of this term has loaded the whole share of `process`, and left no shard to copy
  // or move. Every shard then had both copies in memory, so another node can stop without failing a lookup.
  // A process that has lost segments also waits for their repair, so that a rolling update loses no further
  // copy.
  bool HoldsShare(const pb::Member& process) const;
  // Counts the shards that await a backup, or one in another failure domain. A new one counts only once its
  // node has switched it in.
  size_t CountMissingBackups() const;
  void DescribeStandbys(pb::ClusterStatus& status) const { mover_.GetStandbys().DescribeStandbys(status); }

  // Returns whether live nodes are known to hold every segment that the next rounds need. Until then a new
  // write might never be published. A segment whose shard is in memory is not needed.
  bool HasRequiredSegments() const;
  // Returns whether one of those segments is known to be on no live node.
  bool IsBlockedBySegments() const {
    return !HasRequiredSegments() && repair_.GetAvailability().has_all_inventories;
  }

 private:
  std::string DescribeMissingNodes() const;
  // Adds the next placement to `transaction`.
  void BuildPlacement(Transaction& transaction);
  pb::StepRequest::Configure CreateConfiguration(const rpc::Topology& topology) const;
  // Throws Error(kInvalid) if no member has `name`.
  rpc::NodeId GetNodeByName(const std::string& name) const;
  // Ends the epoch if `process` stays only until the loaded replacements of its only copies are switched in,
  // and a step waits for it or for another such node. The step might never end otherwise.
  void SwitchInReplacements(const pb::Member& process);
  bool IsDrained(rpc::NodeId node) const;
  bool IsResponsive(rpc::NodeId node) const;
  bool HasMajorityWithout(std::span<const rpc::NodeId> removed_nodes) const;
  std::vector<rpc::NodeId> ListDrainingNodes() const;
  // Returns drained nodes that can leave together without taking the majority away.
  std::vector<rpc::NodeId> ListRetirableNodes() const;

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  rpc::Rpc& rpc_;
  Membership& membership_;
  StepCaller& steps_;
  SegmentRepair& repair_;
  Replanner& replanner_;
  HealthMonitor& health_;
  DomainPolicy& domains_;
  const Capacity& capacity_;
  rpc::NodeId spared_coordinator_ = rpc::kNoNode;  // The newest placement gives it no rows.
  PartitionMover mover_;
  EvictionCostModel eviction_costs_{term_, state_, phases_, membership_, mover_};
  pb::RoundSize aborted_round_size_;
  EvacuationPlanner evacuations_{state_, membership_, capacity_, repair_};
  bool has_new_placement_ = false;  // One was committed after the last call of WaitForNodes.
  bool are_shards_loaded_ = false;
  Duration last_drain_time_{};
  bool has_new_drain_ = false;  // The shards' targets predate a drain or its cancellation.
  ShardMoves shard_moves_;
  std::shared_ptr<const rpc::Topology> loaded_topology_;   // Of the newest epoch that has loaded its shards.
  std::shared_ptr<const rpc::Topology> settled_topology_;  // Of the newest epoch that HoldsShare describes.
};

}  // namespace snapknn::coordinator
