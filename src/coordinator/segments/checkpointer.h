// Replaces the history of shards by checkpoints: from the primaries' memory, or by compaction for erasure.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/capacity/compaction_plan.h"
#include "coordinator/segments/background_work.h"
#include "coordinator/state/step_caller.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class Checkpointer {
 public:
  Checkpointer(Term& term, const ClusterState& state, const Capacity& capacity, rpc::Rpc& rpc,
               const StepCaller& steps, BackgroundWork& work)
      : term_(term), state_(state), capacity_(capacity), rpc_(rpc), steps_(steps), work_(work) {}

  // Records a round whose deltas made `garbage_bytes` of older data obsolete. Checkpoints then become due
  // that cost about as many bytes.
  void RecordRound(double garbage_bytes);
  // Returns whether so many checkpoints are due that they should not wait for a better moment.
  bool AreCheckpointsOverdue() const;
  // Returns the shards whose checkpoints are due, which the caller must now take.
  std::vector<uint32_t> ChooseCheckpoints();
  // Makes durable and commits the checkpoints that the primaries took of `shards` after the current round.
  Task<> StoreCheckpoints(std::vector<uint32_t> shards);

  // Returns the ascending shards that the erasure pass in the head has yet to compact.
  std::vector<uint32_t> ListUncompactedShards() const;
  // Compacts as many of `shards` as the disks allow, and at most `max_count`. Throws the first Error, or
  // Error(kStorage) if there is no room.
  Task<> CompactForErasure(std::vector<uint32_t> shards, size_t max_count);
  // Returns the shards whose compaction up to the newest round comes next, if `free_bytes` of one copy
  // suffice and it may free space.
  std::vector<uint32_t> PlanReclamation(double free_bytes) const;
  // Merges the deltas of `shards` at least up to `last_round`. Throws the first Error.
  Task<> CompactShards(std::vector<uint32_t> shards, uint64_t last_round);

  // Returns whether StoreCheckpoints or CompactShards is running.
  bool IsStoring() const { return is_storing_; }
  // Returns how many calls of CompactShards have ended. Each may leave deltas to trim.
  uint64_t GetCompactionCount() const { return compaction_count_; }

 private:
  using ShardsByNode = std::vector<std::pair<rpc::NodeId, std::vector<uint32_t>>>;

  ShardsByNode GroupByPrimary(const std::vector<uint32_t>& shards) const;
  BackgroundWork::Output CreateOutput(uint32_t shard, uint64_t round, const pb::StepReply& reply) const;
  CompactionLimits GetCompactionLimits(uint64_t last_round, double free_bytes, size_t max_count) const;
  pb::CompactShardRequest BuildCompactionRequest(uint32_t shard, uint64_t last_round) const;
  Task<> CompactShard(uint32_t shard, uint64_t last_round, net::Destination destination,
                      std::stop_token stop);

  Term& term_;
  const ClusterState& state_;
  const Capacity& capacity_;
  rpc::Rpc& rpc_;
  const StepCaller& steps_;
  BackgroundWork& work_;
  double checkpoint_credit_ = 0;  // In shards.
  bool is_storing_ = false;
  uint64_t compaction_count_ = 0;
};

}  // namespace snapknn::coordinator
