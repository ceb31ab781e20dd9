// The clock, randomness and threads of one process. Protocol code reaches them only through Runtime, so
// that a simulation can replace them.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/parallel.h"

namespace snapknn {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

enum class Pool : uint8_t {
  kCompute,     // The steps of a round. A job may run for minutes.
  kStorage,     // File access, checksums and request validation.
  kBackground,  // Long computations beside the rounds. Below the compute pool's priority.
  kLookup,      // Reads of spilled lists, for which a client waits. The event loop's priority.
  kSpeedTest,   // Threads like the compute pool's, on which a node shows how much CPU time it gets.
};

// ResourceUsage::required_memory_bytes is a minimum over this time, so it shows growth that much later.
constexpr Duration kRequiredMemoryWindow = 4s;

constexpr Duration kTimerTolerance = 20ms;

struct ResourceUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
  uint64_t memory_limit_bytes = 0;     // 0: none.
  uint64_t required_memory_bytes = 0;  // The part of resident_bytes that cannot be spilled to the disk.
  double compute_cpu_seconds = 0;      // The part of cpu_seconds that the compute pool has used.
  size_t compute_job_count = 0;        // The jobs of that pool that are queued or running.
  uint64_t disk_transfer_bytes = 0;    // All writes to files, and the reads that missed the page cache.
  Duration loop_wait_time{};           // The event loop was runnable, but other threads had the CPU.
  Duration loop_delay_time{};          // A timer was overdue by more than kTimerTolerance, for any reason.
};

// Methods are called on the event loop, and callbacks run on it, never inside the call that took them.
class Runtime {
 public:
  using TimerId = uint64_t;

  virtual ~Runtime() = default;

  // Returns the executor of the single-threaded event loop.
  virtual boost::asio::any_io_executor GetExecutor() = 0;

  // Returns the time since an arbitrary origin. It advances while the process is paused.
  virtual Duration GetMonotonicTime() = 0;
  virtual int64_t GetUnixTimeMs() = 0;
  virtual uint64_t GetRandom() = 0;
  virtual ResourceUsage GetResourceUsage() = 0;

  virtual TimerId StartTimer(Duration delay, std::function<void()> callback) = 0;
  // After this call the callback does not run. Ignores a timer that has fired.
  virtual void CancelTimer(TimerId timer) = 0;

  // Runs `job`, which must not throw, on a thread of `pool`, then `callback` on the event loop.
  virtual void StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) = 0;
  // Returns the compute pool, for use inside a job.
  virtual ParallelRunner& GetParallelRunner() = 0;

 protected:
  // Call this when the timer for `due_time` fires.
  void RecordTimerDelay(Duration due_time) {
    const Duration now = GetMonotonicTime();
    const Duration start_time = std::max(due_time + kTimerTolerance, std::exchange(last_timer_time_, now));
    if (now > start_time) loop_delay_time_ += now - start_time;
  }
  Duration GetLoopDelayTime() const { return loop_delay_time_; }

 private:
  Duration last_timer_time_{};
  Duration loop_delay_time_{};
};

}  // namespace snapknn
