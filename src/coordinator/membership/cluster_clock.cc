#include "coordinator/membership/cluster_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace snapknn::coordinator {

void ClusterClock::RecordReading(const std::string& name, int64_t unix_time_ms, Duration now,
                                 std::optional<Duration> min_send_time) {
  const auto [entry, is_first] = readings_.try_emplace(name, Reading{unix_time_ms, now, now});
  Reading& reading = entry->second;
  const bool continues_series = !is_first && IsRecent(reading, now);
  const std::optional<Reading> expected = continues_series ? reading : established_time_;
  if (expected && (continues_series || has_majority_samples_) &&
      std::abs(unix_time_ms - expected->GetLowerBoundMs(now)) > failure_timeout_ / 1ms)
    last_jump_time_ = now;
  reading = {unix_time_ms, now, continues_series ? reading.series_start_time : now,
             reading.lacks_agreement || last_jump_time_ == now,
             min_send_time ? std::max<Duration>(now - *min_send_time, 0s) : failure_timeout_};
}

void ClusterClock::UpdateTime(std::span<const std::string> member_names, Duration now) {
  const std::vector<int64_t> times = ListCurrentTimesMs(member_names, now);
  const size_t majority_count = member_names.size() / 2 + 1;
  if (times.size() < majority_count) return;
  established_time_ = {GetMajorityTimeMs(member_names, now).value(), now};
  has_majority_samples_ = true;
  for (auto& [name, reading] : readings_) {
    if (!IsCurrent(reading, now)) continue;
    const int64_t time_ms = reading.GetLowerBoundMs(now);
    const auto agreeing_count = std::ranges::upper_bound(times, time_ms + failure_timeout_ / 1ms) -
                                std::ranges::lower_bound(times, time_ms - failure_timeout_ / 1ms);
    reading.lacks_agreement = std::cmp_less(agreeing_count, majority_count);
  }
}

std::map<std::string, int64_t> ClusterClock::GetOffsetsMs(std::span<const std::string> member_names,
                                                          Duration now) const {
  const std::optional<int64_t> min_time_ms = GetMajorityTimeMs(member_names, now);
  if (!min_time_ms) return {};
  const auto get_max_time_ms = [&](const Reading& reading) {
    return reading.GetUpperBoundMs(now + reading.max_delay);
  };
  // If most readings are late, so is the majority time, and a punctual reading is not ahead.
  std::vector<int64_t> max_times_ms;
  for (const std::string& name : member_names) {
    const auto entry = readings_.find(name);
    if (entry != readings_.end() && IsCurrent(entry->second, now))
      max_times_ms.push_back(get_max_time_ms(entry->second));
  }
  std::ranges::sort(max_times_ms, std::greater());
  const size_t majority_count = member_names.size() / 2 + 1;
  const int64_t max_time_ms =
      std::max(*min_time_ms, max_times_ms.size() >= majority_count ? max_times_ms[majority_count - 1]
                                                                   : established_time_->GetUpperBoundMs(now));
  std::map<std::string, int64_t> offsets_ms;
  for (const auto& [name, reading] : readings_) {
    offsets_ms[name] = std::clamp<int64_t>(0, reading.GetLowerBoundMs(now) - max_time_ms,
                                           get_max_time_ms(reading) - *min_time_ms);
  }
  return offsets_ms;
}

std::vector<int64_t> ClusterClock::ListCurrentTimesMs(std::span<const std::string> member_names,
                                                      Duration now) const {
  std::vector<int64_t> times;
  for (const std::string& name : member_names) {
    const auto entry = readings_.find(name);
    if (entry != readings_.end() && IsCurrent(entry->second, now))
      times.push_back(entry->second.GetLowerBoundMs(now));
  }
  std::ranges::sort(times);
  return times;
}

std::optional<int64_t> ClusterClock::GetMajorityTimeMs(std::span<const std::string> member_names,
                                                       Duration now) const {
  const std::vector<int64_t> times = ListCurrentTimesMs(member_names, now);
  const size_t majority_count = member_names.size() / 2 + 1;
  const int64_t established_time_ms = established_time_ ? established_time_->GetLowerBoundMs(now) : INT64_MIN;
  if (times.size() < majority_count)
    return has_majority_samples_ ? std::optional(established_time_ms) : std::nullopt;
  return std::clamp(established_time_ms, times[times.size() - majority_count], times.back());
}

bool ClusterClock::HasMajorityReached(std::span<const std::string> member_names, int64_t time_ms,
                                      Duration now) const {
  const auto has_reached = [&](const std::string& name) {
    const auto entry = readings_.find(name);
    return entry != readings_.end() && IsCurrent(entry->second, now) &&
           entry->second.unix_time_ms + (now - entry->second.receive_time) / 1ms >= time_ms;
  };
  return std::cmp_greater(std::ranges::count_if(member_names, has_reached), member_names.size() / 2);
}

std::optional<int64_t> ClusterClock::GetLatestTimeMs(std::span<const std::string> member_names,
                                                     Duration now) const {
  std::vector<Reading> readings;
  for (const std::string& name : member_names) {
    // The readings that arrive together after a pause or a partition may have been delayed for all of it.
    const auto entry = readings_.find(name);
    if (entry == readings_.end()) continue;
    const Reading& reading = entry->second;
    if (reading.receive_time - reading.series_start_time < failure_timeout_ / 20) continue;
    // An old reading that a majority confirmed still exposes a clock that is ahead.
    if (IsCurrent(reading, now) || !reading.lacks_agreement) readings.push_back(reading);
  }
  const size_t majority_count = member_names.size() / 2 + 1;
  const auto is_recent = [&](const Reading& reading) { return IsRecent(reading, now); };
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
