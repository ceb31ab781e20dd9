#include "coordinator/state/phase_timeline.h"

#include <algorithm>

namespace snapknn::coordinator {

void PhaseTimeline::AppendActivity(const Activity& activity, Duration duration) {
  if (duration <= 0s) return;
  if (entries_.empty() || entries_.back().first != activity) entries_.emplace_back(activity, 0s);
  entries_.back().second += duration;
  total_duration_ += duration;
  if (entries_.size() <= kMaxEntryCount) return;

  ActivityDurations sums;
  for (; entries_.size() > kMaxEntryCount / 2; entries_.pop_front()) {
    auto& [old_activity, old_duration] = entries_.front();
    // The texts name nodes and errors, so they could make every activity distinct.
    if (sums.size() >= kMaxEntryCount / 4 && !sums.contains(old_activity))
      old_activity = {old_activity.phase};
    sums[old_activity] += old_duration;
  }
  entries_.insert(entries_.begin(), sums.begin(), sums.end());
}

ActivityDurations PhaseTimeline::SumActivities(Duration duration) const {
  ActivityDurations sums;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && duration > 0s; ++entry) {
    sums[entry->first] += std::min(entry->second, duration);
    duration -= entry->second;
  }
  return sums;
}

void PhaseTimeline::KeepActivities(Duration duration) {
  for (; !entries_.empty() && total_duration_ - entries_.front().second >= duration; entries_.pop_front())
    total_duration_ -= entries_.front().second;
}

}  // namespace snapknn::coordinator
