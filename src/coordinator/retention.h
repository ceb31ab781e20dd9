// Keeps what a shard needs to be loaded, and no more: schedules checkpoints and deletes the deltas before
// them.
#pragma once

#include "coordinator/step_caller.h"

namespace snapknn::coordinator {

class Retention {
 public:
  Retention(CoordinatorContext& context, StepCaller& steps) : context_(context), steps_(steps) {}

  // For an export, also keeps the snapshot loadable for a while. Throws Error(kGone) if it no longer is.
  Task<pb::Chain> GetChain(pb::ChainRequest request);
  void InheritExports();

  // Returns the shards to checkpoint after a round whose deltas made `garbage_bytes` of older data obsolete.
  // Checkpoints cost about as many bytes as the garbage, spread evenly over the rounds.
  std::vector<uint32_t> ChooseCheckpoints(double garbage_bytes);

  // Makes durable and commits the checkpoints that the primaries took of `shards` after the current round.
  Task<> StoreCheckpoints(std::vector<uint32_t> shards);
  bool IsStoringCheckpoints() const { return is_storing_; }

  void TrimChains(Transaction& transaction);

 private:
  pb::Chain BuildChain(const pb::ChainRequest& request) const;
  // Returns the newest checkpoint of `shard` at or before `round`, or null.
  const pb::Checkpoint* FindCheckpoint(uint32_t shard, uint64_t round) const;
  uint64_t GetCheckpointRound(uint32_t shard, uint64_t round) const;

  CoordinatorContext& context_;
  StepCaller& steps_;
  std::map<uint64_t, Duration> export_deadlines_;  // By round.
  double checkpoint_credit_ = 0;                   // In shards.
  bool is_storing_ = false;
};

}  // namespace snapknn::coordinator
