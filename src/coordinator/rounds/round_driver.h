// Decides when rounds, replans and trims run within an epoch.
#pragma once

#include "coordinator/capacity/change_record_budget.h"
#include "coordinator/rounds/epoch_starter.h"
#include "coordinator/rounds/round.h"
#include "coordinator/segments/compaction_scheduler.h"

namespace snapknn::coordinator {

class RoundDriver {
 public:
  // Runs `work` in the background, and keeps the coordinator alive until it returns.
  using WorkSpawner = std::function<void(std::function<Task<>()> work)>;

  RoundDriver(Term& term, const ClusterState& state, PhaseTracker& phases, StepCaller& steps,
              Sequencer& sequencer, const SnapshotSchedule& schedule, const Capacity& capacity,
              RetentionPolicy& retention, BackgroundWork& background, RoundSpaceGate& space_gate,
              CompactionScheduler& compactions, Replanner& replanner, EpochStarter& recovery,
              RoundRunner& rounds, WorkSpawner spawn_work)
      : term_(term),
        state_(state),
        phases_(phases),
        steps_(steps),
        sequencer_(sequencer),
        schedule_(schedule),
        capacity_(capacity),
        retention_(retention),
        background_(background),
        space_gate_(space_gate),
        compactions_(compactions),
        replanner_(replanner),
        recovery_(recovery),
        rounds_(rounds),
        spawn_work_(std::move(spawn_work)) {}

  // Returns when a new placement is due, and throws when the epoch has failed.
  Task<> DriveRounds();

 private:
  struct RoundStart {
    Duration time;  // Duration::min() for now, and Duration::max() if only an event can start the round.
    // The status shows these two until then.
    Phase phase = Phase::kIdle;
    std::string wait_reason = {};
  };

  bool IsSnapshotDue() const;
  // Returns when the cutoffs and the backlog need a round, or Duration::max() if there is nothing to do.
  Duration GetRoundDueTime() const;
  // Returns when the next round starts, and why not earlier. If that is now, the caller must start it.
  RoundStart ScheduleRound(bool can_store);
  Task<> RunRound();
  // Tells the nodes of the commit, and has the primaries of `checkpoints` take checkpoints.
  Task<> ApplyCommit(CompactionScheduler::CheckpointJob checkpoints);
  Duration GetGcInterval() const;
  bool IsGcDue() const;
  bool IsTrimDue() const;
  // Commits one transaction. If obsolete deltas or checkpoints remain, FinishTrim deletes them beside the
  // next rounds.
  Task<> TrimMetadata();
  Task<> FinishTrim();

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  StepCaller& steps_;
  Sequencer& sequencer_;
  const SnapshotSchedule& schedule_;
  const Capacity& capacity_;
  RetentionPolicy& retention_;
  BackgroundWork& background_;
  RoundSpaceGate& space_gate_;
  CompactionScheduler& compactions_;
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
  bool is_first_epoch_ = true;
  bool is_trim_complete_ = true;  // The last trim transaction left no obsolete delta or checkpoint.
  bool is_trim_running_ = false;  // FinishTrim has not returned.
  ChangeRecordBudget change_record_budget_{state_, capacity_, term_.GetTuning().change_record_memory_bytes};
  CostEstimator cost_estimator_;
  std::optional<RoundSample> round_sample_;  // Of the last round, until TrimMetadata stores it.
};

}  // namespace snapknn::coordinator
