// Centroids for data with many separate clusters.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/parallel.h"

namespace snapknn::index {

struct CoverOptions {
  uint32_t cluster_count;  // The largest number of separate clusters that each get a centroid.
  size_t points_per_cell;  // A larger cluster is split by k-means.
  uint64_t seed = 0;
  // If set, there are only as many clusters as are separate: doubling their number shrinks them by little.
  bool limits_clusters = false;
  // If set, the clusters end at the last sharp drop of the covering radius, so that no small one is split.
  bool stops_at_radius_drop = false;
  // Clusters are found in this many leading coordinates.
  uint32_t max_cluster_width = UINT32_MAX;
};

// Returns row-major centroids, at least one. Unlike k-means from a random start, which follows the density,
// it gives small clusters a centroid too; a cluster without one is scattered over many cells. `points` must
// not be empty, and their squared distances must be finite in float32.
std::vector<float> TrainCoveringCentroids(uint32_t dimension, std::span<const float> points,
                                          const CoverOptions& options, ParallelRunner& runner);

}  // namespace snapknn::index
