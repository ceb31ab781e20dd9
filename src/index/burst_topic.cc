#include "index/burst_topic.h"

#include <Eigen/Core>
#include <cmath>

#include "base/hash.h"
#include "base/scheduling.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// This lower bound on lengths and scales keeps the product of two of them normal.
constexpr double kMinTopicLength = 1e-100;

Eigen::Map<Eigen::VectorXd> MapDoubles(std::span<double> values) {
  return {values.data(), std::ssize(values)};
}
Eigen::Map<const Eigen::VectorXd> ViewDoubles(std::span<const double> values) {
  return {values.data(), std::ssize(values)};
}

// Writes `vector` to `point`, with a length of 1 under Metric::kCosine.
void LoadTopicPoint(Space space, const float* vector, std::span<double> point) {
  std::copy_n(vector, space.dimension, point.begin());
  if (space.metric == Metric::kCosine) MapDoubles(point) *= 1 / ViewDoubles(point).norm();
}

// Returns the squared distance between the points of two items.
double MeasureItemGap(Space space, const float* first, const float* second) {
  if (space.metric == Metric::kCosine) return std::max(0.0, 2 + 2 * ComputeDistance(space, first, second));
  return ComputeDistance({space.dimension, Metric::kL2}, first, second);
}

// Returns whether most of the `vectors` at `indices`, which are in a random order, have neighbors that are
// much nearer than the median, but only few of them.
bool HasSmallClusters(Space space, std::span<const float* const> vectors, std::span<const uint32_t> indices) {
  // A flat scan of fewer items takes less time than any search of the general index.
  constexpr size_t kMinItemCount = 12'000;
  constexpr size_t kPivotCount = 16;
  // This many probes find the clusters that fill a cell.
  constexpr size_t kProbeCount = 2048;
  // From this many clusters on, visiting each as a topic takes longer than the general index.
  constexpr size_t kMinClusterCount = 40;
  constexpr double kMinSquaredGapRatio = 16;
  if (indices.size() < kMinItemCount) return false;
  std::vector<double> gaps(kProbeCount);
  size_t clustered_count = 0;
  for (const uint32_t pivot : indices.last(kPivotCount)) {
    YieldIfDue();
    for (size_t probe = 0; probe < kProbeCount; ++probe)
      gaps[probe] = MeasureItemGap(space, vectors[pivot], vectors[indices[probe]]);
    const double max_gap = FindQuantile(gaps, 0.5) / kMinSquaredGapRatio;
    const size_t near_count = std::ranges::count_if(gaps, [&](double gap) { return gap < max_gap; });
    clustered_count += near_count > 0 && near_count * kMinClusterCount < kProbeCount ? 1 : 0;
  }
  return 2 * clustered_count > kPivotCount;
}

// Returns a pseudorandom permutation of the indices below `count`.
std::vector<uint32_t> ShuffleIndices(size_t count) {
  std::vector<uint32_t> indices(count);
  for (uint32_t index = 0; index < count; ++index) {
    indices[index] = index;
    std::swap(indices[index], indices[MixBits(index) % (index + 1)]);
  }
  return indices;
}

// Orders each topic by shuffled runs of consecutive indices, whose vectors share a page of memory.
void OrderTopicsByRuns(std::vector<std::vector<uint32_t>>& topics, size_t vector_count) {
  constexpr uint32_t kRunLength = 8;
  std::vector<std::vector<uint32_t>*> topics_by_index(RoundUp(vector_count, kRunLength));
  for (std::vector<uint32_t>& topic : topics) {
    for (const uint32_t index : topic) topics_by_index[index] = &topic;
    topic.clear();
  }
  for (const uint32_t run : ShuffleIndices(topics_by_index.size() / kRunLength)) {
    for (uint32_t index = run * kRunLength; index < (run + 1) * kRunLength; ++index) {
      if (topics_by_index[index] != nullptr) topics_by_index[index]->push_back(index);
    }
  }
}

}  // namespace

// One distant item would coarsen the codes of a whole topic, so the densest group is taken out first.
BurstDivision DivideBurst(Space space, std::span<const float* const> vectors) {
  constexpr size_t kMaxTopicCount = 64;
  constexpr size_t kMinTopicSize = 256;
  constexpr size_t kPivotCount = 32;
  constexpr size_t kProbeCount = 512;
  // A topic extends to this multiple of the squared radius that holds `min_size` items.
  constexpr double kSquaredRadiusRatio = 16;
  const size_t min_size = std::max(kMinTopicSize, vectors.size() / kMaxTopicCount);
  std::vector<uint32_t> remaining = ShuffleIndices(vectors.size());
  std::vector<uint32_t> clustered_indices;
  std::vector<std::vector<uint32_t>> topics;
  while (remaining.size() > min_size && topics.size() < kMaxTopicCount) {
    if (HasSmallClusters(space, vectors, remaining)) {
      clustered_indices.swap(remaining);
      break;
    }
    std::vector<double> gaps(std::min(kProbeCount, remaining.size()));
    std::pair<double, uint32_t> densest(kUnbounded.distance, 0);
    for (const uint32_t pivot : std::span(remaining).last(kPivotCount)) {
      YieldIfDue();
      for (size_t probe = 0; probe < gaps.size(); ++probe)
        gaps[probe] = MeasureItemGap(space, vectors[pivot], vectors[remaining[probe]]);
      densest =
          std::min(densest, {FindQuantile(gaps, static_cast<double>(min_size) / remaining.size()), pivot});
    }
    std::vector<uint32_t>& topic = topics.emplace_back();
    for (const uint32_t index : std::exchange(remaining, {})) {
      CountIterationAndYield();
      const double gap = MeasureItemGap(space, vectors[densest.second], vectors[index]);
      (gap <= kSquaredRadiusRatio * densest.first ? topic : remaining).push_back(index);
    }
  }
  if (!remaining.empty()) topics.push_back(std::move(remaining));
  OrderTopicsByRuns(topics, vectors.size());
  return {std::move(topics), std::move(clustered_indices)};
}

ScaledOffset::ScaledOffset(kernel::PointShape shape, std::span<const double> offset, double scale)
    : shape_(shape) {
  std::ranges::transform(offset, values_.begin(),
                         [factor = 1 / scale](double value) { return static_cast<float>(value * factor); });
  std::fill(values_.begin() + offset.size(), values_.begin() + shape.GetWidth(), 0.0F);
}

kernel::Residual ScaledOffset::GetResidual() const {
  static constexpr std::array<float, kernel::kMaxPointWidth> kOrigin{};
  return {shape_, values_.data(), kOrigin.data()};
}

double FindMinScale(kernel::PointShape shape, std::span<const double> offset, double length,
                    kernel::CodeLimits limits) {
  // This factor covers the different rounding of the offset under another scale.
  constexpr double kRoundingFactor = 1.0001;
  length = std::max(length, kMinTopicLength);
  return kRoundingFactor * length *
         kernel::MeasureResidual(ScaledOffset(shape, offset, length).GetResidual(), limits).min_scale;
}

BurstTopic::BurstTopic(Space vector_space, kernel::CodeLimits limits, const DistinctItems& items,
                       std::span<const uint32_t> indices)
    : space(vector_space),
      shape(kernel::PointShape::FitDimension(space.dimension)),
      center(space.dimension),
      max_bias_magnitude(kMinTopicLength * kMinTopicLength),
      codes(RoundUp(indices.size(), kernel::kBlockRowCount) * shape.GetWordCount(), 0),
      blocks(codes.size() / shape.GetWordCount() / kernel::kBlockRowCount) {
  constexpr size_t kPrefetchDistance = 4;
  const size_t row_count = indices.size();
  rows.reserve(row_count);
  for (const uint32_t index : indices) {
    const std::span ids = items.GetIds(index);
    rows.push_back({items.GetVectors()[index], ids.front(), index, ids.size() > 1});
    item_count += ids.size();
  }
  std::vector<double> offset(space.dimension);
  const auto visit_offsets = [&](auto visit) {
    for (size_t row = 0; row < row_count; ++row) {
      CountIterationAndYield();
      PrefetchFloats(rows[std::min(row + kPrefetchDistance, row_count - 1)].vector, space.dimension);
      LoadTopicPoint(space, rows[row].vector, offset);
      MapDoubles(offset) -= ViewDoubles(center);
      visit(row);
    }
  };
  Eigen::VectorXd sum = Eigen::VectorXd::Zero(space.dimension);
  visit_offsets([&](size_t) { sum += ViewDoubles(offset); });
  MapDoubles(center) = sum / row_count;
  center_length = ViewDoubles(center).norm();

  std::vector<double> biases(row_count);
  visit_offsets([&](size_t row) {
    const double squared_length = ViewDoubles(offset).squaredNorm();
    biases[row] = space.metric == Metric::kInnerProduct ? -2 * ViewDoubles(offset).dot(ViewDoubles(center))
                                                        : squared_length;
    min_bias = std::min(min_bias, biases[row]);
    max_bias_magnitude = std::max(max_bias_magnitude, std::abs(biases[row]));
    axis_variance += squared_length / (row_count * space.dimension);
    radius = std::max(radius, std::sqrt(squared_length));
    row_scale = std::max(row_scale, FindMinScale(shape, offset, std::sqrt(squared_length), limits));
  });
  mean_bias = ViewDoubles(biases).mean();
  bias_variance = (ViewDoubles(biases).array() - mean_bias).square().mean();
  blocks.back().tolerances.fill(-std::numeric_limits<float>::infinity());
  std::vector<uint32_t> words(shape.GetWordCount());
  visit_offsets([&](size_t row) {
    const kernel::CodeLengths lengths =
        kernel::QuantizeRow(ScaledOffset(shape, offset, row_scale).GetResidual(), 1, words.data());
    const size_t column = row % kernel::kBlockRowCount;
    BurstBlock& block = blocks[row / kernel::kBlockRowCount];
    block.tolerances[column] = static_cast<float>(-biases[row] / max_bias_magnitude);
    block.excess_lengths[column] = std::sqrt(lengths.squared_code_lengths.back()) + 1;
    block.excess_errors[column] = lengths.errors.back();
    mean_code_length += double{block.excess_lengths[column]} / row_count;
    mean_code_error += double{block.excess_errors[column]} / row_count;
    for (size_t word = 0; word < words.size(); ++word)
      codes[(row - column) * words.size() + word * kernel::kBlockRowCount + column] = words[word];
  });
  for (BurstBlock& block : blocks) {
    for (float& length : block.excess_lengths) length = std::max(0.0, length - mean_code_length);
    for (float& error : block.excess_errors) error = std::max(0.0, error - mean_code_error);
  }
}

TopicQuery BurstTopic::MapUser(const float* user, std::span<double> offset) const {
  // This fraction of the largest term covers the rounding of the canonical score and of all sums here.
  constexpr double kRoundingFraction = 4e-12;
  LoadTopicPoint(space, user, offset);
  TopicQuery query{.key_factor = space.metric == Metric::kL2 ? 1.0 : 2.0,
                   .key_offset = space.metric == Metric::kCosine ? 2.0 : 0.0};
  if (space.metric == Metric::kInnerProduct) {
    // A user's length does not change its ranking. With the length of the center, a fan has a short offset.
    const double length = ViewDoubles(offset).norm();
    const double factor = length == 0 ? 1 : std::max({center_length, radius, kMinTopicLength}) / length;
    MapDoubles(offset) *= factor;
    query.key_factor *= factor;
    query.key_offset = 2 * ViewDoubles(offset).dot(ViewDoubles(center));
  }
  MapDoubles(offset) -= ViewDoubles(center);
  query.offset_length = ViewDoubles(offset).norm();
  if (space.metric != Metric::kInnerProduct) query.key_offset -= query.offset_length * query.offset_length;
  const double extent = query.offset_length + radius + (space.metric == Metric::kL2 ? 0 : center_length);
  query.key_offset += kRoundingFraction * extent * extent;
  query.min_key = min_bias - 2 * query.offset_length * radius;
  query.key_deviation =
      std::max(std::sqrt(bias_variance + 4 * query.offset_length * query.offset_length * axis_variance),
               kMinTopicLength * kMinTopicLength);
  return query;
}

}  // namespace snapknn::index
