#include "kernel/quantize.h"

#include <algorithm>
#include <bit>
#include <cmath>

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
#pragma clang loop vectorize_width(16) interleave_count(1)
  for (size_t axis = 0; axis < width; ++axis) {
    const float value = residual.point[axis] - residual.center[axis];
    squared_length += value * value;
    max_magnitude = std::max(max_magnitude, std::bit_cast<int32_t>(value) & INT32_MAX);
  }
  const float length = std::sqrt(squared_length);
  // Rounding lengthens a vector by at most half a unit per coordinate.
  const float max_length = limits.max_length - std::sqrt(static_cast<float>(width)) / 2;
  return {length,
          std::max({std::bit_cast<float>(max_magnitude) / limits.max_code, length / max_length, kMinScale})};
}

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void QuantizeResidual(
    const Residual& residual, float scale, float fine_scale, uint8_t code_offset, uint8_t* __restrict codes,
    uint8_t* __restrict fine_codes, CodeLengths& __restrict lengths) {
  const PointShape shape = residual.shape;
  const float factor = 1 / scale;
  const float fine_factor = 1 / fine_scale;
  // The three arrays hold the squares of the residual, of its codes and of its errors.
  float squares[3][kMaxPointWidth];
#pragma clang loop vectorize_width(16) interleave_count(1)
  for (size_t axis = 0; axis < shape.GetWidth(); ++axis) {
    const float value = (residual.point[axis] - residual.center[axis]) * factor;
    const float code = value + kRoundingOffset - kRoundingOffset;
    codes[axis] = std::bit_cast<uint32_t>(value + kRoundingOffset) ^ code_offset;
    fine_codes[axis] = std::bit_cast<uint32_t>((value - code) * fine_factor + kRoundingOffset) ^ code_offset;
    squares[0][axis] = value * value;
    squares[1][axis] = code * code;
    squares[2][axis] = (value - code) * (value - code);
  }
  float word_sums[3][kMaxPointWidth / kCodesPerWord];
#pragma clang loop vectorize_width(8) interleave_count(1)
  for (size_t word = 0; word < shape.GetWordCount(); ++word) {
#pragma unroll
    for (size_t kind = 0; kind < 3; ++kind) {
      const float* values = &squares[kind][word * kCodesPerWord];
      word_sums[kind][word] = (values[0] + values[1]) + (values[2] + values[3]);
    }
  }
  float sums[3] = {};
  for (size_t level = 0, word = 0; level < kMaxLevelCount; ++level) {
#pragma nounroll
    for (; word < std::min(shape.GetWordCount(level), shape.GetWordCount()); ++word) {
      for (size_t kind = 0; kind < 3; ++kind) sums[kind] += word_sums[kind][word];
    }
    lengths.squared_residual_lengths[level] = sums[0];
    lengths.squared_code_lengths[level] = sums[1];
    lengths.errors[level] = sums[2];
  }
  for (float& error : lengths.errors) error = std::sqrt(error) * 1.001F + 0.01F;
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

CodeLengths QuantizeQuery(const Residual& residual, float scale, float fine_scale, uint32_t* codes,
                          uint32_t* fine_codes) {
  CodeLengths lengths;
  QuantizeResidual(residual, scale, fine_scale, kQueryCodeOffset, reinterpret_cast<uint8_t*>(codes),
                   reinterpret_cast<uint8_t*>(fine_codes), lengths);
  return lengths;
}

}  // namespace snapknn::kernel
