// Lines through a cell's center, each of which is the axis of a group of rows with similar directions. The
// map from a residual to its position along an axis and its distance from it increases no distance, so a box
// in these two coordinates bounds the distance to its rows. docs/internals/kernel.md has the proof.
#pragma once

#include "index/aligned_vector.h"
#include "kernel/quantize.h"

namespace snapknn::index {

constexpr uint32_t kNoCone = UINT32_MAX;

// The position along a cone's axis, and the distance from it.
using ConePoint = std::array<float, kernel::kConeWidth>;

class ConeSet {
 public:
  // The rounding bound and the memory of a ConeChunk grow with the width.
  static constexpr size_t kMaxWidth = 256;

  // `axes` is row-major, and has between 1 and kMaxAxisCount results of NormalizeAxis.
  ConeSet(size_t width, std::vector<float> axes);

  // Scales `direction`, which must be finite, to the length of an axis. A zero vector stays unchanged.
  static void NormalizeAxis(std::span<float> direction);
  // Writes the codes of an axis, which are within the row limits of every kernel.
  static void EncodeAxis(std::span<const float> axis, uint32_t* codes);

  size_t GetWidth() const { return width_; }
  uint32_t GetCount() const { return axes_.size() / width_; }
  std::span<const float> GetAxes() const { return axes_; }
  std::span<const float> GetAxis(uint32_t cone) const { return GetAxes().subspan(cone * width_, width_); }
  // Bounds the error of a ConePoint, as a fraction of the residual's length.
  float GetRoundingBound() const;

  // Returns for each row the cone whose axis is about the nearest to it. The layout of `codes` is
  // [row][word], and they must be within the kernel's row limits.
  std::vector<uint32_t> AssignRows(const kernel::FilterKernel& kernel, std::span<const uint32_t> codes) const;
  // The result is in units of the codes' scale.
  ConePoint ProjectCodes(uint32_t cone, const uint32_t* codes) const;

 private:
  size_t width_;
  std::vector<float> axes_;
  AlignedVector<uint32_t> axis_codes_;  // This has the layout of kernel::AxisSearch.
};

}  // namespace snapknn::index
