#include "tools/import/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace snapknn::transfer {

using namespace std::chrono_literals;

ProgressBar::ProgressBar(std::string label, std::optional<uint64_t> total)
    : label_(std::move(label)), total_(total), is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (print_time_ == start_time_) return;
  PrintLine(Clock::now());
  if (is_terminal_) std::fputc('\n', stderr);
}

void ProgressBar::AddProgress(uint64_t amount) {
  const MutexLock lock(mutex_);
  completed_ += amount;
  const Clock::time_point now = Clock::now();
  if (now - print_time_ >= (is_terminal_ ? 100ms : 10s)) PrintLine(now);
}

void ProgressBar::PrintLine(Clock::time_point now) {
  constexpr int kWidth = 30;
  print_time_ = now;
  const double fraction =
      std::min(1.0, static_cast<double>(completed_) / std::max<uint64_t>(total_.value_or(0), 1));
  const double seconds = std::chrono::duration<double>(now - start_time_).count();
  const std::string remaining =
      fraction > 0 && fraction < 1 ? fmt::format(", {:.0f} s left", seconds / fraction - seconds) : "";
  const std::string line =
      !total_ ? fmt::format("{:<10} {} rows, {:.1f} s", label_, completed_, seconds)
              : fmt::format("{:<10} [{:<{}}] {:3}% {:.1f} s{}", label_, std::string(fraction * kWidth, '#'),
                            kWidth, static_cast<int>(fraction * 100), seconds, remaining);
  std::fprintf(stderr, is_terminal_ ? "\r%s\x1b[K" : "%s\n", line.c_str());
}

}  // namespace snapknn::transfer
