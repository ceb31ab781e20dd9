// The rules that catch expire times and cutoff times in another unit than Unix milliseconds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace snapknn {

constexpr int64_t kNeverExpires = -1;
// September 2001. A smaller value is in seconds, a duration, or on the clock of a replay.
constexpr int64_t kMinUnixTimeMs = 1'000'000'000'000;
// The end of the year 9999.
constexpr int64_t kMaxExpireTimeMs = 253'402'300'799'999;
// A cutoff time may be 10 years ahead of the nodes' clocks.
constexpr int64_t kMaxCutoffLeadMs = int64_t{3653} * 24 * 3'600'000;

// The values of `time_source` in a snapshot's record. They are part of the API and of the stored formats.
enum TimeSource : uint8_t {
  kUnixTime = 0,
  kReplayTime = 1,  // TIME set the cutoff time, in this snapshot or in one whose time it repeats.
  // The cutoff time may be either: ADVANCE set it, TIME set it to the present to end a replay, or an earlier
  // release did not record its source. KEEPTIME repeats it as for a replay, but windows start on Unix time,
  // so no item is removed early in either case.
  kUnknownTime = 2,
};

// A cluster that is not on Unix time may be a replay, whose clock can start at 0.
constexpr bool IsOnUnixTime(uint64_t snapshot_interval_ms, int64_t newest_cutoff_time_ms) {
  return snapshot_interval_ms > 0 || newest_cutoff_time_ms >= kMinUnixTimeMs;
}

// These return the reason why `time_ms` is invalid, with its likely unit, or nothing if it is valid.
std::optional<std::string> DescribeInvalidExpireTime(int64_t time_ms, bool is_on_unix_time);
std::optional<std::string> DescribeInvalidCutoffTime(int64_t time_ms, int64_t unix_time_ms);

}  // namespace snapknn
