// The share of the sampled balls that contain a typical new item, if the scores favor recent items.
#pragma once

#include "engine/steps/step_context.h"
#include "index/ball_index.h"

namespace snapknn::engine {

// With a component that grows over time, every new item is inside many more balls than the mean item. Such
// items differ from a viral topic in being as diverse as the stored ones on the other axes.
class ArrivalBaseline {
 public:
  // A measurement needs this many new items, which may come from several rounds.
  static constexpr size_t kSampleSize = 64;

  // Records a sample of a round's new items. `balls` must not be empty, and an item is never hot below
  // `min_share` of them. Throws Error(kStorage).
  void AddItems(const StepContext& context, const index::BallIndex& balls, const ItemRows& items,
                double min_share);
  // Returns the share of the balls from which a new item is unusual. It is 0 if no component grows over time.
  double GetHotShare() const { return std::min(hot_share_.value_or(0), previous_hot_share_); }

 private:
  // Returns nothing if `new_items_` tell nothing about the ordinary items, as in a burst.
  std::optional<double> MeasureHotShare(const StepContext& context, const index::BallIndex& balls,
                                        double min_share) const;

  ItemRows new_items_;
  // The smaller of two measurements counts, because a burst that is a minority of the items raises one.
  std::optional<double> hot_share_;
  double previous_hot_share_ = HUGE_VAL;
};

}  // namespace snapknn::engine
