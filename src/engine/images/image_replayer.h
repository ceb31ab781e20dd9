// Restores partitions from an image: it loads the base, replays the log, and verifies the digests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/images/partition_image.h"
#include "engine/steps/region_partitions.h"

namespace snapknn::engine {

class ImageReplayer {
 public:
  // One thread loads this many sections of each index in a fraction of a second.
  static constexpr size_t kSectionsPerStep = 8;

  // Restores the partitions of the ascending `shards`. The files must have all frames of `contents`.
  ImageReplayer(const ImageContext& context, ImageContents contents, std::vector<uint32_t> shards,
                Space space, row_store::RowCache& cache, const IndexTuning& tuning);

  // RunStep includes this. Returns whether the base is loaded. Throws Error(kStorage).
  bool LoadBase(size_t max_section_count, ParallelRunner& runner);
  // Adopts the log of newer `contents`, if this replayer would otherwise equal a new one that has loaded
  // part of their base. RunStep must not have run.
  bool TryUpdateLog(const ImageContents& contents, std::span<const uint32_t> shards);
  // Does a fraction of a second of work, or all of it if `finishes`. Returns whether the partitions are
  // restored and indexed. Throws Error(kStorage) if a file or a digest is wrong.
  bool RunStep(bool finishes, ParallelRunner& runner);
  RegionPartitions& GetPartitions() { return region_; }
  const std::vector<uint32_t>& GetShards() const { return shards_; }

 private:
  // The net changes of consecutive rounds. Applying many rounds at once saves their fixed costs, and the
  // indexing of the rows that they remove again.
  template <typename Attribute>
  struct NetChanges {
    void RemoveIds(std::span<const uint64_t> ids);
    void AddRow(const RowSpan<Attribute>& source, size_t row);
    Rows<Attribute> TakeRows();

    std::vector<uint64_t> removed_ids;
    Rows<Attribute> rows;
    absl::flat_hash_map<uint64_t, uint32_t> rows_by_id;  // It omits the rows that were removed again.
  };

  bool IsCovered(uint32_t shard, uint64_t frame_number) const { return first_frames_[shard] <= frame_number; }
  void PlanReplay();
  std::string ReadSection(uint32_t index) const;
  // Reads consecutive frames from next_frame_ on, and replays them.
  void ReplayFrames(ParallelRunner& runner);
  void ReplayFrame(size_t index, std::string_view payload, ParallelRunner& runner);
  template <typename Attribute>
  void ReplayRows(const RawBatch& batch, const ImageFrame& frame, NetChanges<Attribute>& changes,
                  ParallelRunner& runner);
  void ApplyChanges(ParallelRunner& runner);
  void InsertRows(const Rows<index::ItemVersion>& items, const BallRows& balls, ParallelRunner& runner);
  void VerifyDigest(uint32_t shard, RowDigest expected) const;

  const ImageDirectory& directory_;
  const ShardMap shard_map_;
  const size_t batch_bytes_;
  const size_t indexed_rows_per_thread_;
  ImageContents contents_;
  const std::vector<uint32_t> shards_;
  std::vector<uint64_t> first_frames_;  // By shard. It is UINT64_MAX for those that are not restored.
  // By frame: whether its publication, or the digests at its start, take effect.
  std::vector<bool> applies_publication_;
  size_t verified_frame_ = SIZE_MAX;

  RegionPartitions region_;
  std::optional<index::IndexImageLoader> loader_;
  bool is_base_loaded_;
  size_t next_frame_ = 0;
  uint64_t remaining_cost_ = 0;
  size_t unindexed_row_count_ = 0;
  size_t changed_bytes_ = 0;
  NetChanges<index::ItemVersion> item_changes_;
  NetChanges<Neighbor> ball_changes_;
};

}  // namespace snapknn::engine
