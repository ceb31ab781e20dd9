// The rows of an index that are encoded with one transform and one set of clusters.
#pragma once

#include "base/index_tuning.h"
#include "index/cluster_set.h"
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

// A vector is read when its row is inserted, and again only if its cluster gets a rotation, or if the row
// moves to a dense cluster. The methods that take a table throw Error(kStorage).
class CodeGeneration {
 public:
  // Returns an empty generation that suits `row_count` rows like those of `table`.
  static std::unique_ptr<CodeGeneration> FitSample(const GenerationOptions& options, const RowTable& table,
                                                   std::span<const RowId> sampled_rows, size_t row_count,
                                                   std::shared_ptr<RowLocator> locator,
                                                   ParallelRunner& runner);
  CodeGeneration(const GenerationOptions& options, CoordinateTransform transform,
                 std::vector<Cluster> clusters, std::shared_ptr<RowLocator> locator)
      : options_(options),
        transform_(std::move(transform)),
        locator_(std::move(locator)),
        cluster_set_(transform_.GetShape(), std::move(clusters)) {}

  Space GetSpace() const { return options_.space; }
  const kernel::FilterKernel& GetKernel() const { return *options_.kernel; }
  const CoordinateTransform& GetTransform() const { return transform_; }
  const ClusterSet& GetClusterSet() const { return cluster_set_; }
  size_t CountRows() const;

  // Returns the median distance between `rows`, which must not be empty, and their centers.
  float InsertRows(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner);
  // Makes the trees consistent after the locator has removed rows, and sorts unsorted leaves until they total
  // `sorted_row_budget` rows.
  void RefreshTrees(size_t sorted_row_budget, ParallelRunner& runner);
  // Sorts leaves as RefreshTrees does, and gives the dense groups among the rows clusters of their own.
  // `inserted_row_count` is the number of insertions since the last call.
  void ImproveLayout(const RowTable& table, size_t sorted_row_budget, size_t inserted_row_count,
                     ParallelRunner& runner);
  // This method visits every leaf.
  void MarkChangedLeavesUnsorted();

 private:
  struct DenseSample {
    size_t cluster;
    float scale;
    std::vector<RowId> rows;
  };
  struct TreeNodes {
    size_t cluster;
    CodeTree* tree;
    std::vector<TreeNode*> nodes;
  };

  RowPoints ReadPoints(const RowTable& table, std::span<const RowId> rows) const {
    return StoredRows(table, rows, options_.space, options_.kind).MapRows(transform_);
  }
  // Tests large clusters for a rotation until they total `row_budget` rows. Empties those that get one, and
  // returns their rows.
  std::vector<RowId> RotateClusters(const RowTable& table, size_t row_budget, ParallelRunner& runner);
  // Refreshes the stale nodes, and rebuilds those that have become too large, too sparse or unbalanced.
  void RebuildStaleNodes(ParallelRunner& runner);
  void SortLeaves(size_t row_budget, ParallelRunner& runner);
  void RebuildNodes(std::span<const TreeNodes> trees, ParallelRunner& runner);
  // Creates clusters for the dense samples, removes the rows near them from their trees, and returns these
  // rows. Omits any cluster with which they would exceed `max_row_count`.
  std::vector<RowId> CreateDenseClusters(const RowTable& table, size_t max_row_count);

  const GenerationOptions options_;
  const CoordinateTransform transform_;
  // The trees refer to the locator, so it must be destroyed after them.
  const std::shared_ptr<RowLocator> locator_;
  ClusterSet cluster_set_;
  std::vector<DenseSample> dense_samples_;
};

}  // namespace snapknn::index
