// A node's spatial state: the balls and items of its partitions, and the hot items. All of it is derived from
// the shards and can be rebuilt from them.
#pragma once

#include "engine/steps/ball_sample.h"
#include "engine/steps/paged_exclusions.h"
#include "engine/steps/region_partitions.h"
#include "engine/steps/step_context.h"
#include "protocol/search.pb.h"

namespace snapknn::engine {

// The balls that a round replaces on one node, and the items that it adds to the partitions that are moving
// there. They reach the indexes only if the round commits.
struct PartitionChanges {
  std::vector<uint64_t> removed_ball_ids;
  std::vector<BatchPage<Balls>> new_balls;
  std::vector<BatchPage<ResidentItems>> incoming_items;
};

class GroupMember {
 public:
  GroupMember(Space space, row_store::RowCache& cache, const IndexTuning& tuning = {})
      : space_(space),
        cache_(cache),
        tuning_(tuning),
        hot_items_(space, cache, kernel::GetDefaultFilterKernel(), tuning),
        ball_sample_(space) {}

  const index::VersionedItemIndex& GetHotItems() const { return hot_items_; }
  // The rows of the indexes have the cache's shared loss flag. After a loss, the member must be replaced.
  bool HasLostRows() const { return cache_.GetSharedLossFlag(); }
  BallSample& GetBallSample() { return ball_sample_; }
  // Returns whether the hot items and all partitions that this node owns are installed.
  bool IsComplete() const { return is_complete_; }

  // Hides the partitions that `self` no longer owns. Lists in `reply` those that it lacks, whether it owns
  // them or they are moving to it.
  void ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, pb::StepReply& reply);
  // Lists them again, after images have restored some.
  void ListMissingPartitions(pb::StepReply& reply);
  // A key has only a plan and a region.
  const std::map<BatchTarget, RegionPartitions>& GetRegions() const { return regions_; }
  // Returns null unless the node has a role in the region.
  RegionPartitions* FindRegion(BatchTarget key);
  // Indexes the rows of the page that `request` names. A partition is complete only if it has the digest that
  // its primary has computed. Otherwise its rows are removed, and the method throws Error(kTryAgain), so that
  // the next epoch repeats the transfer. The same holds for the hot items.
  void InstallPage(Inbox& inbox, const pb::StepRequest::TransferPartitions::Install& request,
                   ParallelRunner& runner);
  // Drops about `max_count` rows of the partitions that have moved away, and returns whether some remain.
  bool DropStaleRows(size_t max_count, ParallelRunner& runner);

  // Stages the round's item changes in the indexes, and sends each hit to its user's primary.
  void MatchItems(StepContext& context, std::span<const uint64_t> removed_ids, const ItemRows& new_hot_items,
                  const pb::JoinMode& mode);
  void AnswerQueries(StepContext& context) const;
  // Takes constant time. The node must have a role in the region. From the match step on, the digest includes
  // the open round's items.
  RowDigest GetDigest(uint64_t plan, uint32_t region, uint32_t shard) const;
  uint64_t CountBallsAfter(const PartitionChanges& changes) const;
  uint64_t EstimateOwnedItems() const;
  // Returns the memory of the labels' postings, and of the further copies of balls in categories.
  uint64_t GetLabelBytes() const;
  // Returns the number of those copies.
  uint64_t CountCategoryCopies() const;

  void CommitRound(PartitionChanges changes, bool publishes, ParallelRunner& runner);
  void AbortRound();

  // Searches the items of the newest snapshot. Every node has the hot items, so only one should include them.
  pb::SearchItemsReply SearchPublishedItems(const pb::SearchItemsRequest& request, bool includes_hot_items,
                                            ParallelRunner& runner, const std::stop_token& stop) const;

 private:
  struct PageBatches {
    std::vector<RowBatch<index::ItemVersion>> items;
    std::vector<RowBatch<index::ItemVersion>> hot_items;
    std::vector<RowBatch<Neighbor>> balls;
  };

  void AnswerQueryPage(StepContext& context, std::span<const RowBatch<Neighbor>> batches,
                       const PagedExclusions::IdsByQuery& excluded_ids,
                       const absl::flat_hash_map<uint64_t, Neighbor>& starts,
                       absl::FunctionRef<bool(const QueryKey&)> is_selected) const;
  void CompletePartitions(const pb::StepRequest::TransferPartitions::Install& request,
                          ParallelRunner& runner);
  void CompleteHotItems(RowDigest expected, ParallelRunner& runner);
  bool HasStaleRows() const;

  Space space_;
  row_store::RowCache& cache_;
  IndexTuning tuning_;
  std::map<BatchTarget, RegionPartitions> regions_;
  index::VersionedItemIndex hot_items_;
  BallSample ball_sample_;
  PageBatches next_page_;  // These batches arrived before the previous page was installed.
  bool has_hot_items_ = false;
  bool is_complete_ = false;
};

}  // namespace snapknn::engine
