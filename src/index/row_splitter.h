// Splits encoded rows as a k-d tree does, so that each part has a small bounding box and similar tolerances.
#pragma once

#include "index/tree_node.h"

namespace snapknn::index {

// A row's codes in the coordinates of the bounding box, followed by its ConePoint and its tolerance.
using RowFeatures = std::array<float, kernel::kBoxWidth + kernel::kConeWidth + 1>;

// `cones` is null if the row's tree has none.
RowFeatures GetRowFeatures(const uint32_t* codes, float tolerance, const ConeSet* cones, uint32_t cone);
// Returns a box around a row whose residual is within `error` codes of its codes.
kernel::BoundingBox CreateRowBox(const RowFeatures& features, float scale, float error, const ConeSet* cones);

// A box's width costs pruning in proportion to a query's offset along that axis. The returned weights
// therefore give the narrowest boxes to the axes along which the queries vary most.
RowFeatures ComputeVarianceWeights(const std::array<float, kernel::kBoxWidth>& query_variances);

// Holds a permutation of some rows. A range of positions in it is split in place.
class RowSplitter {
 public:
  // A difference of `tolerance_per_code` between two tolerances costs as much pruning as one code does. A
  // range is split along the feature with the largest weighted variance.
  RowSplitter(std::vector<RowFeatures> features, float tolerance_per_code,
              const RowFeatures& variance_weights);

  // Returns the index in `features` of the row at `position`.
  uint32_t GetRow(size_t position) const { return static_cast<uint32_t>(entries_[position]); }

  // Splits the positions from `first` to `end` at `middle`.
  Split SplitRange(size_t first, size_t middle, size_t end);
  // Splits the positions into full blocks, and these into strips. Only the last block may be partial.
  void SplitIntoStrips(size_t first, size_t end);

 private:
  size_t ChooseAxis(size_t first, size_t end) const;

  std::vector<RowFeatures> features_;
  RowFeatures variance_weights_;
  // These are the tolerances in units of codes, relative to their median and clipped.
  std::vector<float> scaled_tolerances_;
  // An entry has a row index in its low half, and the sort key in its high half.
  std::vector<uint64_t> entries_;
};

}  // namespace snapknn::index
