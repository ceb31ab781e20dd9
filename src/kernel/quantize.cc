#include "kernel/quantize.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/error.h"

namespace snapknn::kernel {
namespace {

// Adding this value rounds to an integer, which then fills the low bits of the float.
constexpr float kRoundingOffset = 0x1.8p23F;

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] ResidualExtent MeasureExtent(
    const Residual& residual, CodeLimits limits) {
  const size_t width = residual.shape.GetWidth();
  float squared_length = 0;
  // Floats that are not negative have the order of their bits.
  int32_t max_magnitude = 0;
  int32_t max_pair_sum = 0;
#pragma clang loop vectorize_width(8) interleave_count(1)
  for (size_t axis = 0; axis < width; axis += 2) {
    const float first = std::abs(residual.point[axis] - residual.center[axis]);
    const float second = std::abs(residual.point[axis + 1] - residual.center[axis + 1]);
    squared_length += first * first + second * second;
    max_magnitude =
        std::max(max_magnitude, std::max(std::bit_cast<int32_t>(first), std::bit_cast<int32_t>(second)));
    max_pair_sum = std::max(max_pair_sum, std::bit_cast<int32_t>(first + second));
  }
  const float length = std::sqrt(squared_length);
  // Rounding lengthens a vector by at most half a unit per coordinate.
  const float max_length = limits.max_length - std::sqrt(static_cast<float>(width)) / 2;
  return {length, std::max({std::bit_cast<float>(max_magnitude) / limits.max_code, length / max_length,
                            std::bit_cast<float>(max_pair_sum) / (limits.max_pair_sum - 1), kMinScale})};
}

using Floats [[gnu::vector_size(sizeof(LevelValues))]] = float;
using Ints [[gnu::vector_size(sizeof(LevelValues))]] = int32_t;
using Bytes [[gnu::vector_size(kMaxLevelCount)]] = uint8_t;
constexpr size_t kLaneCount = kMaxLevelCount;

// Writes the sums of the adjacent lanes of `left`, followed by those of `right`.
[[gnu::always_inline]] inline void AddAdjacentLanes(const Floats& left, const Floats& right, Floats& sums) {
  sums = __builtin_shufflevector(left, right, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30) +
         __builtin_shufflevector(left, right, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31);
}

// Writes the sum of `values` over each level. `values` has one entry per coordinate, padded with zeros to
// kMaxLevelCount levels, and is overwritten.
[[gnu::always_inline]] inline void SumLevels(PointShape shape, Floats* values, LevelValues& output) {
  for (size_t index = 0; index < shape.level_word_count; ++index) {
    Floats halves[2];
    AddAdjacentLanes(values[4 * index], values[4 * index + 1], halves[0]);
    AddAdjacentLanes(values[4 * index + 2], values[4 * index + 3], halves[1]);
    AddAdjacentLanes(halves[0], halves[1], values[index]);
  }
  auto* word_sums = reinterpret_cast<float*>(values);
  for (size_t level = 0; shape.level_word_count > 1 && level < kMaxLevelCount; ++level)
    word_sums[level] = std::accumulate(word_sums + level * shape.level_word_count,
                                       word_sums + shape.GetWordCount(level), 0.0F);
  Floats sums = values[0];
  sums += __builtin_shufflevector(sums, Floats{}, 16, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);
  sums += __builtin_shufflevector(sums, Floats{}, 16, 16, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13);
  sums += __builtin_shufflevector(sums, Floats{}, 16, 16, 16, 16, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11);
  sums += __builtin_shufflevector(sums, Floats{}, 16, 16, 16, 16, 16, 16, 16, 16, 0, 1, 2, 3, 4, 5, 6, 7);
  std::memcpy(output.data(), &sums, sizeof(sums));
}

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] int32_t QuantizeResidual(
    const Residual& residual, float scale, float fine_scale, uint8_t code_offset, uint8_t* __restrict codes,
    uint8_t* __restrict fine_codes, CodeLengths& __restrict lengths) {
  const PointShape shape = residual.shape;
  const size_t width = shape.GetWidth();
  const float factor = 1 / scale;
  const float fine_factor = 1 / fine_scale;
  // These arrays hold the terms of the fields of CodeLengths.
  Floats terms[4][kMaxPointWidth / kLaneCount];
  Ints fine_sums{};
  const auto quantize_lanes = [&](size_t first, size_t count) __attribute__((always_inline)) {
    Floats point{};
    Floats center{};
    std::memcpy(&point, residual.point + first, count * sizeof(float));
    std::memcpy(&center, residual.center + first, count * sizeof(float));
    const Floats value = (point - center) * factor;
    const Floats code = value + kRoundingOffset - kRoundingOffset;
    const Ints fine_code =
        Ints((value - code) * fine_factor + kRoundingOffset) - std::bit_cast<int32_t>(kRoundingOffset);
    const Bytes bytes = __builtin_convertvector(Ints(value + kRoundingOffset), Bytes) ^ code_offset;
    const Bytes fine_bytes = __builtin_convertvector(fine_code, Bytes) ^ code_offset;
    std::memcpy(codes + first, &bytes, count);
    std::memcpy(fine_codes + first, &fine_bytes, count);
    fine_sums += fine_code;
    terms[0][first / kLaneCount] = value * value;
    terms[1][first / kLaneCount] = code * code;
    terms[2][first / kLaneCount] = (value - code) * (value - code);
    terms[3][first / kLaneCount] = code;
  };
  size_t first = 0;
  for (; first + kLaneCount <= width; first += kLaneCount) quantize_lanes(first, kLaneCount);
  for (; first < width; first += kLaneCount) quantize_lanes(first, width - first);
  for (; first < shape.GetWordCount(kMaxLevelCount - 1) * kCodesPerWord; first += kLaneCount) {
    for (Floats* values : terms) values[first / kLaneCount] = Floats{};
  }
  SumLevels(shape, terms[0], lengths.squared_residual_lengths);
  SumLevels(shape, terms[1], lengths.squared_code_lengths);
  SumLevels(shape, terms[2], lengths.errors);
  SumLevels(shape, terms[3], lengths.code_sums);
  for (float& error : lengths.errors) error = std::sqrt(error) * 1.001F + 0.01F;
  return __builtin_reduce_add(fine_sums);
}

}  // namespace

PointShape PointShape::FitDimension(size_t dimension) {
  SNAPKNN_CHECK(dimension <= kMaxPointWidth);
  const size_t word_count = (std::max(dimension, kBoxWidth) + kCodesPerWord - 1) / kCodesPerWord;
  const size_t level_word_count = (word_count + kMaxLevelCount - 1) / kMaxLevelCount;
  return {level_word_count, (word_count + level_word_count - 1) / level_word_count};
}

ResidualExtent MeasureResidual(const Residual& residual, CodeLimits limits) {
  return MeasureExtent(residual, limits);
}

CodeLengths QuantizeRow(const Residual& residual, float scale, uint32_t* codes) {
  uint8_t unused_fine_codes[kMaxPointWidth];
  CodeLengths lengths;
  QuantizeResidual(residual, scale, 1, 0, reinterpret_cast<uint8_t*>(codes), unused_fine_codes, lengths);
  return lengths;
}

float GetFineScale(PointShape shape, CodeLimits limits) {
  const auto width = static_cast<float>(shape.GetWidth());
  return 0.5F / std::floor(std::min(limits.max_code, limits.max_length / std::sqrt(width)));
}

int32_t QuantizeQuery(const Residual& residual, float scale, float fine_scale, uint8_t code_offset,
                      uint32_t* codes, uint32_t* fine_codes, CodeLengths& lengths) {
  return QuantizeResidual(residual, scale, fine_scale, code_offset, reinterpret_cast<uint8_t*>(codes),
                          reinterpret_cast<uint8_t*>(fine_codes), lengths);
}

}  // namespace snapknn::kernel
