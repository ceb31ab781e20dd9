// Estimates the disk space that is free for rounds and compactions, from the nodes' delayed reports and from
// the metadata (journal/design/compaction-scheduler.md).
#pragma once

#include "coordinator/capacity/capacity_model.h"

namespace snapknn::coordinator {

// The sizes of one copy of the output of a running batch of compactions, checkpoints or delta runs.
struct RewriteProgress {
  double planned_bytes = 0;
  double committed_bytes = 0;
};

class SegmentSpace {
 public:
  // All arguments must outlive this object.
  SegmentSpace(const ClusterConfig& config, const ClusterState& state, const CapacityModel& model)
      : config_(config), state_(state), model_(model) {}

  // Call this after each CapacityModel::RecordUsage.
  void RecordSample(Duration now);

  // Returns whether the disks have room for `backlog` and a round with the smallest delta quota beside the
  // running `rewrite`, and for a compaction once its replaced segments are deleted.
  bool HasDiskSpaceForRound(const Backlog& backlog, const RewriteProgress& rewrite = {}) const;
  // Returns whether both have room without any deletion, even if no report has the recent segments.
  bool HasUnusedSpaceForRound(const Backlog& backlog) const;
  // Records that `round` has failed without that room, for the status.
  void RecordFailedRound(uint64_t round) { failed_round_ = round; }
  // Returns whether a round has failed without its room, or a pending snapshot may not fit.
  bool MayRoundExceedDiskSpace(const Backlog& backlog) const;

  // Returns the size of one copy of the further segments that fit on the live nodes.
  double GetFreeSegmentBytes() const;
  // Returns the same, but leaves no room for the repair of the copies that lost nodes held.
  double GetReportedFreeBytes() const;
  // Returns GetFreeSegmentBytes once the nodes have deleted all segments that the metadata does not refer to.
  double GetFreeSegmentBytesAfterGc() const { return ComputeFreeDiskBytesAfterGc() / model_.GetCopyCount(); }
  // Returns whether segments that the metadata does not refer to may take a good part of that space.
  bool HasUndeletedSegments() const;
  // The same for the segments that have just been replaced, which the nodes delete within seconds.
  bool IsDeletionPending() const;
  // Returns whether the disks would stay far from their capacity with a second copy of all shards.
  bool HasRoomForAllShards() const;

  // Returns whether the disks approach their capacity.
  bool IsDiskSpaceLow() const;
  // Returns whether disk space is short, and obsolete rows take up a good part of it. Only checkpoints free
  // their space.
  bool IsCompactionDue() const;
  // Returns whether the shards' segments, less `ignored_bytes`, are a good deal larger than their live rows.
  bool HasGarbage(double ignored_bytes = 0) const;
  // Returns whether little more than the nodes' reserves is free.
  bool AreDisksFull() const { return 6 * resources_.free_disk_bytes < resources_.used_disk_bytes; }
  // Returns how many more shards have room for a checkpoint beside the segments that it will replace.
  size_t CountAllowedCheckpoints() const;
  // Returns why a compaction that is due frees no space, or an empty string.
  std::string DescribeBlockedReclamation() const;

 private:
  struct DiskSample {
    Duration time;
    double removed_bytes;  // SumRemovedSegmentBytes.
    double budget_bytes;   // ComputeMinFreeBytes plus GetSpaceConsumption.
  };

  // Returns the size of all copies of one shard's checkpoint.
  double EstimateShardDiskBytes() const;
  // Returns how much more the disks can hold before IsDiskSpaceLow.
  double GetSpareDiskBytes() const;
  // Returns the free disk space by the metadata, which has no delay but lacks the undeleted segments.
  double ComputeFreeDiskBytesAfterGc() const;
  // Returns the size of one copy of all segments that have lost their last reference, plus a constant.
  double SumRemovedSegmentBytes() const;
  // Returns a counter of bytes per copy that rises with each committed segment, with the scratch files, and
  // with lower limits. Deletions leave it unchanged.
  double GetSpaceConsumption() const;
  // Returns the reported free space per copy, less the segments that the reports may lack. It may be
  // negative.
  double ComputeMinFreeBytes() const;
  // Returns GetFreeSegmentBytes, but does not subtract a recent segment again that the reports already have.
  double EstimateWritableBytes() const;
  // Returns the size of one copy of the segments that fit once the nodes have deleted those that have just
  // been replaced, and the output of `rewrite`.
  double GetReclaimedFreeBytes(const RewriteProgress& rewrite = {}) const;

  const ClusterConfig& config_;
  const ClusterState& state_;
  const CapacityModel& model_;
  const Resources& resources_ = model_.GetResources();
  // SegmentDirectory::GetAddedBytes at each recent sample. The reports include only the oldest for certain.
  std::deque<std::pair<Duration, uint64_t>> added_bytes_history_;
  // These span the time in which the nodes delete a segment, and report that.
  std::deque<DiskSample> disk_samples_;
  uint64_t failed_round_ = 0;
};

}  // namespace snapknn::coordinator
