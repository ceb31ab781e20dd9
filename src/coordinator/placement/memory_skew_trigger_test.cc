#include "coordinator/placement/memory_skew_trigger.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::memory_skew_trigger_test {
namespace {

constexpr uint64_t kItemCount = 10'000;
constexpr MemorySkew kSkew{.is_uneven = true, .is_nearly_full = true, .min_row_count = 100};

TEST(MemorySkewTriggerTest, NewCoordinatorReplansOnlyIfMemoryIsUnevenAndNearlyFull) {
  MemorySkewTrigger trigger(0s);
  EXPECT_FALSE(trigger.IsPlanDue(1min, {.is_uneven = true}, kItemCount, 0, 0));
  EXPECT_FALSE(trigger.IsPlanDue(1min, {.is_nearly_full = true}, kItemCount, 0, 0));
  EXPECT_TRUE(trigger.IsPlanDue(1min, kSkew, kItemCount, 0, 0));
}

TEST(MemorySkewTriggerTest, ReportsOfThePreviousPlanAreIgnored) {
  MemorySkewTrigger trigger(0s);
  trigger.RecordPlanChange(1min);
  EXPECT_FALSE(trigger.IsPlanDue(1min + kRequiredMemoryWindow, kSkew, kItemCount, 0, 0));
}

TEST(MemorySkewTriggerTest, ReplanNeedsChangedRows) {
  MemorySkewTrigger trigger(0s);
  trigger.RecordSample(kItemCount, 0, /*is_for_skew=*/false);
  EXPECT_FALSE(trigger.IsPlanDue(1h, kSkew, kItemCount + 99, 0, 99));
  EXPECT_TRUE(trigger.IsPlanDue(1h, kSkew, kItemCount, 0, 100));
  EXPECT_TRUE(trigger.IsPlanDue(1h, kSkew, kItemCount - 100, 0, 0));
  EXPECT_TRUE(trigger.IsPlanDue(1h, kSkew, kItemCount, 100, 0));
}

TEST(MemorySkewTriggerTest, RequiredRowCountDoublesUntilMemoryIsEven) {
  MemorySkewTrigger trigger(0s);
  for (const uint64_t row_count : {200, 400, 800, 1600, 3200, 5000, 5000}) {
    trigger.RecordSample(kItemCount, 0, /*is_for_skew=*/true);
    EXPECT_FALSE(trigger.IsPlanDue(1h, kSkew, kItemCount, 0, row_count - 1));
    EXPECT_TRUE(trigger.IsPlanDue(1h, kSkew, kItemCount, 0, row_count));
  }
  EXPECT_FALSE(trigger.IsPlanDue(1h, {}, kItemCount, 0, 0));
  EXPECT_TRUE(trigger.IsPlanDue(1h, kSkew, kItemCount, 0, 100));
}

}  // namespace
}  // namespace snapknn::coordinator::memory_skew_trigger_test
