// Finds out why a member is down. A node that cannot open connections, for example because its wrong clock
// fails every certificate, cannot report that itself, so the coordinator calls it.
#pragma once

#include "coordinator/membership/membership.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class DownNodeProber {
 public:
  DownNodeProber(Term& term, const ClusterState& state, const Membership& membership, rpc::Rpc& rpc)
      : term_(term), state_(state), membership_(membership), rpc_(rpc) {}

  // Calls each member that is down about once per failure timeout, until the term ends.
  Task<> RunProbes();
  // Returns a problem with the outcome of the last call to the member `name`, or an empty string if it has
  // had no call or is no longer down.
  std::string DescribeDownNode(const std::string& name) const;
  // Returns that problem for one member of the last calls, or an empty string.
  std::string DescribeFirstDownNode() const;

 private:
  bool IsDown(const pb::Member& member) const;

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  rpc::Rpc& rpc_;
  std::map<std::string, std::string> causes_;  // By node name.
};

}  // namespace snapknn::coordinator
