// The resident rows of an index, grouped into cells.
#pragma once

#include <optional>

#include "index/cell.h"
#include "index/join.h"
#include "index/kmeans.h"

namespace snapknn {

// The last cell takes the rows that are far from every centroid, so that they do not widen the other cells.
// The store fits its frame and cells again when it has received as many rows as it held at the last fit, or
// earlier if the last cell grows large.
class CellStore {
 public:
  CellStore(Space space, RowKind kind, const FilterKernel& kernel)
      : space_(space), kind_(kind), kernel_(&kernel), arena_(space.dimension) {}

  Space GetSpace() const { return space_; }
  const FilterKernel& GetKernel() const { return *kernel_; }
  const RowArena& GetArena() const { return arena_; }
  size_t GetSize() const { return arena_.GetSize(); }
  const float* FindVector(uint64_t id) const;

  // `rows.bounds` is empty for items. No ID may be present already.
  void InsertRows(BallSpan rows, ParallelRunner& runner);
  // Ignores absent IDs.
  void RemoveRows(std::span<const uint64_t> ids);
  void RemoveRowsIf(absl::FunctionRef<bool(uint64_t id)> predicate);

  // The methods below need a store that is not empty.
  const Frame& GetFrame() const { return model_->frame; }
  const std::vector<Cell>& GetCells() const { return cells_; }
  // Returns the cell with the nearest centroid for each point.
  std::vector<uint32_t> AssignPoints(std::span<const float> points, ParallelRunner& runner) const {
    return model_->centroid_set.AssignRows(points, runner);
  }
  // Maps a point to a lower bound of its squared distance to each center, less about its own squared length.
  const LinearMap& GetCenterDistances() const { return center_distances_; }
  float GetCenterDistanceError() const {
    return 0x1p-22F * static_cast<float>(GetFrame().GetPointWidth() + 8);
  }

 private:
  struct Model {
    double MeasureDistance(const float* point, uint32_t cell) const;

    Frame frame;
    std::vector<float> centroids;
    CentroidSet centroid_set;
    double outlier_distance = 0;  // Squared.
  };

  bool NeedsFit() const;
  void FitModel(ParallelRunner& runner);
  void AddRows(std::span<const Cell::NewRow> rows, ParallelRunner& runner);
  CellContext GetContext(uint32_t cell) { return {GetFrame(), kind_, *kernel_, arena_, cell}; }
  void UpdateCenterDistances();

  Space space_;
  RowKind kind_;
  const FilterKernel* kernel_;
  RowArena arena_;
  std::optional<Model> model_;
  std::vector<Cell> cells_;
  LinearMap center_distances_;
  size_t fitted_row_count_ = 0;
  size_t inserted_row_count_ = 0;  // Since the fit.
};

}  // namespace snapknn
