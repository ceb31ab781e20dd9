// The cells of an index, and the searches among their centers.
#pragma once

#include "index/cell.h"
#include "index/coordinate_transform.h"
#include "kernel/linear_map.h"

namespace snapknn::index {

// A set of pairs of a query and a cell.
class CellSelection {
 public:
  static constexpr size_t kQueriesPerWord = 64;

  CellSelection(size_t query_count, size_t cell_count)
      : words_per_cell_((query_count + kQueriesPerWord - 1) / kQueriesPerWord),
        words_(words_per_cell_ * cell_count) {}

  // Calls may run concurrently for queries in different words.
  void AddPair(size_t query, size_t cell) {
    words_[cell * words_per_cell_ + query / kQueriesPerWord] |= uint64_t{1} << query % kQueriesPerWord;
  }
  void RemovePair(size_t query, size_t cell) {
    words_[cell * words_per_cell_ + query / kQueriesPerWord] &= ~(uint64_t{1} << query % kQueriesPerWord);
  }
  size_t CountQueries(size_t cell) const;
  std::vector<uint32_t> ListQueries(size_t cell) const;

 private:
  size_t words_per_cell_;
  std::vector<uint64_t> words_;
};

class CellSet {
 public:
  // The first cell must accept any row.
  CellSet(kernel::PointShape shape, std::vector<Cell> cells);

  // The caller may change anything but the centers.
  std::span<Cell> GetCells() { return cells_; }
  std::span<const Cell> GetCells() const { return cells_; }
  // AddCells never removes this many leading cells.
  size_t GetTrainedCellCount() const { return trained_cell_count_; }
  void SetTrainedCellCount(size_t count) { trained_cell_count_ = count; }
  // Adds `cells`, and removes the empty ones among those that earlier calls have added.
  void AddCells(std::vector<Cell> cells);

  // Returns for each point the cell with the smallest max_distance that accepts it, and among those the
  // nearest.
  std::vector<uint32_t> AssignRows(std::span<const float> points) const;
  // Returns for each point the cell with the nearest center, among those that have rows.
  std::vector<uint32_t> FindNearestCells(std::span<const float> points) const;
  // Selects the pairs for which the cell's bounding sphere leaves a hit possible.
  CellSelection SelectQueries(const QueryPoints& queries, ParallelRunner& runner) const;

 private:
  // Receives a point's index, and a value for each cell that is at most their squared distance minus
  // `offset`.
  using DistanceVisitor = absl::FunctionRef<void(size_t index, const float* distances, float offset)>;

  void UpdateCenterDistances();
  float GetDistanceError() const { return 0x1p-22F * static_cast<float>(shape_.GetWidth() + 8); }
  void VisitCenterDistances(std::span<const float> points, DistanceVisitor visit) const;

  kernel::PointShape shape_;
  std::vector<Cell> cells_;
  size_t trained_cell_count_;
  kernel::LinearMap center_distances_;
};

}  // namespace snapknn::index
