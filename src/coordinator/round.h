// Runs rounds: each one consumes a range of the log, and may publish a snapshot.
#pragma once

#include "coordinator/replanner.h"
#include "coordinator/sequencer.h"
#include "coordinator/snapshot_schedule.h"

namespace snapknn::coordinator {

// Returns whether the users or the items have doubled since the published snapshot. Searches then wait for
// the cutoff, and rounds wait for a plan that fits the new data.
bool IsBulkLoad(const ClusterState& state, const pb::SnapshotRecord& levels);

class RoundRunner {
 public:
  RoundRunner(CoordinatorContext& context, const Membership& membership, StepCaller& steps,
              Sequencer& sequencer, SnapshotSchedule& schedule, Replanner& replanner)
      : context_(context),
        membership_(membership),
        steps_(steps),
        sequencer_(sequencer),
        schedule_(schedule),
        replanner_(replanner) {}

  // Returns once the round is committed, with the size of its deltas. After an Error the epoch must end.
  Task<uint64_t> RunRound();

 private:
  struct Round {
    std::vector<pb::LogEntry> entries;
    uint64_t last_position = 0;
    std::optional<int64_t> cutoff_time_ms;  // Set if the round reaches the pending cutoff.
    pb::Counters counters;
    bool publishes = false;
    pb::RoundRecord record;
    std::vector<pb::StoredSegment> segments;
  };

  Round ChooseRange() const;
  Task<StepResult> RunStep(Round& round, std::string phase, pb::StepRequest request,
                           std::optional<std::vector<rpc::NodeId>> nodes = std::nullopt);
  Task<> ScatterLog(Round& round);
  Task<> ApplyChanges(Round& round);
  Task<> SearchUsers(Round& round, StepResult merge);
  Task<> PrepareRound(Round& round);
  Task<> CommitRound(Round& round);
  bool AreCandidatesHot(const pb::Counters& counters);
  bool ShouldRejoin(const pb::SnapshotRecord& old_levels, uint64_t new_item_count) const;
  uint32_t GetSearchLimit(const Round& round) const;

  CoordinatorContext& context_;
  const Membership& membership_;
  StepCaller& steps_;
  Sequencer& sequencer_;
  SnapshotSchedule& schedule_;
  Replanner& replanner_;
  double recent_hot_candidate_count_ = 0;  // Recent hot candidates, decaying with each snapshot.
};

}  // namespace snapknn::coordinator
