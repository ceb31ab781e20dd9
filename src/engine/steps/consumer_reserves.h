// Gives longer lists to the users that consume theirs by exclusions, and extends those lists before they run
// out (journal/design/consumer-reserves.md). This affects only costs, since a ball of any size is exact.
#pragma once

#include "engine/steps/merge_step.h"

namespace snapknn::engine {

// Returns the reserve of a user with `exclusion_count` exclusions, if the budgets have room for it.
uint32_t ComputeConsumerReserve(uint64_t exclusion_count);

// The list policies of the users of a primary shard. They are constant from the end of the resolve step on.
class ConsumerReserves {
 public:
  ConsumerReserves(const ListPolicy& policy, const Shard& shard);

  ListPolicy GetPolicy(Slot slot) const;
  // Returns whether an edit of the user's list may start while `quota_bytes` of the delta quota remain. The
  // edit then exceeds the quota by less than the largest edit of an ordinary list.
  bool CanStartEdit(Slot slot, size_t quota_bytes) const;
  // If CanStartEdit holds, subtracts the largest edit of the user's list from `quota_bytes`.
  bool TryChargeEdit(Slot slot, size_t& quota_bytes) const;
  // Returns what the user's extra entries add to Shard::GetSearchWeight.
  size_t GetExtraSearchWeight(Slot slot) const;

 private:
  // Returns how many entries the user's list may have beyond the longest ordinary list.
  size_t CountMaxExtraEntries(Slot slot) const;

  const ListPolicy policy_;
  const Shard& shard_;
  // Every consumer's reserve is capped at this value, so that all their full lists fit into the budgets. Few
  // are full at once, which leaves room for the entries of older snapshots.
  const uint32_t max_reserve_;
};

// Adds the ready users to `slots` whose recent exclusions have left little of their reserves, the
// shortest lists first. Returns their number. Their searches have about the weight `limit` at most, beyond
// which they are postponed to the next round. The edits of each primary shard fit into its element of
// `quota_bytes`.
size_t ChooseListExtensions(const StepContext& context, const MergeInput& input, size_t limit,
                            std::span<size_t> quota_bytes, PrimarySlots& slots);

}  // namespace snapknn::engine
