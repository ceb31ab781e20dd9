// The resident rows of an index, grouped into k-means cells and encoded for the filter.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/align/aligned_allocator.hpp>
#include <optional>

#include "index/frame.h"
#include "index/join.h"
#include "index/kmeans.h"
#include "kernel/filter.h"

namespace snapknn {

template <typename T>
using AlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, 64>>;

struct Cell {
  struct Ball {
    Neighbor bound;
    ToleranceTerms terms;
  };

  size_t GetSize() const { return ids.size(); }
  size_t GetBlockCount() const { return (ids.size() + kBlockRowCount - 1) / kBlockRowCount; }

  std::vector<float> center;
  float radius = 0;         // No row's point is farther from the center.
  float max_tolerance = 0;  // Of items.

  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Ball> balls;                          // If the rows are users.
  std::vector<float> tolerances;                    // If the rows are items.
  std::vector<std::vector<float>> squared_lengths;  // Of each level's prefix of the residuals.
  // Padded to whole blocks.
  AlignedVector<uint8_t> codes;
  AlignedVector<float> scales;
};

// Fits its frame and cells again whenever as many rows have been inserted as it held at the last fit.
class CellStore {
 public:
  CellStore(Space space, RowKind kind, const FilterKernel& kernel)
      : space_(space), kind_(kind), kernel_(&kernel) {}

  Space GetSpace() const { return space_; }
  const FilterKernel& GetKernel() const { return *kernel_; }
  size_t GetSize() const { return locations_.size(); }
  const float* FindVector(uint64_t id) const;

  // `rows.bounds` is empty for items. No ID may be present already.
  void InsertRows(BallSpan rows, ParallelRunner& runner);
  // Ignores absent IDs.
  void RemoveRows(std::span<const uint64_t> ids);
  void RemoveRowsIf(absl::FunctionRef<bool(uint64_t id)> predicate);

  // The methods below need a store that is not empty.
  const Frame& GetFrame() const { return model_->frame; }
  const std::vector<Cell>& GetCells() const { return cells_; }
  std::vector<uint32_t> AssignPoints(std::span<const float> points, ParallelRunner& runner) const {
    return model_->centroids.AssignRows(points, runner);
  }
  // Maps a point to a lower bound of its squared distance to each center, less about its own squared length.
  const LinearMap& GetCenterDistances() const { return model_->center_distances; }
  float GetCenterDistanceError() const {
    return 0x1p-22F * static_cast<float>(GetFrame().GetPointWidth() + 8);
  }

 private:
  struct Location {
    uint32_t cell;
    uint32_t row;
  };
  struct Model {
    Frame frame;
    CentroidSet centroids;
    LinearMap center_distances;
  };

  void FitModel(BallSpan new_rows, ParallelRunner& runner);
  void AddRows(BallSpan rows, ParallelRunner& runner);
  void AppendRow(Cell& cell, BallSpan rows, size_t index, const float* point, ToleranceTerms terms) const;
  void MoveLastRow(Cell& cell, size_t row) const;
  size_t GetCodeOffset(size_t row, size_t column) const;

  Space space_;
  RowKind kind_;
  const FilterKernel* kernel_;
  std::optional<Model> model_;
  std::vector<Cell> cells_;
  absl::flat_hash_map<uint64_t, Location> locations_;
  size_t fitted_row_count_ = 0;
  size_t inserted_row_count_ = 0;  // Since the fit.
};

}  // namespace snapknn
