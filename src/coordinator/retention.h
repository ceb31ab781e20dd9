// Keeps what a shard needs to be loaded, and no more: schedules checkpoints and deletes the deltas before
// them.
#pragma once

#include "coordinator/capacity.h"
#include "coordinator/step_caller.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class Retention {
 public:
  Retention(Term& term, ClusterState& state, const Capacity& capacity, rpc::Rpc& rpc, StepCaller& steps)
      : term_(term), state_(state), capacity_(capacity), rpc_(rpc), steps_(steps) {}

  // Returns the segments that rebuild a shard. For an export, it also pins the snapshot.
  Task<pb::RecoveryManifest> GetManifest(pb::ManifestRequest request);

  // Keeps `snapshot` loadable for another 10 minutes. Throws Error(kGone) if it no longer is.
  Task<> PinSnapshot(uint64_t snapshot);
  // Takes over the oldest pin of the previous coordinator.
  void InheritExports();

  // Records a round whose deltas made `garbage_bytes` of older data obsolete. Checkpoints then become due
  // that cost about as many bytes.
  void RecordRound(double garbage_bytes);
  // Returns whether so many checkpoints are due that they should not wait for a better moment.
  bool AreCheckpointsOverdue() const;
  // Returns the shards whose checkpoints are due, which the caller must now take.
  std::vector<uint32_t> ChooseCheckpoints();

  // Makes durable and commits the checkpoints that the primaries took of `shards` after the current round.
  Task<> StoreCheckpoints(std::vector<uint32_t> shards);
  // Returns the ascending shards that the erasure pass in the head has yet to compact.
  std::vector<uint32_t> ListUncompactedShards() const;
  // Compacts as many of the first `shards` as the disks allow, and at least one. Throws the first Error.
  Task<> CompactShards(std::vector<uint32_t> shards);
  bool AreDisksFull() const { return capacity_.AreDisksFull(); }
  bool IsStoringCheckpoints() const { return is_storing_; }

  // Deletes the deltas and checkpoints that no retained snapshot needs. Returns false if some of them did not
  // fit into the transaction.
  bool TrimDeltas(Transaction& transaction);

 private:
  // Throws Error(kTryAgain) for an unpublished snapshot, and Error(kGone) for one that is not loadable.
  uint64_t GetSnapshotRound(uint64_t snapshot) const;
  void AddLink(pb::RecoveryManifest& manifest, uint64_t round, const pb::Segment& segment) const;
  // Returns the segments that rebuild `shard` as of any readable round from `first_round` to `last_round`.
  pb::RecoveryManifest BuildManifest(uint32_t shard, uint64_t first_round, uint64_t last_round) const;
  pb::CompactShardRequest BuildCompactionRequest(uint32_t shard) const;
  Task<> CompactShard(uint32_t shard, std::stop_token stop);
  void AdvanceRetainedRound(pb::Head& head);
  bool IsObsolete(uint64_t round, const pb::RoundRecord::Deltas& deltas, uint64_t retained_round) const;
  // These two return false if the transaction is full.
  bool DeleteOldCheckpoints(Transaction& transaction) const;
  bool DeleteSingleDeltas(Transaction& transaction, uint64_t first_round) const;
  // Returns the newest checkpoint of `shard` at or before `round`, or null.
  const pb::Checkpoint* FindCheckpoint(uint32_t shard, uint64_t round) const;
  // Returns the last round whose deltas that checkpoint replaces, or 0.
  uint64_t GetCoveredRound(uint32_t shard, uint64_t round) const;

  Term& term_;
  ClusterState& state_;
  const Capacity& capacity_;
  rpc::Rpc& rpc_;
  StepCaller& steps_;
  std::map<uint64_t, Duration> export_deadlines_;  // By round.
  double checkpoint_credit_ = 0;                   // In shards.
  bool is_storing_ = false;
};

}  // namespace snapknn::coordinator
