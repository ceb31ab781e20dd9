// The items of one shard: the authority on which items are live, and the source of the item indexes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "engine/rows.h"

namespace snapknn::engine {

// The expire time of an item whose window starts with the next snapshot. Part of the stored format.
constexpr int64_t kWindowNotStarted = -2;

struct ItemState {
  int64_t expire_time_ms;
  bool is_hot = false;
  bool is_published = false;  // A published snapshot holds this version of the item.
};

// The net effect of a round on a shard. A replaced item is both removed and inserted.
struct ItemChanges {
  std::vector<uint64_t> removed_ids;
  Rows<ItemState> inserted;
  std::optional<int64_t> window_end_ms;  // Set if the round publishes a snapshot.

  // Returns deltas of about `delta_bytes` at most, to be applied in order. There is none if nothing changed.
  std::vector<std::string> EncodeDeltas(size_t delta_bytes) const;
  static ItemChanges DecodeDelta(std::string_view delta);
};

// A round only reads the shard; its changes are applied after the commit. One thread at a time writes, and
// InspectItem may run beside it.
class ItemShard {
 public:
  const Rows<ItemState>& GetItems() const { return items_; }
  const ItemState* FindItem(uint64_t id) const;
  size_t GetHotCount() const { return hot_count_; }
  bool HasUnpublishedItems() const { return unpublished_count_ > 0; }
  std::vector<uint64_t> FindExpiredItems(int64_t cutoff_time_ms);
  pb::InspectReply InspectItem(uint64_t id) const;

  void ApplyChanges(const ItemChanges& changes);

  // Returns deltas of about `delta_bytes` each that turn an empty shard into this one.
  std::vector<std::string> CreateCheckpoint(size_t delta_bytes) const;

 private:
  void RemoveItem(uint64_t id);
  void LowerBlockTime(size_t row);

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, uint32_t> row_indices_;
  Rows<ItemState> items_;
  // For each block of rows, a time before which none of them expires.
  std::vector<uint64_t> block_times_;
  size_t hot_count_ = 0;
  size_t unpublished_count_ = 0;
};

inline bool IsExpired(int64_t expire_time_ms, int64_t cutoff_time_ms) {
  return expire_time_ms >= 0 && expire_time_ms <= cutoff_time_ms;
}

}  // namespace snapknn::engine
