// Turns the residuals between points and a cell's center into 8-bit codes with one common scale.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "kernel/filter.h"

namespace snapknn::kernel {

constexpr size_t kQuantizerWidth = 8;
constexpr size_t kQuantizerLaneCount = 16;
constexpr size_t kMaxLevelCount = 8;

// Level l is the prefix of (l + 1) * level_width coordinates. level_width is a multiple of kQuantizerWidth.
struct PointShape {
  size_t GetWidth() const { return level_width * level_count; }
  size_t GetGroupCount(size_t level) const { return (level + 1) * level_width / kGroupWidth; }

  size_t level_width;
  size_t level_count;
};

// The selected rows of row-major points, relative to a center.
struct Residuals {
  PointShape shape;
  const float* points;
  std::span<const uint32_t> indices;
  const float* center;
};

// Writes for each residual the smallest scale that keeps its codes within `limits`.
void MeasureScales(const Residuals& residuals, CodeLimits limits, float* scales);

// Each array has one column per residual, and is written up to a multiple of kQuantizerLaneCount columns.
struct CodeColumns {
  size_t stride;
  uint32_t* codes;         // [group][column]
  float* squared_lengths;  // [level][column], multiplied by `length_factor`.
};

// For each level, upper bounds over all residuals, in units of the scale.
struct CodeBounds {
  float scale;
  std::array<float, kMaxLevelCount> lengths;
  std::array<float, kMaxLevelCount> errors;  // The distance between a residual and its codes.
};

// `scale` must be at least what MeasureScales gives for each residual. `code_offset` is 0 or 128.
CodeBounds QuantizeResiduals(const Residuals& residuals, float scale, uint8_t code_offset,
                             float length_factor, const CodeColumns& output);

// Returns the squared distance between a point's residual and the decoded row of a block. `codes` points to
// the row's first group.
float MeasureCodeDistance(size_t width, const float* point, const float* center, const uint32_t* codes,
                          float scale);

}  // namespace snapknn::kernel
