#include "coordinator/segments/round_space_gate.h"

#include <algorithm>

#include "base/probe.h"
#include "coordinator/capacity/compaction_plan.h"

namespace snapknn::coordinator {

double RoundSpaceGate::GetPendingCheckpointBytes() const {
  return SumPendingCheckpointBytes(state_, state_.head.retained_round());
}

double RoundSpaceGate::GetAvailableBytes() const {
  return space_.GetFreeSegmentBytesAfterGc() + GetPendingCheckpointBytes();
}

bool RoundSpaceGate::HasMargin(uint64_t additional_bytes) const {
  Backlog backlog = backlog_;
  backlog.byte_count += additional_bytes;
  return space_.HasUnusedSpaceForRound(backlog);
}

bool RoundSpaceGate::HasRoom() const {
  if (!IsJobRunning()) return space_.HasDiskSpaceForRound(backlog_);
  const double committed_bytes =
      static_cast<double>(state_.checkpoints.segment_bytes) - job_.initial_checkpoint_bytes;
  return space_.HasDiskSpaceForRound(backlog_, {job_.planned_bytes, std::max(0.0, committed_bytes)});
}

bool RoundSpaceGate::TryAdmitRound() {
  if (is_round_waiting_ && !HasRoom()) return false;
  is_round_waiting_ = IsPassNeeded();
  if (!is_round_waiting_) return true;
  CountProbe("round_awaited_disk_space");
  term_.GetChangeSignal().NotifyAll();
  return false;
}

bool RoundSpaceGate::IsPassNeeded() {
  // A pass is repeated once the rounds have taken a quarter of the space that the previous one left.
  constexpr double kRepeatFraction = 0.75;
  const uint64_t round = state_.head.round().number() + 1;
  const bool is_retry = std::exchange(started_round_, round) == round;
  if (HasRoom()) {
    failed_pass_count_ = 0;
    exhausted_bytes_.reset();
    return false;
  }
  if (is_retry) space_.RecordFailedRound(round);
  const bool do_rows_exceed_disks = model_.DoRowsExceedDisks(backlog_);
  if (!exhausted_bytes_ && failed_pass_count_ == 0 && do_rows_exceed_disks) {
    exhausted_bytes_ = space_.GetFreeSegmentBytesAfterGc() + state_.GetShardSegmentBytes() -
                       EstimateRowBytes(term_.GetConfig(), state_.head).checkpoints;
  }
  if (exhausted_bytes_ && !is_retry) {
    const double available_bytes = GetAvailableBytes();
    exhausted_bytes_ = std::max(*exhausted_bytes_, available_bytes);
    if (available_bytes >= kRepeatFraction * *exhausted_bytes_) return false;
    // Such a pass only preserves the room of later compactions, so it can wait while twice that is free.
    const double min_free_share =
        std::max(1.0, 2 * GetCompactionStepFraction(state_.topology->GetLiveNodes().size()));
    const double shard_bytes = state_.GetShardSegmentBytes() - GetPendingCheckpointBytes();
    if (do_rows_exceed_disks && available_bytes >= min_free_share * shard_bytes) return false;
  }
  started_round_.reset();
  exhausted_bytes_.reset();
  return true;
}

uint64_t RoundSpaceGate::GetSearchLimit() const {
  if (!exhausted_bytes_) return UINT64_MAX;
  constexpr double kFreeSpaceFraction = 0.125;
  const double list_bytes = sizeof(Neighbor) * GetListLength(term_.GetConfig());
  return 1 + kFreeSpaceFraction * space_.GetFreeSegmentBytes() / list_bytes /
                 state_.topology->GetLiveNodes().size();
}

void RoundSpaceGate::EndPass(bool has_failed) {
  // A shard that cannot be compacted, such as one with a lost segment, must not stop the rounds.
  constexpr int kMaxFailedPassCount = 3;
  if (!std::exchange(is_round_waiting_, false)) return;
  if (!has_failed || ++failed_pass_count_ == kMaxFailedPassCount) {
    failed_pass_count_ = 0;
    if (!HasRoom()) exhausted_bytes_ = GetAvailableBytes();
  }
  term_.GetChangeSignal().NotifyAll();
}

}  // namespace snapknn::coordinator
