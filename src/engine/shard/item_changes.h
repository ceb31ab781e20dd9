// The net effect of a round on the items of one shard, and its stored form.
#pragma once

#include <optional>
#include <string>

#include "engine/rows/rows.h"
#include "protocol/delta.pb.h"

namespace snapknn::engine {

// An item has this expire time until a snapshot starts its window. The value is part of the stored format.
constexpr int64_t kWindowNotStarted = -2;

inline bool IsExpired(int64_t expire_time_ms, int64_t cutoff_time_ms) {
  return expire_time_ms >= 0 && expire_time_ms <= cutoff_time_ms;
}

// Returns the bytes that an item takes in a delta beside its labels: its vector, its ID, its expire time and
// its flags.
constexpr size_t GetStoredItemBytes(size_t dimension) {
  return dimension * sizeof(float) + sizeof(uint64_t) + sizeof(int64_t) + 1;
}

struct ItemState {
  int64_t expire_time_ms;
  bool is_hot = false;
  bool is_published = false;  // A published snapshot holds this version of the item.
};

// A replaced item is both removed and inserted.
struct ItemChanges {
  void AddChanges(const ItemChanges& other);
  // Returns the net effect of consecutive changes, of which only the last may have a window_end_ms.
  static ItemChanges MergeChanges(std::span<const ItemChanges> sequence);

  // Returns serialized pb::PrimaryDelta messages of about `delta_bytes` at most, which must be applied in
  // order. There is none if nothing changed.
  std::vector<std::string> EncodeDeltas(size_t delta_bytes) const;
  static ItemChanges DecodeDelta(const pb::PrimaryDelta& delta);

  std::vector<uint64_t> removed_ids;
  Rows<ItemState> inserted;  // Their tags are their labels.

  std::optional<int64_t> window_end_ms;  // This time is set if the round publishes a snapshot.
};

}  // namespace snapknn::engine
