#include "index/centroid_training.h"

#include <gmock/gmock.h>

#include <random>

namespace snapknn::index::centroid_training_test {
namespace {

constexpr uint32_t kDimension = 32;
constexpr uint32_t kMaxClusterCount = 200;

size_t CountCentroids(size_t topic_count, float spread, bool stops_at_radius_drop) {
  constexpr size_t kPointCount = 3000;
  std::seed_seq seed{1};
  std::mt19937 generator(seed);
  std::normal_distribution<float> normal;
  std::vector<float> centers(topic_count * kDimension);
  for (float& value : centers) value = normal(generator);
  std::vector<float> points(kPointCount * kDimension);
  for (size_t index = 0; index < points.size(); ++index) {
    points[index] = centers[index % centers.size()] + spread * normal(generator);
  }
  ParallelRunner runner;
  const CoverOptions options{.cluster_count = kMaxClusterCount,
                             .points_per_cell = kPointCount,
                             .stops_at_radius_drop = stops_at_radius_drop};
  return TrainCoveringCentroids(kDimension, points, options, runner).size() / kDimension;
}

TEST(CentroidTrainingTest, StopsShortlyAfterTheLastSeparateCluster) {
  EXPECT_THAT(CountCentroids(120, 0.1F, true), testing::AllOf(testing::Ge(120), testing::Le(130)));
  EXPECT_EQ(CountCentroids(120, 0.1F, false), kMaxClusterCount);
}

TEST(CentroidTrainingTest, KeepsAllCentersIfTheRadiusShrinksEvenly) {
  EXPECT_EQ(CountCentroids(1, 1, true), kMaxClusterCount);
}

}  // namespace
}  // namespace snapknn::index::centroid_training_test
