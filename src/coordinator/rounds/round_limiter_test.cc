#include "coordinator/rounds/round_limiter.h"

#include <gmock/gmock.h>

namespace snapknn::coordinator::round_limiter_test {
namespace {

pb::RoundSize CreateSize(uint64_t log_bytes, uint64_t expiry_count, uint64_t search_count) {
  pb::RoundSize size;
  size.set_log_bytes(log_bytes);
  size.set_expiry_count(expiry_count);
  size.set_search_count(search_count);
  return size;
}

std::array<uint64_t, 3> GetLimits(const RoundLimiter& limiter) {
  return {limiter.GetMaxLogBytes(), limiter.GetMaxExpiryCount(), limiter.GetMaxSearchCount()};
}

TEST(RoundLimiterTest, EachFailureHalvesEveryDimensionDownToOne) {
  RoundLimiter limiter;
  for (uint64_t size = 1024; size > 1; size /= 2) {
    limiter.RecordFailure(CreateSize(size, size, size));
    EXPECT_THAT(GetLimits(limiter), testing::Each(size / 2));
  }
  limiter.RecordFailure(CreateSize(300, 1, 1));
  EXPECT_THAT(GetLimits(limiter), testing::Each(1));
}

TEST(RoundLimiterTest, AnEvictionShrinksEveryDimensionByAnEighth) {
  RoundLimiter limiter;
  limiter.RecordFailure(CreateSize(800, 2, 1), /*is_eviction=*/true);
  EXPECT_THAT(GetLimits(limiter), testing::ElementsAre(700, 1, 1));
}

TEST(RoundLimiterTest, ADimensionWithoutWorkKeepsItsLimit) {
  RoundLimiter limiter;
  limiter.RecordFailure(CreateSize(100, 0, 0));
  EXPECT_THAT(GetLimits(limiter), testing::ElementsAre(50, RoundLimiter::kNoLimit, RoundLimiter::kNoLimit));
}

TEST(RoundLimiterTest, ALimitDoublesOnlyUpToHalfOfTheFirstFailedSize) {
  RoundLimiter limiter;
  for (const uint64_t size : {800, 400, 200}) limiter.RecordFailure(CreateSize(0, 0, size));
  for (const uint64_t expected_limit : {200, 400, 501, 627}) {
    limiter.RecordCommit(/*has_deferred_work=*/true);
    EXPECT_EQ(limiter.GetMaxSearchCount(), expected_limit);
  }
}

TEST(RoundLimiterTest, TwoRoundsWithoutDeferredWorkRemoveTheLimits) {
  RoundLimiter limiter;
  limiter.RecordFailure(CreateSize(8, 8, 8));
  limiter.RecordCommit(/*has_deferred_work=*/false);
  EXPECT_THAT(GetLimits(limiter), testing::Each(6));
  limiter.RecordCommit(/*has_deferred_work=*/false);
  EXPECT_THAT(GetLimits(limiter), testing::Each(RoundLimiter::kNoLimit));
}

TEST(RoundLimiterTest, AnUnusedLimitNeverOverflows) {
  RoundLimiter limiter;
  limiter.RecordFailure(CreateSize(2, 0, 0));
  for (int count = 0; count < 1000; ++count) {
    const uint64_t previous_limit = limiter.GetMaxLogBytes();
    limiter.RecordCommit(/*has_deferred_work=*/true);
    ASSERT_GE(limiter.GetMaxLogBytes(), previous_limit);
  }
}

}  // namespace
}  // namespace snapknn::coordinator::round_limiter_test
