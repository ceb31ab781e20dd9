// Recognizes the items of a viral burst as they arrive at a node, however they are divided into requests.
#pragma once

#include <deque>
#include <vector>

#include "base/runtime.h"
#include "base/space.h"

namespace snapknn::node {

// An item belongs to a burst if it is far closer to one of the last few items than to the node's older ones.
// The result affects only the pacing.
class BurstDetector {
 public:
  explicit BurstDetector(Space space) : space_(space) {}

  // Estimates from a sample how many of the row-major float32 `vectors` belong to a burst. They need not be
  // valid.
  uint64_t CountBurstItems(std::string_view vectors, Duration now);

 private:
  using Vector = std::vector<float>;
  struct PastItem {
    Vector vector;
    Duration arrival_time;
  };

  // Returns the squared distance, between the directions under Metric::kCosine.
  double MeasureGap(const Vector& first, const Vector& second) const;
  // Returns the median gap between `vector` and the older items, or its squared length if there are none.
  double MeasureTypicalGap(const Vector& vector, Duration now) const;
  // Returns whether the item belongs to a burst.
  bool AddItem(const Vector& vector, Duration now);

  Space space_;
  std::deque<Vector> recent_vectors_;  // These are the last items that matched no earlier one.
  std::deque<PastItem> past_items_;    // These arrived several seconds apart.
};

}  // namespace snapknn::node
