// The match of a burst that is too loose for a sphere.
#include <gtest/gtest.h>

#include <random>

#include "index/ball_index.h"
#include "testing/test_vectors.h"

namespace snapknn::index::burst_match_test {
namespace {

TEST(BurstMatchTest, MarksTheFansOfALooseBurstAfterFewOfItsItems) {
  constexpr Space kSpace{64, Metric::kL2};
  constexpr size_t kFanCount = 3000;
  constexpr size_t kItemCount = 4000;
  std::mt19937 generator(1);
  const auto draw_vectors = [&](size_t count) {
    std::vector<float> vectors(count * kSpace.dimension);
    for (float& value : vectors) value = std::normal_distribution<float>(1, 0.1F)(generator);
    return vectors;
  };
  ParallelRunner runner;
  BallIndex balls(kSpace);
  // The mean squared distance is 1.28.
  balls.InsertBalls({CreateIds(kFanCount), draw_vectors(kFanCount), std::vector(kFanCount, Neighbor{3, 0})},
                    runner);
  const JoinResult result = balls.MatchItems({CreateIds(kItemCount), draw_vectors(kItemCount)},
                                             {16, runner, {}, /*marks_bursts=*/true});
  EXPECT_EQ(result.hits.size(), kFanCount);
  for (const Hit& hit : result.hits) ASSERT_EQ(hit.neighbor, kBurstMarker);
  EXPECT_LT(result.scanned_pair_count, kFanCount * 100);
}

}  // namespace
}  // namespace snapknn::index::burst_match_test
