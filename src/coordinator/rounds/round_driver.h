// Decides when rounds, replans, checkpoints, delta runs, erasure and trims run within an epoch.
#pragma once

#include "coordinator/capacity/change_record_budget.h"
#include "coordinator/rounds/epoch_starter.h"
#include "coordinator/rounds/round.h"
#include "coordinator/segments/delta_packer.h"
#include "coordinator/segments/erasure_scheduler.h"
#include "coordinator/segments/retention_policy.h"
#include "coordinator/segments/space_reclaimer.h"

namespace snapknn::coordinator {

class RoundDriver {
 public:
  // Runs `work` in the background, and keeps the coordinator alive until it returns.
  using WorkSpawner = std::function<void(std::function<Task<>()> work)>;

  RoundDriver(Term& term, const ClusterState& state, PhaseTracker& phases, StepCaller& steps,
              Sequencer& sequencer, const SnapshotSchedule& schedule, const Capacity& capacity,
              RetentionPolicy& retention, BackgroundWork& background, Checkpointer& checkpointer,
              DeltaPacker& packer, ErasureScheduler& erasure, SpaceReclaimer& reclaimer, Replanner& replanner,
              EpochStarter& recovery, RoundRunner& rounds, WorkSpawner spawn_work)
      : term_(term),
        state_(state),
        phases_(phases),
        steps_(steps),
        sequencer_(sequencer),
        schedule_(schedule),
        capacity_(capacity),
        retention_(retention),
        background_(background),
        checkpointer_(checkpointer),
        packer_(packer),
        erasure_(erasure),
        reclaimer_(reclaimer),
        replanner_(replanner),
        recovery_(recovery),
        rounds_(rounds),
        spawn_work_(std::move(spawn_work)) {}

  // Returns when a new placement is due, and throws when the epoch has failed.
  Task<> DriveRounds();

 private:
  bool IsSnapshotDue() const;
  // Returns when the next round should start, or Duration::max() if there is nothing to do.
  Duration GetNextRoundTime() const;
  Task<> RunRound();
  // Tells the nodes of the commit, and has the primaries of `checkpoint_shards` take checkpoints.
  Task<> ApplyCommit(std::vector<uint32_t> checkpoint_shards);
  Duration GetGcInterval() const;
  bool IsGcGenerationExpired() const;
  bool IsGcDue() const;
  bool IsTrimDue() const;
  void StartDeltaRuns();
  Task<> TrimMetadata();

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  StepCaller& steps_;
  Sequencer& sequencer_;
  const SnapshotSchedule& schedule_;
  const Capacity& capacity_;
  RetentionPolicy& retention_;
  BackgroundWork& background_;
  Checkpointer& checkpointer_;
  DeltaPacker& packer_;
  ErasureScheduler& erasure_;
  SpaceReclaimer& reclaimer_;
  Replanner& replanner_;
  EpochStarter& recovery_;
  RoundRunner& rounds_;
  const WorkSpawner spawn_work_;
  Duration backlog_start_time_{};  // When the last round started, or the backlog was last seen empty.
  // When DriveRounds last chose what to do next. The election that precedes a term takes about a failure
  // timeout.
  Duration last_decision_time_ = term_.GetTime() - term_.GetConfig().failure_timeout;
  // A term's first collection is due after at most one failure timeout. Otherwise a series of terms that are
  // shorter than the collection interval would keep expired pins and orphans, and thus deleted users.
  Duration last_gc_time_ =
      term_.GetTime() - std::max<Duration>(GetGcInterval() - term_.GetConfig().failure_timeout, 0s);
  Duration last_trim_time_ = last_gc_time_;
  uint64_t trimmed_compaction_count_ = 0;  // Checkpointer::GetCompactionCount at the last TrimMetadata.
  Duration next_snapshot_time_{};          // Until then, no round starts for a pending snapshot.
  ChangeRecordBudget change_record_budget_{state_, term_.GetTuning().change_record_memory_bytes};
  CostEstimator cost_estimator_;
  std::optional<RoundSample> round_sample_;  // Of the last round, until TrimMetadata stores it.
};

}  // namespace snapknn::coordinator
