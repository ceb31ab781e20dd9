#include "coordinator/rounds/round_driver.h"

#include "base/probe.h"
#include "coordinator/state/change_log.h"
#include "engine/shard/size_estimates.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {

Task<> RoundDriver::DriveRounds() {
  background_.RecordLoadedEpoch();
  // The round that the previous coordinator has left open may be the cause of its failure.
  if (std::exchange(is_first_epoch_, false)) rounds_.InheritFailure(recovery_.GetAbortedRoundSize());
  // On full disks, the orphans of a failed round may be what makes the next one fail.
  if (retention_.AreDisksFull() && IsGcDue()) co_await TrimMetadata();
  // Late snapshots may use as much time as they have just lost, before a replan or a new placement interrupts
  // the rounds again. Neither can then starve the other.
  const Duration catch_up_end_time = term_.GetTime() + (term_.GetTime() - last_decision_time_);
  const auto is_catching_up = [&] {
    return term_.GetTime() < catch_up_end_time && IsSnapshotDue() && !replanner_.NeedsFewerRegions() &&
           !replanner_.IsReducingRegions();
  };
  while (true) {
    if (steps_.HasEpochEnded()) throw Error(ErrorCode::kTryAgain, "a node has failed");
    last_decision_time_ = term_.GetTime();
    // A round replaces log segments by deltas, which must be as durable.
    const bool can_store = segments::CopyRule(*state_.topology).CanCommit(state_.topology->GetLiveNodes());
    if (can_store && !is_catching_up() && replanner_.IsPlanDue()) {
      phases_.SetPhase(Phase::kReplan, "a sample of the data");
      spawn_work_([this, sample = co_await replanner_.TakeSample()]() mutable {
        return replanner_.ComputePlan(std::move(sample));
      });
    }
    if (sequencer_.GetBacklog().entry_count == 0) backlog_start_time_ = term_.GetTime();
    const RoundStart round_start = ScheduleRound(can_store);
    const bool runs_round = round_start.time == Duration::min();
    const Duration round_start_time = term_.GetTime();
    if (runs_round) co_await RunRound();
    const bool trims = runs_round || IsTrimDue();
    if (trims) co_await TrimMetadata();
    if (!(can_store && is_catching_up()) && recovery_.IsPlacementOutdated() && !steps_.HasEpochEnded()) {
      last_decision_time_ = term_.GetTime();
      co_return;
    }
    // No round can run beside a page. At least one page runs between two rounds, so that a move ends.
    PartitionMover& mover = recovery_.GetPartitionMover();
    const bool moves_page = mover.HasWork() && !(can_store && is_catching_up());
    if (moves_page) co_await mover.RunStep(term_.GetTime() - round_start_time);
    if (trims || moves_page) continue;
    phases_.SetPhase(round_start.phase, round_start.wait_reason);
    co_await term_.GetChangeSignal().Wait(std::min<Duration>(round_start.time - term_.GetTime(), 1s));
  }
}

RoundDriver::RoundStart RoundDriver::ScheduleRound(bool can_store) {
  const Duration now = term_.GetTime();
  change_record_budget_.ObserveRecords(now);
  if (!can_store &&
      (sequencer_.GetBacklog().entry_count > 0 || sequencer_.GetPacer().GetRoundTime() != Duration::max())) {
    return {Duration::max(), Phase::kRecover,
            segments::CopyRule(*state_.topology).DescribeCommitRequirement() + ", to store the next round"};
  }
  if (!term_.IsPendingCutoffStored())
    return {Duration::max(), Phase::kRecover,
            "a node with a writable disk, to store the revision of the cutoff"};
  if (const ChangeRecordBudget::Delay delay = change_record_budget_.GetSnapshotDelay();
      state_.FindPendingSnapshot() != nullptr && now < delay.end_time) {
    return {delay.end_time, Phase::kIdle, std::string(delay.wait_reason)};
  }
  const bool awaits_plan = replanner_.IsReducingRegions() ||
                           (replanner_.IsBusy() && replanner_.NeedsInitialPlan(state_.head.totals()));
  const Duration time = awaits_plan ? Duration::max() : GetRoundDueTime();
  if (time > term_.GetTime())
    return replanner_.IsBusy() ? RoundStart{time, Phase::kReplan, "the planner"} : RoundStart{time};
  // A pass of compactions would end the exports, although the trim may free enough.
  if (is_trim_running_ && !space_gate_.HasRoom())
    return {Duration::max(), Phase::kRebuild, "the deletion of obsolete segments before the next round"};
  if (can_store && !space_gate_.TryAdmitRound())
    return {Duration::max(), Phase::kRebuild, "compactions to free disk space for the next round"};
  return {Duration::min()};
}

// The first snapshot cannot be published before the initial plan is in effect.
bool RoundDriver::IsSnapshotDue() const {
  return (state_.FindPendingSnapshot() != nullptr || schedule_.GetNextDueTime() <= term_.GetTime()) &&
         !replanner_.NeedsInitialPlan(state_.head.totals());
}

Duration RoundDriver::GetRoundDueTime() const {
  constexpr Duration kDrainDelay = 1s;
  const double backlog_share =
      std::max(sequencer_.GetBacklogUtilization(), capacity_.GetGroupUtilization(sequencer_.GetBacklog()));
  if (state_.FindPendingSnapshot() != nullptr || backlog_share >= 0.25) return term_.GetTime();
  const Duration paced_time = sequencer_.GetPacer().GetRoundTime();
  if (sequencer_.GetBacklog().entry_count == 0) return paced_time;
  // A user can be erased only after a round has processed its deletion.
  const Duration deadline = backlog_start_time_ + GetGcInterval();
  const bool has_cutoff = schedule_.GetNextDueTime() != Duration::max();
  return std::min(deadline, has_cutoff ? paced_time : sequencer_.GetLastWriteTime() + kDrainDelay);
}

Task<> RoundDriver::RunRound() {
  const Duration start_time = term_.GetTime();
  backlog_start_time_ = start_time;
  const uint64_t previous_snapshot = state_.head.published_snapshot();
  const double previous_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head);
  sequencer_.GetPacer().BeginRound();
  const RoundRunner::Outcome round = co_await rounds_.RunRound(space_gate_.GetSearchLimit());
  recovery_.RecordSuccessfulRound();
  change_record_budget_.RecordRound(start_time, sequencer_.GetBacklog());
  const double added_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) - previous_bytes;
  compactions_.RecordRound(static_cast<double>(round.delta_bytes) - added_bytes);

  // The longest idle period follows a publication, so a checkpoint that starts there delays no cutoff.
  const bool is_idle_period_next =
      state_.FindPendingSnapshot() == nullptr &&
      (state_.head.published_snapshot() > previous_snapshot || schedule_.GetNextDueTime() == Duration::max());
  co_await ApplyCommit(compactions_.ReserveCheckpoints(is_idle_period_next));
  round_sample_ = round.sample;
  round_sample_->duration = term_.GetTime() - start_time;
}

Task<> RoundDriver::ApplyCommit(CompactionScheduler::CheckpointJob checkpoints) {
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const rpc::NodeId node : state_.topology->GetLiveNodes()) requests[node].mutable_commit();
  for (const uint32_t shard : checkpoints.shards)
    requests[state_.topology->GetPrimary(shard)].mutable_commit()->add_checkpoint_shards(shard);
  phases_.SetWaitingFor("the nodes to apply the commit");
  co_await steps_.RunStep(std::move(requests));
  if (!checkpoints.shards.empty())
    spawn_work_([this, checkpoints] { return compactions_.StoreCheckpoints(checkpoints); });
}

Duration RoundDriver::GetGcInterval() const {
  return std::min<Duration>(term_.GetTuning().collection_interval,
                            std::max<Duration>(term_.GetConfig().erase_timeout / 8, 1s));
}

// An orphan is deleted after two generations, and it may hold the data of a deleted user, or take the last
// free space.
bool RoundDriver::IsGcDue() const {
  Duration interval = GetGcInterval();
  if (retention_.AreDisksFull() || space_gate_.IsRoundWaiting())
    interval = std::min<Duration>(interval, term_.GetConfig().failure_timeout);
  // Terms may be shorter than any delay. A wrong clock costs at most one early advance in each.
  const Duration stored_age = (term_.GetRuntime().GetUnixTimeMs() - state_.head.gc_time_ms()) * 1ms;
  return std::max(term_.GetTime() - last_gc_time_, stored_age) >= interval &&
         term_.GetGcHolds().CanAdvanceGeneration(state_.head.gc_generation());
}

// Only a trim advances the retained round after a pin has ended. It must not wait for a batch of compactions,
// because each of those rewrites every snapshot since that round.
bool RoundDriver::IsTrimDue() const {
  return IsGcDue() || term_.GetTime() - last_trim_time_ >= GetGcInterval();
}

// Two changes must lie between the rounds. Two advances of the GC generation would close that of a round's
// deltas, and a prepared round may use the ID tables of a change record that expires before its commit.
Task<> RoundDriver::TrimMetadata() {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    if (round_sample_)
      cost_estimator_.RecordRound(*std::exchange(round_sample_, std::nullopt), transaction.head);
    ChangeLog(state_).TrimChanges(transaction);
    is_trim_complete_ = retention_.TrimDeltas(transaction);
    if (!IsGcDue()) return;
    transaction.head.set_gc_generation(transaction.head.gc_generation() + 1);
    transaction.head.set_gc_time_ms(term_.GetRuntime().GetUnixTimeMs());
    last_gc_time_ = term_.GetTime();
  });
  last_trim_time_ = term_.GetTime();
  if (!is_trim_complete_ && !std::exchange(is_trim_running_, true))
    spawn_work_([this] { return FinishTrim(); });
}

// After a failure, the next call of TrimMetadata continues.
Task<> RoundDriver::FinishTrim() {
  CountProbe("trim_beside_rounds");
  while (!is_trim_complete_) {
    std::vector<BackgroundWork::Output> outputs(1);
    outputs[0].replaces_segments = true;
    outputs[0].put_row = [this](Transaction& transaction) {
      is_trim_complete_ = retention_.TrimDeltas(transaction);
    };
    if (co_await CatchError(background_.CommitOutputs(std::move(outputs)))) break;
  }
  is_trim_running_ = false;
  term_.GetChangeSignal().NotifyAll();
}

}  // namespace snapknn::coordinator
