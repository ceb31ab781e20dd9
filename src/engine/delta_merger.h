// Merges consecutive deltas of one shard, and omits the users that exist only between the first and the last.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/pending_segment.h"
#include "engine/shard_loader.h"

namespace snapknn::engine {

// An interval is a sequence of deltas within which no snapshot is readable. If a user is absent before it,
// the edits up to the user's last deletion in it have no effect, and are omitted. For each interval, the
// caller passes all deltas to ScanDelta, then all of them to AddDelta, and then calls EndInterval.
class DeltaMerger {
 public:
  // `base_users` is the state before the first interval. A merged delta is closed once it has
  // `segment_bytes`.
  DeltaMerger(const UserShard& base_users, uint32_t shard, uint32_t dimension, size_t segment_bytes)
      : base_users_(base_users), shard_(shard), dimension_(dimension), segment_bytes_(segment_bytes) {}

  void ScanDelta(const LoadedDelta& delta);
  void AddDelta(const LoadedDelta& delta);
  void EndInterval();

  // Returns the merged deltas that were closed since the last call, in order.
  std::vector<PendingSegment> TakeSegments() { return std::exchange(segments_, {}); }

 private:
  using CountsByUser = absl::flat_hash_map<uint64_t, uint32_t>;

  bool WasUserPresent(uint64_t user_id) const;
  void CloseSegment();

  const UserShard& base_users_;
  const uint32_t shard_;
  const uint32_t dimension_;
  const size_t segment_bytes_;

  // These maps say whether the users that were written or deleted are present: after the earlier intervals,
  // and after the current one.
  absl::flat_hash_map<uint64_t, bool> previous_presence_;
  absl::flat_hash_map<uint64_t, bool> next_presence_;
  // These maps count the deletions, and the edits that clear exclusions, which AddDelta has yet to reach.
  // They have only users that were absent before the interval.
  CountsByUser deletion_counts_;
  CountsByUser clear_counts_;

  std::string user_edits_;
  std::string exclusion_edits_;
  std::vector<ItemChanges> item_changes_;
  size_t input_bytes_ = 0;
  std::vector<PendingSegment> segments_;
};

}  // namespace snapknn::engine
