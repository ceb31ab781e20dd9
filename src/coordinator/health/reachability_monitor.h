// Pings every node in every phase, to find connections that work in only one direction, as behind a firewall.
//
// A heartbeat is a call from a node to the coordinator, and a ping is the opposite call. The event loops
// answer both at once, so load, a pause or a slow link delays both alike, and is never mistaken for this
// fault.
#pragma once

#include "coordinator/health/quarantine_policy.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const Term& term, const Membership& membership, QuarantinePolicy& policy, rpc::Rpc& rpc)
      : term_(term), membership_(membership), policy_(policy), rpc_(rpc) {}

  // Reports each node whose pings fail while its heartbeats are prompt, until the term ends.
  Task<> RunPings();
  // Returns whether most nodes answer pings, although their heartbeats have stopped arriving.
  bool IsCoordinatorUnreachable() const;

 private:
  // Returns the other processes that are in the placement or about to enter it.
  std::vector<pb::Member> ListTargets() const;
  Task<> PingNodes();

  const Term& term_;
  const Membership& membership_;
  QuarantinePolicy& policy_;
  rpc::Rpc& rpc_;
  const Duration timeout_ = term_.GetConfig().failure_timeout / 3;
  double slow_ping_fraction_ = 0;  // A moving average of the pings that succeed, but late.
  // By the incarnation of each target: the newest pings in a row that succeeded, although a heartbeat was
  // overdue by a ping timeout.
  std::map<uint64_t, int> silence_counts_;
};

}  // namespace snapknn::coordinator
