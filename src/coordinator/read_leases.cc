#include "coordinator/read_leases.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

// The margin covers a holder whose clock runs slower than the coordinator's.
Duration AddClockMargin(Duration duration) { return duration * 11 / 10; }

}  // namespace

// If the previous term was short, leases may date from the one before it, so the longer duration applies.
ReadLeases::ReadLeases(Duration lease_duration, const PreviousTerm& previous)
    : lease_duration_(lease_duration),
      previous_lease_duration_(std::max<Duration>(
          lease_duration, std::chrono::milliseconds(previous.last_head.failure_timeout_ms()))),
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
