// The resident part of an index: the codes of its rows, in clusters and trees that follow the row table.
#pragma once

#include "index/cluster_set.h"
#include "index/index_tuning.h"
#include "index/stored_rows.h"

namespace snapknn::index {

// A vector is read when its row is indexed, and again only if the index fits a new transform and new
// clusters, if its cluster gets a rotation, or if the row moves to a dense cluster.
class CodeIndex {
 public:
  CodeIndex(Space space, RowKind kind, const kernel::FilterKernel& kernel, const IndexTuning& tuning)
      : space_(space), kind_(kind), kernel_(&kernel), tuning_(tuning) {}

  Space GetSpace() const { return space_; }
  const kernel::FilterKernel& GetKernel() const { return *kernel_; }
  bool IsEmpty() const { return model_ == nullptr; }
  // These two methods need an index that is not empty.
  const CoordinateTransform& GetTransform() const { return model_->transform; }
  const ClusterSet& GetClusterSet() const { return model_->cluster_set; }

  // Applies the changes of `table`; call it after each modification. New rows are invisible until
  // IndexNewRows.
  void ApplyChanges(RowTable& table);
  // Throws Error(kStorage).
  void IndexNewRows(const RowTable& table, ParallelRunner& runner);

 private:
  struct Model {
    CoordinateTransform transform;
    // The trees refer to the locator, so it must be destroyed after them.
    RowLocator locator;
    ClusterSet cluster_set;
    // These fields describe the index right after the fit.
    size_t fitted_row_count = 0;
    double fitted_background_share = 0;
    float fitted_distance = 0;  // This is the median distance between a row and its center.
    // These fields count the rows that were inserted since the fit: all, and those in batches farther from
    // the centers.
    size_t inserted_row_count = 0;
    size_t drifted_row_count = 0;
  };
  struct DenseSample {
    size_t cluster;
    float scale;
    std::vector<RowId> rows;
  };

  ClusterOptions GetClusterOptions() const;
  bool NeedsFit(size_t row_count) const;
  void FitModel(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner);
  // Returns the median distance between the rows and their centers.
  float InsertRows(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner);
  // Tests large clusters for a rotation until they total `row_budget` rows. Empties those that get one, and
  // returns their rows.
  std::vector<RowId> RotateClusters(const RowTable& table, size_t row_budget, ParallelRunner& runner);
  void RebuildNodes(CodeTree::RebuildPolicy policy, ParallelRunner& runner);
  // Creates clusters for the dense samples, removes the rows near them from their trees, and returns these
  // rows.
  std::vector<RowId> CreateDenseClusters(const RowTable& table);

  Space space_;
  RowKind kind_;
  const kernel::FilterKernel* kernel_;
  IndexTuning tuning_;
  std::unique_ptr<Model> model_;
  std::vector<RowId> new_rows_;
  std::vector<DenseSample> dense_samples_;
};

}  // namespace snapknn::index
