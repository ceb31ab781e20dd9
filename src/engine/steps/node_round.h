// A node's part in one round, from the resolve step until the round is committed or aborted.
#pragma once

#include "engine/history/pending_segment.h"
#include "engine/steps/group_member.h"
#include "engine/steps/search_batch.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// The key is the index of the shard.
using Shards = std::map<uint32_t, Shard>;

// The round owns everything that is provisional. The shards and the indexes keep their committed versions
// readable until CommitRound or AbortRound, one of which must end the round unless they are dropped. The
// methods run on the compute pool, one at a time.
class NodeRound {
 public:
  // `published_round` is the round of the newest snapshot.
  NodeRound(pb::RoundId id, uint64_t published_round, const Tuning& tuning, Shards& shards,
            GroupMember& member)
      : id_(std::move(id)),
        published_round_(published_round),
        tuning_(tuning),
        shards_(shards),
        member_(member) {}

  const pb::RoundId& GetId() const { return id_; }

  // Runs one of the steps from resolve to prepare. Returns the segments that must be durable before the
  // round commits.
  std::vector<PendingSegment> RunStep(StepContext& context, const pb::StepRequest& request);

  // Neither method throws if rows are lost. They skip the shard or the group member that has lost them.
  void CommitRound(ParallelRunner& runner);
  void AbortRound(ParallelRunner& runner);

 private:
  void ResolveChanges(StepContext& context, const pb::StepRequest::Resolve& request);
  void MatchItems(StepContext& context, const pb::JoinMode& mode);
  void MergeAndStartSearches(StepContext& context, const pb::StepRequest::Merge& request);
  std::vector<PendingSegment> FinishRound(StepContext& context, const pb::StepRequest::Finish& request);
  void PrepareRound(StepContext& context);

  const pb::RoundId id_;
  const uint64_t published_round_;
  const Tuning tuning_;
  Shards& shards_;
  GroupMember& member_;

  RoundChanges changes_;
  std::vector<uint64_t> removed_item_ids_;  // These are the removals of all shards.
  ItemRows new_hot_items_;
  SearchBatch searches_;
  PartitionChanges partition_changes_;
  std::map<uint32_t, std::vector<ItemChanges>> standby_item_changes_;  // The key is a standby shard.
  std::map<uint32_t, ChangeEncoder> change_encoders_;  // By primary shard, if the round publishes.
  bool removes_hot_items_ = false;
  bool ends_at_cutoff_ = false;
  bool publishes_ = false;
};

// Calls `visit` for each shard that has not lost rows, in parallel. A loss in `visit` ends only that call.
void VisitShards(Shards& shards, ParallelRunner& runner, absl::FunctionRef<void(Shard&)> visit);

}  // namespace snapknn::engine
