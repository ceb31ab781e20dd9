// Predicts what the eviction of a live node would cost, for the QuarantinePolicy.
#pragma once

#include "coordinator/health/quarantine_policy.h"
#include "coordinator/rounds/partition_mover.h"

namespace snapknn::coordinator {

class EvictionCostModel {
 public:
  EvictionCostModel(const Term& term, const ClusterState& state, const PhaseTracker& phases,
                    const Membership& membership, const PartitionMover& mover)
      : term_(term), state_(state), phases_(phases), membership_(membership), mover_(mover) {}

  // Call this when a placement has been committed. `previous` is null for the first one of a cluster.
  void BeginEpoch(const std::shared_ptr<const rpc::Topology>& previous);
  // The epoch has all inventories, and sends the configure step that starts the loads.
  void BeginConfiguration() { inventory_start_time_.reset(); }
  // `node` has finished the configure step of the current epoch, so it holds all of its shards.
  void RecordConfiguredNode(rpc::NodeId node) { configured_topologies_[node] = state_.topology; }
  // Takes the replies of all nodes to that step.
  void RecordConfiguration(const StepResult& configuration);
  // Adopts the measured speed of the pages. Call it only while no node is faulty: a slow node would otherwise
  // raise the cost of its own eviction.
  void UpdateTransferSpeed() { seconds_per_row_ = mover_.GetSecondsPerRow(); }

  // The cost is zero unless `process` is live.
  EvictionCost EstimateCost(const pb::Member& process) const;
  // Returns the shards whose lookups only `node` can answer, and that a node other than a kept one is
  // loading.
  std::vector<uint32_t> ListReplaceableCopies(rpc::NodeId node) const;
  // Returns whether `node` is faulty, and stays only until its shards have other copies.
  bool IsKeptForCopies(rpc::NodeId node) const;

 private:
  struct UnreplicatedShards {
    size_t count = 0;
    Duration change_time{};
  };

  bool HoldsCopy(rpc::NodeId node, uint32_t shard) const;
  // Maps each shard whose lookups only `node` can answer to the other nodes that the placement names for it.
  std::map<uint32_t, std::vector<rpc::NodeId>> ListReplacementNodes(rpc::NodeId node) const;
  bool HasAdvancingReplacement(rpc::NodeId node) const;
  bool AreLoadsStuck(rpc::NodeId node) const;
  bool CanAnswerLookups(const pb::Member& process) const;

  const Term& term_;
  const ClusterState& state_;
  const PhaseTracker& phases_;
  const Membership& membership_;
  const PartitionMover& mover_;
  // The newest topology that each node is known to have applied, or else the one that this term has
  // inherited.
  std::map<rpc::NodeId, std::shared_ptr<const rpc::Topology>> configured_topologies_;
  std::map<rpc::NodeId, UnreplicatedShards> unreplicated_shards_;  // By primary.
  std::map<rpc::NodeId, uint32_t> thread_counts_;
  // Since these times, no epoch has sent its configure step, or has finished it.
  std::optional<Duration> inventory_start_time_;
  std::optional<Duration> configuration_start_time_;
  double seconds_per_row_ = 0;
};

}  // namespace snapknn::coordinator
