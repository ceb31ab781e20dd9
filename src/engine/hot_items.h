// Recognizes the items of a viral topic, which lie inside very many balls and must not shrink them.
#pragma once

#include "engine/resolve_step.h"

namespace snapknn::engine {

// Marks as hot the new items that are inside `hot_item_factor` times more of a sample of balls than an
// average one of the `item_count` items is.
void FindHotCandidates(StepContext& context, RoundChanges& changes, uint64_t item_count,
                       double hot_item_factor);

// Makes all but the first `quota` candidates ordinary.
void LimitHotCandidates(RoundChanges& changes, uint64_t quota);

// Chooses the balls of searched users whose lists contain hot items.
//
// Some hot items are hubs: unrelated items that many users prefer. They must count toward a list's reserve.
// Otherwise the balls would grow around them, and the items beyond them would turn hot in turn. The items of
// a topic may leave together, so near-identical items count only once.
class ReserveCounter {
 public:
  // `hits` has the hot entries of all lists.
  ReserveCounter(Space space, const index::VersionedItemIndex& hot_items,
                 std::span<const std::vector<Neighbor>> hits);

  // Returns the entry at which the ascending `entries` have `count` distinct items, or kUnbounded.
  Neighbor FindBound(std::span<const Neighbor> entries, size_t count) const;

 private:
  bool AreNearlyIdentical(const float* first, const float* second, double list_distance) const;

  Space space_;
  absl::flat_hash_map<uint64_t, uint32_t> rows_;
  std::vector<float> vectors_;
};

}  // namespace snapknn::engine
