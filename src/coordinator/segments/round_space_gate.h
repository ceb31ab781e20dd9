// Makes a round wait if the disk space that it may need is missing. The compactions that free it need no
// snapshot, so neither can wait for the other (journal/fixes/disk/full-disks-stop-snapshots.md).
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/state/term.h"

namespace snapknn::coordinator {

class RoundSpaceGate {
 public:
  // `backlog` is the sequencer's. All arguments must outlive this object.
  RoundSpaceGate(Term& term, const ClusterState& state, const Backlog& backlog, Capacity& capacity)
      : term_(term),
        state_(state),
        backlog_(backlog),
        model_(capacity.GetModel()),
        space_(capacity.GetSegmentSpace()) {}

  // Call this when a round is due. If it returns true, the caller must start the round. Otherwise the round
  // waits for a pass of compactions, until it has room or EndPass is called.
  bool TryAdmitRound();
  bool IsRoundWaiting() const { return is_round_waiting_; }
  bool HasRoom() const;
  // Returns whether the next round has room without any deletion, even if it writes `additional_bytes` more
  // per copy.
  bool HasMargin(uint64_t additional_bytes) const;
  // Records a job that writes `planned_bytes` per copy, and that runs for as long as `hold` exists.
  void RecordJob(const GcHold& hold, double planned_bytes) {
    job_ = {hold, planned_bytes, state_.checkpoints.segment_bytes};
  }
  bool IsJobRunning() const { return !job_.hold.expired(); }
  // Call this when the round has room, nothing more can be freed, or a compaction has failed.
  void EndPass(bool has_failed);
  // Returns how many users each node may search in the next round. Without room for the largest round, the
  // searches take a small part of the free space, so that passes can run between them.
  uint64_t GetSearchLimit() const;

 private:
  struct Job {
    GcHold::weak_type hold;
    double planned_bytes = 0;
    uint64_t initial_checkpoint_bytes = 0;
  };

  bool IsPassNeeded();
  double GetPendingCheckpointBytes() const;
  // Returns the free space by the metadata, including that of pending checkpoints. The nodes' reports would
  // add a dip for each batch of checkpoints, whose obsolete segments are deleted without a pass.
  double GetAvailableBytes() const;

  Term& term_;
  const ClusterState& state_;
  const Backlog& backlog_;
  const CapacityModel& model_;
  SegmentSpace& space_;
  Job job_;
  bool is_round_waiting_ = false;
  std::optional<uint64_t> started_round_;  // The number of the last round since the last pass.
  // GetAvailableBytes after a pass that has not made enough room, or any higher value since. Only a cluster
  // above its capacity gets there. Its rounds run nevertheless, because few take the space that they may
  // need. If no pass can make enough room, it starts as an estimate of a pass's result.
  std::optional<double> exhausted_bytes_;
  int failed_pass_count_ = 0;
};

}  // namespace snapknn::coordinator
