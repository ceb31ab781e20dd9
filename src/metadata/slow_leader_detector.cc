#include "metadata/slow_leader_detector.h"

#include <algorithm>

namespace snapknn::metadata {
namespace {

constexpr int kSlowReadsPerElectionTimeout = 3;
constexpr int kMinSlowReadCount = 3;
constexpr int kMinSpeedup = 4;
constexpr int kTransferPauseFactor = 8;  // In election timeouts.
constexpr int kMaxBackoffExponent = 6;

}  // namespace

void SlowLeaderDetector::RecordRead(Duration duration, Duration now) {
  last_read_duration_ = duration;
  if (duration >= election_timeout_ / kSlowReadsPerElectionTimeout) {
    slow_read_count_ = std::min(slow_read_count_ + 1, kMinSlowReadCount);
    return;
  }
  slow_read_count_ = 0;
  if (now >= next_transfer_time_) transfer_count_ = 0;
}

bool SlowLeaderDetector::IsTransferDue(Duration now) const {
  return slow_read_count_ == kMinSlowReadCount && now >= next_transfer_time_;
}

const MemberState* SlowLeaderDetector::FindSuccessor(const ClusterView& view, const MemberState& self) const {
  const MemberState* successor = nullptr;
  Duration max_duration = last_read_duration_ / kMinSpeedup;
  for (const MemberState& state : view.states) {
    const Duration duration = std::chrono::microseconds(state.majority_poll_duration_us());
    // A follower's reads cross the leader's link twice, so they time out first.
    const bool is_verified = state.phase() == MemberState::SERVING || state.phase() == MemberState::STALLED;
    if (state.address() == self.address() || !is_verified || duration == 0s || duration > max_duration) {
      continue;
    }
    successor = &state;
    max_duration = duration;
  }
  return successor;
}

void SlowLeaderDetector::RecordTransfer(Duration now) {
  next_transfer_time_ = now + kTransferPauseFactor * election_timeout_ * (1 << transfer_count_);
  transfer_count_ = std::min(transfer_count_ + 1, kMaxBackoffExponent);
}

}  // namespace snapknn::metadata
