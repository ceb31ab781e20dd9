// Maps vectors to points near the unit scale, where float32 arithmetic neither overflows nor cancels, and
// where every l2 or cosine ball is inside a Euclidean ball.
#pragma once

#include <span>
#include <vector>

#include "base/space.h"

namespace snapknn::partition {

// point = clamp((vector - origin) * scale), after normalization under kCosine. The result is bit-identical
// on every CPU.
struct PointTransform {
  // The limit of a point's coordinates. It keeps the square of any cell score finite.
  static constexpr float kMaxCoordinate = 1e6;

  // Writes one point per row of `vectors`.
  void TransformRows(std::span<const float> vectors, float* points) const;

  // Returns an upper bound on the distance between a user's point and the point of any item whose
  // ComputeDistance is at most `distance`, before the points are rounded. It is infinite for kInnerProduct.
  double GetRadius(double distance) const;

  Space space;
  std::vector<float> origin;
  double scale = 1;
};

// Takes the origin and the scale from medians, so that outliers do not affect them.
PointTransform FitPointTransform(Space space, std::span<const float> vectors);

}  // namespace snapknn::partition
