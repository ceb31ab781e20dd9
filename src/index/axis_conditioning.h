// Under kInnerProduct, a ranking stays the same if one component of all items is shifted, or is multiplied by
// the factor by which that of all users is divided. The precision of 8-bit codes does not. This class chooses
// such a shift and factor for each axis on which either the users or the items are much larger than the
// others, as they are if the axis holds a creation time. It also limits the penalties of tags.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/space.h"

namespace snapknn::index {

// Adding `value` to a user's canonical distances gives those of the conditioned vectors, within `error`.
struct DistanceShift {
  double value = 0;
  double error = 0;
  // If a penalty was limited, the conditioned distances of the penalized items are smaller than that.
  bool is_limited = false;
};

// The values that nearly all vectors of a sample have on one axis.
struct AxisRange {
  double center;
  double radius;
};

// An axis on which the items have a usual value and at most one other, the tag. Some users penalize the tag,
// and others do not.
struct TagAxis {
  uint32_t index;
  double usual_value;
  double step;  // The tag exceeds the usual value by this much.
};

// What a conditioning needs to know of the vectors. A field is empty if there is no such vector.
struct AxisStatistics {
  // A larger sample is thinned to this many rows.
  static constexpr size_t kSampleSize = 256;

  // Both samples are row-major. Other metrics than kInnerProduct get empty statistics.
  AxisStatistics(Space space, std::span<const float> users, std::span<const float> items);

  std::vector<double> user_magnitudes;
  std::vector<AxisRange> item_ranges;
  std::vector<std::ranges::minmax_result<float>> item_extremes;
  // These are the axes whose penalties exceed the product of the typical lengths on the other axes.
  std::vector<TagAxis> tag_axes;
  double item_length = 0;  // This is that length of the items.
};

class AxisConditioning {
 public:
  // An item's component x becomes (x - item_offset) * item_factor, and a user's is divided by item_factor,
  // whose magnitude is a power of two.
  struct Axis {
    uint32_t index;
    double item_offset;
    double item_factor;
    // On a TagAxis, a conditioned item has 0 or a positive value, and a user's penalty is negative.
    bool is_tag = false;
  };

  // The default changes no axis.
  AxisConditioning() = default;
  explicit AxisConditioning(const AxisStatistics& statistics);

  // Returns the axes that are changed.
  std::span<const Axis> GetAxes() const { return axes_; }
  // Returns whether a new fit to `statistics` would make some axis much smaller than this conditioning does.
  bool IsOutdated(const AxisStatistics& statistics) const;

  // Returns false if the item is on the wrong side of a tag axis, so that a limited penalty would lower its
  // score.
  bool ConditionItem(double* components) const;
  DistanceShift ConditionUser(std::span<double> components) const;

 private:
  friend class IndexImageCodec;

  std::vector<Axis> axes_;
};

}  // namespace snapknn::index
