// The partitions of one region on one group member: an index of their items, an index of their balls, and the
// state of each partition.
#pragma once

#include <optional>
#include <ranges>

#include "base/runtime.h"
#include "base/shard_map.h"
#include "engine/rows/partition_page.h"
#include "engine/rows/row_batch.h"
#include "engine/steps/partition_indexes.h"
#include "index/index_image.h"

namespace snapknn::engine {

// The indexes also contain *hidden* rows: those of partitions that are moving here, and those of partitions
// that have moved away and are not dropped yet. A change of owner therefore moves no row. Every item of the
// index exists, hidden or not, because all removals apply to it.
//
// The partitions of a loaded image stay in its indexes until MergeRows has moved them to the first indexes,
// which get all new rows. A join must therefore visit all of GetIndexes().
//
// Const methods may run concurrently.
class RegionPartitions {
 public:
  enum class Role : uint8_t { kNone, kIncoming, kOwner };

  RegionPartitions(Space space, const ShardMap& shard_map, row_store::RowCache& cache,
                   const IndexTuning& tuning)
      : shard_map_(shard_map), partitions_(shard_map.GetShardCount()) {
    indexes_.push_back(std::make_unique<PartitionIndexes>(space, shard_map, cache, tuning));
  }

  auto GetIndexes() const {
    return indexes_ |
           std::views::transform([](const auto& indexes) -> const PartitionIndexes& { return *indexes; });
  }
  // These methods return the first indexes.
  index::CategorizedItemIndex& GetItems() { return indexes_.front()->GetItems(); }
  const index::CategorizedItemIndex& GetItems() const { return indexes_.front()->GetItems(); }
  index::CategorizedBallIndex& GetBalls() { return indexes_.front()->GetBalls(); }
  const index::CategorizedBallIndex& GetBalls() const { return indexes_.front()->GetBalls(); }

  // Sets this member's role for the partition of each shard.
  void SetRoles(std::span<const Role> roles);
  uint32_t GetShardCount() const { return partitions_.size(); }
  Role GetRole(uint32_t shard) const { return partitions_[shard].role; }
  // Returns whether the partition has `role`, and lacks rows.
  bool IsMissing(uint32_t shard, Role role) const {
    return partitions_[shard].role == role && partitions_[shard].content == Content::kPartial;
  }
  bool IsOwnedAndComplete(uint32_t shard) const {
    return partitions_[shard].role == Role::kOwner && partitions_[shard].content == Content::kComplete;
  }
  std::vector<uint32_t> ListOwnedShards() const;
  void MarkComplete(uint32_t shard);
  // A partition keeps its entry for as long as it is missing and gets every change.
  InstalledPages& GetInstalledPages() { return installed_pages_; }
  // Takes constant time. The digest includes the staged changes.
  RowDigest GetDigest(uint32_t shard) const;
  // Removes all rows of the ascending `shards`, whose partitions must be missing.
  void ClearPartitions(std::span<const uint32_t> shards, ParallelRunner& runner);

  // Takes the rows of `source`, which has only those of the ascending `shards`. These partitions must be
  // missing, and become complete.
  void AdoptPartitions(RegionPartitions source, std::span<const uint32_t> shards, ParallelRunner& runner);
  bool HasUnmergedRows() const { return indexes_.size() > 1; }
  // Moves about `max_count` adopted rows. No item may be staged, and no row stale.
  void MergeRows(size_t max_count, ParallelRunner& runner);

  // Starts an image of the first indexes. SetRoles cancels it if a role changes, as does AdoptPartitions.
  void StartImage(size_t section_bytes, bool refits_balls = false);
  // Returns null if there is no image in progress.
  index::IndexImageWriter* GetImageWriter() { return image_writer_.get(); }
  void StopImage() { image_writer_.reset(); }
  // The fit of the first ball indexes reveals no ball that was removed before this time, if it is known.
  std::optional<Duration> GetBallFitTime() const { return ball_fit_time_; }
  void SetBallFitTime(Duration time) { ball_fit_time_ = time; }

  bool ContainsVersion(uint64_t id, index::ItemVersion version) const;
  bool ContainsBall(uint64_t id) const;
  size_t CountRows() const;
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
  void AppendItems(std::span<const index::NewEntry> items, ParallelRunner& runner) {
    GetItems().AppendItems(items, runner);
  }
  // These three methods apply to the items.
  void CommitRound();
  void AbortRound();
  void PublishItems(ParallelRunner& runner);
  // These are the two halves of an insertion. No ball may be present already.
  void AppendBalls(std::span<const index::BallSpan> batches, ParallelRunner& runner) {
    GetBalls().AppendBalls(batches, runner);
  }
  void IndexBalls(ParallelRunner& runner);
  // Inserts the rows of a page that are not present. `upcoming_ratio` times as many rows will follow. Unless
  // it is 0, the rows may stay unindexed. Without it, they do.
  void InsertPage(std::span<const RowBatch<index::ItemVersion>> items,
                  std::span<const RowBatch<Neighbor>> balls, std::optional<double> upcoming_ratio,
                  ParallelRunner& runner);
  // Indexes the rows that InsertPage has left, unless they are too few a sample of `upcoming_count` more.
  void IndexRows(size_t upcoming_count, ParallelRunner& runner);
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
  };

  uint32_t GetShard(uint64_t id) const { return shard_map_.GetShard(id); }
  const Partition& GetPartition(uint64_t id) const { return partitions_[GetShard(id)]; }
  uint64_t CountBalls(uint32_t shard) const;
  void SampleBallQueries();

  ShardMap shard_map_;
  std::vector<std::unique_ptr<PartitionIndexes>> indexes_;
  std::vector<Partition> partitions_;                      // The index is the shard.
  std::unique_ptr<index::IndexImageWriter> image_writer_;  // It refers to the first indexes.
  std::optional<Duration> ball_fit_time_;
  InstalledPages installed_pages_;
};

// Appends the versions of `batches` that `items` lacks, and returns their number.
template <typename ItemIndex>
size_t AppendMissingItems(ItemIndex& items, std::span<const RowBatch<index::ItemVersion>> batches,
                          ParallelRunner& runner);

}  // namespace snapknn::engine
