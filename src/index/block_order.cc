#include "index/block_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/scheduling.h"
#include "index/selection.h"
#include "kernel/filter.h"

namespace snapknn::index {
namespace {

using Features = std::array<float, kernel::kBoxWidth + 1>;  // The tolerance is last.

// An entry has a row index in its low half, and the sort key in its high half.
uint32_t GetRow(uint64_t entry) { return static_cast<uint32_t>(entry); }

Features EstimateVariances(std::span<const Features> features, std::span<const uint64_t> entries) {
  const size_t count = std::min<size_t>(entries.size(), 48);
  const Features& origin = features[GetRow(entries.front())];
  Features sums{};
  Features variances{};
  for (size_t index = 0; index < count; ++index) {
    const Features& row = features[GetRow(entries[index * entries.size() / count])];
    for (size_t axis = 0; axis < row.size(); ++axis) {
      sums[axis] += row[axis] - origin[axis];
      variances[axis] += (row[axis] - origin[axis]) * (row[axis] - origin[axis]);
    }
  }
  for (size_t axis = 0; axis < sums.size(); ++axis)
    variances[axis] = (variances[axis] - sums[axis] * sums[axis] / count) / count;
  return variances;
}

// Scales the tolerances so that a difference costs about as much pruning as that difference in a coordinate.
// A tolerance is a squared distance, and its unit is arbitrary for the balls of inner products.
void AddTolerances(std::span<const double> tolerances, std::span<const uint64_t> entries,
                   std::span<Features> features) {
  constexpr double kMaxDeviationCount = 8;
  std::vector<double> sample(std::min<size_t>(tolerances.size(), 32));
  for (size_t index = 0; index < sample.size(); ++index)
    sample[index] = std::min(tolerances[index * tolerances.size() / sample.size()], 1e300);
  std::ranges::sort(sample);
  const double median = sample[sample.size() / 2];
  const double deviation = (sample[sample.size() * 5 / 6] - sample[sample.size() / 6]) / 2;
  const double spread = std::sqrt(std::max(std::ranges::max(EstimateVariances(features, entries)), 1e-30F));
  const double factor = 1 / std::max(1.5 * spread, deviation / (2 * spread));
  for (size_t row = 0; row < features.size(); ++row) {
    features[row].back() =
        static_cast<float>(std::clamp((std::min(tolerances[row], 1e300) - median) * factor,
                                      -kMaxDeviationCount * spread, kMaxDeviationCount * spread));
  }
}

void SplitRows(std::span<const Features> features, std::span<uint64_t> entries) {
  if (entries.size() <= kernel::kBlockRowCount) return;
  CountIterationAndYield();
  const Features variances = EstimateVariances(features, entries);
  const size_t axis = std::ranges::max_element(variances) - variances.begin();
  for (uint64_t& entry : entries) {
    const auto bits = std::bit_cast<int32_t>(features[GetRow(entry)][axis]);
    entry = uint64_t{static_cast<uint32_t>(bits ^ ((bits >> 31) | INT32_MIN))} << 32 | GetRow(entry);
  }
  const size_t middle =
      (entries.size() + kernel::kBlockRowCount - 1) / kernel::kBlockRowCount / 2 * kernel::kBlockRowCount;
  SelectSmallest(entries, middle, std::less());
  SplitRows(features, entries.first(middle));
  SplitRows(features, entries.subspan(middle));
}

}  // namespace

std::vector<uint32_t> OrderRowsIntoBlocks(size_t width, std::span<const float> points,
                                          std::span<const double> tolerances) {
  std::vector<Features> features(tolerances.size());
  std::vector<uint64_t> entries(tolerances.size());
  for (size_t row = 0; row < entries.size(); ++row) {
    std::copy_n(&points[row * width], kernel::kBoxWidth, features[row].begin());
    entries[row] = row;
  }
  if (entries.size() > kernel::kBlockRowCount) AddTolerances(tolerances, entries, features);
  SplitRows(features, entries);
  std::vector<uint32_t> rows(entries.size());
  std::ranges::transform(entries, rows.begin(), GetRow);
  return rows;
}

}  // namespace snapknn::index
