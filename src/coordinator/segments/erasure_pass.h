// Tells which compactions remove everything about deleted users from all segments within
// config.erase_timeout.
//
// Twice per timeout, if a user was deleted, a pass compacts every shard: it replaces the shard's checkpoints
// and deltas by a checkpoint that has only what the readable snapshots and later rounds need. The pass is
// stored in the head, and its progress in the checkpoints, so the next coordinator continues it
// (journal/design/erasure.md).
#pragma once

#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

// A view of head.erasure_pass at the Unix time `time_ms`, so the time for which the cluster was down counts.
class ErasurePass {
 public:
  ErasurePass(const ClusterState& state, Duration erase_timeout, int64_t time_ms)
      : state_(state), timeout_(erase_timeout), time_ms_(time_ms) {}

  // Returns the ascending shards that the pass has yet to compact.
  std::vector<uint32_t> ListRemainingShards() const;
  // Returns how many of its `remaining_count` shards should be compacted by now.
  size_t CountDueShards(size_t remaining_count) const;
  // These two methods require that no shard remains.
  bool IsNextPassDue() const { return GetElapsedMs() >= timeout_ / 2 / 1ms; }
  void StartNextPass(Transaction& transaction) const;
  // Returns a problem for the status if the data of a deleted user may have outlived the timeout, or else "".
  std::string DescribeDelay() const;

 private:
  int64_t GetElapsedMs() const;

  const ClusterState& state_;
  const Duration timeout_;
  const int64_t time_ms_;
};

}  // namespace snapknn::coordinator
