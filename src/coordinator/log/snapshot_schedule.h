// Takes cutoffs, on schedule and on request, and answers questions about snapshot records.
#pragma once

#include "coordinator/membership/membership.h"
#include "protocol/time_limits.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

constexpr std::string_view kPartialRestoreText =
    "no snapshot is taken until `snapknn restore` has sent all rows; if it was interrupted, resume it with "
    "its "
    "--progress-file, or recreate the cluster";

class SnapshotSchedule {
 public:
  SnapshotSchedule(Term& term, const ClusterState& state, const Membership& membership)
      : term_(term), state_(state), membership_(membership), schedule_changed_(term.GetRuntime()) {}

  // Takes a cutoff every snapshot interval until the term ends.
  Task<> RunSchedule();
  // Returns the time at which the next scheduled cutoff is due, or Duration::max() without a schedule and
  // during an initial load or a restore.
  Duration GetNextDueTime() const;
  // Call this for an accepted write. With INITIALLOAD, it pauses the schedule for a few seconds if the
  // published snapshot lacks a kind of row that the write has. The rows of a restore hold back every cutoff
  // until its end.
  void RecordLoadWrite(Transaction& transaction, const pb::WriteSummary& write);
  // Restarts the pause of an initial load, if one is in progress.
  Task<> ProlongInitialLoad();

  // Call this for an accepted expire time. One that has passed may belong to a replay that has yet to start.
  void RecordExpireTime(Transaction& transaction, int64_t expire_time_ms) const;
  // Stores a new interval, which then overrides config.snapshot_interval.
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
  bool IsInInitialLoad() const { return term_.GetTime() < load_end_time_ && !state_.ServesLists(); }
  void InheritInitialLoad();
  void ExtendInitialLoad(Transaction& transaction);
  // Makes the next cutoff due at `time`, or at the end of the initial load if that is later.
  void SetNextDueTime(Duration time);
  CutoffTime ChooseCutoffTime(const pb::SnapshotRequest& request) const;
  // Returns the time at which the snapshot of `record` starts the windows of its new items. Throws
  // Error(kTryAgain) if the cluster has a window and too few clocks have reported.
  int64_t ChooseWindowStartMs(const pb::SnapshotRecord& record) const;
  pb::SnapshotRecord AddCutoff(Transaction& transaction, const CutoffTime& time, Duration due_time);

  Term& term_;
  const ClusterState& state_;
  const Membership& membership_;
  // Notified after a publication, a change of the interval, the end of a restore, or a stop.
  Signal schedule_changed_;
  Duration interval_request_time_ = term_.GetTime();
  Duration next_due_time_ = Duration::max();
  Duration load_end_time_ = Duration::min();
};

}  // namespace snapknn::coordinator
