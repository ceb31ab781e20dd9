// Recognizes the items of a viral topic, which lie inside very many balls and must not shrink them.
#pragma once

#include "engine/steps/ball_sample.h"
#include "engine/steps/resolve_step.h"

namespace snapknn::engine {

// An item is hot if it is inside `hot_item_factor` times more sampled balls than an average ordinary item,
// and inside enough of them that its topic's takedown would be costly. If the scores favor recent items, it
// must also be unusual among those.
class HotItemTest {
 public:
  // The cluster has `ordinary_item_count` items that are not hot. Construct the test before the round edits
  // any user.
  HotItemTest(StepContext& context, BallSample& sample, uint64_t ordinary_item_count, double hot_item_factor);

  // Marks the new items that pass the test as hot.
  void FindCandidates(RoundChanges& changes);
  // Tests the next few hot items again, and replaces those that fail with ordinary copies. Snapshot records
  // count no such replacement, which is correct only if no write follows before the publication. So the round
  // must end at a cutoff, whose time is `cutoff_time_ms`.
  void DemoteItems(RoundChanges& changes, int64_t cutoff_time_ms) const;

 private:
  using NewRow = std::pair<Rows<ItemState>*, size_t>;

  // Adds a sample of `rows` to the baseline, and raises min_ball_count_ to suit it.
  void ApplyArrivalBaseline(std::span<const NewRow> rows);
  // Returns whether each item passes the test.
  std::vector<bool> TestItems(index::ItemSpan items) const;

  StepContext& context_;
  const index::BallIndex& balls_;
  ArrivalBaseline& arrival_baseline_;
  uint32_t min_ball_count_;
  bool has_pending_users_;
};

// Makes all but the first `quota` candidates ordinary.
void LimitHotCandidates(RoundChanges& changes, uint64_t quota);

// Chooses the balls of searched users whose lists contain hot items.
//
// Some hot items are hubs: unrelated items that many users prefer. They must count toward a list's reserve.
// Otherwise the balls would grow around them, and the items beyond them would turn hot in turn. The items of
// a topic may leave together, so near-identical items count only once.
class ReserveCounter {
 public:
  ReserveCounter(Space space, const index::VersionedItemIndex& hot_items)
      : space_(space), hot_items_(hot_items) {}

  // Returns the entry at which the ascending `entries` have `count` distinct items, or kUnbounded. It holds
  // only a few vectors at a time.
  Neighbor FindBound(std::span<const Neighbor> entries, size_t count) const;

 private:
  bool AreNearlyIdentical(const float* first, const float* second, double list_distance) const;

  Space space_;
  const index::VersionedItemIndex& hot_items_;
};

}  // namespace snapknn::engine
