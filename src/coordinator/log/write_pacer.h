// Decides when writes are admitted and when rounds start, so that every snapshot is on time in few rounds.
//
// The pacer converts rows to seconds of round time with the cost model. Work may accumulate as long as it can
// safely finish before the next cutoff, and then a round starts. Writes are admitted up to the same limit,
// which is never below a few seconds. Item writes and user writes wait in separate queues, and each kind has
// a reserved share. Removals never wait (journal/design/pacing.md).
//
// A viral burst costs time per affected user and round, not per item. So a bounded number of near-identical
// items are exempt from the budget, and share one round (journal/design/burst-pacing.md).
#pragma once

#include <array>
#include <functional>
#include <list>

#include "coordinator/models/cost_model.h"
#include "coordinator/state/backlog.h"
#include "coordinator/state/cluster_state.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class WritePacer {
 public:
  // `get_cutoff_time` returns when the next scheduled cutoff is due. While it returns Duration::max(),
  // nothing is paced. `changed` must be notified when `state` or `backlog` changes, when `stop` is requested,
  // and several times per second.
  WritePacer(Runtime& runtime, const ClusterConfig& config, const ClusterState& state, const Backlog& backlog,
             std::function<Duration()> get_cutoff_time, Signal& changed, std::stop_token stop)
      : runtime_(runtime),
        config_(config),
        state_(state),
        backlog_(backlog),
        get_cutoff_time_(std::move(get_cutoff_time)),
        changed_(changed),
        stop_(std::move(stop)) {}

  // Waits until `rows` fit into the budget, and reserves their share. Throws Error(kBusy) after
  // kMaxAdmissionWait.
  Task<> AdmitWrites(pb::RowCounts rows);
  // Ends the reservation of rows that the sequencer has committed or refused.
  void ReleaseRows(const pb::RowCounts& rows);

  // Returns the rows that one node may write without calling AdmitWrites.
  pb::RowCounts GetAllowance() const;
  // Returns the rows that one request should hold at most, or zeros if writes are not paced.
  pb::RowCounts GetRequestLimit() const;

  // Must be called after each change of the backlog.
  void RecordBacklogChange();
  // Returns when a round should start ahead of the cutoff, or Duration::max() if none is useful.
  Duration GetRoundTime() const;
  // Starts to count the time that passes as finished work, until the next round is committed.
  void BeginRound();

 private:
  enum Kind : uint8_t { kItems, kUsers };
  using Work = std::array<double, 2>;  // Seconds, by Kind.

  bool IsActive() const { return get_cutoff_time_() != Duration::max(); }
  bool HasWaiters() const { return !queues_[kItems].empty() || !queues_[kUsers].empty(); }
  RoundCosts GetCosts() const { return EstimateRoundCosts(state_.head); }
  double GetSecondsToCutoff() const;
  double GetIntervalSeconds() const;
  double GetSecondsSinceRoundStart() const;
  // Returns the seconds of work that a round which starts now would safely finish before the cutoff.
  double GetDeferrableSeconds() const;
  // Returns the seconds of work that may be unfinished now.
  double GetBudgetSeconds() const;
  Work EstimateWork(const pb::RowCounts& rows) const;
  pb::RowCounts CountRows(double seconds) const;
  pb::RowCounts GetCommittedRows() const;
  pb::RowCounts GetAdmittedRows() const;
  // Returns how many items of `rows` would be exempt from the budget.
  uint64_t CountExemptItems(const pb::RowCounts& rows) const;
  // This work omits the exempt items.
  Work GetAdmittedWork() const;
  // Returns the admitted work, less what the running round should have finished by now.
  Work GetRemainingWork() const;
  // Returns the item changes of the backlog that exceed the recent rate.
  double CountBurstChanges() const;
  double GetMinBurstGrowth() const;
  // Returns when the newest burst counts as complete, unless it grows before then.
  Duration GetBurstEndTime() const;
  // Returns the seconds of work that a round may need for the committed writes, removals included.
  double EstimateBacklogSeconds() const;
  bool CanAdmit(Kind kind, const pb::RowCounts& rows) const;

  Runtime& runtime_;
  const ClusterConfig& config_;
  const ClusterState& state_;
  const Backlog& backlog_;
  const std::function<Duration()> get_cutoff_time_;
  Signal& changed_;
  const std::stop_token stop_;
  std::array<std::list<Signal>, 2> queues_;  // By Kind. A signal is notified when it becomes the first.
  // Admitted rows that have not reached the sequencer. They expire, because their node may have failed.
  pb::RowCounts reserved_rows_;
  Duration reservation_end_{};
  double item_change_rate_ = 0;  // This is the mean per second over about the last interval.
  double removal_rate_ = 0;      // This is the same mean for the removals alone.
  // The minimum of CountBurstChanges since the last growth of a burst.
  double burst_change_count_ = 0;
  Duration burst_idle_time_{};
  Duration burst_deadline_{};
  uint64_t exempt_item_count_ = 0;  // These are admitted and unfinished.
  Duration next_exemption_time_{};
  uint64_t backlog_item_count_ = 0;  // As of the last RecordBacklogChange.
  // These describe the newest round that has begun.
  uint64_t round_number_ = 0;
  Duration round_start_time_{};
  Work round_work_{};
  uint64_t round_exempt_item_count_ = 0;
  double round_budget_seconds_ = 0;
};

}  // namespace snapknn::coordinator
