#include "coordinator/capacity/segment_space.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace snapknn::coordinator {
namespace {

// Compaction starts before the usable disk space is exhausted, because writes continue while it runs.
constexpr double kCompactionStartFraction = 0.8;

}  // namespace

void SegmentSpace::RecordSample(Duration now) {
  added_bytes_history_.emplace_back(now, state_.segments.GetAddedBytes());
  // This period has at least two heartbeats.
  while (now - added_bytes_history_.front().first > 0.4 * config_.failure_timeout)
    added_bytes_history_.pop_front();
  if (resources_.disk_bytes == 0) return disk_samples_.clear();
  disk_samples_.push_back({now, SumRemovedSegmentBytes(), ComputeMinFreeBytes() + GetSpaceConsumption()});
  while (now - disk_samples_.front().time > config_.failure_timeout) disk_samples_.pop_front();
}

double SegmentSpace::ComputeFreeDiskBytesAfterGc() const {
  return std::max(0.0, resources_.max_segment_bytes - model_.ComputeReferencedDiskBytes());
}

double SegmentSpace::ComputeMinFreeBytes() const {
  const double unreported_bytes = state_.segments.GetAddedBytes() - added_bytes_history_.front().second;
  return resources_.free_disk_bytes / model_.GetCopyCount() - unreported_bytes;
}

double SegmentSpace::GetFreeSegmentBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  return std::clamp(ComputeMinFreeBytes(), 0.0, GetFreeSegmentBytesAfterGc());
}

double SegmentSpace::GetReportedFreeBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  return std::max(0.0, ComputeMinFreeBytes());
}

bool SegmentSpace::HasUndeletedSegments() const {
  if (resources_.disk_bytes == 0) return false;
  // While copies are missing, the metadata overstates the usage, and only the time of a removal tells.
  if (ComputeFreeDiskBytesAfterGc() == 0)
    return SumRemovedSegmentBytes() > disk_samples_.front().removed_bytes;
  // The metadata does not tell on which disks the segments are, so both sides assume the best choice of
  // disks.
  const double free_bytes = ComputeMinFreeBytes() * model_.GetCopyCount() + resources_.unbalanced_disk_bytes;
  return std::max(0.0, free_bytes) < 0.9 * ComputeFreeDiskBytesAfterGc();
}

double SegmentSpace::SumRemovedSegmentBytes() const {
  return state_.segments.GetAddedBytes() - model_.ComputeReferencedDiskBytes() / model_.GetCopyCount();
}

double SegmentSpace::GetSpaceConsumption() const {
  return state_.segments.GetAddedBytes() - resources_.max_segment_bytes / model_.GetCopyCount();
}

// What was free at any recent time is still free, less what has been consumed since.
double SegmentSpace::EstimateWritableBytes() const {
  const double budget_bytes = std::ranges::max(disk_samples_, {}, &DiskSample::budget_bytes).budget_bytes;
  return std::min({std::max(GetFreeSegmentBytes(), budget_bytes - GetSpaceConsumption()),
                   resources_.free_disk_bytes / model_.GetCopyCount(), GetFreeSegmentBytesAfterGc()});
}

// A segment that was replaced after a report is in that report, so its deletion adds to that free space.
double SegmentSpace::GetReclaimedFreeBytes(const RewriteProgress& rewrite) const {
  const auto get_bytes = [](const DiskSample& sample) { return sample.budget_bytes - sample.removed_bytes; };
  const double sampled_bytes = get_bytes(std::ranges::max(disk_samples_, {}, get_bytes)) +
                               SumRemovedSegmentBytes() - GetSpaceConsumption();
  const double replaced_bytes = SumRemovedSegmentBytes() - disk_samples_.front().removed_bytes;
  return std::min(
      {sampled_bytes + rewrite.committed_bytes, GetFreeSegmentBytesAfterGc() + rewrite.committed_bytes,
       resources_.free_disk_bytes / model_.GetCopyCount() + replaced_bytes + rewrite.planned_bytes});
}

bool SegmentSpace::IsDeletionPending() const {
  return resources_.disk_bytes > 0 && EstimateWritableBytes() < 0.9 * GetReclaimedFreeBytes();
}

// A running batch and the segments that it has replaced are what the compaction's room is for.
bool SegmentSpace::HasDiskSpaceForRound(const Backlog& backlog, const RewriteProgress& rewrite) const {
  if (!model_.EnsureUsage() || resources_.disk_bytes == 0) return true;
  const RequiredSpace required =
      model_.EstimateRequiredSpace(resources_, backlog, model_.EstimateFutureBytes(backlog));
  const double unwritten_bytes = std::max(0.0, rewrite.planned_bytes - rewrite.committed_bytes);
  return (EstimateWritableBytes() - unwritten_bytes) * model_.GetCopyCount() >= required.round_bytes &&
         GetReclaimedFreeBytes(rewrite) * model_.GetCopyCount() >= required.GetTotalBytes();
}

bool SegmentSpace::HasUnusedSpaceForRound(const Backlog& backlog) const {
  return resources_.disk_bytes == 0 ||
         GetFreeSegmentBytes() * model_.GetCopyCount() >=
             model_.EstimateRequiredSpace(resources_, backlog, model_.EstimateFutureBytes(backlog))
                 .GetTotalBytes();
}

bool SegmentSpace::MayRoundExceedDiskSpace(const Backlog& backlog) const {
  if (failed_round_ > state_.head.round().number() && !HasDiskSpaceForRound(backlog)) return true;
  // While a second version of all shards fits, the usual snapshots do too.
  return state_.FindPendingSnapshot() != nullptr &&
         model_.DoesPeakExceedDisks(model_.EstimateFutureBytes(backlog)) &&
         GetFreeSegmentBytesAfterGc() < state_.GetShardSegmentBytes();
}

double SegmentSpace::GetSpareDiskBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  const RowBytes rows = model_.EstimateFutureBytes({});
  return kCompactionStartFraction * resources_.disk_bytes - resources_.used_disk_bytes -
         model_.EstimateRequiredSpace(resources_, {}, rows, model_.EstimateListGrowth(rows)).GetTotalBytes();
}

bool SegmentSpace::HasRoomForAllShards() const {
  return GetSpareDiskBytes() > state_.GetShardSegmentBytes() * model_.GetCopyCount();
}

bool SegmentSpace::IsDiskSpaceLow() const { return GetSpareDiskBytes() <= 0; }

// Checkpoints that replace nothing yet must not count, or each batch would make the next one due.
bool SegmentSpace::IsCompactionDue() const {
  return IsDiskSpaceLow() && HasGarbage(model_.GetSegmentSizes().pending_checkpoint_bytes);
}

bool SegmentSpace::HasGarbage(double ignored_bytes) const {
  const double live_bytes =
      EstimateRowBytes(config_, state_.head).checkpoints + model_.EstimateExtraListBytes();
  const bool has_deltas = state_.GetShardSegmentBytes() > state_.checkpoints.segment_bytes ||
                          std::ranges::any_of(state_.checkpoints.rows, [](const auto& row) {
                            return !row.second.delta_rounds().empty();
                          });
  return has_deltas && state_.GetShardSegmentBytes() - ignored_bytes > (1 + kMinGarbageFraction) * live_bytes;
}

double SegmentSpace::EstimateShardDiskBytes() const {
  return std::max(1.0, EstimateRowBytes(config_, state_.head).checkpoints * model_.GetCopyCount() /
                           state_.topology->GetShardCount());
}

size_t SegmentSpace::CountAllowedCheckpoints() const {
  const double shard_count = state_.topology->GetShardCount();
  if (resources_.disk_bytes == 0) return shard_count;
  const double shard_bytes = EstimateShardDiskBytes();
  // A checkpoint replaces nothing while an older snapshot is readable.
  const double pending_count = std::ranges::count_if(state_.checkpoints.rows, [&](const auto& row) {
    return row.second.round() > state_.head.retained_round();
  });
  // The nodes report their usage with a delay, so one call takes only half of any space.
  const double spare_count = GetSpareDiskBytes() / 2 / shard_bytes;
  const double count =
      std::max(spare_count,
               std::ceil(GetCompactionStepFraction(state_.topology->GetLiveNodes().size()) * shard_count) -
                   pending_count);
  return static_cast<size_t>(
      std::clamp(count, 0.0, std::min(shard_count, resources_.free_disk_bytes / 2 / shard_bytes)));
}

std::string SegmentSpace::DescribeBlockedReclamation() const {
  if (!IsCompactionDue()) return "";
  const pb::Head& head = state_.head;
  if (head.has_export_round() && head.export_round() < state_.GetOldestReadableSnapshot().round().number())
    return "an export, a backup or a verification keeps the segments of an old snapshot";
  if (resources_.free_disk_bytes < 2 * EstimateShardDiskBytes())
    return "the disks have no room for a checkpoint. Free disk space, add nodes, or raise --disk-limit";
  if (state_.GetSnapshotInterval(config_) == 0s && state_.FindPendingSnapshot() == nullptr)
    return "obsolete segments are deleted two snapshots later, and the interval is 0. Request snapshots";
  return "";
}

}  // namespace snapknn::coordinator
