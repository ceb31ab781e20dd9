#include "coordinator/cluster_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace snapknn::coordinator {

void ClusterClock::RecordReading(const std::string& name, int64_t unix_time_ms, Duration now) {
  Reading& reading = readings_.try_emplace(name, Reading{unix_time_ms, now, now}).first->second;
  reading = {unix_time_ms, now,
             now - reading.receive_time > failure_timeout_ ? now : reading.series_start_time};
}

std::optional<int64_t> ClusterClock::GetNodeTimeMs(const std::string& name, Duration now) const {
  const auto reading = readings_.find(name);
  if (reading == readings_.end()) return std::nullopt;
  return reading->second.GetLowerBoundMs(now);
}

std::optional<int64_t> ClusterClock::GetMajorityTimeMs(std::span<const std::string> member_names,
                                                       Duration now) const {
  std::vector<int64_t> times;
  for (const std::string& name : member_names) {
    if (const std::optional<int64_t> time = GetNodeTimeMs(name, now)) times.push_back(*time);
  }
  const size_t majority_count = member_names.size() / 2 + 1;
  if (times.size() < majority_count) return std::nullopt;
  std::ranges::sort(times, std::greater());
  const int64_t majority_time_ms = times[majority_count - 1];
  if (!inherited_time_) return majority_time_ms;
  return std::clamp(inherited_time_->GetLowerBoundMs(now), majority_time_ms, times.front());
}

std::optional<int64_t> ClusterClock::GetLatestTimeMs(std::span<const std::string> member_names,
                                                     Duration now) const {
  std::vector<Reading> readings;
  for (const std::string& name : member_names) {
    // The readings that arrive together after a pause or a partition may have been delayed for all of it.
    const auto entry = readings_.find(name);
    if (entry != readings_.end() &&
        entry->second.receive_time - entry->second.series_start_time >= failure_timeout_ / 20)
      readings.push_back(entry->second);
  }
  const size_t majority_count = member_names.size() / 2 + 1;
  const auto is_recent = [&](const Reading& reading) {
    return now - reading.receive_time <= failure_timeout_;
  };
  if (std::cmp_less(std::ranges::count_if(readings, is_recent), majority_count)) return std::nullopt;

  // Among the earliest clocks, one more than can be wrong includes a right one. Its reading may have been
  // delayed by the failure timeout. Any clock beyond that is ahead.
  const size_t max_wrong_count = member_names.size() - majority_count;
  std::ranges::sort(readings, {}, [&](const Reading& reading) { return reading.GetUpperBoundMs(now); });
  const int64_t limit_ms = readings[max_wrong_count].GetUpperBoundMs(now + failure_timeout_);
  int64_t latest_time_ms = INT64_MIN;
  for (const Reading& reading : readings) {
    if (const int64_t time_ms = reading.GetLowerBoundMs(now); time_ms <= limit_ms)
      latest_time_ms = std::max(latest_time_ms, time_ms);
  }
  return latest_time_ms;
}

}  // namespace snapknn::coordinator
