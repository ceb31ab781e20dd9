// An index gets cones only if its rows form overlapping groups that its bounding boxes cannot separate.
#include "index/cone_training.h"

#include <gtest/gtest.h>

#include <random>

#include "base/probe.h"
#include "index/ball_index.h"
#include "index/versioned_item_index.h"
#include "testing/test_vectors.h"

namespace snapknn::index::cone_training_test {
namespace {

constexpr Space kSpace{64, Metric::kCosine};
constexpr size_t kRowCount = 40'000;
constexpr size_t kQueryCount = 1000;
const IndexTuning kTuning{.rows_per_cone = 128, .min_cone_count = 64, .min_cone_cosine = 0.55};

struct Groups {
  float noise;
  float spectrum_exponent = 0;
};
constexpr Groups kOverlappingGroups{0.7F};

std::vector<float> DrawVectors(Groups groups, size_t count, uint64_t seed) {
  constexpr size_t kGroupCount = 100;
  std::mt19937_64 generator(0);
  std::normal_distribution<float> normal;
  std::vector<float> centers(kGroupCount * kSpace.dimension);
  for (float& value : centers) value = normal(generator);
  generator.seed(seed);
  std::vector<float> vectors;
  for (size_t row = 0; row < count; ++row) {
    const float* center = &centers[generator() % kGroupCount * kSpace.dimension];
    for (size_t axis = 0; axis < kSpace.dimension; ++axis)
      vectors.push_back((center[axis] + groups.noise * normal(generator)) *
                        std::pow(axis + 1.0F, -groups.spectrum_exponent));
  }
  return vectors;
}

bool TrainsCones(Groups groups, size_t row_count) {
  const uint64_t initial_count = GetProbeCounts()["cones_trained"];
  ParallelRunner runner;
  VersionedItemIndex index(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(),
                           kTuning);
  index.InsertItems({CreateIds(row_count), DrawVectors(groups, row_count, 1)}, runner);
  return GetProbeCounts()["cones_trained"] > initial_count;
}

TEST(ConeTrainingTest, ChoosesConesByTheData) {
  EXPECT_TRUE(TrainsCones(kOverlappingGroups, kRowCount));
  EXPECT_FALSE(TrainsCones(kOverlappingGroups, kTuning.rows_per_cone * kTuning.min_cone_count - 1));
  // These groups get cells of their own, are indistinct, or differ mostly in the coordinates of the boxes.
  EXPECT_FALSE(TrainsCones({0.05F}, kRowCount));
  EXPECT_FALSE(TrainsCones({100}, kRowCount));
  EXPECT_FALSE(TrainsCones({kOverlappingGroups.noise, 0.8F}, kRowCount));
}

TEST(ConeTrainingTest, ConesPruneSearchesAndMatches) {
  const std::vector<float> rows = DrawVectors(kOverlappingGroups, kRowCount, 1);
  const std::vector<float> queries = DrawVectors(kOverlappingGroups, kQueryCount, 2);
  const std::vector<Neighbor> bounds(kRowCount, {-0.8, 0});
  const auto join_rows = [&](const IndexTuning& tuning) {
    ParallelRunner runner;
    VersionedItemIndex items(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(),
                             tuning);
    BallIndex balls(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(), tuning);
    items.InsertItems({CreateIds(kRowCount), rows}, runner);
    balls.InsertBalls({CreateIds(kRowCount), rows, bounds}, runner);
    return std::array{
        items.SearchBalls({CreateIds(kQueryCount), queries, std::span(bounds).first(kQueryCount)},
                          {1000, runner}),
        balls.MatchItems({CreateIds(kQueryCount), queries}, {1000, runner})};
  };
  const std::array with_cones = join_rows(kTuning);
  const std::array without_cones = join_rows({});
  for (size_t direction = 0; direction < 2; ++direction) {
    EXPECT_GT(with_cones[direction].hits.size(), kQueryCount);
    EXPECT_EQ(with_cones[direction].hits.size(), without_cones[direction].hits.size());
    EXPECT_LT(5 * with_cones[direction].scanned_pair_count, without_cones[direction].scanned_pair_count);
  }
}

TEST(ConeTrainingTest, RefitsAtEachDoublingUntilAllConesAreFull) {
  const IndexTuning tuning;
  EXPECT_FALSE(HasOutgrownCones(tuning, 600'000, 1'199'999));
  EXPECT_TRUE(HasOutgrownCones(tuning, 600'000, 1'200'000));
  EXPECT_TRUE(HasOutgrownCones(tuning, 1'200'000, 2'400'000));
  EXPECT_FALSE(HasOutgrownCones(tuning, 2'400'000, 100'000'000));
}

}  // namespace
}  // namespace snapknn::index::cone_training_test
