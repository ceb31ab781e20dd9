#include "partition/point_transform.h"

#include <algorithm>
#include <cmath>

#include "index/kmeans.h"

namespace snapknn::partition {
namespace {

double GetNormalizationFactor(Space space, const float* vector) {
  if (space.metric != Metric::kCosine) return 1;
  const double squared_norm = -ComputeDistance({space.dimension, Metric::kInnerProduct}, vector, vector);
  return squared_norm > 0 ? 1 / std::sqrt(squared_norm) : 0;
}

}  // namespace

void PointTransform::TransformRows(std::span<const float> vectors, float* points) const {
  constexpr double kLimit = kMaxCoordinate;
  for (size_t offset = 0; offset < vectors.size(); offset += space.dimension) {
    const double factor = GetNormalizationFactor(space, &vectors[offset]);
    for (size_t axis = 0; axis < space.dimension; ++axis) {
      const double value = (vectors[offset + axis] * factor - origin[axis]) * scale;
      points[offset + axis] = static_cast<float>(std::min(std::max(value, -kLimit), kLimit));
    }
  }
}

double PointTransform::GetRadius(double distance) const {
  // Exceeds the float64 rounding error of a canonical score in 1,024 dimensions a hundredfold.
  constexpr double kMargin = 1e-10;
  if (space.metric == Metric::kInnerProduct) return kUnbounded.distance;
  const double squared_radius =
      space.metric == Metric::kL2 ? distance * (1 + kMargin) : 2 + 2 * distance + kMargin;
  return std::sqrt(std::max(squared_radius, 0.0)) * scale;
}

PointTransform FitPointTransform(Space space, std::span<const float> vectors) {
  std::vector<float> normalized(vectors.size());
  for (size_t offset = 0; offset < vectors.size(); offset += space.dimension) {
    const double factor = GetNormalizationFactor(space, &vectors[offset]);
    for (size_t index = offset; index < offset + space.dimension; ++index) {
      normalized[index] = static_cast<float>(vectors[index] * factor);
    }
  }
  PointTransform transform{.space = space, .origin = index::EstimateMedian(space.dimension, normalized)};
  std::vector<double> distances;
  for (size_t offset = 0; offset < normalized.size(); offset += space.dimension) {
    const double distance =
        ComputeDistance({space.dimension, Metric::kL2}, &normalized[offset], transform.origin.data());
    if (distance > 0) distances.push_back(distance);
  }
  if (!distances.empty()) {
    const auto median = distances.begin() + distances.size() / 2;
    std::ranges::nth_element(distances, median);
    transform.scale = 1 / std::sqrt(*median);
  }
  return transform;
}

}  // namespace snapknn::partition
