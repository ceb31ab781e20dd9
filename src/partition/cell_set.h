// Voronoi cells, and a bound on the cells that a ball crosses. docs/internals/partitioning.md has the proof.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "index/join.h"
#include "kernel/linear_map.h"
#include "partition/point_transform.h"

namespace snapknn::partition {

// Immutable and thread-safe.
class CellSet {
 public:
  // `centroids` holds one or more row-major points of `transform`.
  CellSet(PointTransform transform, std::vector<float> centroids);

  const PointTransform& GetTransform() const { return transform_; }
  std::span<const float> GetCentroids() const { return centroids_; }
  size_t GetCellCount() const { return centroids_.size() / transform_.space.dimension; }

  // Returns for each row the cell with the smallest float32 score, the first one on a tie. It is a function
  // of the row alone, on every CPU.
  std::vector<uint32_t> LocateRows(std::span<const float> vectors, ParallelRunner& runner) const;

  // Receives a ball's row index and one flag per cell. The flag is 1 for the cell of every vector inside the
  // ball, and may be 1 for others. Calls for different rows may be concurrent.
  using CrossingVisitor = absl::FunctionRef<void(size_t row, std::span<const uint8_t> is_crossed)>;
  void VisitCrossedCells(index::BallSpan balls, ParallelRunner& runner, CrossingVisitor visitor) const;

 private:
  class Block;

  PointTransform transform_;
  std::vector<float> centroids_;
  std::vector<float> half_norms_;  // Half the squared norm of each centroid.
  kernel::LinearMap scores_;       // half_norms_[cell] - centroid . point
};

}  // namespace snapknn::partition
