// Reports the progress of a long operation on standard error.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "base/mutex.h"
namespace snapknn::transfer {

// On a terminal, redraws one line. Otherwise prints a line every 10 seconds. An operation that ends before
// its first line is due prints nothing.
class ProgressBar {
 public:
  // Without a `total`, the line shows the completed amount as a row count.
  ProgressBar(std::string label, std::optional<uint64_t> total);
  ~ProgressBar();

  // Thread-safe.
  void AddProgress(uint64_t amount);

 private:
  using Clock = std::chrono::steady_clock;

  void PrintLine(Clock::time_point now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string label_;
  const std::optional<uint64_t> total_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  Mutex mutex_;
  uint64_t completed_ ABSL_GUARDED_BY(mutex_) = 0;
  Clock::time_point print_time_ ABSL_GUARDED_BY(mutex_) = start_time_;
};

}  // namespace snapknn::transfer
