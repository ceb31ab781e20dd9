// Keeps what a shard needs to be loaded, and no more: it lists those segments, and deletes the others.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/state/snapshot_pins.h"
#include "coordinator/state/term.h"

namespace snapknn::coordinator {

class RetentionPolicy {
 public:
  RetentionPolicy(Term& term, const ClusterState& state, const Capacity& capacity)
      : term_(term), state_(state), space_(capacity.GetSegmentSpace()) {}

  // Returns the segments that rebuild a shard. For a shard that is moving, it pins the segments and the later
  // deltas, until the next call or the end of the move.
  Task<pb::RecoveryManifest> GetManifest(pb::ManifestRequest request);

  // Keeps a snapshot loadable, or releases it. Throws Error(kGone) if it can no longer be kept.
  Task<> PinSnapshot(pb::PinRequest request);
  // Takes over the oldest pin of the previous coordinator.
  void InheritExports();
  // Call this several times per failure timeout while the coordinator serves calls. Pins age only then,
  // because they cannot be renewed otherwise.
  void AdvancePinTime();

  bool AreDisksFull() const { return space_.AreDisksFull(); }

  // Deletes the deltas and checkpoints that no retained snapshot needs. Returns false if the transaction
  // is full, so that some of them may remain.
  bool TrimDeltas(Transaction& transaction);
  // Deletes the checkpoints that replace nothing yet, with the same result.
  bool DeletePendingCheckpoints(Transaction& transaction) const;
  // Ends the pins that keep more than the readable snapshots. TrimDeltas must follow in the same transaction.
  void RevokeOldPins();

 private:
  Duration GetPinTime() const;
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
  const SegmentSpace& space_;
  SnapshotPins pins_;
  Duration pin_time_{};
  Duration pin_advance_time_ = term_.GetTime();
  uint64_t revoked_end_round_ = 0;         // RevokeOldPins has ended an export of a round before this one.
  std::map<uint32_t, LoadPin> load_pins_;  // By shard. A load that loses its pin may have to start again.
};

}  // namespace snapknn::coordinator
