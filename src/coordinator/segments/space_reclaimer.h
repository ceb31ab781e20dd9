// Keeps the disk space that the next round may need. If it is missing, the round waits while compactions free
// it. They need no snapshot, so neither can wait for the other
// (journal/fixes/disk/full-disks-stop-snapshots.md).
#pragma once

#include "coordinator/segments/checkpointer.h"
#include "coordinator/segments/retention_policy.h"

namespace snapknn::coordinator {

class SpaceReclaimer {
 public:
  // `backlog` is the sequencer's. All arguments must outlive this object.
  SpaceReclaimer(Term& term, const ClusterState& state, const Backlog& backlog, Capacity& capacity,
                 RetentionPolicy& retention, Checkpointer& checkpointer, BackgroundWork& work)
      : term_(term),
        state_(state),
        backlog_(backlog),
        capacity_(capacity),
        retention_(retention),
        checkpointer_(checkpointer),
        work_(work) {}

  // Call this when a round is due and no pass is running. If it returns true, the caller must call RunPass,
  // and otherwise it must start the round.
  bool TryStartPass();
  // Ends the pins of old snapshots, and compacts shards until the round has room or nothing more can be
  // freed.
  Task<> RunPass();
  bool IsRunning() const { return is_running_; }
  // Returns how many users each node may search in the next round. Without room for the largest round, the
  // searches take a small part of the free space, so that passes can run between them.
  uint64_t GetSearchLimit() const;

 private:
  bool HasRoom() const { return capacity_.HasDiskSpaceForRound(backlog_); }
  double GetPendingCheckpointBytes() const;
  // Returns the free space by the metadata, including that of pending checkpoints. The nodes' reports would
  // add a dip for each batch of checkpoints, whose obsolete segments are deleted without a pass.
  double GetAvailableBytes() const;
  Task<> ReclaimSpace();
  // Repeats `delete_rows` in new transactions until it returns true.
  Task<> CommitDeletions(std::function<bool(Transaction&)> delete_rows);

  Term& term_;
  const ClusterState& state_;
  const Backlog& backlog_;
  Capacity& capacity_;
  RetentionPolicy& retention_;
  Checkpointer& checkpointer_;
  BackgroundWork& work_;
  bool is_running_ = false;
  std::optional<uint64_t> started_round_;  // The number of the last round since the last pass.
  // GetAvailableBytes after a pass that has not made enough room, or any higher value since. Only a cluster
  // above its capacity gets there. Its rounds run nevertheless, because few take the space that they may
  // need. If no pass can make enough room, it starts as an estimate of a pass's result.
  std::optional<double> exhausted_bytes_;
  int failed_pass_count_ = 0;
};

}  // namespace snapknn::coordinator
