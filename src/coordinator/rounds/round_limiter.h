// Bounds the work that a failure discards: a failed round is repeated smaller, and commits raise the limits
// again. The class performs no I/O.
#pragma once

#include <array>

#include "protocol/step.pb.h"

namespace snapknn::coordinator {

class RoundLimiter {
 public:
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  // Each limit is at least 1. It applies on top of those that the memory and the disk space set.
  uint64_t GetMaxLogBytes() const { return limits_[0].max_size; }
  uint64_t GetMaxExpiryCount() const { return limits_[1].max_size; }
  uint64_t GetMaxSearchCount() const { return limits_[2].max_size; }

  // Limits each dimension to half of `size`, or with `is_eviction` to seven eighths. One that is 0, because
  // the round had no such work or has not reached it, keeps its limit. `is_eviction` says that the quarantine
  // of a node has ended the round.
  void RecordFailure(const pb::RoundSize& size, bool is_eviction = false);
  // `has_deferred_work` says whether a limit of any kind has left work to the next round.
  void RecordCommit(bool has_deferred_work);

 private:
  struct Limit {
    uint64_t max_size = kNoLimit;
    // The limit after the first one of the last consecutive failures. Failures with a single cause, such as a
    // cut link, shrink a round far more than needed, so the limit doubles up to this size.
    uint64_t max_doubled_size = 0;
    bool has_failed = false;  // Since the last commit.
  };

  std::array<Limit, 3> limits_;
  int complete_round_count_ = 0;  // The consecutive commits without deferred work.
};

}  // namespace snapknn::coordinator
