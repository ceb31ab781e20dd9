#include "coordinator/capacity/change_record_budget.h"

namespace snapknn::coordinator {
namespace {

// A segment is also listed in the SegmentDirectory, once for itself and once for each holder.
uint64_t EstimateMemoryBytes(const pb::ChangeRecord& record) {
  constexpr uint64_t kRowBytes = 200;
  constexpr uint64_t kSegmentBytes = 500;
  uint64_t byte_count = kRowBytes;
  for (const pb::RoundRecord::Deltas& changes : record.segments().deltas())
    byte_count += kSegmentBytes + changes.shards().SpaceUsedExcludingSelfLong();
  return byte_count;
}

}  // namespace

ChangeRecordBudget::Delay ChangeRecordBudget::GetSnapshotDelay() const {
  if (disk_delay_end_ >= GetMemoryDelayEnd())
    return {disk_delay_end_,
            "disk space for the records of KNN.CHANGES: take fewer snapshots, or raise --disk-limit"};
  return {GetMemoryDelayEnd(),
          "memory for the records of KNN.CHANGES: take fewer snapshots, or raise --memory-limit"};
}

void ChangeRecordBudget::RecordRound(Duration start_time, const Backlog& backlog) {
  disk_delay_end_ = start_time + capacity_.ComputeSnapshotDelay(
                                     capacity_.GetChangeRecordBytes() - observed_disk_bytes_, backlog);
}

Duration ChangeRecordBudget::GetMemoryDelayEnd() const {
  if (used_bytes_ <= budget_bytes_ / 2) return newest_record_time_;
  const double share = 2.0 * records_.back().byte_count / budget_bytes_;
  return newest_record_time_ + std::chrono::ceil<Duration>(share * kRetentionPeriod);
}

void ChangeRecordBudget::ObserveRecords(Duration now) {
  observed_disk_bytes_ = capacity_.GetChangeRecordBytes();
  const auto& rows = state_.changes.rows;
  for (auto row = records_.empty() ? rows.begin() : rows.upper_bound(records_.back().snapshot);
       row != rows.end(); ++row) {
    records_.push_back({row->first, EstimateMemoryBytes(row->second)});
    used_bytes_ += records_.back().byte_count;
    newest_record_time_ = now;
  }
  // The deleted records are among the oldest, but one with ID tables outlasts its successors.
  for (auto record = records_.begin(); records_.size() > rows.size();) {
    if (rows.contains(record->snapshot)) {
      ++record;
    } else {
      used_bytes_ -= record->byte_count;
      record = records_.erase(record);
    }
  }
}

}  // namespace snapknn::coordinator
