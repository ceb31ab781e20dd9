#include "coordinator/rounds/round_driver.h"

#include "coordinator/state/change_log.h"
#include "engine/shard/size_estimates.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {

Task<> RoundDriver::DriveRounds() {
  background_.RecordLoadedEpoch();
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
    const bool awaits_plan = replanner_.IsReducingRegions() ||
                             (replanner_.IsBusy() && replanner_.NeedsInitialPlan(state_.head.totals()));
    const bool awaits_nodes = !can_store && (sequencer_.GetBacklog().entry_count > 0 ||
                                             sequencer_.GetPacer().GetRoundTime() != Duration::max());
    if (sequencer_.GetBacklog().entry_count == 0) backlog_start_time_ = term_.GetTime();
    const bool awaits_disk = !term_.IsPendingCutoffStored();
    const bool is_paced = state_.FindPendingSnapshot() != nullptr && term_.GetTime() < next_snapshot_time_;
    Duration round_time = awaits_plan || awaits_disk || awaits_nodes || reclaimer_.IsRunning()
                              ? Duration::max()
                              : GetNextRoundTime();
    if (is_paced) round_time = std::max(round_time, next_snapshot_time_);
    change_record_budget_.ObserveRecords(term_.GetTime());
    const Duration record_time = change_record_budget_.GetNextSnapshotTime();
    const bool awaits_memory = state_.FindPendingSnapshot() != nullptr && term_.GetTime() < record_time;
    if (awaits_memory) round_time = std::max(round_time, record_time);
    if (can_store && round_time <= term_.GetTime() && reclaimer_.TryStartPass()) {
      spawn_work_([this] { return reclaimer_.RunPass(); });
      round_time = Duration::max();
    }
    const bool runs_round = round_time <= term_.GetTime();
    if (runs_round) co_await RunRound();
    const bool trims = runs_round || IsTrimDue();
    if (trims) co_await TrimMetadata();
    if (can_store) StartDeltaRuns();
    if (!(can_store && is_catching_up()) && recovery_.IsPlacementOutdated() && !steps_.HasEpochEnded()) {
      last_decision_time_ = term_.GetTime();
      co_return;
    }
    // A compaction holds back the GC generation like a checkpoint, so it follows the trim.
    const Duration erasure_time = can_store && !checkpointer_.IsStoring() && !reclaimer_.IsRunning()
                                      ? erasure_.GetNextCheckTime()
                                      : Duration::max();
    if (erasure_time <= term_.GetTime()) spawn_work_([this] { return erasure_.ContinuePass(); });
    // Pages delay the next round, and at least one page runs between two rounds.
    PartitionMover& mover = recovery_.GetPartitionMover();
    const bool moves_page = mover.HasWork() && !(can_store && is_catching_up());
    if (moves_page) co_await mover.RunStep();
    if (trims || moves_page) continue;
    if (awaits_nodes) {
      phases_.SetPhase(Phase::kRecover, segments::CopyRule(*state_.topology).DescribeCommitRequirement() +
                                            ", to store the next round");
    } else if (awaits_disk) {
      phases_.SetPhase(Phase::kRecover, "a node with a writable disk, to store the revision of the cutoff");
    } else if (reclaimer_.IsRunning()) {
      phases_.SetPhase(Phase::kRebuild, "compactions to free disk space for the next round");
    } else if (is_paced) {
      phases_.SetPhase(
          Phase::kIdle,
          "disk space for the records of KNN.CHANGES: take fewer snapshots, or raise --disk-limit");
    } else if (awaits_memory) {
      phases_.SetPhase(
          Phase::kIdle,
          "memory for the records of KNN.CHANGES: take fewer snapshots, or raise --memory-limit");
    } else if (replanner_.IsBusy()) {
      phases_.SetPhase(Phase::kReplan, "the planner");
    } else {
      phases_.SetPhase(Phase::kIdle);
    }
    co_await term_.GetChangeSignal().Wait(
        std::min<Duration>(std::min(round_time, erasure_time) - term_.GetTime(), 1s));
  }
}

// The first snapshot cannot be published before the initial plan is in effect.
bool RoundDriver::IsSnapshotDue() const {
  return (state_.FindPendingSnapshot() != nullptr || schedule_.GetNextDueTime() <= term_.GetTime()) &&
         !replanner_.NeedsInitialPlan(state_.head.totals());
}

Duration RoundDriver::GetNextRoundTime() const {
  constexpr Duration kDrainDelay = 1s;
  const double backlog_share = std::max(sequencer_.GetBacklogUtilization(),
                                        capacity_.GetGroupUtilization(sequencer_.GetBacklog().item_count));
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
  const double previous_change_bytes = capacity_.GetChangeRecordBytes();
  sequencer_.GetPacer().BeginRound();
  const RoundRunner::Outcome round = co_await rounds_.RunRound(reclaimer_.GetSearchLimit());
  recovery_.RecordSuccessfulRound();
  next_snapshot_time_ =
      start_time + capacity_.ComputeSnapshotDelay(capacity_.GetChangeRecordBytes() - previous_change_bytes,
                                                  sequencer_.GetBacklog());
  const double added_bytes = engine::EstimateCheckpointBytes(term_.GetConfig(), state_.head) - previous_bytes;
  packer_.RecordRound();
  checkpointer_.RecordRound(static_cast<double>(round.delta_bytes) - added_bytes);
  // A running checkpoint holds back the GC generation, so the generation advances first.
  if (IsGcDue()) co_await TrimMetadata();

  // The longest idle period follows a publication, so a checkpoint that starts there delays no cutoff.
  const bool is_idle_period_next =
      state_.FindPendingSnapshot() == nullptr &&
      (state_.head.published_snapshot() > previous_snapshot || schedule_.GetNextDueTime() == Duration::max());
  co_await ApplyCommit(is_idle_period_next || checkpointer_.AreCheckpointsOverdue()
                           ? checkpointer_.ChooseCheckpoints()
                           : std::vector<uint32_t>());
  round_sample_ = round.sample;
  round_sample_->duration = term_.GetTime() - start_time;
}

Task<> RoundDriver::ApplyCommit(std::vector<uint32_t> checkpoint_shards) {
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const rpc::NodeId node : state_.topology->GetLiveNodes()) requests[node].mutable_commit();
  for (const uint32_t shard : checkpoint_shards)
    requests[state_.topology->GetPrimary(shard)].mutable_commit()->add_checkpoint_shards(shard);
  phases_.SetWaitingFor("the nodes to apply the commit");
  co_await steps_.RunStep(std::move(requests));
  if (!checkpoint_shards.empty())
    spawn_work_([this, checkpoint_shards] { return checkpointer_.StoreCheckpoints(checkpoint_shards); });
}

Duration RoundDriver::GetGcInterval() const {
  return std::min<Duration>(term_.GetTuning().collection_interval,
                            std::max<Duration>(term_.GetConfig().erase_timeout / 8, 1s));
}

// An orphan is deleted after two generations, and it may hold the data of a deleted user, or take the last
// free space.
bool RoundDriver::IsGcGenerationExpired() const {
  Duration interval = GetGcInterval();
  if (retention_.AreDisksFull() || reclaimer_.IsRunning())
    interval = std::min<Duration>(interval, term_.GetConfig().failure_timeout);
  return term_.GetTime() - last_gc_time_ >= interval;
}

// The GC generation advances only while nothing writes segments, so that no slow writer loses them.
bool RoundDriver::IsGcDue() const {
  return IsGcGenerationExpired() && !checkpointer_.IsStoring() && !packer_.IsPacking() &&
         term_.GetGcHolds().CanAdvanceGeneration(state_.head.gc_generation());
}

// Only a trim advances the retained round after a pin has ended. It must not wait for a batch of compactions,
// because each of those rewrites every snapshot since that round.
bool RoundDriver::IsTrimDue() const {
  return IsGcDue() || trimmed_compaction_count_ < checkpointer_.GetCompactionCount() ||
         term_.GetTime() - last_trim_time_ >= GetGcInterval();
}

// Runs and checkpoints may overlap. Without the first test, they could hold back the GC generation forever.
void RoundDriver::StartDeltaRuns() {
  if (IsGcGenerationExpired() || reclaimer_.IsRunning()) return;
  if (std::vector<uint32_t> shards = packer_.ChooseShards(); !shards.empty())
    spawn_work_([this, shards = std::move(shards)] { return packer_.WriteRuns(shards); });
}

Task<> RoundDriver::TrimMetadata() {
  trimmed_compaction_count_ = checkpointer_.GetCompactionCount();
  for (bool is_complete = false; !is_complete;) {
    co_await term_.CommitTransaction([&](Transaction& transaction) {
      if (round_sample_)
        cost_estimator_.RecordRound(*std::exchange(round_sample_, std::nullopt), transaction.head);
      is_complete = retention_.TrimDeltas(transaction);
      ChangeLog(state_).TrimChanges(transaction);
      if (!IsGcDue()) return;
      transaction.head.set_gc_generation(transaction.head.gc_generation() + 1);
      last_gc_time_ = term_.GetTime();
    });
  }
  last_trim_time_ = term_.GetTime();
}

}  // namespace snapknn::coordinator
