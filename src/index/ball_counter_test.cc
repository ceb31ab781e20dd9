#include "index/ball_counter.h"

#include <gtest/gtest.h>

#include <random>

#include "base/probe.h"
#include "index/ball_index.h"
#include "testing/test_vectors.h"

namespace snapknn::index::ball_counter_test {
namespace {

constexpr Space kSpace{16, Metric::kL2};

// Row i lies around the center i % `center_count`, whose components all have that value.
std::vector<float> DrawRows(size_t count, size_t center_count, float deviation) {
  std::mt19937 random(count);
  std::vector<float> vectors(count * kSpace.dimension);
  for (size_t index = 0; index < vectors.size(); ++index)
    vectors[index] =
        index / kSpace.dimension % center_count + std::normal_distribution<float>(0, deviation)(random);
  return vectors;
}

TEST(BallCounterTest, CountsTightAndLooseTopicsExactlyAndTightOnesWithoutAScan) {
  const std::vector<uint64_t> user_ids = CreateIds(600);
  const std::vector<float> users = DrawRows(user_ids.size(), 2, 0.1F);
  const std::vector<Neighbor> bounds(user_ids.size(), {0.16, 0});
  ParallelRunner runner;
  BallIndex balls(kSpace);
  balls.InsertBalls({user_ids, users, bounds}, runner);
  const std::vector<uint64_t> item_ids = CreateIds(1000);
  for (const float deviation : {1e-4F, 0.02F, 0.1F}) {
    // The third topic has no fans.
    const std::vector<float> items = DrawRows(item_ids.size(), 3, deviation);
    for (const uint32_t max_count : {4, 100}) {
      std::vector<uint32_t> expected(item_ids.size());
      for (size_t item = 0; item < item_ids.size(); ++item) {
        for (size_t user = 0; user < user_ids.size() && expected[item] < max_count; ++user) {
          const double distance =
              ComputeDistance(kSpace, &users[user * kSpace.dimension], &items[item * kSpace.dimension]);
          expected[item] += Neighbor{distance, item_ids[item]} <= bounds[user] ? 1 : 0;
        }
      }
      const uint64_t probe_count = GetProbeCounts()["balls_counted_without_scan"];
      EXPECT_EQ(balls.CountBalls({item_ids, items}, max_count), expected);
      if (deviation == 1e-4F) EXPECT_GT(GetProbeCounts()["balls_counted_without_scan"], probe_count);
    }
  }
}

}  // namespace
}  // namespace snapknn::index::ball_counter_test
