#include "index/cone_chunk.h"

#include <numeric>

#include "base/probe.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

AlignedVector<float> GatherResiduals(const Cell& cell, const QueryPoints& batch,
                                     std::span<const uint32_t> batch_indices) {
  const size_t width = cell.center.size();
  AlignedVector<float> residuals(batch_indices.size() * width);
  for (size_t query = 0; query < batch_indices.size(); ++query) {
    std::ranges::transform(std::span(&batch.points[batch_indices[query] * width], width), cell.center,
                           &residuals[query * width], std::minus());
  }
  return residuals;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] float MultiplyVectors(std::span<const float> left,
                                                                           const float* right) {
  float sum = 0;
#pragma clang loop vectorize_width(8) interleave_count(1)
  for (size_t index = 0; index < left.size(); ++index) {
#pragma clang fp reassociate(on)
    sum += left[index] * right[index];
  }
  return sum;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void ComputeRadialCoordinates(
    const float* squared_lengths, const float* axial, size_t count, float* __restrict radial) {
  for (size_t index = 0; index < count; ++index)
    radial[index] = std::sqrt(std::max(squared_lengths[index] - axial[index] * axial[index], 0.0F));
}

// Columns with an entry for each of `count` queries.
struct QueryTails {
  const float* squared_lengths;
  const float* squared_tail_lengths;
  const float* tail_products;
  const int32_t* thresholds;
  size_t count;
};

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void RaiseThresholds(
    const QueryTails& input, TailBound bound, float product_scale, int32_t* __restrict thresholds) {
  // With a smaller increase, a threshold or a bias that was clamped still lets every pair pass.
  constexpr float kMaxIncrease = kernel::kMaxThreshold / 4.0F;
  const QueryTails tails = input;
  const auto [position, ratio, rounding_bound] = bound;
  const float inverse_scale = 1 / product_scale;
  for (size_t query = 0; query < tails.count; ++query) {
    const float term = (1 - ratio) * tails.squared_tail_lengths[query] -
                       2 * position * tails.tail_products[query] -
                       rounding_bound * ((2 + ratio) * tails.squared_lengths[query] + position * position);
    // One unit covers the truncation.
    const float increase = std::min(std::max(term * inverse_scale - 1, -kMaxIncrease), kMaxIncrease);
    const int32_t threshold = tails.thresholds[query] + static_cast<int32_t>(increase);
    thresholds[query] = increase > -kMaxIncrease ? threshold : -2 * kernel::kMaxThreshold;
  }
}

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void LowerRowTolerances(
    const kernel::CodeTest& test, const CodeBlock& block, std::span<const float> axis, TailBound bound,
    float scale, float error_unit, float* __restrict tolerances) {
  using kernel::kCodesPerWord;
  using kernel::kStripRowCount;
  using Ints [[gnu::vector_size(kStripRowCount * sizeof(int32_t))]] = int32_t;
  using Words [[gnu::vector_size(sizeof(Ints))]] = uint32_t;
  using Floats [[gnu::vector_size(sizeof(Ints))]] = float;
  Floats code_products[kernel::kStripCount];
  Floats code_squares[kernel::kStripCount];
  const auto* words = reinterpret_cast<const Words*>(block.codes.data());
  for (size_t strip = 0; strip < kernel::kStripCount; ++strip) {
    Floats products[2] = {};
    Floats squares[2] = {};
    for (size_t word = test.word_count; word < axis.size() / kCodesPerWord; ++word) {
#pragma unroll
      for (size_t byte = 0; byte < kCodesPerWord; ++byte) {
        const Floats codes = __builtin_convertvector(
            Ints(words[word * kernel::kStripCount + strip] << (24 - 8 * byte)) >> 24, Floats);
        products[byte % 2] += codes * axis[word * kCodesPerWord + byte];
        squares[byte % 2] += codes * codes;
      }
    }
    code_products[strip] = products[0] + products[1];
    code_squares[strip] = squares[0] + squares[1];
  }
  const auto [position, ratio, rounding_bound] = bound;
  const std::span<const float> axis_tail = axis.subspan(test.word_count * kCodesPerWord);
  // With m and the decoded row r, the term is -curvature |r|^2 + (2 r.m - |m|^2) / f.
  const float inverse_ratio = 1 / ratio;
  const float curvature = inverse_ratio - 1;
  const float squared_offset = position * position * MultiplyVectors(axis_tail, axis_tail.data());
  const float tolerance_factor = test.tolerance_factor;
  const float* row_tolerances = test.row_tolerances;
  for (size_t row = 0; row < kernel::kBlockRowCount; ++row) {
    const float squared_length = reinterpret_cast<const float*>(code_squares)[row] * scale * scale;
    const float product = reinterpret_cast<const float*>(code_products)[row] * scale * position;
    const float error = block.errors[row] * error_unit;
    const float rounding =
        rounding_bound * (1 + 2 * inverse_ratio) * (squared_length + position * position + error * error);
    // This is half the length of the term's gradient at r.
    const float slope = std::sqrt(
        std::max(curvature * (curvature * squared_length - 2 * inverse_ratio * product) +
                     inverse_ratio * inverse_ratio * squared_offset + (1 + inverse_ratio) * rounding,
                 0.0F));
    const float term = (2 * product - squared_offset) * inverse_ratio - curvature * squared_length -
                       error * (2 * slope + std::max(curvature, 0.0F) * error) - rounding;
    tolerances[row] = tolerance_factor * row_tolerances[row] - term;
  }
}

}  // namespace

ConeChunk::ConeChunk(const Cell& cell, kernel::PointShape shape, const QueryPoints& batch,
                     std::span<const uint32_t> batch_indices)
    : cones_(*cell.cones),
      shape_(shape),
      width_(cones_.GetWidth()),
      query_count_(batch_indices.size()),
      residuals_(GatherResiduals(cell, batch, batch_indices)),
      query_map_(width_, residuals_, std::vector<float>(query_count_)),
      squared_lengths_(query_map_.GetOutputStride(), 0),
      radial_coordinates_(squared_lengths_.size()),
      sample_thresholds_(query_count_) {
  static_assert(kernel::LinearMap::kPanelWidth == kernel::kListPadding);
  for (size_t query = 0; query < query_count_; ++query)
    squared_lengths_[query] = MultiplyVectors(GetQueryTail(query, 0), &residuals_[query * width_]);
  std::vector<float> lengths(squared_lengths_.begin(), squared_lengths_.begin() + query_count_);
  typical_length_ = std::sqrt(FindQuantile(lengths, 0.5)) + kernel::kMinScale;
}

void ConeChunk::ComputeProducts(size_t head_width, ProductCache& cache) const {
  const uint32_t first = cone_ - cone_ % ProductCache::kConeCount;
  if (std::exchange(cache.first_cone, first) == first) return;
  cache.products.resize(ProductCache::kConeCount * query_map_.GetOutputStride());
  const size_t count = std::min(ProductCache::kConeCount, cones_.GetCount() - first);
  float tails[ProductCache::kConeCount * ConeSet::kMaxWidth];
  for (size_t index = 0; index < count; ++index) {
    std::ranges::copy(cones_.GetAxis(first + index), &tails[index * width_]);
    std::fill_n(&tails[index * width_], head_width, 0);
  }
  query_map_.MapRows(tails, count, cache.products.data());
}

void ConeChunk::SelectCone(uint32_t cone) {
  if (std::exchange(cone_, cone) == cone) return;
  ComputeProducts(0, axial_products_);
  ComputeRadialCoordinates(squared_lengths_.data(), GetCoordinates(0), squared_lengths_.size(),
                           radial_coordinates_.data());
}

void ConeChunk::SelectLeaf(const kernel::BoundingBox& box, float scale, float error_unit) {
  // The queries that reach a cone have about this cosine with its axis.
  constexpr float kTypicalCosine = 0.15F;
  const float radius = std::midpoint(box.cone_lower[1], box.cone_upper[1]);
  bound_ = {std::midpoint(box.cone_lower[0], box.cone_upper[0]) - kTypicalCosine * radius,
            std::clamp(radius / typical_length_, 0.125F, 8.0F), cones_.GetRoundingBound() / 8};
  row_scale_ = scale;
  error_unit_ = error_unit * scale;
  slack_unit_ = 2 * radius * typical_length_;
  for (LevelTails& tails : tails_) tails.has_thresholds = false;
}

kernel::CodeTest ConeChunk::AddTailBound(const kernel::CodeTest& test, const CodeBlock& block) {
  const size_t head_width = test.word_count * kernel::kCodesPerWord;
  auto& [products, squared_lengths, thresholds, has_thresholds] =
      tails_[test.word_count / shape_.level_word_count - 1];
  if (thresholds.empty()) {
    CountProbe("tail_bound");
    thresholds.resize(query_count_);
    squared_lengths.resize(query_count_);
    for (size_t query = 0; query < query_count_; ++query) {
      const std::span<const float> tail = GetQueryTail(query, head_width);
      squared_lengths[query] = MultiplyVectors(tail, tail.data());
    }
  }
  if (!std::exchange(has_thresholds, true)) {
    ComputeProducts(head_width, products);
    RaiseThresholds({squared_lengths_.data(), squared_lengths.data(), products.GetColumn(cone_),
                     test.query_thresholds, query_count_},
                    bound_, test.product_scale, thresholds.data());
  }
  return AddRowTerms(test, thresholds.data(), block);
}

kernel::CodeTest ConeChunk::AddTailBound(const kernel::CodeTest& test, const CodeBlock& block,
                                         kernel::QueryList sample) {
  const size_t head_width = test.word_count * kernel::kCodesPerWord;
  for (const uint32_t query : std::span(sample.indices, sample.size)) {
    const std::span<const float> tail = GetQueryTail(query, head_width);
    const float squared_length = MultiplyVectors(tail, tail.data());
    const float product = MultiplyVectors(tail, cones_.GetAxis(cone_).data() + head_width);
    RaiseThresholds({&squared_lengths_[query], &squared_length, &product, &test.query_thresholds[query], 1},
                    bound_, test.product_scale, &sample_thresholds_[query]);
  }
  return AddRowTerms(test, sample_thresholds_.data(), block);
}

kernel::CodeTest ConeChunk::AddRowTerms(kernel::CodeTest test, const int32_t* thresholds,
                                        const CodeBlock& block) {
  LowerRowTolerances(test, block, cones_.GetAxis(cone_), bound_, row_scale_, error_unit_,
                     row_tolerances_.data());
  test.query_thresholds = thresholds;
  test.row_tolerances = row_tolerances_.data();
  test.tolerance_factor = 1;
  return test;
}

}  // namespace snapknn::index
