// A node's shards and spatial state, and the compute part of every step that changes them.
#pragma once

#include "engine/group_member.h"
#include "engine/search_batch.h"
#include "engine/shard_storage.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// Methods run on the compute pool, one at a time. `shards` changes only on the event loop, between them.
class NodeState {
 public:
  NodeState(Space space, const Tuning& tuning) : tuning_(tuning), member_(space) {}

  std::map<uint32_t, Shard>& GetShards() { return shards_; }
  GroupMember& GetMember() { return member_; }

  // Runs any step other than kConfigure and kStoreCheckpoints. Returns the deltas that must become durable.
  std::vector<DeltaBundle> RunStep(StepContext& context, const pb::StepRequest& request,
                                   std::span<const std::string> write_batches);

  // Applies what the committed round staged, and frees what rounds before `oldest_round` need.
  void CommitRound(ParallelRunner& runner, uint64_t oldest_round);
  void AbortRound(ParallelRunner& runner, uint64_t round);

 private:
  std::vector<DeltaBundle> FinishRound(StepContext& context, const pb::StepRequest::Finish& request);
  void ApplyBackupDeltas(StepContext& context);
  void VisitShards(ParallelRunner& runner, absl::FunctionRef<void(Shard&)> visit);

  Tuning tuning_;
  std::map<uint32_t, Shard> shards_;
  GroupMember member_;

  // Of the round in progress.
  ItemRows removed_items_;
  ItemRows new_hot_items_;
  SearchBatch searches_;
};

}  // namespace snapknn::engine
