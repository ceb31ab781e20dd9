// The resident rows of an index, grouped into cells.
#pragma once

#include <optional>

#include "index/cell.h"
#include "index/join.h"
#include "index/kmeans.h"

namespace snapknn::index {

// The last cell takes the rows that are far from every centroid, so that they do not widen the other cells.
// The store fits its frame and cells again when its size or its rows have changed too much for them.
class CellStore {
 public:
  CellStore(Space space, RowKind kind, const kernel::FilterKernel& kernel)
      : space_(space), kind_(kind), kernel_(&kernel), arena_(space.dimension) {}

  Space GetSpace() const { return space_; }
  const kernel::FilterKernel& GetKernel() const { return *kernel_; }
  const RowArena& GetArena() const { return arena_; }
  size_t GetSize() const { return arena_.GetSize(); }
  const float* FindVector(uint64_t id) const;

  // `rows.bounds` is empty for items. No ID may be present already. Until IndexRows, the rows are in no cell,
  // and the store must be neither scanned nor have rows removed.
  void AppendRows(BallSpan rows);
  void IndexRows(ParallelRunner& runner);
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
  const kernel::LinearMap& GetCenterDistances() const { return center_distances_; }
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
  size_t GetLargestCellSize() const;
  void FitModel(ParallelRunner& runner);
  // Returns the median squared distance between a row and its centroid.
  double AddRows(std::span<const Cell::NewRow> rows, ParallelRunner& runner);
  CellContext GetContext(uint32_t cell) { return {GetFrame(), kind_, *kernel_, arena_, cell}; }
  void UpdateCenterDistances();

  Space space_;
  RowKind kind_;
  const kernel::FilterKernel* kernel_;
  RowArena arena_;
  std::vector<Cell::NewRow> unindexed_rows_;
  std::optional<Model> model_;
  std::vector<Cell> cells_;
  kernel::LinearMap center_distances_;
  // At the last fit.
  size_t fitted_row_count_ = 0;
  size_t fitted_cell_size_ = 0;  // The largest.
  double fitted_distance_ = 0;   // As AddRows returns it.
  // Since the last fit.
  size_t inserted_row_count_ = 0;
  size_t drifted_row_count_ = 0;  // In batches that were farther from the centroids.
};

}  // namespace snapknn::index
