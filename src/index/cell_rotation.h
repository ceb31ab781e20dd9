// An orthogonal map that turns a cell's own principal components into the leading coordinates.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "index/aligned_vector.h"
#include "kernel/filter.h"

namespace snapknn::index {

using BoxVariances = std::array<float, kernel::kBoxWidth>;

// Returns the rank of the principal component that becomes coordinate `axis`. A kernel may limit the sum of
// two adjacent codes, so the box's coordinates pair large components with small ones.
inline size_t GetComponentRank(size_t axis) {
  if (axis >= kernel::kBoxWidth) return axis;
  return axis % 2 == 0 ? axis / 2 : kernel::kBoxWidth - 1 - axis / 2;
}

// The map is a product of one Householder reflection per component, so its size and its cost per point are
// linear in the width of the points.
class CellRotation {
 public:
  // A larger sample barely improves the components.
  static constexpr size_t kSampleSize = 1024;

  static size_t GetComponentCount(size_t width) { return std::min<size_t>(width, width <= 64 ? 16 : 32); }
  // Fits the components of the row-major `points`, which have the width of `center`. Returns nothing unless a
  // bounding box would cover clearly more of their variance after the rotation than before it.
  static std::optional<CellRotation> FitPoints(std::span<const float> points, std::span<const float> center);

  const BoxVariances& GetBoxVariances() const { return box_variances_; }
  // Rotates point - center in float64, and rounds each coordinate to float32 once.
  void RotateResidual(const float* point, const float* center, float* residual) const;

 private:
  friend class IndexImageCodec;

  CellRotation() = default;

  size_t width_ = 0;
  BoxVariances box_variances_ = {};
  // The map is I - output_factor_ * input_factor_. Both matrices are column-major, and are padded with zeros
  // to multiples of 16 rows and columns.
  AlignedVector<double> input_factor_;
  AlignedVector<double> output_factor_;
};

}  // namespace snapknn::index
