#include "coordinator/cluster_clock.h"

#include <algorithm>
#include <vector>

namespace snapknn::coordinator {

void ClusterClock::RecordReading(const std::string& name, int64_t unix_time_ms, Duration now) {
  readings_[name] = {unix_time_ms, now};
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

}  // namespace snapknn::coordinator
