// Chooses the centers and the scales of an index's clusters from samples of its rows.
#pragma once

#include "base/parallel.h"
#include "index/cluster.h"

namespace snapknn::index {

// Rows of an index after the coordinate transform.
struct RowPoints {
  std::vector<float> points;
  std::vector<float> tolerances;
};

struct ClusterOptions {
  kernel::PointShape shape;
  kernel::CodeLimits limits;
  bool needs_sample_trees;
};

// Returns the number of rows that TrainClusters needs of an index with `row_count` rows.
size_t GetTrainingSampleSize(size_t row_count);

// Returns the background cluster, which accepts any row, followed by one
// cluster for each separate group of rows. Data without such groups has only the background cluster.
std::vector<Cluster> TrainClusters(const RowPoints& sample, size_t row_count, const ClusterOptions& options,
                                   ParallelRunner& runner);

// Returns a cluster around the majority of `sample`, such as a burst of nearly identical items.
Cluster CreateDenseCluster(const RowPoints& sample, const ClusterOptions& options);

// Returns an empty replacement for `cluster` that has the same center and the principal components of
// `sample`, or nothing if they would not pay.
std::optional<Cluster> CreateRotatedCluster(const Cluster& cluster, RowPoints sample,
                                            const ClusterOptions& options);

}  // namespace snapknn::index
