// Delays snapshots so that their records of KNN.CHANGES fit on the disks and into the coordinator's memory.
#pragma once

#include <deque>

#include "coordinator/capacity/capacity.h"

namespace snapknn::coordinator {

class ChangeRecordBudget {
 public:
  struct Delay {
    Duration end_time;
    std::string_view wait_reason;
  };

  ChangeRecordBudget(const ClusterState& state, const Capacity& capacity, uint64_t memory_budget_bytes)
      : state_(state), capacity_(capacity), budget_bytes_(memory_budget_bytes) {}

  // Returns the earliest time of the next snapshot, and the resource that sets it.
  Delay GetSnapshotDelay() const;
  // Call this before each round, and before GetSnapshotDelay.
  void ObserveRecords(Duration now);
  // Call this after each round, before any record is deleted.
  void RecordRound(Duration start_time, const Backlog& backlog);

 private:
  struct Record {
    uint64_t snapshot;
    uint64_t byte_count;
  };

  // Half of the memory budget is free to use at any rate. Beyond it, records may be added only so fast that
  // they fill the other half in kRetentionPeriod.
  Duration GetMemoryDelayEnd() const;

  const ClusterState& state_;
  const Capacity& capacity_;
  // These three count memory.
  const uint64_t budget_bytes_;
  std::deque<Record> records_;
  uint64_t used_bytes_ = 0;
  Duration newest_record_time_{};
  double observed_disk_bytes_ = 0;
  Duration disk_delay_end_{};
};

}  // namespace snapknn::coordinator
