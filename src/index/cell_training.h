// Chooses the centers and the scales of an index's cells from samples of its rows.
#pragma once

#include "base/parallel.h"
#include "index/cell.h"

namespace snapknn::index {

// Rows of an index after the coordinate transform.
struct RowPoints {
  std::vector<float> points;
  std::vector<float> tolerances;
};

struct CellOptions {
  kernel::PointShape shape;
  kernel::CodeLimits limits;
  bool needs_sample_trees;
};

// Returns the number of rows that TrainCells needs of an index with `row_count` rows.
size_t GetTrainingSampleSize(size_t row_count);

// Returns the background cell, which accepts any row, followed by one
// cell for each separate group of rows. Data without such groups has only the background cell.
std::vector<Cell> TrainCells(const RowPoints& sample, size_t row_count, const CellOptions& options,
                             ParallelRunner& runner);

// Returns a cell around the majority of `sample`, such as a burst of nearly identical items.
Cell CreateDenseCell(const RowPoints& sample, const CellOptions& options);

// Returns an empty replacement for `cell` that has the same center and the principal components of
// `sample`, or nothing if they would not pay.
std::optional<Cell> CreateRotatedCell(const Cell& cell, RowPoints sample, const CellOptions& options);

}  // namespace snapknn::index
