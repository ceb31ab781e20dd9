// A user's list, and the rules that bound its length.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/space.h"

namespace snapknn::engine {

// Invariant: `entries` is ascending and holds exactly the live items whose keys are at most `ball`, except
// the hot items beyond `hot_bound`. A burst of hot items therefore never displaces an ordinary entry.
struct NeighborList {
  std::vector<Neighbor> entries;
  Neighbor ball = kUnbounded;
  Neighbor hot_bound = kUnbounded;

  size_t GetSize() const { return entries.size(); }
  Neighbor GetEntry(size_t rank) const { return entries[rank]; }
  Neighbor GetBall() const { return ball; }
  Neighbor GetHotBound() const { return hot_bound; }

  friend bool operator==(const NeighborList&, const NeighborList&) = default;
};

using HotPredicate = absl::FunctionRef<bool(uint64_t item_id)>;

struct ListPolicy {
  uint32_t k;
  uint32_t target_length;  // The ordinary entries that a search fetches: k plus the reserve.

  // Above this many ordinary entries, the ball shrinks to target_length.
  uint32_t GetMaxLength() const { return target_length + (target_length - k); }
  uint32_t GetMaxHotLength() const { return k + (target_length - k) / 4; }

  // Returns whether the first k entries, or all if there are fewer, are the user's true nearest items.
  // `List` is NeighborList or ListView.
  template <typename List>
  bool IsProven(const List& list) const {
    if (list.GetSize() >= k) return list.GetEntry(k - 1) <= list.GetHotBound();
    return list.GetBall() == kUnbounded && list.GetHotBound() == kUnbounded;
  }

  // Drops the entries beyond the bounds, and lowers the bounds of a list that is too long.
  void TrimList(NeighborList& list, HotPredicate is_hot) const;
};

// Merges the hot items that a search with `limit` returned. A full result may have been cut off.
void AddHotEntries(NeighborList& list, std::span<const Neighbor> hits, uint32_t limit);

}  // namespace snapknn::engine
