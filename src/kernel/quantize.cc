#include "kernel/quantize.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace snapknn::kernel {
namespace {

using Row [[gnu::vector_size(4 * kQuantizerWidth), gnu::aligned(4)]] = float;
using RowBits [[gnu::vector_size(4 * kQuantizerWidth)]] = int32_t;
using Floats [[gnu::vector_size(4 * kQuantizerLaneCount), gnu::aligned(4)]] = float;
using Words [[gnu::vector_size(4 * kQuantizerLaneCount), gnu::aligned(4)]] = uint32_t;

// Keeps the product of two scales normal, and exceeds any length whose square has underflowed.
constexpr float kMinScale = 1e-17F;
// Adding this rounds to an integer, which then fills the low bits.
constexpr float kRoundingOffset = 0x1.8p23F;

// No value may be negative.
[[gnu::always_inline]] inline float FindMaximum(const Floats& values) {
  return std::bit_cast<float>(__builtin_reduce_max(reinterpret_cast<Words>(values)));
}

// Reads kQuantizerWidth coordinates of each point, and gives one vector per coordinate.
[[gnu::always_inline]] inline void TransposePoints(const float* const* points, size_t first,
                                                   Floats* columns) {
  Floats rows[8];
#pragma unroll
  for (size_t row = 0; row < 8; ++row) {
    rows[row] = __builtin_shufflevector(*reinterpret_cast<const Row*>(points[row] + first),
                                        *reinterpret_cast<const Row*>(points[row + 8] + first), 0, 1, 2, 3, 4,
                                        5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  }
  // Three perfect shuffles transpose each half.
#pragma unroll
  for (size_t stage = 0; stage < 3; ++stage) {
#pragma unroll
    for (size_t row = 0; row < 4; ++row) {
      columns[2 * row] = __builtin_shufflevector(rows[row], rows[row + 4], 0, 16, 1, 17, 2, 18, 3, 19, 8, 24,
                                                 9, 25, 10, 26, 11, 27);
      columns[2 * row + 1] = __builtin_shufflevector(rows[row], rows[row + 4], 4, 20, 5, 21, 6, 22, 7, 23, 12,
                                                     28, 13, 29, 14, 30, 15, 31);
    }
#pragma unroll
    for (size_t row = 0; row < 8; ++row) rows[row] = columns[row];
  }
}

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void MeasureEachScale(const Residuals& residuals,
                                                                                  CodeLimits limits,
                                                                                  float* scales) {
  constexpr size_t kPrefetchDistance = 8;
  const size_t width = residuals.shape.GetWidth();
  const size_t count = residuals.indices.size();
  const auto* center = reinterpret_cast<const Row*>(residuals.center);
  const float code_factor = 1.0F / limits.max_code;
  // Rounding lengthens a vector by at most half a unit per coordinate.
  const float length_factor = 1 / (limits.max_length - std::sqrt(static_cast<float>(width)) / 2);
  for (size_t index = 0; index < count; ++index) {
    const auto* point = reinterpret_cast<const Row*>(residuals.points + residuals.indices[index] * width);
    const auto* next = reinterpret_cast<const Row*>(
        residuals.points + residuals.indices[std::min(index + kPrefetchDistance, count - 1)] * width);
    Row sums{};
    Row maxima{};
    for (size_t part = 0; part < width / kQuantizerWidth; ++part) {
      __builtin_prefetch(next + part);
      const Row squares = (point[part] - center[part]) * (point[part] - center[part]);
      sums += squares;
      maxima = maxima > squares ? maxima : squares;
    }
    // The sum in every lane, so that one reduction finds the larger of the two squared scales.
    sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
    sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1, 6, 7, 4, 5);
    sums += __builtin_shufflevector(sums, sums, 1, 0, 3, 2, 5, 4, 7, 6);
    // Floats that are not negative have the order of their bits.
    const RowBits squared_scales =
        __builtin_elementwise_max(reinterpret_cast<RowBits>(sums * (length_factor * length_factor)),
                                  reinterpret_cast<RowBits>(maxima * (code_factor * code_factor)));
    scales[index] =
        std::max(std::sqrt(std::bit_cast<float>(__builtin_reduce_max(squared_scales))), kMinScale);
  }
}

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] CodeBounds QuantizeColumns(
    const Residuals& residuals, float scale, uint8_t code_offset, float length_factor, CodeColumns output) {
  const PointShape shape = residuals.shape;
  const float* center = residuals.center;
  const size_t count = residuals.indices.size();
  const float factor = 1 / scale;
  const auto get_column = [&](auto* values, size_t line, size_t first) {
    return values + line * output.stride + first;
  };
  Floats max_lengths[kMaxLevelCount] = {};
  Floats max_errors[kMaxLevelCount] = {};
  for (size_t first = 0; first < count; first += kQuantizerLaneCount) {
    const float* points[kQuantizerLaneCount];
    for (size_t lane = 0; lane < kQuantizerLaneCount; ++lane)
      points[lane] =
          residuals.points + residuals.indices[std::min(first + lane, count - 1)] * shape.GetWidth();
    Floats lengths{};
    Floats errors{};
    for (size_t level = 0, axis = 0; level < shape.level_count; ++level) {
      for (; axis < (level + 1) * shape.level_width; axis += kQuantizerWidth) {
        Floats columns[kQuantizerWidth];
        TransposePoints(points, axis, columns);
#pragma unroll
        for (size_t group = 0; group < kQuantizerWidth; group += kGroupWidth) {
          Words codes = Words{} + code_offset * 0x01010101U;
          Floats group_lengths{};
          Floats group_errors{};
#pragma unroll
          for (size_t index = 0; index < kGroupWidth; ++index) {
            const Floats residual = columns[group + index] - center[axis + group + index];
            const Floats rounded = residual * factor + kRoundingOffset;
            const Floats error = residual * factor - (rounded - kRoundingOffset);
            codes ^= (reinterpret_cast<Words>(rounded) & 0xff) << (8 * index);
            group_lengths = index == 0 ? residual * residual : group_lengths + residual * residual;
            group_errors = index == 0 ? error * error : group_errors + error * error;
          }
          lengths += group_lengths;
          errors += group_errors;
          *reinterpret_cast<Words*>(get_column(output.codes, (axis + group) / kGroupWidth, first)) = codes;
        }
      }
      *reinterpret_cast<Floats*>(get_column(output.squared_lengths, level, first)) = lengths * length_factor;
      max_lengths[level] = max_lengths[level] > lengths ? max_lengths[level] : lengths;
      max_errors[level] = max_errors[level] > errors ? max_errors[level] : errors;
    }
  }
  CodeBounds bounds{scale};
  for (size_t level = 0; level < shape.level_count; ++level) {
    bounds.lengths[level] = std::sqrt(FindMaximum(max_lengths[level])) * factor * 1.001F + 0.2F;
    bounds.errors[level] = std::sqrt(FindMaximum(max_errors[level])) * 1.001F + 0.01F;
  }
  return bounds;
}

[[gnu::target_clones("arch=x86-64-v3", "default")]] float SumSquaredGaps(size_t width, const float* point,
                                                                         const float* center,
                                                                         const uint32_t* codes, float scale) {
#pragma clang fp contract(fast)
  using Groups [[gnu::vector_size(kQuantizerWidth)]] = uint32_t;
  using Codes [[gnu::vector_size(kQuantizerWidth)]] = int8_t;
  Row sums{};
  for (size_t axis = 0; axis < width; axis += kQuantizerWidth, codes += 2 * kBlockRowCount) {
    const Groups groups{codes[0], codes[kBlockRowCount]};
    const Row gaps = *reinterpret_cast<const Row*>(point + axis) -
                     *reinterpret_cast<const Row*>(center + axis) -
                     scale * __builtin_convertvector(reinterpret_cast<Codes>(groups), Row);
    sums += gaps * gaps;
  }
  sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
  return (sums[0] + sums[2]) + (sums[1] + sums[3]);
}

}  // namespace

void MeasureScales(const Residuals& residuals, CodeLimits limits, float* scales) {
  MeasureEachScale(residuals, limits, scales);
}

CodeBounds QuantizeResiduals(const Residuals& residuals, float scale, uint8_t code_offset,
                             float length_factor, const CodeColumns& output) {
  return QuantizeColumns(residuals, scale, code_offset, length_factor, output);
}

float MeasureCodeDistance(size_t width, const float* point, const float* center, const uint32_t* codes,
                          float scale) {
  return SumSquaredGaps(width, point, center, codes, scale);
}

}  // namespace snapknn::kernel
