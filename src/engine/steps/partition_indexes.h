// An index of items and one of balls, with the digest of each shard's rows in them.
#pragma once

#include <atomic>

#include "base/shard_map.h"
#include "engine/rows/row_digest.h"
#include "index/categorized_ball_index.h"

namespace snapknn::engine {

// The digests follow every change of the indexes, staged ones included.
class PartitionIndexes {
 public:
  using ShardPredicate = absl::FunctionRef<bool(uint32_t shard)>;

  PartitionIndexes(Space space, const ShardMap& shard_map, row_store::RowCache& cache,
                   const IndexTuning& tuning);

  index::CategorizedItemIndex& GetItems() { return items_; }
  const index::CategorizedItemIndex& GetItems() const { return items_; }
  index::CategorizedBallIndex& GetBalls() { return balls_; }
  const index::CategorizedBallIndex& GetBalls() const { return balls_; }

  bool IsEmpty() const { return !items_.HasRows() && balls_.GetSize() == 0; }
  size_t CountRows() const { return items_.GetSize() + balls_.GetSize(); }
  uint64_t CountBalls(uint32_t shard) const { return ball_digests_[shard].row_count; }
  RowDigest GetDigest(uint32_t shard) const;

  // These two methods remove all rows of the matching shards.
  void RemoveItemsIf(ShardPredicate predicate, ParallelRunner& runner);
  void RemoveBallsIf(ShardPredicate predicate, ParallelRunner& runner);
  // Continues a pass that removes the rows of the matching shards, for about `max_count` rows. Returns
  // whether it has finished.
  bool DropRows(ShardPredicate predicate, size_t max_count, ParallelRunner& runner);
  void RestartDrop() { item_pass_ = ball_pass_ = {}; }
  // Moves about `max_count` rows to `target`, and indexes them there. No item may be staged.
  void MoveRows(PartitionIndexes& target, size_t max_count, ParallelRunner& runner);

 private:
  struct AtomicDigest {
    // Subtracts `removed`, and adds `added`.
    void ReplaceRows(RowDigest removed, RowDigest added);

    std::atomic<uint64_t> row_count = 0;
    std::atomic<uint64_t> checksum = 0;
  };

  uint32_t GetShard(uint64_t id) const { return shard_map_.GetShard(id); }
  void RecordItemChange(uint64_t id, index::ViewSet old_views, index::ViewSet views,
                        index::RowChecksum checksum);
  void RecordBallChange(uint64_t id, index::ViewSet old_views, index::ViewSet views,
                        index::RowChecksum checksum);

  ShardMap shard_map_;
  // The index is the shard.
  std::vector<AtomicDigest> item_digests_;
  std::vector<AtomicDigest> ball_digests_;
  index::CategorizedItemIndex items_;
  index::CategorizedBallIndex balls_;
  index::ErasePass item_pass_;
  index::ErasePass ball_pass_;
};

}  // namespace snapknn::engine
