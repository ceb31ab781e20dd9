#include "coordinator/capacity/memory_overhead.h"

#include <algorithm>
#include <ranges>

#include "coordinator/models/resource_model.h"

namespace snapknn::coordinator {

void MemoryOverheadEstimator::RecordProcess(const pb::Member& process, const pb::MemoryOverhead& inherited) {
  Process& entry = processes_[process.name()];
  if (entry.incarnation != process.incarnation()) entry = {process.incarnation(), inherited};
}

void MemoryOverheadEstimator::RecordRows(Duration now, double row_bytes, size_t holder_count,
                                         size_t survivor_count) {
  row_bytes_ = row_bytes;
  holder_count_ = std::max<size_t>(holder_count, 1);
  survivor_count_ = std::clamp<size_t>(survivor_count, 1, holder_count_);
  recent_shares_.emplace_back(now, row_bytes / holder_count_);
  while (now - recent_shares_.front().first > kReportDelay) recent_shares_.pop_front();
  const auto [min_bytes, max_bytes] = std::ranges::minmax(std::views::values(recent_shares_));
  min_share_bytes_ = min_bytes;
  max_share_bytes_ = max_bytes;
}

void MemoryOverheadEstimator::RecordReport(const pb::NodeStatus& report, bool holds_share) {
  pb::MemoryOverhead& overhead = processes_[report.name()].overhead;
  if (holds_share) {
    overhead.set_max_share_bytes(std::max(overhead.max_share_bytes(), min_share_bytes_));
    if (overhead.min_holder_count() == 0 || holder_count_ < overhead.min_holder_count())
      overhead.set_min_holder_count(holder_count_);
  }
  // Only a loss reuses what an earlier loss has left. The memory of removed rows does not qualify, since the
  // next rows may be of another kind.
  const double reusable_share_bytes =
      std::min(overhead.max_share_bytes(),
               row_bytes_ / std::max<size_t>(survivor_count_, overhead.min_holder_count()));
  const double data_bytes = report.required_memory_bytes() - kProcessBytes;
  overhead.set_byte_count(std::max(
      0.0, std::clamp(overhead.byte_count(), data_bytes - std::max(max_share_bytes_, reusable_share_bytes),
                      data_bytes - (holds_share ? min_share_bytes_ : 0))));
}

pb::MemoryOverhead MemoryOverheadEstimator::GetOverhead(const std::string& name) const {
  const auto entry = processes_.find(name);
  return entry == processes_.end() ? pb::MemoryOverhead() : entry->second.overhead;
}

double MemoryOverheadEstimator::ComputeMinOverheadBytes(const pb::NodeStatus& report) const {
  return std::max(0.0, report.required_memory_bytes() - kProcessBytes - max_share_bytes_);
}

}  // namespace snapknn::coordinator
