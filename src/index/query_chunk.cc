#include "index/query_chunk.h"

namespace snapknn::index {
namespace {

using LevelThresholds = std::array<int32_t, kernel::kMaxLevelCount>;

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void ComputeLevelThresholds(
    const QueryChunk::TreeTerms& __restrict tree, const kernel::CodeLengths& __restrict lengths, float scale,
    float query_tolerance, int32_t row_code_offset, LevelThresholds& __restrict thresholds) {
  const float tolerance = query_tolerance + tree.reference_tolerance;
  // A hit on a row with the reference tolerance is at most this far from the query.
  const float reach = 1.001F * std::min(std::sqrt(std::max(tolerance, 0.0F)),
                                        std::sqrt(lengths.squared_residual_lengths.back()) * scale +
                                            tree.max_code_length + tree.errors.back());
  const float squared_scale = scale * scale * (1 - tree.rounding_bound);
  const float inverse_scale = 1 / (2 * scale * tree.scale);
#pragma clang loop vectorize_width(16) unroll(disable)
  for (size_t level = 0; level < kernel::kMaxLevelCount; ++level) {
    const float query_error = lengths.errors[level] * scale;
    const float row_error = tree.errors[level];
    const float both_errors = query_error + row_error;
    // The triangle inequality gives the smaller margin, unless the query is far from a small cell.
    const float by_distance =
        lengths.squared_code_lengths[level] * squared_scale - both_errors * (2 * reach + both_errors);
    const float by_product = lengths.squared_residual_lengths[level] * squared_scale -
                             row_error * (2 * reach + row_error) - 2 * query_error * tree.max_code_length;
    // Three units cover the truncations of the threshold and of the bias, and the strict comparison.
    const float threshold = (std::max(by_distance, by_product) - tolerance) * inverse_scale - 3;
    thresholds[level] = static_cast<int32_t>(std::min(std::max(threshold, -2.0F * kernel::kMaxThreshold),
                                                      1.0F * kernel::kMaxThreshold)) +
                        row_code_offset * static_cast<int32_t>(lengths.code_sums[level]);
  }
}

}  // namespace

QueryChunk::QueryChunk(const CoordinateTransform& transform, const kernel::FilterKernel& kernel,
                       const QueryPoints& batch)
    : shape_(transform.GetShape()),
      batch_(batch),
      fine_scale_(kernel::GetFineScale(shape_, kernel.query_limits)),
      row_code_offset_(kernel.has_unsigned_rows ? kernel::kCodeOffset : 0),
      // An odd number of cache lines spreads the thresholds of a query over the cache's sets.
      capacity_(RoundUp(std::min(kernel::kMaxListSize, batch.tolerances.size()), 2 * kernel::kListPadding) +
                kernel::kListPadding),
      codes_(capacity_ * shape_.GetWordCount()),
      transposed_codes_(codes_.size()),
      fine_codes_(codes_.size()),
      offset_products_(2 * capacity_),
      lengths_(capacity_),
      squared_lengths_(capacity_),
      tolerances_(capacity_),
      thresholds_(capacity_ * shape_.level_count),
      tree_{.rounding_bound = transform.GetRoundingBound()} {}

void QueryChunk::EncodeQueries(const Cell& cell, std::span<const uint32_t> batch_indices, float scale) {
  batch_indices_ = batch_indices;
  scale_ = scale;
  tree_.reference_tolerance = batch_.row_tolerance_factor * cell.reference_tolerance;
  const auto width = static_cast<uint32_t>(shape_.GetWidth());
  const float* center = cell.center.data();
  const double squared_center_length = -ComputeDistance({width, Metric::kInnerProduct}, center, center);
  point_rounding_ = static_cast<float>(3 * (CoordinateTransform::kPointRoundingBound * squared_center_length +
                                            CoordinateTransform::kMinTolerance));
  kernel::LevelValues max_errors = {};
  float max_squared_length = 0;
  ResidualBuffer buffer;
  for (size_t query = 0; query < batch_indices.size(); ++query) {
    const size_t offset = query * shape_.GetWordCount();
    const int32_t fine_sum = kernel::QuantizeQuery(
        cell.ComputeResidual(shape_, &batch_.points[size_t{batch_indices[query]} * width], buffer), scale,
        fine_scale_, kernel::kCodeOffset - row_code_offset_, &codes_[offset], &fine_codes_[offset],
        lengths_[query]);
    offset_products_[2 * query] = row_code_offset_ * static_cast<int32_t>(lengths_[query].code_sums.back());
    offset_products_[2 * query + 1] = row_code_offset_ * fine_sum;
    std::ranges::transform(max_errors, lengths_[query].errors, max_errors.begin(), std::ranges::max);
    const float squared_length = lengths_[query].squared_residual_lengths.back() * scale * scale;
    max_squared_length = std::max(max_squared_length, squared_length);
    squared_lengths_[query] = squared_length * (1 - tree_.rounding_bound);
  }
  max_errors_ = max_errors;
  max_length_ = std::sqrt(max_squared_length);
  transposed_word_count_ = 0;
  TransposeWords(kernel::kBoxWordCount);
}

void QueryChunk::TransposeWords(size_t word_count) {
  for (size_t query = 0; query < batch_indices_.size(); ++query) {
    for (size_t word = transposed_word_count_; word < word_count; ++word)
      transposed_codes_[word * capacity_ + query] = codes_[query * shape_.GetWordCount() + word];
  }
  transposed_word_count_ = word_count;
}

void QueryChunk::SelectTree(const CodeTree& tree) {
  tree_.scale = tree.GetScale();
  tree_.max_code_length = tree.GetMaxCodeLength() * tree_.scale;
  std::ranges::transform(tree.GetMaxErrors(), tree_.errors.begin(),
                         [&](float error) { return error * tree_.scale; });
  const float fine_error = std::sqrt(static_cast<float>(shape_.GetWidth())) * fine_scale_ / 2 + 0.01F;
  const float fine_margin = 2 * fine_error * scale_ * tree_.max_code_length;
  // Along any direction, a row's rounding error has a standard deviation of scale / sqrt(12).
  constexpr float kLikelyErrorPerScale = 0.87F;
  constexpr float kSlack = 1.25F;
  estimator_ = {.fine_margin = fine_margin,
                .error_unit = GetErrorUnit(shape_) * tree_.scale,
                .likely_error = kLikelyErrorPerScale * tree_.scale,
                .max_error = tree_.errors.back() + std::sqrt(2 * fine_margin),
                .constant_rounding =
                    point_rounding_ + kSlack * (fine_margin + tree_.rounding_bound * tree_.max_code_length *
                                                                  tree_.max_code_length),
                .relative_rounding = kSlack * tree_.rounding_bound};
  min_tolerance_ = kInfinity;
  for (size_t query = 0; query < batch_indices_.size(); ++query) ComputeThresholds(query);
}

void QueryChunk::ComputeThresholds(size_t query) {
  tolerances_[query] = batch_.LoadTolerance(batch_indices_[query]);
  min_tolerance_ = std::min(min_tolerance_, tolerances_[query]);
  LevelThresholds thresholds;
  ComputeLevelThresholds(tree_, lengths_[query], scale_, tolerances_[query], row_code_offset_, thresholds);
  for (size_t level = 0; level < shape_.level_count; ++level)
    thresholds_[level * capacity_ + query] = thresholds[level];
}

float QueryChunk::ComputeExtraReach(const kernel::BoundingBox& box) const {
  const float max_tolerance = batch_.row_tolerance_factor * box.max_tolerance;
  const float excess = max_tolerance - tree_.reference_tolerance +
                       0x1p-22F * (std::abs(max_tolerance) + std::abs(tree_.reference_tolerance));
  if (!(excess > 0)) return 0;
  const float max_reach = max_length_ + tree_.max_code_length + tree_.errors.back();
  // The square root is concave, so the query with the smallest tolerance gains the most reach.
  const float base = std::max(min_tolerance_ + tree_.reference_tolerance, 0.0F);
  const float gain = excess == kInfinity ? kInfinity : excess / (std::sqrt(base + excess) + std::sqrt(base));
  return 1.001F * std::min(gain, max_reach);
}

}  // namespace snapknn::index
