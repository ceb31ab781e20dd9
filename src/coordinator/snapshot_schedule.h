// Takes cutoffs, on schedule and on request, and answers questions about snapshot records.
#pragma once

#include "coordinator/membership.h"

namespace snapknn::coordinator {

class SnapshotSchedule {
 public:
  SnapshotSchedule(CoordinatorContext& context, const Membership& membership)
      : context_(context), membership_(membership), published_(context.runtime) {}

  // Takes a cutoff every snapshot interval until the term ends.
  Task<> RunSchedule();
  // Returns the time at which the next scheduled cutoff is due.
  Duration GetNextDueTime() const { return next_due_time_; }

  // Commits a cutoff and returns its record, without the counts.
  Task<pb::SnapshotRecord> TakeCutoff(std::optional<int64_t> cutoff_time_ms, Duration due_time);

  // Waits up to request.timeout_ms() for the snapshot, then throws Error(kTryAgain).
  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request);

  // Adds the publication of the pending snapshot, whose counts are transaction.head.totals().
  void PublishSnapshot(Transaction& transaction);
  void NotifyWaiters() { published_.NotifyAll(); }

 private:
  CoordinatorContext& context_;
  const Membership& membership_;
  Signal published_;
  Duration next_due_time_ = Duration::max();
};

}  // namespace snapknn::coordinator
