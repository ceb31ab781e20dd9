// Keeps what a shard needs to be loaded, and no more: it lists those segments, and deletes the others.
#pragma once

#include "coordinator/capacity.h"
#include "coordinator/term.h"

namespace snapknn::coordinator {

class Retention {
 public:
  Retention(Term& term, const ClusterState& state, const Capacity& capacity)
      : term_(term), state_(state), capacity_(capacity) {}

  // Returns the segments that rebuild a shard. For an export, it also pins the snapshot. For a shard that is
  // moving, it pins the segments and the later deltas, until the next call or the end of the move.
  Task<pb::RecoveryManifest> GetManifest(pb::ManifestRequest request);

  // Keeps `snapshot` loadable for another 10 minutes. Throws Error(kGone) if it no longer is.
  Task<> PinSnapshot(uint64_t snapshot);
  // Takes over the oldest pin of the previous coordinator.
  void InheritExports();

  bool AreDisksFull() const { return capacity_.AreDisksFull(); }

  // Deletes the deltas and checkpoints that no retained snapshot needs. Returns false if the transaction
  // is full, so that some of them may remain.
  bool TrimDeltas(Transaction& transaction);

 private:
  // Throws Error(kTryAgain) for an unpublished snapshot, and Error(kGone) for one that is not loadable.
  uint64_t GetSnapshotRound(uint64_t snapshot) const;
  void AdvanceRetainedRound(pb::Head& head);
  // These three methods stop when the transaction is full.
  void DeleteOldCheckpoints(Transaction& transaction) const;
  void DeleteOldRuns(Transaction& transaction) const;
  void DeleteOldRounds(Transaction& transaction) const;

  struct LoadPin {
    uint64_t round;
    Duration deadline;
  };

  Term& term_;
  const ClusterState& state_;
  const Capacity& capacity_;
  std::map<uint64_t, Duration> export_deadlines_;  // By round.
  std::map<uint32_t, LoadPin> load_pins_;  // By shard. A load that loses its pin may have to start again.
};

}  // namespace snapknn::coordinator
