#include "index/kmeans.h"

#include <gmock/gmock.h>

#include <cmath>
#include <limits>
#include <random>

#include "base/thread_pool.h"

namespace snapknn::index::kmeans_test {
namespace {

TEST(KMeansTest, SeparatesClustersAtAnyScaleAndOffset) {
  ParallelRunner runner;
  for (const auto& [scale, offset] : {std::pair{1.f, 0.f}, {1e-40f, 0.f}, {1e36f, 0.f}, {1.f, 1e6f}}) {
    std::vector<float> vectors;
    for (const float value : {0, 1, 2, 100, 101, 102}) vectors.push_back(value * scale + offset);
    const auto centroids = TrainCentroids(1, vectors, {.centroid_count = 2}, runner);
    const auto labels = CentroidSet(1, centroids).AssignRows(vectors, runner);
    const uint32_t low = labels[0];
    EXPECT_THAT(labels, testing::ElementsAre(low, low, low, 1 - low, 1 - low, 1 - low)) << scale;
  }
}

TEST(KMeansTest, ReturnsOneCentroidPerDistinctVector) {
  ParallelRunner runner;
  std::vector<float> vectors(1000, 3);
  vectors[500] = std::numeric_limits<float>::max();
  EXPECT_THAT(TrainCentroids(1, vectors, {.centroid_count = 8}, runner),
              testing::UnorderedElementsAre(3, vectors[500]));
  EXPECT_THAT(TrainCentroids(1, {}, {.centroid_count = 8}, runner), testing::IsEmpty());
}

TEST(KMeansTest, DoesNotDependOnThreadCount) {
  std::mt19937 random(1);
  std::vector<float> vectors(5000 * 7);
  for (float& value : vectors) value = std::normal_distribution<float>()(random);
  ParallelRunner runner;
  ThreadPool pool(3);
  EXPECT_EQ(TrainCentroids(7, vectors, {.centroid_count = 37}, runner),
            TrainCentroids(7, vectors, {.centroid_count = 37}, pool));
}

}  // namespace
}  // namespace snapknn::index::kmeans_test
