#include "index/kmeans.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <string_view>

#include "base/hash.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

// Returns up to `count` distinct rows in a random order.
std::vector<float> SampleDistinctRows(uint32_t dimension, std::span<const float> vectors, size_t count,
                                      uint64_t seed) {
  std::vector<uint32_t> rows(vectors.size() / dimension);
  std::iota(rows.begin(), rows.end(), 0);
  absl::flat_hash_set<std::string_view> selected;
  std::vector<float> sample;
  for (size_t index = 0; index < rows.size() && selected.size() < count; ++index) {
    std::swap(rows[index], rows[index + MixBits(MixBits(seed + 1) + index) % (rows.size() - index)]);
    const auto vector = vectors.subspan(size_t{rows[index]} * dimension, dimension);
    if (selected.emplace(reinterpret_cast<const char*>(vector.data()), vector.size_bytes()).second) {
      sample.insert(sample.end(), vector.begin(), vector.end());
    }
  }
  return sample;
}

uint32_t FindMinimum(const float* values, size_t count) {
  using Floats [[gnu::vector_size(kernel::LinearMap::kPanelWidth * sizeof(float)), gnu::aligned(4)]] = float;
  Floats minima = *reinterpret_cast<const Floats*>(values);
  for (size_t index = 0; index < count; index += kernel::LinearMap::kPanelWidth) {
    const Floats panel = *reinterpret_cast<const Floats*>(values + index);
    minima = panel < minima ? panel : minima;
  }
  size_t index = 0;
  for (size_t lane = 1; lane < kernel::LinearMap::kPanelWidth; ++lane)
    index = minima[lane] < minima[index] ? lane : index;
  const float minimum = minima[index];
  while (values[index] != minimum) index += kernel::LinearMap::kPanelWidth;
  return index;
}

}  // namespace

std::vector<float> EstimateMedian(uint32_t dimension, std::span<const float> vectors, size_t sample_size) {
  const size_t row_count = vectors.size() / dimension;
  std::vector<float> column(std::min(row_count, sample_size));
  std::vector<float> median(dimension);
  for (size_t axis = 0; axis < dimension && row_count > 0; ++axis) {
    for (size_t index = 0; index < column.size(); ++index) {
      column[index] = vectors[index * row_count / column.size() * dimension + axis];
    }
    std::ranges::nth_element(column, column.begin() + column.size() / 2);
    median[axis] = column[column.size() / 2];
  }
  return median;
}

CentroidSet::CentroidSet(uint32_t dimension, std::span<const float> centroids)
    : dimension_(dimension), origin_(EstimateMedian(dimension, centroids)) {
  std::vector<double> extents(centroids.size() / dimension);
  for (size_t index = 0; index < centroids.size(); ++index) {
    double& extent = extents[index / dimension];
    extent = std::max(extent, std::abs(double{centroids[index]} - origin_[index % dimension]));
  }
  std::vector<float> bias(extents.size());
  std::erase(extents, 0.0);
  std::ranges::sort(extents);
  if (!extents.empty()) scale_ = 1 / extents[(extents.size() - 1) / 2];

  std::vector<float> weights(centroids.size());
  NormalizeRows(centroids, weights.data());
  for (size_t index = 0; index < weights.size(); ++index) {
    bias[index / dimension] += weights[index] * weights[index] / 2;
    weights[index] = -weights[index];
  }
  scores_ = kernel::LinearMap(dimension, weights, bias, std::numeric_limits<float>::infinity());
}

void CentroidSet::NormalizeRows(std::span<const float> vectors, float* output) const {
  constexpr double kLimit = 1e15;  // Keeps every score finite.
  for (size_t offset = 0; offset < vectors.size(); offset += dimension_) {
    for (size_t axis = 0; axis < dimension_; ++axis) {
      const double value = (double{vectors[offset + axis]} - origin_[axis]) * scale_;
      output[offset + axis] = static_cast<float>(std::min(std::max(value, -kLimit), kLimit));
    }
  }
}

std::vector<uint32_t> CentroidSet::AssignRows(std::span<const float> vectors, ParallelRunner& runner) const {
  constexpr size_t kTaskRowCount = 768;
  constexpr size_t kStepRowCount = 24;
  const size_t stride = scores_.GetOutputStride();
  std::vector<uint32_t> labels(vectors.size() / dimension_);
  runner.RunTasks((labels.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
    std::vector<float> inputs(kStepRowCount * dimension_);
    std::vector<float> scores(kStepRowCount * stride);
    const size_t end = std::min(labels.size(), (task + 1) * kTaskRowCount);
    for (size_t first = task * kTaskRowCount; first < end; first += kStepRowCount) {
      YieldIfDue();
      const size_t count = std::min(kStepRowCount, end - first);
      NormalizeRows(vectors.subspan(first * dimension_, count * dimension_), inputs.data());
      scores_.MapRows(inputs.data(), count, scores.data());
      for (size_t row = 0; row < count; ++row)
        labels[first + row] = FindMinimum(&scores[row * stride], stride);
    }
  });
  return labels;
}

std::vector<float> TrainCentroids(uint32_t dimension, std::span<const float> vectors,
                                  const KMeansOptions& options, ParallelRunner& runner) {
  std::vector<float> centroids = SampleDistinctRows(dimension, vectors, options.centroid_count, options.seed);
  for (uint32_t iteration = 0; iteration < options.iteration_count && !centroids.empty(); ++iteration) {
    const std::vector<uint32_t> labels = CentroidSet(dimension, centroids).AssignRows(vectors, runner);
    std::vector<double> sums(centroids.size());
    std::vector<uint32_t> sizes(centroids.size() / dimension);
    for (size_t row = 0; row < labels.size(); ++row) {
      ++sizes[labels[row]];
      double* sum = &sums[size_t{labels[row]} * dimension];
      for (size_t axis = 0; axis < dimension; ++axis) sum[axis] += vectors[row * dimension + axis];
    }
    centroids.clear();
    for (size_t index = 0; index < sums.size(); ++index) {
      const uint32_t size = sizes[index / dimension];
      if (size > 0) centroids.push_back(static_cast<float>(sums[index] / size));
    }
  }
  return centroids;
}

}  // namespace snapknn::index
