// The partitions of one region on one group member: an index of their items, an index of their balls, and the
// state of each partition.
#pragma once

#include "base/hash.h"
#include "engine/rows/row_batch.h"
#include "engine/rows/row_digest.h"
#include "index/categorized_ball_index.h"

namespace snapknn::engine {

// The indexes also contain *hidden* rows: those of partitions that are moving here, and those of partitions
// that have moved away and are not dropped yet. A change of owner therefore moves no row. Every item of the
// index exists, hidden or not, because all removals apply to it.
//
// Const methods may run concurrently.
class RegionPartitions {
 public:
  enum class Role : uint8_t { kNone, kIncoming, kOwner };

  RegionPartitions(Space space, uint32_t shard_count, row_store::RowCache& cache, const IndexTuning& tuning)
      : items_(space, cache, tuning), balls_(space, cache, tuning, items_), partitions_(shard_count) {}

  // balls_ refers to items_.
  RegionPartitions(const RegionPartitions&) = delete;
  RegionPartitions& operator=(const RegionPartitions&) = delete;

  index::CategorizedItemIndex& GetItems() { return items_; }
  const index::CategorizedItemIndex& GetItems() const { return items_; }
  const index::CategorizedBallIndex& GetBalls() const { return balls_; }

  // Sets this member's role for the partition of each shard.
  void SetRoles(std::span<const Role> roles);
  // Returns whether the partition has `role`, and lacks rows.
  bool IsMissing(uint32_t shard, Role role) const {
    return partitions_[shard].role == role && partitions_[shard].content == Content::kPartial;
  }
  void MarkComplete(uint32_t shard) { partitions_[shard].content = Content::kComplete; }
  // Returns the digest of each shard's rows.
  std::vector<RowDigest> ComputeDigests() const;
  // Removes all rows of the ascending `shards`, whose partitions must be missing.
  void ClearPartitions(std::span<const uint32_t> shards, ParallelRunner& runner);

  bool IsOwned(uint64_t id) const { return GetPartition(id).role == Role::kOwner; }
  bool HasOwnedPartition() const;
  bool HasHiddenRows() const;
  bool HasStaleRows() const;
  uint64_t CountOwnedBalls() const;
  // Assumes that all partitions that have been loaded hold equally many items.
  uint64_t EstimateOwnedItems() const;

  // Stages the removal of the IDs that are present.
  void RemoveItems(std::span<const uint64_t> ids);
  void RemoveBalls(std::span<const uint64_t> ids);
  // These are the two halves of an insertion. No ball may be present already.
  void AppendBalls(std::span<const index::BallSpan> batches, ParallelRunner& runner);
  void IndexBalls(ParallelRunner& runner);
  // Inserts the rows of a page that are not present. `upcoming_ratio` times as many rows will follow. Unless
  // it is 0, the rows may stay unindexed.
  void InsertPage(std::span<const RowBatch<index::ItemVersion>> items,
                  std::span<const RowBatch<Neighbor>> balls, double upcoming_ratio, ParallelRunner& runner);
  // Drops about `max_count` rows of the partitions that have moved away.
  void DropStaleRows(size_t max_count, ParallelRunner& runner);

 private:
  enum class Content : uint8_t {
    kEmpty,
    kPartial,  // The rows that are present are current, and every later change arrives.
    kComplete,
    kStale,  // The partition has moved away, so its balls may be outdated.
  };
  struct Partition {
    Role role = Role::kNone;
    Content content = Content::kEmpty;
    uint32_t ball_count = 0;
  };

  uint32_t GetShard(uint64_t id) const { return GetShardIndex(id, partitions_.size()); }
  const Partition& GetPartition(uint64_t id) const { return partitions_[GetShard(id)]; }
  index::ErasePass RemoveBallsIf(absl::FunctionRef<bool(uint32_t shard)> predicate, index::ErasePass pass,
                                 size_t max_count, ParallelRunner& runner);

  index::CategorizedItemIndex items_;
  index::CategorizedBallIndex balls_;
  std::vector<Partition> partitions_;  // The index is the shard.
  // These passes drop the stale rows.
  index::ErasePass item_pass_;
  index::ErasePass ball_pass_;
};

// Appends the versions of `batches` that `items` lacks, and returns their number.
template <typename ItemIndex>
size_t AppendMissingItems(ItemIndex& items, std::span<const RowBatch<index::ItemVersion>> batches,
                          ParallelRunner& runner);

}  // namespace snapknn::engine
