// Changes the read setting, and keeps the lock of release 0.7's `snapknn switch`.
//
// The setting is part of the publication, so a node without a read lease learns it before it answers a
// default lookup. A node with a lease must acknowledge the new publication, or else its lease must end.
#pragma once

#include "coordinator/membership/membership.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class ReadFence {
 public:
  ReadFence(Term& term, const ClusterState& state, const Membership& membership, rpc::Rpc& rpc)
      : term_(term), state_(state), membership_(membership), rpc_(rpc) {}

  // Returns once no node can answer a default lookup under an earlier setting. Refuses a request that one
  // with a later heartbeat time has overtaken.
  Task<> SetReads(pb::AdminRequest request);
  // Throws Error(kInvalid) if the lock has another owner than the two of `request`. From cluster version 9
  // on, it gets no new owner.
  Task<> LockSwitch(pb::AdminRequest::LockSwitch request);
  Duration GetLockRenewalTime() const { return lock_renewal_time_; }
  // Returns once no node can answer a default lookup under a setting before the stored one.
  Task<> AnnounceSetting();

 private:
  void RequireLockOwner(const std::string& owner) const;
  // Makes one attempt, and further ones until `lease_end`.
  Task<> SendPublication(net::Destination destination, const pb::Publication& publication,
                         Duration lease_end);

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  rpc::Rpc& rpc_;
  Duration request_time_ = term_.GetTime();
  Duration lock_renewal_time_ = request_time_;
};

}  // namespace snapknn::coordinator
