// Finds the lists of a shard that may hold given items, without reading the lists.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "base/space.h"
#include "engine/id_filter.h"

namespace snapknn::engine {

// A list that may hold an item.
struct Posting {
  uint32_t slot;
  uint64_t item_id;
};

// A superset of the shard's (item hash, slot) pairs: a table of 4.5 bytes per entry that is built from the
// lists, and a log of the entries added since. Removals are not recorded. When the log is full the table is
// discarded, and the next use builds it again, so a shard that is never asked (a backup) pays nothing.
class ReverseTable {
 public:
  using ListVisitor = absl::FunctionRef<void(uint32_t slot, std::span<const uint64_t> item_ids)>;
  // Calls its argument for each list, in ascending order of the slot.
  using ListScanner = absl::FunctionRef<void(ListVisitor)>;

  // `entries` is a packed array of Neighbor values.
  void AddEntries(uint32_t slot, std::string_view entries);

  // Returns, in ascending order of the slot, pairs that include every list entry that is a member of `items`.
  // Pairs may repeat. The slots are below `slot_count`.
  std::vector<Posting> FindPostings(const IdFilter& items, uint32_t slot_count, ListScanner scan_lists);

 private:
  void BuildTable(uint32_t slot_count, ListScanner scan_lists);
  // Returns nothing if colliding hashes yield more pairs than a scan could.
  std::optional<std::vector<Posting>> SearchTable(const IdFilter& items) const;

  // A hash's high bits select a bucket. A posting holds its other bits, followed by the slot.
  int bucket_bits_ = 0;
  std::vector<uint32_t> bucket_offsets_;  // Empty until the table is built.
  std::vector<uint32_t> postings_;        // Followed by padding.

  size_t log_capacity_ = 0;
  std::vector<uint32_t> log_hashes_;
  std::vector<uint32_t> log_slots_;
};

}  // namespace snapknn::engine
