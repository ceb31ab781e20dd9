#include "index/row_splitter.h"

#include <cmath>
#include <numeric>

#include "base/scheduling.h"
#include "index/selection.h"

namespace snapknn::index {

RowFeatures GetRowFeatures(const uint32_t* codes, float tolerance, const ConeSet* cones, uint32_t cone) {
  RowFeatures features = {};
  std::copy_n(reinterpret_cast<const int8_t*>(codes), kernel::kBoxWidth, features.begin());
  if (cones != nullptr) std::ranges::copy(cones->ProjectCodes(cone, codes), &features[kernel::kBoxWidth]);
  features.back() = tolerance;
  return features;
}

kernel::BoundingBox CreateRowBox(const RowFeatures& features, float scale, float error,
                                 const ConeSet* cones) {
  kernel::BoundingBox box{.max_tolerance = features.back()};
  // Each coordinate is within half a code of its code, apart from rounding.
  for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
    box.lower[axis] = (features[axis] - 0.51F) * scale;
    box.upper[axis] = (features[axis] + 0.51F) * scale;
  }
  if (cones == nullptr) return box;
  const float* point = &features[kernel::kBoxWidth];
  // The second term covers the rounding of this row's ConePoint, and that of a query of the same length.
  const float margin = error + 2 * cones->GetRoundingBound() * (std::abs(point[0]) + point[1] + error);
  for (size_t axis = 0; axis < kernel::kConeWidth; ++axis) {
    box.cone_lower[axis] = (point[axis] - margin) * scale;
    box.cone_upper[axis] = (point[axis] + margin) * scale;
  }
  return box;
}

RowFeatures ComputeVarianceWeights(const std::array<float, kernel::kBoxWidth>& query_variances) {
  constexpr float kExponent = 1.5F;
  const float mean = std::reduce(query_variances.begin(), query_variances.end()) / kernel::kBoxWidth;
  RowFeatures weights;
  std::ranges::transform(query_variances, weights.begin(),
                         [&](float variance) { return std::pow(variance / mean, kExponent); });
  // A query's offset from a cone's box is many times that along one coordinate.
  constexpr ConePoint kConeWeights = {100, 30};
  std::ranges::copy(kConeWeights, &weights[kernel::kBoxWidth]);
  weights.back() = 1;
  return weights;
}

RowSplitter::RowSplitter(std::vector<RowFeatures> features, float tolerance_per_code,
                         const RowFeatures& variance_weights)
    : features_(std::move(features)),
      variance_weights_(variance_weights),
      scaled_tolerances_(features_.size()),
      entries_(features_.size()) {
  constexpr size_t kMedianSampleSize = 15;
  constexpr float kMaxScaledTolerance = 200;
  if (features_.empty()) return;
  std::iota(entries_.begin(), entries_.end(), 0);
  const auto get_tolerance = [&](size_t row) { return std::min(features_[row].back(), 1e31F); };
  std::vector<float> sample;
  for (size_t index = 0; index < kMedianSampleSize; ++index)
    sample.push_back(get_tolerance(index * features_.size() / kMedianSampleSize));
  const float median = FindQuantile(sample, 0.5);
  for (size_t row = 0; row < features_.size(); ++row) {
    scaled_tolerances_[row] = std::clamp((get_tolerance(row) - median) / tolerance_per_code,
                                         -kMaxScaledTolerance, kMaxScaledTolerance);
  }
}

size_t RowSplitter::ChooseAxis(size_t first, size_t end) const {
  constexpr size_t kMaxSampleSize = 64;
  const size_t stride = (end - first + kMaxSampleSize - 1) / kMaxSampleSize;
  RowFeatures sums{};
  RowFeatures squares{};
  float count = 0;
  for (size_t position = first; position < end; position += stride, ++count) {
    RowFeatures row = features_[GetRow(position)];
    row.back() = scaled_tolerances_[GetRow(position)];
#pragma unroll
    for (size_t axis = 0; axis < row.size(); ++axis) {
      sums[axis] += row[axis];
      squares[axis] += row[axis] * row[axis];
    }
  }
  for (size_t axis = 0; axis < sums.size(); ++axis)
    squares[axis] = variance_weights_[axis] * (squares[axis] - sums[axis] * sums[axis] / count);
  return std::ranges::max_element(squares) - squares.begin();
}

Split RowSplitter::SplitRange(size_t first, size_t middle, size_t end) {
  CountIterationAndYield();
  const size_t axis = ChooseAxis(first, end);
  const std::span<uint64_t> entries = std::span(entries_).subspan(first, end - first);
  for (uint64_t& entry : entries) {
    const auto row = static_cast<uint32_t>(entry);
    const auto bits = std::bit_cast<int32_t>(features_[row][axis]);
    entry = uint64_t{static_cast<uint32_t>(bits ^ ((bits >> 31) | INT32_MIN))} << 32 | row;
  }
  SelectSmallest(entries, middle - first, std::less());
  return {axis, features_[static_cast<uint32_t>(std::ranges::min(entries.subspan(middle - first)))][axis]};
}

void RowSplitter::SplitIntoStrips(size_t first, size_t end) {
  const size_t count = end - first;
  if (count <= kernel::kStripRowCount) return;
  const size_t unit = count > kernel::kBlockRowCount ? kernel::kBlockRowCount : kernel::kStripRowCount;
  const size_t middle = first + (count + unit - 1) / unit / 2 * unit;
  SplitRange(first, middle, end);
  SplitIntoStrips(first, middle);
  SplitIntoStrips(middle, end);
}

}  // namespace snapknn::index
