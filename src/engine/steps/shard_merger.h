// The part of the merge step that edits the lists of one primary shard.
#pragma once

#include "engine/steps/step_context.h"

namespace snapknn::engine {

struct UserHit {
  uint64_t user;  // This is the user's ID on arrival, and its slot after sorting.
  Neighbor neighbor;
};

// Searches some or all hot items.
using HotSearch = absl::FunctionRef<index::SearchResult(std::span<const index::ItemQuery>)>;

// The methods must be called in the order of their declarations.
class ShardMerger {
 public:
  ShardMerger(StepContext& context, Shard& shard, const index::VersionedItemIndex& hot_items)
      : context_(context),
        shard_(shard),
        users_(*shard.users),
        exclusions_(*shard.exclusions),
        hot_items_(hot_items) {}

  // Makes one pass over the lists that have hits, or may hold a removed or newly excluded item.
  void ApplyRemovalsAndHits(const IdFilter& removed, std::span<const Posting> excluded_entries,
                            std::vector<UserHit> hits);
  // Lowers each ball to its limit, because a member that omitted hits has shown nothing beyond it.
  void ApplyLimits(std::vector<UserHit> limits);
  // Returns how many ready users got index::kBurstMarker instead of their hits among the new hot items.
  size_t CountBurstUsers() const { return burst_slots_.ListSlots().size(); }
  // Calls `search_burst` for those users. It covers all new hot items, and may cover older ones.
  void MatchBurst(HotSearch search_burst);
  // Completes unproven lists from the hot items where that is enough, and marks the other users as pending.
  void RepairLists();

 private:
  void SortHits(std::vector<UserHit>& hits) const;
  void EditList(Slot slot, std::span<const Posting> postings, std::span<const UserHit> hits);
  // Makes the user pending in place of an edit if the round has used up the delta quota.
  bool ResetIfBeyondQuota(Slot slot);
  void ResetUser(Slot slot);
  void FindRemovedIndices(const ListView& list, std::span<const Posting> postings);
  void FindAddedEntries(uint64_t user_id, const ListView& list, std::span<const UserHit> hits);
  // With `is_repair`, the search covers each whole ball and replaces the hot bound.
  void AddHotItems(HotSearch search_items, std::span<const Slot> slots, bool is_repair);
  void SearchHotItems(HotSearch search_items, std::span<const Slot> slots, bool is_repair);
  // Replaces `old_list` with the trimmed `list`. The ascending `hot_entries` are known to be hot.
  void StoreList(Slot slot, const ListView& old_list, NeighborList list,
                 std::span<const Neighbor> hot_entries = {});

  StepContext& context_;
  const Shard& shard_;
  UserShard& users_;
  const ExclusionShard& exclusions_;
  const index::VersionedItemIndex& hot_items_;

  // This pointer is set during a pass that searches every list for the removed items.
  const IdFilter* scanned_removals_ = nullptr;
  SlotSet burst_slots_;
  SlotSet unverified_slots_;  // These lists may be unproven.
  uint64_t shortened_list_count_ = 0;
  uint64_t lost_entry_count_ = 0;
  uint64_t quota_reset_count_ = 0;
  // These buffers describe the edit of one list.
  std::vector<uint16_t> removed_indices_;
  std::vector<Neighbor> added_entries_;
};

}  // namespace snapknn::engine
