// The part of the merge step that edits the lists of one primary shard.
#pragma once

#include "engine/steps/burst_edit.h"
#include "engine/steps/consumer_reserves.h"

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
  ShardMerger(StepContext& context, Shard& shard, const index::VersionedItemIndex& hot_items,
              HotIdSet& hot_ids)
      : context_(context),
        shard_(shard),
        users_(*shard.users),
        exclusions_(*shard.exclusions),
        hot_items_(hot_items),
        hot_ids_(hot_ids),
        reserves_(context.policy, shard) {}

  // Makes one pass over the lists that have hits, or may hold a removed or newly excluded item. The last
  // pass also repairs the lists that lose a burst, so that a takedown edits each of them once.
  void ApplyRemovalsAndHits(const IdFilter& removed, bool removes_hot_items,
                            std::span<const Posting> excluded_entries, std::vector<UserHit> hits,
                            bool is_last_pass);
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
  void EditList(Slot slot, std::span<const Posting> postings, std::span<const UserHit> hits,
                bool is_last_pass);
  // Makes the user pending in place of an edit if the round has used up the delta quota.
  bool ResetIfBeyondQuota(Slot slot);
  void ResetUser(Slot slot);
  void FindRemovedIndices(Slot slot, const ListView& list, std::span<const Posting> postings);
  void FindAddedEntries(uint64_t user_id, const ListView& list, std::span<const UserHit> hits);
  size_t GetHotBatchSize() const;
  // Adds the hits of `search_items` to the lists of `slots`. A repair has `removed_indices` for each list,
  // and searches each whole ball.
  void SearchHotItems(HotSearch search_items, std::span<const Slot> slots,
                      std::span<const std::vector<uint16_t>> removed_indices);
  // The user's list will lose `removed_indices` in a search of the hot items, and must not be edited until
  // then.
  void QueueRepair(Slot slot, std::span<const uint16_t> removed_indices);
  void RepairQueuedLists();
  // Replaces `old_list` with the trimmed `list`.
  void StoreList(Slot slot, const ListView& old_list, NeighborList list);

  StepContext& context_;
  const Shard& shard_;
  UserShard& users_;
  const ExclusionShard& exclusions_;
  const index::VersionedItemIndex& hot_items_;
  HotIdSet& hot_ids_;
  const ConsumerReserves reserves_;

  // The current pass searches the lists of scanned_slots_ for these items.
  const IdFilter* removed_items_ = nullptr;
  SlotSet scanned_slots_;
  SlotSet burst_slots_;
  SlotSet unverified_slots_;  // These lists may be unproven.
  // These lists await their repair.
  std::vector<Slot> queued_slots_;
  std::vector<std::vector<uint16_t>> queued_removals_;
  size_t queued_weight_ = 0;
  uint64_t repair_count_ = 0;
  uint64_t shortened_list_count_ = 0;
  uint64_t lost_entry_count_ = 0;
  uint64_t quota_reset_count_ = 0;
  // These buffers describe the edit of one list.
  std::vector<uint16_t> removed_indices_;
  std::vector<Neighbor> added_entries_;
  std::vector<uint16_t> hot_indices_;
  BurstEdit burst_edit_;
};

}  // namespace snapknn::engine
