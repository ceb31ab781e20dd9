// Finds the lists of a shard that may hold given items, without reading the lists.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "base/parallel.h"
#include "engine/shard/posting_stripe.h"

namespace snapknn::engine {

// The multiset of a shard's (item hash, slot) pairs, at about 4.5 bytes each. It is built from the lists
// once, and then told of every entry that joins or leaves a list. A table that was never built (a backup's)
// ignores those calls and takes no memory.
//
// The pairs are divided by hash into stripes, which log their changes. Each logged change and each scan of a
// log earns credit, for which the stripes are compacted in turn. So no call does work in proportion to the
// table (journal/design/removals.md).
//
// A burst adds and removes dozens of entries per list at once. Their hashes are kept by slot instead, and
// only a round that removes a hot item scans them (journal/design/burst-lists.md).
class ReverseTable {
 public:
  using ListVisitor = absl::FunctionRef<void(uint32_t slot, std::span<const uint64_t> item_ids)>;
  // Calls its argument for each list, in ascending order of the slot.
  using ListScanner = absl::FunctionRef<void(ListVisitor)>;

  bool IsBuilt() const { return !stripes_.empty(); }
  // Does nothing if the table is built.
  void BuildTable(ListScanner scan_lists, ParallelRunner& runner);

  void AddEntry(uint32_t slot, uint64_t item_id) {
    LogChange(slot, HashItemId(item_id), /*is_removal=*/false);
  }
  // The same for items that stay hot while the list holds them, or until PostHotEntries.
  void AddHotEntries(uint32_t slot, std::span<const uint64_t> item_ids);
  // Treats the list's entries as if AddEntry had added them.
  void PostHotEntries(uint32_t slot);
  // The list must have held the items.
  void RemoveEntries(uint32_t slot, std::span<const uint64_t> item_ids);
  void RemoveEntry(uint32_t slot, uint64_t item_id) { RemoveEntries(slot, {&item_id, 1}); }

  // Returns, in any order, slots that include every list in which AddHotEntries has added a member of
  // `items`.
  std::vector<uint32_t> FindHotEntrySlots(const IdFilter& items) const;
  // Returns, in ascending order of the slot, pairs that include every other list entry that is a member of
  // `items`. Pairs may repeat. The slots are below `slot_count`. Builds the table if necessary. Returns
  // nothing if the caller should read all lists instead: if hashes collide too often, or if the pairs would
  // exceed `max_count`.
  std::optional<std::vector<Posting>> FindPostings(const IdFilter& items, uint32_t slot_count,
                                                   ListScanner scan_lists, size_t max_count = SIZE_MAX);

 private:
  // The unit of credit is the copy of one posting. With this much per change, the logs together hold at
  // most an eighth as many changes as there are postings.
  static constexpr int64_t kCreditPerChange = 8;

  void LogChange(uint32_t slot, uint32_t hash, bool is_removal) {
    if (!IsBuilt()) return;
    stripes_[PostingStripe::GetStripeIndex(hash)].LogChange(hash, slot, is_removal);
    credit_ += kCreditPerChange;
    if (credit_ > 0) CompactStripes();
  }
  // Compacts stripes until credit_ is used up.
  void CompactStripes();

  std::vector<PostingStripe> stripes_;
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> hot_hashes_;  // The key is the slot.
  size_t next_stripe_ = 0;
  int64_t credit_ = 0;
};

}  // namespace snapknn::engine
