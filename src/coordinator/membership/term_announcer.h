// Tells the nodes when a term starts or ends, so that they need not wait for a timeout or poll the metadata.
#pragma once

#include "coordinator/membership/membership.h"
#include "protocol/control.pb.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

// No method throws, and each call to a node lasts at most one heartbeat interval.
class TermAnnouncer {
 public:
  TermAnnouncer(Runtime& runtime, const ClusterState& state, const Membership& membership, rpc::Rpc& rpc)
      : runtime_(runtime), state_(state), membership_(membership), rpc_(rpc) {}

  Task<> AnnounceToAll(pb::TermAnnouncement::Event event);
  // Asks another node to run for election, and returns whether one has agreed.
  Task<bool> NominateSuccessor();

 private:
  Task<bool> SendAnnouncement(net::Destination destination, pb::TermAnnouncement::Event event);

  Runtime& runtime_;
  const ClusterState& state_;
  const Membership& membership_;
  rpc::Rpc& rpc_;
};

}  // namespace snapknn::coordinator
