// Reports the progress of a long operation on standard error.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>

namespace snapknn::transfer {

// On a terminal, redraws one line. Otherwise prints a line every 10 seconds. An operation that ends within
// 0.1 seconds prints nothing.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total);
  ~ProgressBar();

  // Thread-safe.
  void AddProgress(uint64_t amount);

 private:
  using Clock = std::chrono::steady_clock;

  void PrintLine(Clock::time_point now);

  const std::string label_;
  const uint64_t total_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  uint64_t completed_ = 0;
  Clock::time_point print_time_ = start_time_;
};

}  // namespace snapknn::transfer
