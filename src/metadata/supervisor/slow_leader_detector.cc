#include "metadata/supervisor/slow_leader_detector.h"

#include <algorithm>

namespace snapknn::metadata {
namespace {

constexpr int kSlowReadsPerElectionTimeout = 3;
constexpr int kMinSlowReadCount = 3;
constexpr int kDelayedReadsPerElectionTimeout = 60;
constexpr int kMinDelayedReadCount = 12;
constexpr int kMinSpeedup = 4;
constexpr int kTransferPauseFactor = 8;  // In election timeouts.
constexpr int kMaxTransferBackoffExponent = 6;

}  // namespace

bool SlowLeaderDetector::IsDelayed(Duration duration) const {
  return duration >= election_timeout_ / kDelayedReadsPerElectionTimeout;
}

Duration SlowLeaderDetector::GetTransferPause() const {
  return kTransferPauseFactor * election_timeout_ * (1 << transfer_count_);
}

void SlowLeaderDetector::RecordRead(Duration duration, Duration now) {
  link_delay_ = last_read_duration_ = duration;
  const bool is_slow = duration >= election_timeout_ / kSlowReadsPerElectionTimeout;
  slow_read_count_ = is_slow ? std::min(slow_read_count_ + 1, kMinSlowReadCount) : 0;
  delayed_read_count_ = IsDelayed(duration) ? std::min(delayed_read_count_ + 1, kMinDelayedReadCount) : 0;
  // Between distant members, every read is delayed.
  const Duration reset_time = next_transfer_time_ + (IsDelayed(duration) ? GetTransferPause() : Duration{});
  if (!is_slow && now >= reset_time) transfer_count_ = 0;
}

void SlowLeaderDetector::RecordPoll(Duration duration) {
  link_delay_ = std::min(link_delay_, duration);
  if (!IsDelayed(duration)) delayed_read_count_ = 0;
}

bool SlowLeaderDetector::IsTransferDue(Duration now) const {
  return (slow_read_count_ == kMinSlowReadCount || delayed_read_count_ == kMinDelayedReadCount) &&
         now >= next_transfer_time_;
}

const MemberState* SlowLeaderDetector::FindSuccessor(const ClusterView& view, const MemberState& self) const {
  const MemberState* successor = nullptr;
  const bool is_slow = slow_read_count_ == kMinSlowReadCount;
  if (!is_slow && delayed_read_count_ < kMinDelayedReadCount) return nullptr;
  Duration max_duration = (is_slow ? last_read_duration_ : link_delay_) / kMinSpeedup;
  for (const MemberState& state : view.states) {
    const Duration duration = std::chrono::microseconds(state.majority_poll_duration_us());
    // A follower's reads cross the leader's link twice, so they time out first.
    const bool is_verified =
        state.phase() == MemberState::SERVING || (is_slow && state.phase() == MemberState::STALLED);
    if (state.address() == self.address() || !is_verified || duration == 0s || duration > max_duration) {
      continue;
    }
    successor = &state;
    max_duration = duration;
  }
  return successor;
}

void SlowLeaderDetector::RecordTransfer(Duration now) {
  next_transfer_time_ = now + GetTransferPause();
  transfer_count_ = std::min(transfer_count_ + 1, kMaxTransferBackoffExponent);
}

}  // namespace snapknn::metadata
