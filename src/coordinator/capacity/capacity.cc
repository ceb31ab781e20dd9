#include "coordinator/capacity/capacity.h"

#include <algorithm>
#include <limits>

#include "base/error.h"

namespace snapknn::coordinator {
namespace {

// A refused write may need more than the headroom that remains, so a refusal alone marks the cluster as full.
constexpr Duration kShortageReportTime = 30s;
// Snapshots are paced once the change records have only this share of their budget left.
constexpr double kPacedChangeFraction = 0.25;

}  // namespace

void Capacity::RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes) {
  if (!state_.topology) return;
  usage_time_ = now;
  if (now - last_shortage_time_ > kShortageReportTime) last_shortage_.clear();
  if (now - refused_backlog_time_ > kShortageReportTime) refused_backlog_ = {};
  for (; !unreported_entries_.empty() && now - unreported_entries_.front().first > kReportDelay;
       unreported_entries_.pop_front())
    unreported_rows_.CountEntry(unreported_entries_.front().second, -1);
  model_.RecordUsage(now, std::move(live_nodes));
  space_.RecordSample(now);
}

void Capacity::RequireHeadroom(const Backlog& backlog) {
  if (!model_.EnsureUsage()) throw Error(ErrorCode::kBusy, "{}", kNoUsageMessage);
  last_shortage_ = DescribeShortage(resources_, backlog);
  last_shortage_time_ = usage_time_;
  if (last_shortage_.empty() && !list_budgets_.NeedsGrantedSpace(backlog)) return;
  is_last_shortage_of_memory_ = model_.GetMemoryDemand(resources_, backlog).IsShort();
  if (!is_last_shortage_of_memory_) {
    refused_backlog_ = backlog;
    refused_backlog_time_ = usage_time_;
  }
  if (last_shortage_.empty())
    throw Error(ErrorCode::kBusy, "the running round holds the disk space that this write needs. Retry it");
  throw Error(ErrorCode::kBusy, "{}", last_shortage_);
}

double Capacity::GetGroupUtilization(const Backlog& backlog) const {
  if (resources_.node_count == 0 || !HasSeveralRegions(*state_.topology)) return 0;
  pb::Head head;
  AddBacklog(state_.head,
             {.item_count = backlog.item_count,
              .label_bytes = backlog.item_label_bytes,
              .updated_item_count = backlog.updated_item_count},
             head);
  // The shards' backups are spread evenly, whatever the items' region is.
  const RowBytes rows = EstimateRowBytes(config_, head);
  const double group_size = state_.topology->GetMinGroupSize();
  // Required memory displaces cached rows. Each vector is stored once by its group and once by its shard.
  const double storage_bytes =
      (rows.required_memory + rows.checkpoints) / group_size + rows.checkpoints / resources_.node_count;
  return std::max(rows.required_memory / group_size / resources_.node_headroom_bytes,
                  storage_bytes / resources_.node_storage_bytes);
}

void Capacity::RecordAppliedEntry(const pb::LogEntry& entry) {
  if (entry.item_count() == 0) return;
  unreported_entries_.emplace_back(usage_time_, entry);
  unreported_rows_.CountEntry(entry, 1);
}

double Capacity::GetLogUtilization(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0 || !model_.GetDiskDemand(resources_, backlog).IsShort()) return 0;
  return backlog.byte_count * model_.GetCopyCount() / ((1 - kUsableDiskFraction) * resources_.disk_bytes);
}

double Capacity::GetDiskFraction(double segment_bytes) const {
  return resources_.disk_bytes == 0 ? 0 : segment_bytes * model_.GetCopyCount() / resources_.disk_bytes;
}

double Capacity::GetChangeRecordBytes() const {
  return state_.changes.segment_bytes + kDiskBlockBytes * state_.changes.segment_count;
}

// The other half of the headroom is left to the inserts.
double Capacity::ComputeChangeRecordBudget(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  constexpr double kMinOverheadBytes = 256 * kDiskBlockBytes;
  const RowBytes rows = model_.EstimateFutureBytes(backlog);
  const double headroom_bytes =
      kUsableDiskFraction * resources_.disk_bytes - model_.EstimatePeakBytes(resources_, rows);
  // The segments' headers and padding take a part of the unusable share.
  const double overhead_bytes = std::max(
      kMinOverheadBytes, 0.2 * (1 - kUsableDiskFraction) * resources_.disk_bytes / model_.GetCopyCount());
  return rows.change_records + overhead_bytes + std::max(0.0, headroom_bytes) / 2 / model_.GetCopyCount();
}

// At this pace, the records of one retention period take the last part of the budget.
Duration Capacity::ComputeSnapshotDelay(double added_record_bytes, const Backlog& backlog) const {
  const double budget_bytes = ComputeChangeRecordBudget(backlog);
  if (GetChangeRecordBytes() <= (1 - kPacedChangeFraction) * budget_bytes) return {};
  const double budget_share = std::min(added_record_bytes / budget_bytes, kPacedChangeFraction);
  return std::chrono::duration_cast<Duration>(kRetentionPeriod * budget_share / kPacedChangeFraction);
}

}  // namespace snapknn::coordinator
