#include "coordinator/segments/compaction_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "coordinator/capacity/compaction_plan.h"
#include "coordinator/segments/delta_run_plan.h"
#include "coordinator/state/shard_history.h"
#include "engine/shard/size_estimates.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxShardsPerBatch = 64;
// What a checkpoint costs beyond its bytes, in syncs and metadata.
constexpr double kCheckpointOverheadBytes = 256 << 10;
// A recovery reads and applies a delta of a few bytes in at most the time of this many bytes of a checkpoint.
constexpr double kDeltaOverheadBytes = 64 << 10;

}  // namespace

Task<> CompactionScheduler::RunJobs() {
  while (!term_.IsStopped()) {
    if (co_await RunNextJob()) continue;
    const Duration erasure_delay = next_erasure_time_ - term_.GetTime();
    co_await term_.GetChangeSignal().Wait(std::clamp<Duration>(erasure_delay, 100ms, 1s));
  }
}

Task<bool> CompactionScheduler::RunNextJob() {
  if (IsJobRunning() || !work_.CanStartWork()) co_return false;
  if (gate_.IsRoundWaiting()) {
    co_await RunPassForRound();
  } else if (term_.GetTime() >= next_erasure_time_) {
    co_await ContinueErasure();
  } else if (IsEarlyCompactionDue()) {
    co_await CompactEarly();
  } else if (may_have_due_runs_ && !has_deferred_checkpoints_) {
    co_await PackDeltas();
  } else {
    co_return false;
  }
  co_return true;
}

GcHold CompactionScheduler::StartJob(double planned_bytes) {
  SNAPKNN_CHECK(!IsJobRunning());
  GcHold hold = term_.GetGcHolds().HoldGeneration(state_.head.gc_generation());
  gate_.RecordJob(hold, planned_bytes);
  return hold;
}

Task<> CompactionScheduler::RunPassForRound() {
  const std::stop_token stop = work_.GetStopToken();
  const std::optional<Error> error = co_await CatchError(ReclaimSpaceForRound());
  if (error && !stop.stop_requested()) {
    spdlog::warn("cannot reclaim disk space yet: {}", error->what());
    co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout, stop);
  }
  // A pass that was canceled, or that a round's checkpoints have interrupted, is repeated.
  if (!stop.stop_requested() && !IsJobRunning()) gate_.EndPass(/*has_failed=*/error.has_value());
}

// This also holds from a publication until its trim, which RevokeOldPins then does.
bool CompactionScheduler::HasOldPins() const {
  return state_.head.retained_round() < state_.GetOldestReadableSnapshot().round().number();
}

Task<> CompactionScheduler::RevokeOldPins() {
  co_await CommitDeletions([&](Transaction& transaction) {
    retention_.RevokeOldPins();
    return retention_.TrimDeltas(transaction);
  });
}

// Ends the pins of old snapshots, and compacts shards until the round has room or nothing more can be freed.
Task<> CompactionScheduler::ReclaimSpaceForRound() {
  const auto is_finished = [this, stop = work_.GetStopToken()] {
    return stop.stop_requested() || IsJobRunning() || !gate_.IsRoundWaiting() || gate_.HasRoom();
  };
  for (bool has_awaited_deletions = false; !is_finished();) {
    co_await RevokeOldPins();
    if (is_finished()) co_return;

    // Obsolete rows may have taken the room for a lost node, so that their repair would leave no space at
    // all.
    const double free_bytes = space_.GetReportedFreeBytes();
    if (std::vector<uint32_t> shards = PlanReclamation(free_bytes); !shards.empty()) {
      co_await CompactShards(std::move(shards), state_.head.round().number());
      has_awaited_deletions = false;
    } else if (!std::exchange(has_awaited_deletions, true)) {
      // The segments of a failed round are deleted after two GC generations and an inventory.
      co_await term_.GetChangeSignal().WaitUntil(
          [&] { return !space_.HasUndeletedSegments() || is_finished(); },
          5 * term_.GetConfig().failure_timeout);
    } else if (!PlanReclamation(free_bytes + SumPendingCheckpointBytes(state_, state_.head.retained_round()))
                    .empty()) {
      CountProbe("pending_checkpoints_deleted");
      co_await CommitDeletions(std::bind_front(&RetentionPolicy::DeletePendingCheckpoints, &retention_));
      has_awaited_deletions = false;
    } else {
      co_return;
    }
  }
}

ErasurePass CompactionScheduler::GetErasurePass() const {
  return {state_, term_.GetConfig().erase_timeout, membership_.GetClusterTimeMs()};
}

Task<> CompactionScheduler::ContinueErasure() {
  bool has_due_work = false;
  const auto run_due_work = [&]() -> Task<> {
    const ErasurePass pass = GetErasurePass();
    std::vector<uint32_t> shards = pass.ListRemainingShards();
    const size_t due_count = std::min(pass.CountDueShards(shards.size()), kMaxShardsPerBatch);
    has_due_work = shards.empty() ? pass.IsNextPassDue() : due_count > 0;
    if (!has_due_work) co_return;
    if (shards.empty())
      co_return co_await term_.CommitTransaction(std::bind_front(&ErasurePass::StartNextPass, &pass));
    const uint64_t last_round = state_.head.erasure_pass().last_round();
    if (space_.HasRoomForAllShards()) {
      // Consecutive shards have different primaries, which work in parallel.
      shards.resize(due_count);
    } else {
      shards = PlanBatch(std::move(shards), last_round, space_.GetFreeSegmentBytes(), due_count);
    }
    if (shards.empty())
      throw Error(ErrorCode::kStorage,
                  "the disks have no room for a compaction. Add nodes, or raise --disk-limit");
    co_await CompactShards(std::move(shards), last_round);
  };
  const std::optional<Error> error = co_await CatchError(run_due_work());
  if (error && !term_.IsStopped()) spdlog::warn("cannot erase deleted users yet: {}", error->what());
  last_erasure_error_ = error ? error->what() : "";
  if (error || !has_due_work)
    next_erasure_time_ = term_.GetTime() + std::max<Duration>(term_.GetConfig().erase_timeout / 256, 100ms);
}

void CompactionScheduler::DescribeErasureDelay(pb::ClusterStatus& status) const {
  if (const std::string problem = GetErasurePass().DescribeDelay(); !problem.empty())
    status.add_problems(last_erasure_error_.empty() ? problem : problem + ": " + last_erasure_error_);
}

double CompactionScheduler::EstimateLiveBytes() const {
  return engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) + model_.EstimateExtraListBytes();
}

double CompactionScheduler::EstimateCompactedShardBytes() const {
  return (EstimateCompactedBytes(term_.GetConfig(), state_, state_.head.retained_round()) +
          model_.EstimateExtraListBytes()) /
         state_.topology->GetShardCount();
}

// Checkpoints are cheaper and start earlier, but they free nothing before two further snapshots.
bool CompactionScheduler::IsEarlyCompactionDue() const {
  // The rounds can add this fraction of the stored deltas while a batch runs.
  constexpr double kDeltaGrowthFraction = 0.5;
  // A compaction cannot make room for rows that exceed the disks.
  if (term_.GetTime() < next_early_compaction_time_ || !space_.IsCompactionDue() ||
      model_.DoRowsExceedDisks({})) {
    return false;
  }
  // A further batch would take the rounds' room before the nodes have deleted what the last one has replaced.
  if (space_.IsDeletionPending()) return false;
  const double live_bytes = EstimateLiveBytes();
  const double batch_bytes = GetCompactionStepFraction(state_.topology->GetLiveNodes().size()) * live_bytes;
  // The rounds of one snapshot follow each other at once, and can take the lists to their budget.
  const double list_growth = std::max(
      0.0, model_.EstimateListGrowth(model_.EstimateFutureBytes({})) - model_.EstimateExtraListBytes());
  // The compaction would end an export, so only the obsolete bytes that its pin keeps count against it.
  if (HasOldPins()) {
    const double garbage_bytes =
        std::max(0.0, state_.GetShardSegmentBytes() -
                          SumPendingCheckpointBytes(state_, state_.head.retained_round()) - live_bytes);
    return !gate_.HasMargin(std::min(batch_bytes + list_growth, 2 * garbage_bytes) +
                            kDeltaGrowthFraction * garbage_bytes);
  }
  const double delta_bytes = state_.rounds.segment_bytes + state_.delta_runs.segment_bytes;
  return !gate_.HasMargin(batch_bytes + kDeltaGrowthFraction * delta_bytes + list_growth);
}

Task<> CompactionScheduler::CompactEarly() {
  std::optional<Error> error;
  if (HasOldPins()) {
    // A compaction would have to keep every snapshot since the pinned one.
    error = co_await CatchError(RevokeOldPins());
    if (!error && !HasOldPins()) co_return;
  } else if (std::vector<uint32_t> shards = PlanReclamation(space_.GetFreeSegmentBytes()); !shards.empty()) {
    CountProbe("early_compaction");
    error = co_await CatchError(CompactShards(std::move(shards), state_.head.round().number()));
    if (!error) co_return;
  }
  if (error && !term_.IsStopped()) spdlog::warn("cannot reclaim disk space yet: {}", error->what());
  next_early_compaction_time_ = term_.GetTime() + term_.GetConfig().failure_timeout;
}

Task<> CompactionScheduler::PackDeltas() {
  may_have_due_runs_ = false;
  // If disk space is low, checkpoints replace the deltas, and need the space.
  if (space_.AreDisksFull() || space_.IsCompactionDue()) co_return;
  std::vector<uint32_t> shards = ChooseDeltaRunShards(state_, term_.GetTuning());
  if (shards.empty()) co_return;
  // No compaction is due, so the disks have ample room for delta runs.
  const GcHold hold = StartJob(0);
  const std::optional<Error> error = co_await CatchError(rewriter_.WriteDeltaRuns(std::move(shards)));
  if (error && !term_.IsStopped()) spdlog::warn("cannot pack old deltas yet: {}", error->what());
  may_have_due_runs_ |= !error;
}

void CompactionScheduler::RecordRound(double garbage_bytes) {
  may_have_due_runs_ = true;
  const double shard_count = state_.topology->GetShardCount();
  const double shard_bytes = EstimateLiveBytes() / shard_count;
  const double max_age =
      std::max<double>(term_.GetTuning().max_checkpoint_age, shard_bytes / kDeltaOverheadBytes);
  checkpoint_credit_ +=
      std::max(garbage_bytes / (shard_bytes + kCheckpointOverheadBytes), shard_count / max_age);
  checkpoint_credit_ = space_.IsCompactionDue() ? shard_count : std::min(checkpoint_credit_, shard_count);
}

std::vector<uint32_t> CompactionScheduler::ChooseCheckpoints() const {
  if (checkpoint_credit_ < 1) return {};
  // The shards that keep the oldest deltas alive go first.
  std::vector<std::pair<DeltaPosition, uint32_t>> candidates;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const uint64_t covered_round = history.GetCoveredRound(state_.head.round().number());
    if (covered_round > state_.head.retained_round()) continue;
    if (const auto position = history.FindOldestDelta(state_.head.round().number()))
      candidates.emplace_back(*position, shard);
  }
  std::ranges::sort(candidates);
  std::vector<uint32_t> shards(
      std::min({candidates.size(), kMaxShardsPerBatch, static_cast<size_t>(checkpoint_credit_),
                space_.CountAllowedCheckpoints()}));
  for (size_t index = 0; index < shards.size(); ++index) shards[index] = candidates[index].second;
  return shards;
}

CompactionScheduler::CheckpointJob CompactionScheduler::ReserveCheckpoints(bool is_idle_period_next) {
  const bool are_overdue =
      std::exchange(has_deferred_checkpoints_, false) ||
      checkpoint_credit_ >= std::min<double>(kMaxShardsPerBatch, state_.topology->GetShardCount() / 2.0);
  if (!is_idle_period_next && !are_overdue) return {};
  std::vector<uint32_t> shards = ChooseCheckpoints();
  if (shards.empty()) return {};
  has_deferred_checkpoints_ = IsJobRunning();
  if (has_deferred_checkpoints_) return {};
  checkpoint_credit_ -= static_cast<double>(shards.size());
  GcHold hold = StartJob(shards.size() * EstimateLiveBytes() / state_.topology->GetShardCount());
  return {std::move(shards), std::move(hold)};
}

Task<> CompactionScheduler::StoreCheckpoints(CheckpointJob job) {
  const uint64_t round = state_.head.round().number();
  if (const std::optional<Error> error = co_await CatchError(rewriter_.StoreCheckpoints(job.shards))) {
    spdlog::warn("abandoned checkpoints of round {}: {}", round, error->what());
    CountProbe("checkpoint_abandoned");
  }
  // Delta runs go next, even if this job has deferred further checkpoints.
  has_deferred_checkpoints_ = false;
  gate_.RecordJob(nullptr, 0);
  term_.GetChangeSignal().NotifyAll();
}

// Each round leaves room for one compaction step, so a batch of that size fits beside any rounds.
std::vector<uint32_t> CompactionScheduler::PlanBatch(std::vector<uint32_t> candidates, uint64_t last_round,
                                                     double free_bytes, size_t max_count) const {
  const uint64_t base_round = state_.head.retained_round();
  const double shard_count = state_.topology->GetShardCount();
  const size_t step_count =
      std::ceil(GetCompactionStepFraction(state_.topology->GetLiveNodes().size()) * shard_count);
  return PlanCompactions(state_, std::move(candidates),
                         {.last_round = std::max(last_round, base_round),
                          .shard_bytes = EstimateCompactedShardBytes(),
                          .free_bytes = free_bytes,
                          .max_shard_count = std::min(max_count, step_count)});
}

std::vector<uint32_t> CompactionScheduler::PlanReclamation(double free_bytes) const {
  if (!space_.HasGarbage()) return {};
  const uint64_t retained_round = state_.head.retained_round();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    const ShardHistory history(state_, shard);
    const bool has_unmerged_deltas = history.FindDelta(history.GetCoveredRound(retained_round)).has_value();
    const std::optional<DeltaPosition> oldest = history.FindOldestDelta(retained_round);
    if (has_unmerged_deltas || (oldest && oldest->round <= retained_round)) shards.push_back(shard);
  }
  return PlanBatch(std::move(shards), state_.head.round().number(), free_bytes, kMaxShardsPerBatch);
}

Task<> CompactionScheduler::CompactShards(std::vector<uint32_t> shards, uint64_t last_round) {
  const GcHold hold = StartJob(shards.size() * EstimateCompactedShardBytes());
  const std::optional<Error> error =
      co_await CatchError(rewriter_.CompactShards(std::move(shards), last_round));
  co_await CommitDeletions(std::bind_front(&RetentionPolicy::TrimDeltas, &retention_));
  if (error) throw Error(*error);
}

Task<> CompactionScheduler::CommitDeletions(std::function<bool(Transaction&)> delete_rows) {
  for (bool is_complete = false; !is_complete;) {
    std::vector<BackgroundWork::Output> outputs(1);
    outputs[0].replaces_segments = true;
    outputs[0].put_row = [&](Transaction& transaction) { is_complete = delete_rows(transaction); };
    co_await work_.CommitOutputs(std::move(outputs));
  }
}

}  // namespace snapknn::coordinator
