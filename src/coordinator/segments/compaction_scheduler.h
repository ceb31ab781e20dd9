// Decides which shards' histories are rewritten next (journal/design/compaction-scheduler.md). One job runs
// at a time, so each can plan with all free disk space. By priority, a job is a batch of:
//
// 1. Compactions for a round that lacks disk space.
// 2. Compactions that an erasure pass needs by now.
// 3. Compactions beside the rounds, before a round lacks disk space.
// 4. Delta runs, or checkpoints from the primaries' memory. Those can start only at the commit of a round.
#pragma once

#include "coordinator/membership/membership.h"
#include "coordinator/segments/erasure_pass.h"
#include "coordinator/segments/history_rewriter.h"
#include "coordinator/segments/retention_policy.h"
#include "coordinator/segments/round_space_gate.h"

namespace snapknn::coordinator {

class CompactionScheduler {
 public:
  // No other job starts while one with shards exists.
  struct CheckpointJob {
    std::vector<uint32_t> shards;
    GcHold hold;
  };

  CompactionScheduler(Term& term, const ClusterState& state, const Membership& membership,
                      const Capacity& capacity, RetentionPolicy& retention, RoundSpaceGate& gate,
                      rpc::Rpc& rpc, const StepCaller& steps, BackgroundWork& work)
      : term_(term),
        state_(state),
        membership_(membership),
        model_(capacity.GetModel()),
        space_(capacity.GetSegmentSpace()),
        retention_(retention),
        gate_(gate),
        work_(work),
        rewriter_(term, state, rpc, steps, work) {}

  // Runs all jobs other than checkpoints, and returns when the term stops.
  Task<> RunJobs();

  // Records a round whose deltas made `garbage_bytes` of older data obsolete. Checkpoints then become due
  // that cost about as many bytes.
  void RecordRound(double garbage_bytes);
  // Returns the shards whose checkpoints the primaries must take at the commit of the current round. Unless
  // an idle period follows, checkpoints wait until they are overdue.
  CheckpointJob ReserveCheckpoints(bool is_idle_period_next);
  // Call this before the next round.
  Task<> StoreCheckpoints(CheckpointJob job);

  // Adds a problem to `status` if the data of a deleted user may have outlived the timeout.
  void DescribeErasureDelay(pb::ClusterStatus& status) const;

 private:
  [[nodiscard]] GcHold StartJob(double planned_bytes);
  bool IsJobRunning() const { return gate_.IsJobRunning(); }
  // Returns false if no job can start.
  Task<bool> RunNextJob();

  bool HasOldPins() const;
  Task<> RevokeOldPins();
  Task<> RunPassForRound();
  Task<> ReclaimSpaceForRound();
  Task<> ContinueErasure();
  double EstimateLiveBytes() const;
  double EstimateCompactedShardBytes() const;
  bool IsEarlyCompactionDue() const;
  Task<> CompactEarly();
  Task<> PackDeltas();

  ErasurePass GetErasurePass() const;
  std::vector<uint32_t> ChooseCheckpoints() const;
  // Returns at most `max_count` of `candidates` whose compaction comes next, if `free_bytes` of one copy
  // suffice.
  std::vector<uint32_t> PlanBatch(std::vector<uint32_t> candidates, uint64_t last_round, double free_bytes,
                                  size_t max_count) const;
  // The same for all shards whose compaction up to the newest round may free space.
  std::vector<uint32_t> PlanReclamation(double free_bytes) const;
  // Also deletes the rows that the compactions have replaced.
  Task<> CompactShards(std::vector<uint32_t> shards, uint64_t last_round);
  // Repeats `delete_rows` in new transactions until it returns true.
  Task<> CommitDeletions(std::function<bool(Transaction&)> delete_rows);

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  const CapacityModel& model_;
  const SegmentSpace& space_;
  RetentionPolicy& retention_;
  RoundSpaceGate& gate_;
  BackgroundWork& work_;
  HistoryRewriter rewriter_;

  double checkpoint_credit_ = 0;  // In shards.
  // Another job ran at the last commit. No delta run starts before the next one, or checkpoints could starve.
  bool has_deferred_checkpoints_ = false;
  // A run becomes due only in a round. After a failure, the next attempt also waits for one.
  bool may_have_due_runs_ = false;
  Duration next_erasure_time_{};
  Duration next_early_compaction_time_{};
  std::string last_erasure_error_;  // Empty if the last attempt succeeded.
};

}  // namespace snapknn::coordinator
