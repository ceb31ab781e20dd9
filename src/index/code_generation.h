// The rows of an index that are encoded with one transform and one set of cells.
#pragma once

#include "base/index_tuning.h"
#include "index/cell_set.h"
#include "index/stored_rows.h"

namespace snapknn::index {

// This many consecutive rows are one sequential read if they are spilled.
constexpr size_t kRunRowCount = 256;

struct GenerationOptions {
  Space space;
  RowKind kind;
  const kernel::FilterKernel* kernel;
  IndexTuning tuning;
};

// A vector is read when its row is inserted, and again only if its cell gets a rotation, or if the row
// moves to a dense cell. The methods that take a table throw Error(kStorage).
class CodeGeneration {
 public:
  // Returns an empty generation that suits `row_count` rows like those of `table`.
  static std::unique_ptr<CodeGeneration> FitSample(const GenerationOptions& options, const RowTable& table,
                                                   std::span<const RowId> sampled_rows, size_t row_count,
                                                   AxisConditioning conditioning,
                                                   std::shared_ptr<RowLocator> locator,
                                                   ParallelRunner& runner);
  CodeGeneration(const GenerationOptions& options, CoordinateTransform transform, std::vector<Cell> cells,
                 std::shared_ptr<RowLocator> locator)
      : options_(options),
        transform_(std::move(transform)),
        locator_(std::move(locator)),
        cell_set_(transform_.GetShape(), std::move(cells)) {}

  Space GetSpace() const { return options_.space; }
  const kernel::FilterKernel& GetKernel() const { return *options_.kernel; }
  const IndexTuning& GetTuning() const { return options_.tuning; }
  const CoordinateTransform& GetTransform() const { return transform_; }
  const CellSet& GetCellSet() const { return cell_set_; }
  size_t CountRows() const;
  // Returns whether the growth from `fitted_row_count` to `row_count` rows is worth a refit for more cones.
  bool NeedsMoreCones(size_t fitted_row_count, size_t row_count) const;

  // Returns the median distance between `rows`, which must not be empty, and their centers.
  float InsertRows(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner);
  // Makes the trees consistent after the locator has removed rows, and sorts unsorted leaves until they total
  // `sorted_row_budget` rows.
  void RefreshTrees(size_t sorted_row_budget, ParallelRunner& runner);
  // Sorts leaves as RefreshTrees does, and gives the dense groups among the rows cells of their own.
  // `inserted_row_count` is the number of insertions since the last call.
  void ImproveLayout(const RowTable& table, size_t sorted_row_budget, size_t inserted_row_count,
                     ParallelRunner& runner);
  // This method visits every leaf.
  void MarkChangedLeavesUnsorted();

 private:
  friend class IndexImageCodec;

  struct DenseSample {
    size_t cell;
    float scale;
    std::vector<RowId> rows;
  };
  struct TreeNodes {
    size_t cell;
    CodeTree* tree;
    std::vector<TreeNode*> nodes;
  };

  RowPoints ReadPoints(const RowTable& table, std::span<const RowId> rows) const {
    return StoredRows(table, rows, options_.space, options_.kind).MapRows(transform_);
  }
  // Tests large cells for a rotation until they total `row_budget` rows. Empties those that get one, and
  // returns their rows.
  std::vector<RowId> RotateCells(const RowTable& table, size_t row_budget, ParallelRunner& runner);
  // Refreshes the stale nodes, and rebuilds those that have become too large, too sparse or unbalanced.
  void RebuildStaleNodes(ParallelRunner& runner);
  void SortLeaves(size_t row_budget, ParallelRunner& runner);
  void RebuildNodes(std::span<const TreeNodes> trees, ParallelRunner& runner);
  // Creates cells for the dense samples, removes the rows near them from their trees, and returns these
  // rows. Omits any cell with which they would exceed `max_row_count`.
  std::vector<RowId> CreateDenseCells(const RowTable& table, size_t max_row_count);

  const GenerationOptions options_;
  const CoordinateTransform transform_;
  // The trees refer to the locator, so it must be destroyed after them.
  const std::shared_ptr<RowLocator> locator_;
  CellSet cell_set_;
  std::vector<DenseSample> dense_samples_;
};

}  // namespace snapknn::index
