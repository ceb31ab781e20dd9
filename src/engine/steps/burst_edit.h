// Turns the hits of a search of the hot items into the edit of a list.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "engine/rows/id_filter.h"
#include "engine/shard/stored_list.h"
#include "engine/shard/user_edit.h"
#include "index/versioned_item_index.h"

namespace snapknn::engine {

// Finds the hot entries of many lists. This class is thread-safe.
class HotIdSet {
 public:
  // `hot_items` must not change while this object is in use.
  explicit HotIdSet(const index::VersionedItemIndex& hot_items) : hot_items_(hot_items) {}

  // Replaces `indices` with the ascending indices of the hot ones among `ids`.
  void FindMembers(std::span<const uint64_t> ids, std::vector<uint16_t>& indices);

 private:
  const index::VersionedItemIndex& hot_items_;
  std::atomic<size_t> tested_count_ = 0;
  std::once_flag filter_flag_;
  std::optional<IdFilter> filter_;
};

// One thread reuses an object's buffers for many lists.
class BurstEdit {
 public:
  // Computes the edit that adds the ascending `hits` of a search whose limit was policy.GetMaxHotLength().
  // The list's entries at `hot_indices` are hot. A repair has searched the whole ball and passes the
  // `removed_indices` of the list. Any other search has ended at the list's hot bound. Only hot entries are
  // trimmed, so the ball stays.
  void MergeHits(const ListPolicy& policy, const ListView& list, std::span<const uint16_t> hot_indices,
                 std::optional<std::span<const uint16_t>> removed_indices, std::span<const Neighbor> hits);

  bool IsEmpty() const { return !changes_hot_bound_ && removed_indices_.empty() && added_entries_.empty(); }
  // Returns ListPolicy::IsProven of the edited list.
  bool IsProven() const { return is_proven_; }
  // The result refers to this object.
  UserEdit GetEdit(uint64_t user_id) const;

 private:
  Neighbor hot_bound_ = kUnbounded;
  bool changes_hot_bound_ = false;
  bool is_proven_ = false;
  std::vector<uint16_t> removed_indices_;
  std::vector<Neighbor> added_entries_;
  std::vector<uint16_t> added_indices_;
};

}  // namespace snapknn::engine
