#include "coordinator/membership/read_leases.h"

#include <algorithm>

namespace snapknn::coordinator {

std::chrono::milliseconds GetLongestLease(const pb::Head& head) {
  return std::chrono::milliseconds(std::max(head.failure_timeout_ms(), head.inherited_lease_ms()));
}

ReadLeases::ReadLeases(Duration lease_duration, const PreviousTerm& previous)
    : lease_duration_(lease_duration),
      previous_lease_duration_(std::max<Duration>(lease_duration, GetLongestLease(previous.last_head))),
      previous_(previous) {
  if (!previous.last_head.has_resigned() && previous.last_head.revision().sequence() > 0)
    evicted_node_lease_end_ = previous.head_time + AddClockMargin(previous_lease_duration_);
}

void ReadLeases::InheritLeases(const pb::Placement& placement, Duration now) {
  for (const pb::Member& member : placement.members()) {
    if (member.incarnation() == 0) continue;
    const bool was_coordinator = member.incarnation() == previous_.last_head.coordinator_incarnation();
    lease_ends_[member.incarnation()] =
        (was_coordinator ? previous_.head_time : now) + AddClockMargin(previous_lease_duration_);
  }
}

void ReadLeases::ProposePlacement(const pb::Placement& placement) {
  std::map<uint64_t, Duration> old_lease_ends = std::exchange(lease_ends_, {});
  for (const pb::Member& member : placement.members()) {
    if (member.incarnation() != 0)
      lease_ends_[member.incarnation()] = std::exchange(old_lease_ends[member.incarnation()], {});
  }
  for (const auto& [incarnation, lease_end] : old_lease_ends)
    evicted_node_lease_end_ = std::max(evicted_node_lease_end_, lease_end);
}

Duration ReadLeases::GrantLease(uint64_t incarnation, Duration start_time, Duration now) {
  const auto entry = lease_ends_.find(incarnation);
  const Duration duration = start_time + lease_duration_ - now;
  if (entry == lease_ends_.end() || duration <= 0s) return 0s;
  entry->second = std::max(entry->second, now + AddClockMargin(duration));
  return duration;
}

}  // namespace snapknn::coordinator
