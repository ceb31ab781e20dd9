// The step that reduces a round's operations to net changes.
#pragma once

#include "engine/steps/bound_seeds.h"

namespace snapknn::engine {

// What a round changes in one primary shard, apart from the edits that are applied at once.
struct ShardChanges {
  ItemChanges items;
  // These items are replaced by the same vector and labels. Their new admission counts, but no list or index
  // changes.
  ItemChanges renewed_items;
  // These entries must leave the lists, because their users have excluded them.
  std::vector<Posting> excluded_entries;
  // These users have a new vector, and may get a seed for its search.
  std::vector<BallProfile> old_balls;

  // These fields become the RegionHints of the inserted items and of the new balls.
  uint64_t plan_id = 0;
  std::vector<uint32_t> item_region_masks;
  std::vector<Slot> new_ball_slots;
  std::vector<uint32_t> ball_region_masks;
};

// The key is the index of a primary shard.
using RoundChanges = std::map<uint32_t, ShardChanges>;

// Applies the operations of each ID in position order. Edits the users and their exclusions, and returns the
// other changes.
RoundChanges ResolveWrites(StepContext& context, const pb::StepRequest::Resolve& request,
                           HotPredicate is_hot);

}  // namespace snapknn::engine
