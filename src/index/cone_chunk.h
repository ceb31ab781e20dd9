// The queries of a chunk relative to the cones of a cell. docs/internals/kernel.md derives both of its
// bounds.
#pragma once

#include "index/cell.h"
#include "index/coordinate_transform.h"
#include "kernel/linear_map.h"

namespace snapknn::index {

// A filter on a prefix, the head, normally assumes that the other coordinates, the tail, are equal. But the
// rows of a cone lie around a point m of its axis. For any f > 0, the tails of a query p and a row r have
//   |p - r|^2 >= ((1 - f) |p|^2 - 2 p.m) + (|r|^2 - |r - m|^2 / f),
// so each side can subtract its own term from its tolerance.
struct TailBound {
  float axial_position;  // m is this multiple of the axis.
  float length_ratio;    // This is f. The bound is tightest at |r - m| / |p|.
  float rounding_bound;
};

class ConeChunk {
 public:
  // The cell must have cones. A query's index is its position in `batch_indices`.
  ConeChunk(const Cell& cell, kernel::PointShape shape, const QueryPoints& batch,
            std::span<const uint32_t> batch_indices);

  // Computes the queries' coordinates in `cone`. Cones are cheapest in ascending order.
  void SelectCone(uint32_t cone);
  // Returns a padded column of the queries' ConePoints.
  const float* GetCoordinates(size_t axis) const {
    return axis == 0 ? axial_products_.GetColumn(cone_) : radial_coordinates_.data();
  }
  // Returns kernel::BoxTest::cone_factor.
  float GetConeFactor() const { return 1 - 3 * cones_.GetRoundingBound(); }

  // Fits the tail bound to a leaf of the selected cone, whose tree has `scale` and `error_unit`.
  void SelectLeaf(const kernel::BoundingBox& box, float scale, float error_unit);
  const TailBound& GetTailBound() const { return bound_; }
  // Returns the mean by which the squared distance between a query and a row of the leaf exceeds that of
  // their ConePoints.
  float GetSlackUnit() const { return slack_unit_; }
  // Returns `test`, which is of a block of that leaf, with the tail bound. It is valid until the next call.
  kernel::CodeTest AddTailBound(const kernel::CodeTest& test, const CodeBlock& block);
  // The same, for only the queries of `sample`. It is cheaper if the word count changes with each call.
  kernel::CodeTest AddTailBound(const kernel::CodeTest& test, const CodeBlock& block,
                                kernel::QueryList sample);

 private:
  // The dot products of all queries with the tails of some consecutive axes.
  struct ProductCache {
    static constexpr uint32_t kConeCount = 6;

    const float* GetColumn(uint32_t cone) const {
      return &products[cone % kConeCount * products.size() / kConeCount];
    }

    uint32_t first_cone = kNoCone;
    AlignedVector<float> products;
  };

  // The queries' terms for the tails that follow one level.
  struct LevelTails {
    ProductCache products;
    AlignedVector<float> squared_lengths;
    AlignedVector<int32_t> thresholds;
    bool has_thresholds = false;  // They are for the selected leaf.
  };

  void ComputeProducts(size_t head_width, ProductCache& cache) const;
  std::span<const float> GetQueryTail(size_t query, size_t head_width) const {
    return std::span(residuals_).subspan(query * width_, width_).subspan(head_width);
  }
  kernel::CodeTest AddRowTerms(kernel::CodeTest test, const int32_t* thresholds, const CodeBlock& block);

  const ConeSet& cones_;
  const kernel::PointShape shape_;
  const size_t width_;
  const size_t query_count_;
  const AlignedVector<float> residuals_;
  const kernel::LinearMap query_map_;  // It maps a vector to its dot products with the residuals.
  AlignedVector<float> squared_lengths_;
  float typical_length_;

  uint32_t cone_ = kNoCone;
  ProductCache axial_products_;
  AlignedVector<float> radial_coordinates_;

  TailBound bound_ = {};
  float row_scale_ = 0;
  float error_unit_ = 0;
  float slack_unit_ = 0;
  std::array<LevelTails, kernel::kMaxLevelCount> tails_;
  AlignedVector<int32_t> sample_thresholds_;
  alignas(64) std::array<float, kernel::kBlockRowCount> row_tolerances_;
};

}  // namespace snapknn::index
