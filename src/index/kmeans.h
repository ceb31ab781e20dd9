// Euclidean k-means on row-major float32 vectors. Results are bit-identical on every CPU and thread count.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "kernel/linear_map.h"

namespace snapknn::index {

struct KMeansOptions {
  uint32_t centroid_count;
  uint32_t iteration_count = 8;
  uint64_t seed = 0;
};

// Returns at most `centroid_count` finite, row-major centroids: fewer if there are fewer distinct vectors,
// and none if there are no vectors. Every iteration visits every vector, so pass a sample.
std::vector<float> TrainCentroids(uint32_t dimension, std::span<const float> vectors,
                                  const KMeansOptions& options, ParallelRunner& runner);

// Finds nearest centroids in float32, relative to the centroids' median and scale. The result is a function
// of the row and the centroids alone. Rounding may select a centroid that is not the nearest, and any finite
// row, however far away, gets some centroid: an exact bound must not assume a Voronoi cell.
class CentroidSet {
 public:
  // `centroids` must not be empty.
  CentroidSet(uint32_t dimension, std::span<const float> centroids);

  // Returns the centroid index of each row.
  std::vector<uint32_t> AssignRows(std::span<const float> vectors, ParallelRunner& runner) const;

 private:
  void NormalizeRows(std::span<const float> vectors, float* output) const;

  uint32_t dimension_;
  std::vector<float> origin_;
  double scale_ = 1;
  kernel::LinearMap
      scores_;  // Half the squared distance to each centroid, less a term that depends on the row only.
};

// Returns the median of each coordinate, estimated from at most `sample_size` evenly spaced rows.
std::vector<float> EstimateMedian(uint32_t dimension, std::span<const float> vectors,
                                  size_t sample_size = 255);

}  // namespace snapknn::index
