#include "segments/disk_scheduler.h"

namespace snapknn::segments {
namespace {

// A smaller job holds its thread only for about one sync, and running such jobs one at a time would slow a
// repair.
constexpr uint64_t kLargeJobBytes = 1 << 20;
// Under constant foreground load, background jobs still move up to 250 MB/s.
constexpr Duration kMaxWaitPerByte = 4ns;

}  // namespace

Task<> DiskScheduler::RunDiskJob(Priority priority, uint64_t byte_count, std::function<void()> job) {
  const bool is_foreground = priority == Priority::kForeground;
  const bool is_serialized = !is_foreground && byte_count >= kLargeJobBytes;
  if (is_serialized) {
    const uint64_t ticket = next_ticket_++;
    co_await job_finished_.WaitUntil([&] { return ticket == current_ticket_; });
    co_await job_finished_.WaitUntil([&] { return foreground_job_count_ == 0; },
                                     kMaxWaitPerByte * byte_count);
  }
  if (is_foreground) ++foreground_job_count_;
  const std::optional<Error> error = co_await CatchError(RunJob(runtime_, Pool::kStorage, std::move(job)));
  if (is_foreground) --foreground_job_count_;
  if (is_serialized) ++current_ticket_;
  job_finished_.NotifyAll();
  if (error) throw Error(*error);
}

}  // namespace snapknn::segments
