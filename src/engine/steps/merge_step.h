// Applies a round's removals and hits to the lists, and finds the users that need a search.
#pragma once

#include "engine/steps/resolve_step.h"

namespace snapknn::engine {

struct MergeInput {
  const RoundChanges& changes;
  std::vector<uint64_t> removed_ids;
  const ItemRows& new_hot_items;
  const index::VersionedItemIndex& hot_items;  // This index includes the new hot items.
  bool ends_at_cutoff = false;
  bool removes_hot_items = true;  // This flag may be false if none of removed_ids was hot.
};

// Has the slots of some users for each shard of StepContext::primaries, in that order.
using PrimarySlots = std::vector<std::vector<Slot>>;

// Afterwards every list is proven or its user is kPending. Returns the users to search in this round,
// at most request.search_limit(). The ready ones need a longer list, unless the request verifies lists.
PrimarySlots MergeChanges(StepContext& context, const pb::StepRequest::Merge& request, MergeInput input);

}  // namespace snapknn::engine
