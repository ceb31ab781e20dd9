// Applies a round's removals and hits to the lists, and finds the users that need a search.
#pragma once

#include "engine/step_context.h"
#include "index/item_index.h"

namespace snapknn::engine {

struct MergeInput {
  std::span<const uint64_t> removed_ids;
  const ItemRows& new_hot_items;
  const index::ItemIndex& hot_items;  // The new ones included.
};

// Afterwards every list is proven or its user is kPending. Returns the users to search in this round, at most
// request.search_limit(): pending users first, then a few whose reserve is nearly used up.
BallRows MergeChanges(StepContext& context, const pb::StepRequest::Merge& request, const MergeInput& input);

}  // namespace snapknn::engine
