#include "coordinator/state/progress.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::progress_test {
namespace {

std::string DescribeMeter(const ProgressMeter& meter, Duration now) {
  pb::ClusterStatus status;
  meter.DescribeProgress(now, status);
  if (status.progress().empty()) return "none";
  const pb::ClusterStatus::Progress& progress = status.progress(0);
  return std::to_string(progress.completed_count()) + "/" + std::to_string(progress.total_count()) +
         (progress.has_remaining_ms() ? " " + std::to_string(progress.remaining_ms()) + " ms" : "");
}

TEST(ProgressMeterTest, EstimatesTheRemainingTimeFromCompletedRounds) {
  ProgressMeter meter("join");
  EXPECT_EQ(DescribeMeter(meter, 0s), "none");
  meter.RecordRemainingWork(100s, 1000);
  EXPECT_EQ(DescribeMeter(meter, 105s), "0/1000");
  meter.RecordRemainingWork(110s, 800);
  EXPECT_EQ(DescribeMeter(meter, 110s), "200/1000 40000 ms");
  EXPECT_EQ(DescribeMeter(meter, 114s), "200/1000 36000 ms");
  EXPECT_EQ(DescribeMeter(meter, 500s), "200/1000 30000 ms");
  meter.RecordRemainingWork(500s, 0);
  EXPECT_EQ(DescribeMeter(meter, 500s), "none");
  meter.RecordRemainingWork(600s, 7);
  EXPECT_EQ(DescribeMeter(meter, 600s), "0/7");
}

TEST(ProgressMeterTest, FollowsTheRecentRateWhileWorkIsAdded) {
  ProgressMeter meter("load");
  meter.RecordWork(0s, 0, 600);
  for (Duration time = 1min; time <= 10min; time += 1min)
    meter.RecordWork(time, time <= 5min ? 10 : 100, 600);
  EXPECT_EQ(DescribeMeter(meter, 10min), "550/1150 360000 ms");
}

}  // namespace
}  // namespace snapknn::coordinator::progress_test
