#include "segments/read_budget.h"

namespace snapknn::segments {

Task<std::string> ReadBudget::RunRead(uint64_t byte_count, Task<std::string> read) {
  co_await AwaitCallback<bool>(runtime_, [&](Callback<bool> start_read) {
    waiting_reads_.push_back({byte_count, std::move(start_read)});
    StartWaitingReads();
  });
  Result<std::string> bytes = co_await CatchError(std::move(read));
  running_bytes_ -= byte_count;
  StartWaitingReads();
  co_return std::move(bytes.GetValue());
}

void ReadBudget::StartWaitingReads() {
  constexpr Duration kPollInterval = 5ms;
  if (waiting_reads_.empty()) return;
  const uint64_t unsent_bytes = count_unsent_bytes_();
  while (!waiting_reads_.empty() && running_bytes_ + unsent_bytes <= budget_bytes_) {
    const WaitingRead read = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    running_bytes_ += read.byte_count;
    read.start_read(true);
  }
  // Each running read calls this method when it ends, but the transport reports nothing.
  if (waiting_reads_.empty() || unsent_bytes == 0 || std::exchange(is_poll_scheduled_, true)) return;
  runtime_.StartTimer(kPollInterval, [this] {
    is_poll_scheduled_ = false;
    StartWaitingReads();
  });
}

}  // namespace snapknn::segments
