// Queries that are encoded around one cluster's center with one scale, and the margins that make the tests on
// their codes exact. docs/kernel.md derives the margins.
#pragma once

#include "index/cluster.h"
#include "index/coordinate_transform.h"

namespace snapknn::index {

// What the codes reveal about the smallest tolerance with which a query reaches a row.
struct ToleranceEstimate {
  float lower_bound;
  // The tolerance of a ball that ends at this row exceeds this value in about 1 case in 1,000.
  float likely_upper_bound;
  float upper_bound;
};

// A query's index is its position in the chunk, unless it is called an index in the batch.
class QueryChunk {
 public:
  QueryChunk(const CoordinateTransform& transform, const kernel::FilterKernel& kernel,
             const QueryPoints& batch);

  // Returns the size of an array that has a padded entry for each query of any chunk.
  size_t GetCapacity() const { return capacity_; }
  float GetScale() const { return scale_; }
  std::span<const uint32_t> GetBatchIndices() const { return batch_indices_; }
  const uint32_t* GetCodes(size_t query) const { return &codes_[query * shape_.GetWordCount()]; }
  float GetTolerance(size_t query) const { return tolerances_[query]; }

  // Encodes at most kMaxListSize queries of the batch. `batch_indices` must stay valid.
  void EncodeQueries(const Cluster& cluster, std::span<const uint32_t> batch_indices, float scale);
  // Prepares the methods below for one tree of the cluster.
  void SelectTree(const CodeTree& tree);

  // Adopts the query's tolerance in the batch, which may have fallen.
  void RefreshTolerance(size_t query) {
    if (batch_.tolerances[batch_indices_[query]] != tolerances_[query]) ComputeThresholds(query);
  }
  // Returns an upper bound of how much farther than at the reference tolerance the rows in `box` reach.
  float ComputeExtraReach(const kernel::BoundingBox& box) const;
  kernel::CodeTest CreateCodeTest(const CodeBlock& block, const float* row_tolerances, float extra_reach,
                                  size_t level) const {
    return {.query_codes = codes_.data(),
            .query_word_count = shape_.GetWordCount(),
            .query_thresholds = &thresholds_[level * capacity_],
            .row_codes = block.codes.data(),
            .row_tolerances = row_tolerances,
            .word_count = shape_.GetWordCount(level),
            .tolerance_factor = batch_.row_tolerance_factor,
            .tolerance_offset = 2 * extra_reach * (max_errors_[level] * scale_ + tree_.errors[level]) +
                                (0x1p-20F * std::abs(tree_.reference_tolerance) - tree_.reference_tolerance),
            .squared_row_scale = tree_.scale * tree_.scale * (1 - tree_.rounding_bound),
            .product_scale = 2 * scale_ * tree_.scale};
  }
  kernel::FineCodes GetFineCodes() const { return {fine_codes_.data(), fine_scale_}; }

  // `value` is the pair's entry in kernel::PairEstimates.
  ToleranceEstimate EstimateTolerance(size_t query, float value, float row_tolerance) const {
    // Along any direction, a row's rounding error has a standard deviation of scale / sqrt(12).
    constexpr float kLikelyErrorPerScale = 0.87F;
    const float tolerance = batch_.row_tolerance_factor * row_tolerance;
    const float distance = std::sqrt(std::max(squared_lengths_[query] + value - fine_margin_, 0.0F));
    // This is slightly more than the rounding margins that the pair's tolerances and lengths include.
    const float rounding =
        point_rounding_ + 1.25F * tree_.rounding_bound *
                              (squared_lengths_[query] + tree_.max_code_length * tree_.max_code_length +
                               distance * distance + 2 * std::abs(tolerance));
    const auto square = [](float length) { return length * length; };
    if (tolerance == kInfinity) [[unlikely]]
      return {-kInfinity, kInfinity, kInfinity};
    return {
        square(std::max(distance - tree_.errors.back(), 0.0F)) - tolerance,
        square(distance + kLikelyErrorPerScale * tree_.scale) - tolerance + (rounding + 1.25F * fine_margin_),
        square(std::sqrt(distance * distance + 2 * fine_margin_) + tree_.errors.back()) - tolerance +
            4 * rounding};
  }

  // What the thresholds need of a tree, in absolute units.
  struct TreeTerms {
    kernel::LevelValues errors;
    float max_code_length;
    float scale;
    float reference_tolerance;
    float rounding_bound;
  };

 private:
  void ComputeThresholds(size_t query);

  const kernel::PointShape shape_;
  const QueryPoints& batch_;
  const float fine_scale_;
  const size_t capacity_;
  AlignedVector<uint32_t> codes_;
  AlignedVector<uint32_t> fine_codes_;
  AlignedVector<kernel::CodeLengths> lengths_;
  std::vector<float> squared_lengths_;  // These are lower bounds for the residuals.
  std::vector<float> tolerances_;
  AlignedVector<int32_t> thresholds_;  // The layout is [level][query].

  std::span<const uint32_t> batch_indices_;
  float scale_ = 0;
  float point_rounding_ =
      0;  // This is the part of a pair's rounding margins that the center's length causes.
  // These three fields are extremes over the chunk. The errors are in units of the scale.
  kernel::LevelValues max_errors_ = {};
  float max_length_ = 0;
  float min_tolerance_ = 0;

  TreeTerms tree_;
  float fine_margin_ = 0;  // This bounds the effect of the fine codes' errors on a squared distance.
};

}  // namespace snapknn::index
