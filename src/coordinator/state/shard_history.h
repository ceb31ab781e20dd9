// Answers which stored segments rebuild a shard: a checkpoint, then delta runs, then the deltas of rounds.
#pragma once

#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

// Each method takes logarithmic time, apart from the entries that it adds to a manifest.
class ShardHistory {
 public:
  ShardHistory(const ClusterState& state, uint32_t shard) : state_(state), shard_(shard) {}

  // Returns the newest checkpoint at or before `round`, or null.
  const pb::Checkpoint* FindCheckpoint(uint64_t round) const;
  // Returns the last round whose deltas that checkpoint replaces, or 0.
  uint64_t GetCoveredRound(uint64_t round) const;
  // Returns the newest delta run, or null.
  const pb::DeltaRun* FindLastRun() const;
  // Returns the last round whose record no load as of `retained_round` or later reads, or 0.
  uint64_t GetReplacedRound(uint64_t retained_round) const;

  // Returns the first delta after `after_round` in the rounds' records.
  std::optional<DeltaPosition> FindUnpackedDelta(uint64_t after_round) const;
  // Also searches the delta runs. For a delta in a run, the result is only a lower bound of its position.
  std::optional<DeltaPosition> FindDelta(uint64_t after_round) const;
  // Returns the first delta after FindCheckpoint(round), which may be one of that checkpoint's merged deltas.
  std::optional<DeltaPosition> FindOldestDelta(uint64_t round) const;

  // Returns the segments that rebuild the shard as of any readable round from `first_round` to `last_round`.
  pb::RecoveryManifest BuildManifest(uint64_t first_round, uint64_t last_round) const;
  // Appends what brings the shard from `after_round` to manifest.last_round. `after_round` must be a readable
  // round, or else at least GetCoveredRound(retained_round).
  void AddDeltas(pb::RecoveryManifest& manifest, uint64_t after_round) const;

 private:
  pb::RecoveryManifest::Entry& AddEntry(pb::RecoveryManifest& manifest, uint64_t round,
                                        const pb::Segment& segment) const;
  // Adds those segments of `record` that have deltas after `after_round`. `segment_rounds` has the last round
  // of each of its last segments, which are encoded as a run.
  template <typename Record>
  void AddPackedDeltas(pb::RecoveryManifest& manifest, uint64_t after_round, const Record& record,
                       const google::protobuf::RepeatedField<uint64_t>& segment_rounds) const;

  const ClusterState& state_;
  const uint32_t shard_;
};

}  // namespace snapknn::coordinator
