// The part of a reverse table whose item hashes start with the same bits.
#pragma once

#include <vector>

#include "engine/rows/id_filter.h"

namespace snapknn::engine {

// A list that may hold an item.
struct Posting {
  uint32_t slot;
  uint64_t item_id;
};

// A multiset of (hash, slot) pairs: a sorted array of 4 bytes per pair, and a log of the later changes.
class PostingStripe {
 public:
  static constexpr int kStripeBits = 4;
  static constexpr size_t kStripeCount = size_t{1} << kStripeBits;
  static size_t GetStripeIndex(uint32_t hash) { return hash >> (32 - kStripeBits); }

  size_t GetPostingCount() const { return bucket_offsets_.empty() ? 0 : bucket_offsets_.back(); }
  size_t GetLogSize() const { return log_hashes_.size(); }

  // A removal needs an earlier addition of the same pair.
  void LogChange(uint32_t hash, uint32_t slot, bool is_removal) {
    log_hashes_.push_back(hash);
    log_changes_.push_back(slot << 1 | is_removal);
  }
  // Applies the log to the array.
  void CompactLog();

  // Appends the pairs whose hashes are those of `members`, including pairs with a logged removal. `members`
  // are the members of `items` that belong to this stripe, at least one. Returns false if colliding hashes
  // yield more pairs than the stripe holds.
  bool FindPostings(const IdFilter& items, std::span<const uint64_t> members,
                    std::vector<Posting>& matches) const;

 private:
  // These two search the array: for each member's bucket, or each posting in `items`. They return false once
  // `matches` exceeds `max_count`.
  bool ProbeBuckets(std::span<const uint64_t> members, size_t max_count, std::vector<Posting>& matches) const;
  bool ScanPostings(const IdFilter& items, uint32_t stripe_index, size_t max_count,
                    std::vector<Posting>& matches) const;
  // Returns the log in ascending order, each element as hash << 32 | change, and clears it.
  std::vector<uint64_t> TakeSortedLog();
  // Encodes the array for `bucket_bits`, if that is more than bucket_bits_.
  void SplitBuckets(int bucket_bits);

  // A hash's highest bucket_bits_ select the stripe and a bucket. A posting holds its other bits, followed by
  // the slot.
  int bucket_bits_ = kStripeBits;
  std::vector<uint32_t> bucket_offsets_;  // This array is empty until the first compaction.
  std::vector<uint32_t> postings_;        // Padding follows the postings.

  std::vector<uint32_t> log_hashes_;
  std::vector<uint32_t> log_changes_;  // A change is slot << 1 | is_removal.
};

}  // namespace snapknn::engine
