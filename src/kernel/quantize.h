// Turns the residual between a point and a center into 8-bit codes, and bounds the error of doing so.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "kernel/filter.h"

namespace snapknn::kernel {

constexpr size_t kMaxLevelCount = 16;
// This limit keeps the product of two scales normal, and exceeds any length whose square has underflowed.
constexpr float kMinScale = 1e-17F;

// Level l is the prefix of (l + 1) * level_word_count words of codes.
struct PointShape {
  // Returns the shape whose width is `dimension`, padded to whole levels and to at least kBoxWidth.
  static PointShape FitDimension(size_t dimension);

  size_t GetWordCount(size_t level) const { return (level + 1) * level_word_count; }
  size_t GetWordCount() const { return level_count * level_word_count; }
  size_t GetWidth() const { return GetWordCount() * kCodesPerWord; }

  size_t level_word_count;
  size_t level_count;
};

// One value per level. The entries from level_count on repeat the last level's, so back() covers the point.
using LevelValues = std::array<float, kMaxLevelCount>;

struct Residual {
  PointShape shape;
  const float* point;
  const float* center;
};

struct ResidualExtent {
  float length;
  float min_scale;  // A smaller scale would exceed the limits of the codes.
};

ResidualExtent MeasureResidual(const Residual& residual, CodeLimits limits);

// These values are in units of the scale.
struct CodeLengths {
  LevelValues squared_residual_lengths;
  LevelValues squared_code_lengths;
  LevelValues errors;  // These are upper bounds of the distance between the residual and its codes.
  LevelValues code_sums;
};

// `scale` must be at least the residual's min_scale. `codes` receives shape.GetWordCount() words.
CodeLengths QuantizeRow(const Residual& residual, float scale, uint32_t* codes);

// Returns the FineCodes::scale that keeps any fine codes within `limits`.
float GetFineScale(PointShape shape, CodeLimits limits);

// Works like QuantizeRow, but also writes the fine codes and returns their sum. `code_offset` is 0 or
// kCodeOffset, and is added to the codes that are written.
int32_t QuantizeQuery(const Residual& residual, float scale, float fine_scale, uint8_t code_offset,
                      uint32_t* codes, uint32_t* fine_codes, CodeLengths& lengths);

}  // namespace snapknn::kernel
