// Removes everything about deleted users from all segments within config.erase_timeout.
//
// Twice per timeout, if a user was deleted, a pass compacts every shard: it replaces the shard's checkpoints
// and deltas by a checkpoint that has only what the readable snapshots and later rounds need. The pass is
// stored in the head, and its progress in the checkpoints, so the next coordinator continues it
// (journal/design/erasure.md).
#pragma once

#include "coordinator/membership/membership.h"
#include "coordinator/segments/checkpointer.h"

namespace snapknn::coordinator {

class ErasureScheduler {
 public:
  ErasureScheduler(Term& term, const ClusterState& state, const Membership& membership,
                   Checkpointer& checkpointer)
      : term_(term), state_(state), membership_(membership), checkpointer_(checkpointer) {}

  // Returns when ContinuePass should be called next.
  Duration GetNextCheckTime() const { return next_check_time_; }
  // Starts a pass, or compacts the shards that are due. Does nothing while checkpoints are being stored.
  Task<> ContinuePass();
  // Adds a problem to `status` if the data of a deleted user may have outlived the timeout.
  void DescribeDelay(pb::ClusterStatus& status) const;

 private:
  // `start_time_ms` may be in the past.
  Task<> StartPass(int64_t start_time_ms);

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  Checkpointer& checkpointer_;
  Duration next_check_time_{};
  std::string last_error_;  // Empty if the last attempt succeeded.
};

}  // namespace snapknn::coordinator
