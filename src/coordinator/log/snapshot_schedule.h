// Takes cutoffs, on schedule and on request, and answers questions about snapshot records.
#pragma once

#include "coordinator/membership/membership.h"
#include "protocol/time_limits.h"

namespace snapknn::coordinator {

class SnapshotSchedule {
 public:
  SnapshotSchedule(Term& term, const ClusterState& state, const Membership& membership)
      : term_(term), state_(state), membership_(membership), schedule_changed_(term.GetRuntime()) {}

  // Takes a cutoff every snapshot interval until the term ends.
  Task<> RunSchedule();
  // Returns the time at which the next scheduled cutoff is due, or Duration::max() without a schedule and
  // during an initial load.
  Duration GetNextDueTime() const;
  // Handles a write with INITIALLOAD. If the published snapshot lacks a kind of row that the write has, the
  // schedule pauses for a few seconds.
  void ExtendInitialLoad(bool has_items, bool has_users);

  // Stores a new interval, which then overrides config.snapshot_interval.
  // Call this for an accepted expire time. One that has passed may belong to a replay that has yet to start.
  void RecordExpireTime(Transaction& transaction, int64_t expire_time_ms) const;
  // Refuses a request that one with a later `request_time` has overtaken.
  Task<> SetInterval(uint64_t interval_ms, Duration request_time);

  // Commits a cutoff and returns its record, without the counts.
  Task<pb::SnapshotRecord> TakeCutoff(pb::SnapshotRequest request);
  // Throws Error(kInvalid) if `cutoff_time_ms` is too far ahead of the nodes' clocks.
  void ValidateCutoffTime(int64_t cutoff_time_ms) const;

  // Waits up to request.timeout_ms() for the snapshot, then throws Error(kTryAgain).
  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request);

  // Adds the publication of the pending snapshot, whose counts are transaction.head.totals().
  void PublishSnapshot(Transaction& transaction, PhaseTracker& phases);
  void NotifyWaiters() { schedule_changed_.NotifyAll(); }

 private:
  struct CutoffTime {
    TimeSource source = kUnixTime;
    std::optional<int64_t> explicit_time_ms;  // If it is unset, the clocks give the time.
  };

  Duration GetInterval() const { return state_.GetSnapshotInterval(term_.GetConfig()); }
  CutoffTime ChooseCutoffTime(const pb::SnapshotRequest& request) const;
  // Returns the time at which the snapshot of `record` starts the windows of its new items. Throws
  // Error(kTryAgain) if the cluster has a window and too few clocks have reported.
  int64_t ChooseWindowStartMs(const pb::SnapshotRecord& record) const;
  pb::SnapshotRecord AddCutoff(Transaction& transaction, const CutoffTime& time, Duration due_time);

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  Signal schedule_changed_;  // Notified after a publication, a change of the interval, or a stop.
  Duration interval_request_time_ = term_.GetTime();
  Duration next_due_time_ = Duration::max();
  Duration load_end_time_ = Duration::min();
};

}  // namespace snapknn::coordinator
