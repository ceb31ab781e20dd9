// Runs rounds: each one consumes a range of the log, and may publish a snapshot.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/log/log_range.h"
#include "coordinator/log/sequencer.h"
#include "coordinator/log/snapshot_schedule.h"
#include "coordinator/rounds/replanner.h"
#include "coordinator/rounds/round_limiter.h"
#include "coordinator/state/phase.h"

namespace snapknn::coordinator {

class RoundRunner {
 public:
  RoundRunner(Term& term, const ClusterState& state, PhaseTracker& phases, const Membership& membership,
              StepCaller& steps, Sequencer& sequencer, SnapshotSchedule& schedule, Replanner& replanner,
              segments::SegmentClient& segment_client, Capacity& capacity)
      : term_(term),
        state_(state),
        phases_(phases),
        membership_(membership),
        steps_(steps),
        sequencer_(sequencer),
        schedule_(schedule),
        replanner_(replanner),
        segment_client_(segment_client),
        capacity_(capacity) {}

  struct Outcome {
    uint64_t delta_bytes = 0;
    RoundSample sample;  // Its total duration is left to the caller, which applies the commit.
  };

  // Returns once the round is committed. After an Error the epoch must end. A node searches at most
  // `max_search_count` users. The round after a failed one is smaller.
  Task<Outcome> RunRound(uint64_t max_search_count);
  // Makes the next round smaller than one of `size` that has failed under an earlier coordinator.
  void InheritFailure(const pb::RoundSize& size) { limiter_.RecordFailure(size); }

 private:
  struct Round {
    LogProgress log;
    std::optional<int64_t> cutoff_time_ms;  // Set if the round reaches the pending cutoff.
    uint64_t max_search_count = 0;
    engine::ListBudgets budgets{};
    pb::RoundSize size;  // A dimension is set before its step, and corrected after it.
    bool has_deferred_work = false;
    pb::Counters counters;
    RoundSample sample;
    pb::ListVerification list_verification;
    bool publishes = false;
    std::vector<pb::StepReply::Deltas> deltas;
    std::vector<pb::StepReply::Deltas> changed_users;
    std::map<uint32_t, std::string> changed_user_ids;  // By shard. These are in no segment yet.
    pb::IdTableUse id_table_use;
  };

  Task<> RunSteps(Round& round);
  Task<StepResult> RunStep(Round& round, Phase phase, pb::StepRequest request,
                           std::optional<std::vector<rpc::NodeId>> nodes = std::nullopt);
  Task<StepResult> RunStep(Round& round, Phase phase, std::map<rpc::NodeId, pb::StepRequest> requests);
  Task<> ConsumeLog(Round& round);
  // Returns the first row of the last entry that the round leaves, if there is one.
  Task<std::optional<uint64_t>> ScatterLog(Round& round, const LogRange& range);
  Task<> ApplyChanges(Round& round);
  // Of the candidates that `resolved` reports, `hot_count` become hot.
  Task<> RouteChanges(Round& round, const StepResult& resolved, const pb::JoinMode& mode, uint64_t hot_count);
  Task<> SearchUsers(Round& round, StepResult merge);
  Task<> PrepareRound(Round& round);
  Task<> StoreChangedUsers(Round& round);
  Task<> CommitRound(Round& round);

  bool NeedsFullRecompute(const pb::SnapshotRecord& old_gauges, uint64_t new_item_count) const;
  // Returns how many users each node may search. That exceeds the quota as far as queries spread over
  // regions.
  uint32_t GetSearchLimit(const Round& round) const;
  // Returns how many queries each of `sender_count` nodes may send to one region in a round.
  uint32_t GetQueryQuota(uint64_t sender_count) const;

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  const Membership& membership_;
  StepCaller& steps_;
  Sequencer& sequencer_;
  SnapshotSchedule& schedule_;
  Replanner& replanner_;
  segments::SegmentClient& segment_client_;
  Capacity& capacity_;
  RoundLimiter limiter_;
  uint64_t scanned_pairs_per_search_ = 0;  // This is the mean of the last round that searched.
  double busiest_region_fraction_ = 1;     // One region got this fraction of a node's queries in that round.
};

}  // namespace snapknn::coordinator
