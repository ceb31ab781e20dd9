// A node's spatial state: the balls and items of its partitions, and the hot items. All of it is derived from
// the shards and can be rebuilt from them.
#pragma once

#include "engine/step_context.h"
#include "index/ball_index.h"
#include "protocol/search.pb.h"

namespace snapknn::engine {

// The balls that a round replaces on one node. They reach the indexes only if the round commits.
struct BallChanges {
  std::vector<uint64_t> removed_ids;
  std::vector<BatchPage<Balls>> new_balls;
};

class GroupMember {
 public:
  GroupMember(Space space, store::RowCache& cache, const IndexTuning& tuning = {})
      : space_(space),
        cache_(cache),
        tuning_(tuning),
        hot_items_(space, cache, kernel::GetDefaultFilterKernel(), tuning) {}

  const index::VersionedItemIndex& GetHotItems() const { return hot_items_; }
  // Returns whether the hot items and all partitions of the placement are installed and indexed.
  bool IsComplete() const { return is_complete_; }

  // Drops the partitions that `self` no longer owns, and lists in `reply` those that it owns but lacks.
  void ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, ParallelRunner& runner,
                     pb::StepReply& reply);
  void InstallPartitions(StepContext& context, const pb::StepRequest::InstallPartitions& request);

  // Stages the round's item changes in the indexes, and sends each hit to its user's primary.
  void MatchItems(StepContext& context, std::span<const uint64_t> removed_ids, const ItemRows& new_hot_items,
                  const pb::JoinMode& mode);
  void AnswerQueries(StepContext& context) const;
  uint64_t CountBallsAfter(const BallChanges& changes) const;

  void CommitRound(BallChanges changes, bool publishes, ParallelRunner& runner);
  void AbortRound();

  // Searches the items of the newest snapshot. Every node has the hot items, so only one should include them.
  pb::SearchItemsReply SearchPublishedItems(const pb::SearchItemsRequest& request, bool includes_hot_items,
                                            ParallelRunner& runner, const std::stop_token& stop) const;

 private:
  struct Region {
    Region(Space space, store::RowCache& cache, const IndexTuning& tuning)
        : items(space, cache, kernel::GetDefaultFilterKernel(), tuning),
          balls(space, cache, kernel::GetDefaultFilterKernel(), tuning) {}

    index::VersionedItemIndex items;
    index::BallIndex balls;
    // The index of these two vectors is the shard.
    std::vector<bool> is_owned;
    std::vector<bool> is_installed;
  };

  void AppendBalls(std::span<const RowBatch<Neighbor>> batches, ParallelRunner& runner);
  void IndexPartitions(ParallelRunner& runner);

  Space space_;
  store::RowCache& cache_;
  IndexTuning tuning_;
  std::map<BatchTarget, Region> regions_;  // A key has only a plan and a region.
  index::VersionedItemIndex hot_items_;
  bool has_hot_items_ = false;
  bool is_complete_ = false;
};

}  // namespace snapknn::engine
