// A set of rows that are encoded relative to one center.
#pragma once

#include <map>

#include "index/cell_rotation.h"
#include "index/code_tree.h"

namespace snapknn::index {

// One in this many rows of a large cell of items goes to its sample trees. A search scans those first, and
// guesses its bound from them.
constexpr size_t kRowsPerSampleRow = 32;
constexpr size_t kMinSampledCellSize = 24 * kRowsPerSampleRow;

// Identifies a tree within its cell. The tree's scale is the cell's base scale times 2^scale_exponent.
struct TreeKey {
  // Sample trees come first. Coarse trees precede fine ones, because long items have the best inner products.
  friend bool operator<(TreeKey left, TreeKey right) {
    return std::pair(left.is_sample, left.scale_exponent) > std::pair(right.is_sample, right.scale_exponent);
  }

  bool is_sample;
  uint8_t scale_exponent;
};

using ResidualBuffer = std::array<float, kernel::kMaxPointWidth>;

// Nearly all rows fit the base scale. The others go to coarser trees, so that they cost the rest no
// precision.
struct Cell {
  // Returns the residual of `point` in the coordinates of the cell's codes. It may refer to `buffer`.
  kernel::Residual ComputeResidual(kernel::PointShape shape, const float* point,
                                   ResidualBuffer& buffer) const {
    static constexpr ResidualBuffer kOrigin = {};
    if (!rotation) return {shape, point, center.data()};
    rotation->RotateResidual(point, center.data(), buffer.data());
    return {shape, buffer.data(), kOrigin.data()};
  }

  // Returns null unless the tree with `key` is divided into cones. Only the one with nearly all rows is.
  const std::shared_ptr<const ConeSet>& GetCones(TreeKey key) const {
    static const std::shared_ptr<const ConeSet> kNone;
    return key.is_sample || key.scale_exponent > 0 ? kNone : cones;
  }

  std::vector<float> center;
  // The cell accepts only rows within this distance of its center.
  float max_distance;
  float base_scale;
  // This typical tolerance of the rows is moved to the queries' side of the test, to keep its integers small.
  float reference_tolerance;
  bool has_sample;
  // A cell is tested once, when it has become large, for whether its own principal components pay.
  bool is_rotation_tested = false;
  std::optional<CellRotation> rotation;
  // Only the background cell may have cones.
  std::shared_ptr<const ConeSet> cones;
  bool suits_cones = false;  // A fit for more rows may give it cones, or more of them.

  std::map<TreeKey, CodeTree> trees;
  // No row is farther from the center than `radius`, and none has a larger tolerance than `max_tolerance`.
  float radius = 0;
  float max_tolerance = -kInfinity;
  size_t row_count = 0;
};

}  // namespace snapknn::index
