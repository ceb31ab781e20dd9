#include "tools/import/job_streams.h"

#include <condition_variable>
#include <cstdint>
#include <exception>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

namespace snapknn::transfer {
namespace {

class JobScheduler {
 public:
  explicit JobScheduler(std::vector<JobStream> streams) : streams_(std::move(streams)) {
    for (size_t index = 0; index < streams_.size(); ++index) idle_streams_.insert({index, 0});
  }

  void RunWorker(size_t worker_index) {
    while (const std::optional<JobPosition> position = AcquireStream()) {
      Job job;
      CatchFailure(*position, [&] { job = streams_[position->stream_index](); });
      if (!job) streams_[position->stream_index] = nullptr;
      ReleaseStream(*position, /*has_ended=*/!job);
      if (job) CatchFailure(*position, [&] { job(worker_index); });
    }
  }

  void RethrowFailure() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  struct JobPosition {
    size_t stream_index;
    size_t job_index;

    friend auto operator<=>(const JobPosition&, const JobPosition&) = default;
  };

  std::optional<JobPosition> AcquireStream() {
    std::unique_lock lock(mutex_);
    const auto has_idle_stream = [this] {
      return !idle_streams_.empty() && *idle_streams_.begin() < failure_position_;
    };
    stream_released_.wait(lock, [&] { return has_idle_stream() || acquired_count_ == 0; });
    if (!has_idle_stream()) return std::nullopt;
    ++acquired_count_;
    return idle_streams_.extract(idle_streams_.begin()).value();
  }

  void ReleaseStream(JobPosition position, bool has_ended) {
    const std::lock_guard lock(mutex_);
    --acquired_count_;
    if (!has_ended) idle_streams_.insert({position.stream_index, position.job_index + 1});
    stream_released_.notify_all();
  }

  void CatchFailure(JobPosition position, absl::FunctionRef<void()> action) {
    try {
      action();
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (position > failure_position_) return;
      failure_position_ = position;
      failure_ = std::current_exception();
    }
  }

  std::vector<JobStream> streams_;
  std::mutex mutex_;
  std::condition_variable stream_released_;
  std::set<JobPosition> idle_streams_;  // Each entry is the position of its stream's next job.
  size_t acquired_count_ = 0;
  JobPosition failure_position_{SIZE_MAX, 0};
  std::exception_ptr failure_;
};

}  // namespace

void RunJobStreams(std::vector<JobStream> streams, ParallelRunner& runner) {
  JobScheduler scheduler(std::move(streams));
  runner.RunTasks(runner.GetThreadCount(), [&](size_t worker_index) { scheduler.RunWorker(worker_index); });
  scheduler.RethrowFailure();
}

}  // namespace snapknn::transfer
