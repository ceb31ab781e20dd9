#include "protocol/time_limits.h"

#include <fmt/core.h>

namespace snapknn {
namespace {

// `time` is above kMaxExpireTimeMs.
std::string_view GuessUnit(int64_t time) {
  return time / 1000 > kMaxExpireTimeMs ? "nanoseconds" : "microseconds";
}

}  // namespace

std::optional<std::string> DescribeInvalidExpireTime(int64_t time_ms, bool is_on_unix_time) {
  if (time_ms == kNeverExpires || time_ms == INT64_MAX) return std::nullopt;
  if (time_ms < 0) return fmt::format("the time is {}, but must be -1 or at least 0", time_ms);
  if (time_ms > kMaxExpireTimeMs) {
    return fmt::format(
        "the time is {}, which is probably in {}; it must be in Unix milliseconds and at most {} (the year "
        "9999), or -1 for never",
        time_ms, GuessUnit(time_ms), kMaxExpireTimeMs);
  }
  if (is_on_unix_time && time_ms < kMinUnixTimeMs) {
    return fmt::format(
        "the time is {}, which is probably in seconds or a duration; it must be in Unix milliseconds and at "
        "least {} (September 2001), or -1 for never",
        time_ms, kMinUnixTimeMs);
  }
  return std::nullopt;
}

std::optional<std::string> DescribeInvalidCutoffTime(int64_t time_ms, int64_t unix_time_ms) {
  if (time_ms <= unix_time_ms + kMaxCutoffLeadMs) return std::nullopt;
  return fmt::format(
      "TIME is {}{}; it must be in Unix milliseconds and at most {}, which is 10 years ahead of the clock",
      time_ms, time_ms > kMaxExpireTimeMs ? fmt::format(", which is probably in {}", GuessUnit(time_ms)) : "",
      unix_time_ms + kMaxCutoffLeadMs);
}

}  // namespace snapknn
