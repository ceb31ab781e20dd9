// The benchmark's clock.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace snapknn::benchmarking {

using Clock = std::chrono::steady_clock;

inline double GetSecondsSince(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

// Returns false, possibly early, if `stop` is requested.
inline bool SleepUntil(Clock::time_point time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_until(lock, stop, time,
                                                   [&stop] { return stop.stop_requested(); });
}

}  // namespace snapknn::benchmarking
