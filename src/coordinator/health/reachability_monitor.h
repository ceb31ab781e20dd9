// Pings every node in every phase, to find connections that work in only one direction, as behind a firewall.
//
// A heartbeat is a call from a node to the coordinator, and a ping is the opposite call. The event loops
// answer both at once, so load, a pause or a slow link delays both alike, and is never mistaken for this
// fault.
#pragma once

#include "coordinator/membership/membership.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const Term& term, Membership& membership, rpc::Rpc& rpc)
      : term_(term), membership_(membership), rpc_(rpc) {}

  // Quarantines each node whose pings fail while its heartbeats are prompt, until the term ends.
  Task<> RunPings();
  // Returns whether most nodes answer pings, although their heartbeats have stopped arriving.
  bool IsCoordinatorUnreachable() const;

 private:
  // Both fields count the newest pings in a row. At most one is nonzero.
  struct PingHistory {
    int failure_count = 0;  // The ping failed, although the heartbeats were prompt.
    int silence_count = 0;  // The ping succeeded, although a heartbeat was overdue by a ping timeout.
  };

  // Returns the other processes that are in the placement or about to enter it.
  std::vector<pb::Member> ListTargets() const;
  Task<> PingNodes();
  // `errors` has the last error of each unreachable node, by name.
  void QuarantineUnreachableNodes(const std::map<std::string, std::string>& errors);

  const Term& term_;
  Membership& membership_;
  rpc::Rpc& rpc_;
  const Duration timeout_ = term_.GetConfig().failure_timeout / 3;
  double slow_ping_share_ = 0;                 // A moving average of the pings that succeed, but late.
  std::map<uint64_t, PingHistory> histories_;  // By the incarnation of each target.
};

}  // namespace snapknn::coordinator
