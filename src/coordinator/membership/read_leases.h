// Tracks the read leases, with which nodes answer default lookups without asking the coordinator.
//
// A node in the placement prepares every snapshot, but an evicted one does not. So no snapshot is published
// until the leases of evicted nodes have ended. Three rules let a new coordinator bound those leases:
//
// 1. A process gets no lease once a placement without it has been proposed.
// 2. The lease of the coordinator's own node counts from the start of its last witnessed commit.
// 3. A coordinator resigns only after the leases of all evicted nodes have ended.
#pragma once

#include <map>
#include <string>

#include "base/runtime.h"
#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

// Returns the duration of a read lease. A coordinator that commits nothing for this long can be replaced.
constexpr Duration GetLeaseDuration(Duration failure_timeout) { return failure_timeout * 2 / 3; }

// The margin covers a holder whose clock runs slower than the coordinator's.
constexpr Duration AddClockMargin(Duration duration) { return duration * 11 / 10; }

// Returns the duration of the longest lease that may remain from the term of `head` or any earlier one.
std::chrono::milliseconds GetLongestLease(const pb::Head& head);

// Describes the term that an election ended.
struct PreviousTerm {
  pb::Head last_head;
  Duration head_time;  // When this process first read `last_head`.
};

class ReadLeases {
 public:
  ReadLeases(Duration lease_duration, const PreviousTerm& previous);

  // Assumes that every live process of the stored `placement` holds a lease from an earlier coordinator.
  void InheritLeases(const pb::Placement& placement, Duration now);
  // Call this before `placement` is sent to the metadata store.
  void ProposePlacement(const pb::Placement& placement);

  // Grants a lease that counts from `start_time`, and returns how much of it is left at `now`. Returns zero
  // for a process outside the newest proposed placement.
  Duration GrantLease(uint64_t incarnation, Duration start_time, Duration now);
  // The process has promised not to use any lease again.
  void ReleaseLease(uint64_t incarnation) { lease_ends_.erase(incarnation); }

  // Returns when the lease of each process in the placement ends, by its incarnation.
  const std::map<uint64_t, Duration>& GetLeaseEnds() const { return lease_ends_; }
  // Returns zero for a process outside the placement.
  Duration GetLeaseEnd(uint64_t incarnation) const {
    const auto entry = lease_ends_.find(incarnation);
    return entry == lease_ends_.end() ? Duration{} : entry->second;
  }
  // Returns when the last lease ends that a process outside the placement may hold.
  Duration GetEvictedNodeLeaseEnd() const { return evicted_node_lease_end_; }

 private:
  const Duration lease_duration_;
  const Duration previous_lease_duration_;
  const PreviousTerm previous_;
  std::map<uint64_t, Duration>
      lease_ends_;  // Has an entry for the incarnation of each process in the placement.
  Duration evicted_node_lease_end_{};
};

}  // namespace snapknn::coordinator
