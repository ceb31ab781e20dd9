// The stored form of a delta run: many consecutive deltas of one shard in each segment. Every delta keeps its
// bytes and its round, so the shard stays loadable as of each of those rounds.
#pragma once

#include "engine/history/pending_segment.h"
#include "engine/history/shard_loader.h"
#include "protocol/delta.pb.h"

namespace snapknn::engine {

// Returns whether a compaction stores its merged deltas like a run. Only a pin causes that many intervals,
// and each would otherwise take a file per shard.
constexpr bool AreMergedDeltasPacked(int interval_count) { return interval_count > 3; }

// Builds one segment of a run.
class DeltaRunEncoder {
 public:
  // `delta` must have both of its sections.
  void AddDelta(LoadedDelta delta);
  // `segment` must have only sections of `shard`.
  void AddSegment(PendingSegment segment, uint32_t shard, uint64_t round);

  bool IsEmpty() const { return users_.rounds().empty(); }
  size_t GetByteCount() const { return byte_count_; }
  uint64_t GetLastRound() const { return *users_.rounds().rbegin(); }
  PendingSegment EncodeSegment(uint32_t shard) const;

 private:
  pb::DeltaRunSection users_;
  pb::DeltaRunSection primary_;
  size_t byte_count_ = 0;
};

// Replaces each element of `batch` that is a segment of a run by the deltas that its manifest entry selects,
// or by one empty delta if there is none.
void UnpackDeltaRuns(std::vector<LoadedDelta>& batch);

}  // namespace snapknn::engine
