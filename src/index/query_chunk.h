// Queries that are encoded around one cell's center with one scale, and the margins that make the tests on
// their codes exact. docs/internals/kernel.md derives the margins.
#pragma once

#include "index/cell.h"
#include "index/coordinate_transform.h"

namespace snapknn::index {

// What the codes reveal about the smallest tolerance with which a query reaches a row.
struct ToleranceEstimate {
  float lower_bound;
  // The tolerance of a ball that ends at this row exceeds this value in about 1 case in 1,000.
  float likely_upper_bound;
  float upper_bound;
};

// Turns the values of kernel::PairEstimates into tolerances, for one chunk and one tree.
struct ToleranceEstimator {
  ToleranceEstimate EstimateTolerance(float squared_query_length, float value, float row_tolerance,
                                      float row_error) const {
    if (row_tolerance == kInfinity) [[unlikely]]
      return {-kInfinity, kInfinity, kInfinity};
    const float squared_distance = std::max(squared_query_length + value - fine_margin, 0.0F);
    const float distance = std::sqrt(squared_distance);
    // This is slightly more than the rounding margins that the pair's tolerances and lengths include.
    const float rounding = constant_rounding + relative_rounding * (squared_query_length + squared_distance +
                                                                    2 * std::abs(row_tolerance));
    const auto square = [](float length) { return length * length; };
    return {square(std::max(distance - row_error * error_unit, 0.0F)) - row_tolerance,
            square(distance + likely_error) - row_tolerance + rounding,
            square(distance + max_error) - row_tolerance + 4 * rounding};
  }

  float fine_margin;  // This bounds the effect of the fine codes' errors on a squared distance.
  float error_unit;
  // The true distance is likely at most likely_error above the estimate, and certainly at most max_error.
  float likely_error;
  float max_error;
  float constant_rounding;
  float relative_rounding;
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
  // Returns a word of the query's codes with kCodeOffset, as the box test needs it.
  uint32_t GetUnsignedWord(size_t query, size_t word) const {
    return transposed_codes_[word * capacity_ + query] ^ row_code_offset_ * 0x01010101U;
  }
  float GetTolerance(size_t query) const { return tolerances_[query]; }

  // Encodes at most kMaxListSize queries of the batch. `batch_indices` must stay valid.
  void EncodeQueries(const Cell& cell, std::span<const uint32_t> batch_indices, float scale);
  // Prepares the methods below for one tree of the cell.
  void SelectTree(const CodeTree& tree);

  // Adopts the query's tolerance in the batch, which may have fallen.
  void RefreshTolerance(size_t query) {
    if (batch_.LoadTolerance(batch_indices_[query]) != tolerances_[query]) ComputeThresholds(query);
  }
  // Returns an upper bound of how much farther than at the reference tolerance the rows in `box` reach.
  float ComputeExtraReach(const kernel::BoundingBox& box) const;
  kernel::CodeTest CreateStripTest(const CodeBlock& block, const float* row_tolerances, float extra_reach,
                                   size_t level) const {
    return {.query_codes = codes_.data(),
            .query_stride = shape_.GetWordCount(),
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
  kernel::CodeTest CreateBlockTest(const CodeBlock& block, const float* row_tolerances, float extra_reach,
                                   size_t level) {
    kernel::CodeTest test = CreateStripTest(block, row_tolerances, extra_reach, level);
    if (transposed_word_count_ < test.word_count) TransposeWords(test.word_count);
    test.query_codes = transposed_codes_.data();
    test.query_stride = capacity_;
    return test;
  }
  // Returns whether so few queries touch fewer cache lines with CreateSparseBlockTest.
  bool IsSparseList(size_t query_count, size_t level) const {
    constexpr size_t kWordsPerCacheLine = 16;
    return kWordsPerCacheLine * query_count < shape_.GetWordCount(level) * batch_indices_.size();
  }
  kernel::CodeTest CreateSparseBlockTest(const CodeBlock& block, const float* row_tolerances,
                                         float extra_reach, size_t level) const {
    kernel::CodeTest test = CreateStripTest(block, row_tolerances, extra_reach, level);
    test.block_query_step = std::exchange(test.query_stride, 1);
    return test;
  }
  kernel::FineCodes GetFineCodes() const {
    return {fine_codes_.data(), fine_scale_, offset_products_.data()};
  }

  const ToleranceEstimator& GetEstimator() const { return estimator_; }
  // Returns a lower bound of the squared length of the query's residual.
  float GetSquaredLength(size_t query) const { return squared_lengths_[query]; }

  // What the thresholds need of a tree, in absolute units.
  struct TreeTerms {
    kernel::LevelValues errors;
    float max_code_length;
    float scale;
    float reference_tolerance;
    float rounding_bound;
  };

 private:
  void TransposeWords(size_t word_count);
  void ComputeThresholds(size_t query);

  const kernel::PointShape shape_;
  const QueryPoints& batch_;
  const float fine_scale_;
  const uint8_t row_code_offset_;
  const size_t capacity_;
  AlignedVector<uint32_t> codes_;
  AlignedVector<uint32_t> transposed_codes_;
  size_t transposed_word_count_ = 0;
  AlignedVector<uint32_t> fine_codes_;
  AlignedVector<int32_t> offset_products_;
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
  ToleranceEstimator estimator_ = {};
};

}  // namespace snapknn::index
