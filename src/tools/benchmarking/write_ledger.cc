#include "tools/benchmarking/write_ledger.h"

#include <absl/cleanup/cleanup.h>

namespace snapknn::benchmarking {

void WriteLedger::RecordWrite(Change change, const WriteLabel& label,
                              absl::FunctionRef<std::optional<uint64_t>(const Change&)> send_change) {
  std::unique_lock lock(mutex_);
  const uint64_t request_index = request_count_++;
  open_request_indices_.insert(request_index);
  lock.unlock();
  const absl::Cleanup end_request = [&] {
    const std::lock_guard guard(mutex_);
    open_request_indices_.erase(request_index);
    request_ended_.notify_all();
  };

  const Clock::time_point send_time = Clock::now();
  const std::optional<uint64_t> position = send_change(change);
  const std::lock_guard guard(mutex_);
  last_position_ = std::max(last_position_, position.value_or(0));
  writes_.emplace(position.value_or(last_position_),
                  AcknowledgedWrite{std::move(change), label, send_time, Clock::now()});
}

void WriteLedger::RecordPosition(uint64_t position) {
  const std::lock_guard lock(mutex_);
  last_position_ = std::max(last_position_, position);
}

std::vector<AcknowledgedWrite> WriteLedger::TakeWrites(uint64_t cutoff_position) {
  std::unique_lock lock(mutex_);
  request_ended_.wait(lock, [this, count = request_count_] {
    return open_request_indices_.empty() || *open_request_indices_.begin() >= count;
  });
  std::vector<AcknowledgedWrite> writes;
  while (!writes_.empty() && writes_.begin()->first <= cutoff_position) {
    writes.push_back(std::move(writes_.extract(writes_.begin()).mapped()));
  }
  return writes;
}

uint64_t WriteLedger::GetLastPosition() {
  const std::lock_guard lock(mutex_);
  return last_position_;
}

}  // namespace snapknn::benchmarking
