#include "coordinator/segments/space_reclaimer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/capacity/compaction_plan.h"

namespace snapknn::coordinator {

double SpaceReclaimer::GetPendingCheckpointBytes() const {
  return SumPendingCheckpointBytes(state_, state_.head.retained_round());
}

double SpaceReclaimer::GetAvailableBytes() const {
  return capacity_.GetFreeSegmentBytesAfterGc() + GetPendingCheckpointBytes();
}

bool SpaceReclaimer::TryStartPass() {
  // A pass is repeated once the rounds have taken a quarter of the space that the previous one left.
  constexpr double kRepeatFraction = 0.75;
  const uint64_t round = state_.head.round().number() + 1;
  const bool is_retry = std::exchange(started_round_, round) == round;
  if (HasRoom()) {
    exhausted_bytes_.reset();
    return false;
  }
  if (is_retry) capacity_.RecordFailedRound(round);
  const bool do_rows_exceed_disks = capacity_.DoRowsExceedDisks(backlog_);
  if (!exhausted_bytes_ && failed_pass_count_ == 0 && do_rows_exceed_disks) {
    exhausted_bytes_ = capacity_.GetFreeSegmentBytesAfterGc() + state_.GetShardSegmentBytes() -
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
  is_running_ = true;
  return true;
}

uint64_t SpaceReclaimer::GetSearchLimit() const {
  if (!exhausted_bytes_) return UINT64_MAX;
  constexpr double kFreeSpaceFraction = 0.125;
  const double list_bytes = sizeof(Neighbor) * GetListLength(term_.GetConfig());
  return 1 + kFreeSpaceFraction * capacity_.GetFreeSegmentBytes() / list_bytes /
                 state_.topology->GetLiveNodes().size();
}

Task<> SpaceReclaimer::RunPass() {
  // A shard that cannot be compacted, such as one with a lost segment, must not stop the rounds.
  constexpr int kMaxFailedPassCount = 3;
  CountProbe("round_awaited_disk_space");
  const std::stop_token stop = work_.GetStopToken();
  const std::optional<Error> error = co_await CatchError(ReclaimSpace());
  if (error && !stop.stop_requested()) {
    spdlog::warn("cannot reclaim disk space yet: {}", error->what());
    co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout, stop);
  }
  if (!stop.stop_requested() && (!error || ++failed_pass_count_ == kMaxFailedPassCount)) {
    failed_pass_count_ = 0;
    if (!HasRoom()) exhausted_bytes_ = GetAvailableBytes();
  }
  is_running_ = false;
  term_.GetChangeSignal().NotifyAll();
}

Task<> SpaceReclaimer::CommitDeletions(std::function<bool(Transaction&)> delete_rows) {
  for (bool is_complete = false; !is_complete;) {
    std::vector<BackgroundWork::Output> outputs(1);
    outputs[0].replaces_segments = true;
    outputs[0].put_row = [&](Transaction& transaction) { is_complete = delete_rows(transaction); };
    co_await work_.CommitOutputs(std::move(outputs));
  }
}

Task<> SpaceReclaimer::ReclaimSpace() {
  const std::stop_token stop = work_.GetStopToken();
  Signal& changed = term_.GetChangeSignal();
  for (bool has_awaited_deletions = false;;) {
    co_await changed.WaitUntil([&] { return !checkpointer_.IsStoring() || stop.stop_requested(); });
    if (stop.stop_requested() || HasRoom()) co_return;
    co_await CommitDeletions([&](Transaction& transaction) {
      retention_.RevokeOldPins();
      return retention_.TrimDeltas(transaction);
    });
    if (stop.stop_requested() || HasRoom()) co_return;

    std::vector<uint32_t> shards = checkpointer_.PlanReclamation(capacity_.GetFreeSegmentBytes());
    if (!shards.empty()) {
      co_await checkpointer_.CompactShards(std::move(shards), state_.head.round().number());
      has_awaited_deletions = false;
    } else if (!std::exchange(has_awaited_deletions, true)) {
      // The segments of a failed round are deleted after two GC generations and an inventory.
      co_await changed.WaitUntil(
          [&] { return !capacity_.HasUndeletedSegments() || HasRoom() || stop.stop_requested(); },
          5 * term_.GetConfig().failure_timeout);
    } else if (!checkpointer_.PlanReclamation(capacity_.GetFreeSegmentBytes() + GetPendingCheckpointBytes())
                    .empty()) {
      CountProbe("pending_checkpoints_deleted");
      co_await CommitDeletions(std::bind_front(&RetentionPolicy::DeletePendingCheckpoints, &retention_));
      has_awaited_deletions = false;
    } else {
      co_return;
    }
  }
}

}  // namespace snapknn::coordinator
