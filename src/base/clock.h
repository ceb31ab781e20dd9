// Reads the system's clocks, and converts durations.
#pragma once

#include <chrono>
#include <ctime>

namespace snapknn {

constexpr double ConvertToSeconds(std::chrono::duration<double> duration) { return duration.count(); }

inline std::chrono::nanoseconds ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace snapknn
