// A user's list, and the rules that bound its length.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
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

// Beyond its delta quota, a round writes at most this many bytes per user, apart from a written vector.
constexpr uint32_t kMaxUnmeteredEditBytes = 49;

// A group member sends this limit in place of the hits that exceed its quota. It admits no entry.
constexpr Neighbor kResetMarker{-std::numeric_limits<double>::infinity(), 0};

// The largest reserve that a user's exclusions can earn (engine/steps/consumer_reserves.h).
constexpr uint32_t kMaxConsumerReserve = 512;
constexpr uint32_t kMaxReservePerExclusion = 4;

// Returns how many items the extension of a consumer's list with `reserve` fetches.
constexpr uint32_t GetExtensionLength(uint32_t reserve) { return reserve - reserve / 4; }

struct ListPolicy {
  uint32_t k;
  uint32_t target_length;  // The ordinary entries that a search fetches: k plus the reserve.
  // The budgets are means over the users of a shard, and 0 means no limit (journal/design/list-budgets.md).
  uint32_t entry_budget = 0;        // Limits UserShard::CountStoredEntries after a round. It is at least 3k.
  uint32_t delta_quota_bytes = 0;   // Limits the list edits of one round.
  uint32_t extra_entry_budget = 0;  // Limits extra_length.
  uint32_t extra_length = 0;        // A consumer's policy adds this many entries to the reserve.

  uint32_t GetSearchLength() const { return target_length + extra_length; }
  uint32_t GetReserve() const { return GetSearchLength() - k; }
  // Above this many ordinary entries, the ball shrinks to the search length.
  uint32_t GetMaxLength() const { return GetSearchLength() + (target_length - k) + extra_length / 8; }
  uint32_t GetMaxHotLength() const { return k + (target_length - k) / 4; }
  // Returns the smallest entry_budget that steady lists do not reach, and that leaves each list a reserve.
  uint32_t GetMinEntryBudget() const {
    return std::max(2 * k + std::min(target_length, k + 16), GetMaxLength() + k);
  }
  // Returns the most that a reset and the replacement of one whole list add to a delta.
  uint32_t GetMaxEditBytes() const {
    constexpr uint32_t kFixedBytes = 62;
    return kFixedBytes + (sizeof(Neighbor) + sizeof(uint16_t)) * (GetMaxLength() + GetMaxHotLength());
  }

  // Returns the largest mean of extra_length over a shard's users that the budgets allow.
  uint32_t GetMeanExtraLength() const;
  // Returns the largest reserve of a consumer for which `fits` holds, or the ordinary reserve.
  uint32_t FindLargestReserve(absl::FunctionRef<bool(uint32_t reserve)> fits) const;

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

// Keeps the first `length` entries, which must be positive, and lowers the ball to the last of them.
void TruncateList(NeighborList& list, size_t length);

// Merges the hot items that a search with `limit` returned. A full result may have been cut off.
void AddHotEntries(NeighborList& list, std::span<const Neighbor> hits, uint32_t limit);

}  // namespace snapknn::engine
