// Finds the lists of a shard that may hold given items, without reading the lists.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "base/space.h"
#include "engine/id_filter.h"

namespace snapknn::engine {

// A list that may hold an item.
struct ItemHolder {
  uint32_t slot;
  uint64_t item_id;
};

// A superset of the shard's (item hash, slot) pairs: a table of 4.5 bytes per entry that is built from the
// lists, and a log of the entries added since. Removals are not recorded. When the log is full the table is
// discarded, and the next use builds it again, so a shard that is never asked (a backup) pays nothing.
class ReverseTable {
 public:
  // Returns the item IDs of a list.
  using ListGetter = absl::FunctionRef<std::span<const uint64_t>(uint32_t slot)>;

  // `entries` is a packed array of Neighbor values.
  void AddEntries(uint32_t slot, std::string_view entries);

  // Returns, in ascending order of the slot, pairs that include every list entry that is a member of `items`.
  // Pairs may repeat. The slots are below `slot_count`.
  std::vector<ItemHolder> FindHolders(const IdFilter& items, uint32_t slot_count, ListGetter get_list);

 private:
  void BuildTable(uint32_t slot_count, ListGetter get_list);
  // Returns nothing if colliding hashes yield more pairs than a scan could.
  std::optional<std::vector<ItemHolder>> ProbeTable(const IdFilter& items) const;

  // A hash's high bits select a bucket. A posting holds its other bits, followed by the slot.
  int bucket_bits_ = 0;
  std::vector<uint32_t> bucket_offsets_;  // Empty until the table is built.
  std::vector<uint32_t> postings_;        // Followed by padding.

  size_t log_capacity_ = 0;
  std::vector<uint32_t> log_hashes_;
  std::vector<uint32_t> log_slots_;
};

}  // namespace snapknn::engine
