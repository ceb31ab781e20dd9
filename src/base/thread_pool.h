// A fixed set of worker threads.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/parallel.h"
#include "base/system_limits.h"

namespace snapknn {

class ThreadPool : public ParallelRunner {
 public:
  // With a positive `niceness`, these are background threads (base/scheduling.h).
  explicit ThreadPool(size_t thread_count, int niceness = 0);
  // Each thread calls `configure_thread` before its first job.
  ThreadPool(size_t thread_count, const std::function<void()>& configure_thread);

  size_t GetThreadCount() const override { return threads_.size(); }
  void RunTasks(size_t task_count, absl::FunctionRef<void(size_t)> task) override;

  // `job` must not throw. Jobs that have not started when the pool is destroyed never run.
  void PostJob(std::function<void()> job);

  // Returns the CPU time that the threads have used together.
  double GetCpuSeconds();

 private:
  // Waits for a job. Returns an empty function once `stop` is requested.
  std::function<void()> TakeJob(const std::stop_token& stop);

  Mutex mutex_;
  std::condition_variable_any job_posted_;
  std::deque<std::function<void()>> jobs_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace snapknn
