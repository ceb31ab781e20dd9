// Bounds the coordinator's memory for the records of KNN.CHANGES. Each is kept for kRetentionPeriod, so only
// the rate of the snapshots can limit their number.
#pragma once

#include <deque>

#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

class ChangeRecordBudget {
 public:
  ChangeRecordBudget(const ClusterState& state, uint64_t budget_bytes)
      : state_(state), budget_bytes_(budget_bytes) {}

  // Returns the earliest time of the next snapshot. Half of the budget is free to use at any rate. Beyond it,
  // records may be added only so fast that they fill the other half in kRetentionPeriod.
  Duration GetNextSnapshotTime() const;
  // Call this after each change of state.changes.
  void ObserveRecords(Duration now);

 private:
  struct Record {
    uint64_t snapshot;
    uint64_t byte_count;
  };

  const ClusterState& state_;
  const uint64_t budget_bytes_;
  std::deque<Record> records_;
  uint64_t used_bytes_ = 0;
  Duration newest_record_time_{};
};

}  // namespace snapknn::coordinator
