#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "index/ball_index.h"

namespace snapknn::index::outlier_match_test {
namespace {

// The tolerances of these balls are clamped to the smallest value, and there are enough items for the scanner
// to skip the blocks of emptied balls.
TEST(OutlierMatchTest, BallsThatOnlyOutliersCanEnterGetTheirHits) {
  constexpr Space kSpace{2, Metric::kInnerProduct};
  constexpr size_t kRowCount = 1000;
  constexpr size_t kOutlierCount = 400;
  constexpr double kOutlierDistance = -1e37;
  std::mt19937 generator;
  std::uniform_real_distribution<float> distribution(1, 2);
  std::vector<float> users;
  std::vector<float> items;
  std::vector<Neighbor> bounds;
  for (size_t row = 0; row < kRowCount; ++row) {
    const bool is_outlier = row < kOutlierCount;
    for (size_t axis = 0; axis < kSpace.dimension; ++axis) {
      users.push_back(distribution(generator) * (is_outlier ? 1.0F : -1.0F));
      items.push_back(distribution(generator) * (is_outlier ? 1e38F : 1.0F));
    }
    bounds.push_back({is_outlier ? kOutlierDistance : -1, 0});
  }
  std::vector<uint64_t> ids(kRowCount);
  std::iota(ids.begin(), ids.end(), 0);

  ParallelRunner runner;
  BallIndex balls(kSpace);
  balls.InsertBalls({ids, users, bounds}, runner);
  EXPECT_EQ(balls.MatchItems({ids, items}, {kRowCount, runner}).hits.size(), kOutlierCount * kOutlierCount);
}

}  // namespace
}  // namespace snapknn::index::outlier_match_test
