#include "coordinator/models/cost_model.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::cost_model_test {
namespace {

constexpr uint64_t kItemCount = 1'000'000;

class CostModelTest : public ::testing::Test {
 protected:
  CostModelTest() { head_.mutable_totals()->set_item_count(kItemCount); }

  RoundCosts RecordSearches(uint64_t user_count, uint64_t distinct_count, Duration duration) {
    estimator_.RecordRound(
        {.search = {user_count, distinct_count, kItemCount, duration}, .duration = duration}, head_);
    return EstimateRoundCosts(head_);
  }

  pb::Head head_;
  CostEstimator estimator_;
};

TEST_F(CostModelTest, ACostRisesAtOnceAndFallsHalfway) {
  EXPECT_NEAR(RecordSearches(10'000, 10'000, 1s).per_search, 100e-6, 1e-6);
  EXPECT_NEAR(RecordSearches(10'000, 10'000, 5s).per_search, 500e-6, 1e-6);
  EXPECT_NEAR(RecordSearches(10'000, 10'000, 1s).per_search, 300e-6, 1e-6);
}

TEST_F(CostModelTest, ASmallRoundThatStallsHardlyChangesTheCostOfARow) {
  RecordSearches(10'000, 10'000, 1s);
  EXPECT_NEAR(RecordSearches(3, 3, 5s).per_search, 100e-6, 1e-6);
  for (int round = 0; round < 20; ++round) RecordSearches(3, 3, 5s);
  EXPECT_LT(EstimateRoundCosts(head_).per_search, 110e-6);
}

TEST_F(CostModelTest, RecoversFromAnEstimateThatMakesEveryRoundLookSmall) {
  RecordSearches(10'000, 10'000, 1ms);
  for (int round = 0; round < 7; ++round) RecordSearches(10'000, 10'000, 5s);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_search, 500e-6, 1e-6);
}

TEST_F(CostModelTest, UsersThatShareASearchDoNotLowerItsCost) {
  RecordSearches(10'000, 10'000, 5s);
  for (int round = 0; round < 20; ++round) RecordSearches(10'000, 3, 100ms);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_search, 500e-6, 1e-6);
}

TEST_F(CostModelTest, SeparatesTheFixedCostFromTheCostOfARow) {
  for (int round = 0; round < 30; ++round) {
    RecordSearches(30'000, 30'000, 5s);
    RecordSearches(3000, 3000, 2300ms);
  }
  EXPECT_NEAR(EstimateRoundCosts(head_).per_round, 2, 0.01);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_search, 100e-6, 1e-6);
}

TEST_F(CostModelTest, ACostGrowsWithTheOtherSideOfTheJoinUntilItCountsAsUnmeasured) {
  RecordSearches(10'000, 10'000, 1s);
  head_.mutable_totals()->set_item_count(3 * kItemCount);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_search, 300e-6, 1e-6);
  head_.mutable_totals()->set_item_count(1000 * kItemCount);
  EXPECT_EQ(EstimateRoundCosts(head_).per_search, EstimateRoundCosts({}).per_search);
}

TEST_F(CostModelTest, AnItemPaysForTheRefillsThatItCauses) {
  estimator_.RecordRound({.match = {10'000, 10'000, 0, 500ms},
                          .merge = {20'000, 20'000, 0, 500ms},
                          .search = {4000, 4000, kItemCount, 4s},
                          .refill_count = 4000,
                          .duration = 5s},
                         head_);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_item, 500e-6, 1e-6);
}

TEST_F(CostModelTest, ARefreshProceedsInSmallStepsIfRefillingAllListsWouldBeExpensive) {
  head_.mutable_totals()->set_user_count(100'000);
  for (pb::RowCost* cost : {head_.mutable_item_cost(), head_.mutable_merge_cost()}) {
    cost->set_seconds(1e-7);
    cost->set_joined_row_count(100'000);
  }
  EXPECT_LT(RecordSearches(100'000, 100'000, 500ms).per_item * kItemCount, 1);
  const double refresh_seconds = RecordSearches(100'000, 100'000, 10s).per_item * kItemCount;
  // A third of the items may exhaust the reserves. The round of a cutoff gets at most half of that.
  EXPECT_LE(kMinBudgetSeconds / refresh_seconds, 1.0 / 6);
  EXPECT_NEAR(kMaxDeferredSeconds / refresh_seconds, 0.5, 1e-3);
}

TEST_F(CostModelTest, AnItemPaysForTheReservesThatItUsesBeforeAnyListNeedsARefill) {
  RecordSearches(10'000, 10'000, 10s);
  estimator_.RecordRound({.match = {10'000, 10'000, 0, 500ms},
                          .merge = {20'000, 20'000, 0, 500ms},
                          .search = {.joined_row_count = kItemCount},
                          .lost_reserve_count = 1000,
                          .duration = 1s},
                         head_);
  EXPECT_NEAR(EstimateRoundCosts(head_).per_item, 350e-6, 10e-6);
}

}  // namespace
}  // namespace snapknn::coordinator::cost_model_test
