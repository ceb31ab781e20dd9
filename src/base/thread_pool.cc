#include "base/thread_pool.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <latch>
#include <memory>
#include <utility>

#include "base/clock.h"
#include "base/scheduling.h"

namespace snapknn {

ThreadPool::ThreadPool(size_t thread_count, int niceness)
    : ThreadPool(thread_count, [niceness] {
        if (niceness > 0) MarkBackgroundThread(niceness);
      }) {}

ThreadPool::ThreadPool(size_t thread_count, const std::function<void()>& configure_thread) {
  // The library creates its logger on the first use, under a guard that the thread sanitizer cannot see.
  spdlog::default_logger_raw();
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, configure_thread](const std::stop_token& stop) {
      configure_thread();
      while (const std::function<void()> job = TakeJob(stop)) job();
    });
  }
}

std::function<void()> ThreadPool::TakeJob(const std::stop_token& stop) {
  const MutexLock lock(mutex_);
  job_posted_.wait(mutex_, stop, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !jobs_.empty(); });
  if (stop.stop_requested()) return {};
  std::function<void()> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void ThreadPool::PostJob(std::function<void()> job) {
  {
    const MutexLock lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  job_posted_.notify_one();
}

double ThreadPool::GetCpuSeconds() {
  double seconds = 0;
  for (std::jthread& thread : threads_) {
    clockid_t clock{};
    pthread_getcpuclockid(thread.native_handle(), &clock);
    seconds += ConvertToSeconds(ReadClock(clock));
  }
  return seconds;
}

void ThreadPool::RunTasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
  if (task_count <= 1 || threads_.size() <= 1) return ParallelRunner::RunTasks(task_count, task);

  // A job may start after this call has returned. It then claims no index and does not touch `task`.
  struct Progress {
    explicit Progress(size_t task_count) : unfinished(static_cast<ptrdiff_t>(task_count)) {}
    std::atomic<size_t> next_index = 0;
    std::latch unfinished;
    std::atomic_flag has_failed;
    std::exception_ptr failure;
  };
  const auto progress = std::make_shared<Progress>(task_count);
  const auto claim_tasks = [progress, task_count, task] {
    for (size_t index = progress->next_index++; index < task_count; index = progress->next_index++) {
      try {
        if (!progress->has_failed.test()) task(index);
      } catch (...) {
        if (!progress->has_failed.test_and_set()) progress->failure = std::current_exception();
      }
      progress->unfinished.count_down();
      YieldIfDue();
    }
  };
  for (size_t job = 1; job < std::min(task_count, threads_.size()); ++job) PostJob(claim_tasks);
  claim_tasks();
  progress->unfinished.wait();
  if (progress->failure) std::rethrow_exception(std::exchange(progress->failure, nullptr));
}

}  // namespace snapknn
