#include "server/arrival_time.h"

#include <gtest/gtest.h>

#include "testing/manual_runtime.h"

namespace snapknn::server::arrival_time_test {
namespace {

// Runs the clock's timer only when a test says so.
class ArrivalTimeTest : public testing::Test, public node::ManualRuntime {
 public:
  Duration GetMonotonicTime() override { return now_; }
  TimerId StartTimer(Duration, std::function<void()> callback) override {
    run_tick_ = std::move(callback);
    return 1;
  }

 protected:
  void RunFor(Duration duration) {
    for (const Duration end_time = now_ + duration; now_ < end_time;) {
      now_ += 100ms;
      std::exchange(run_tick_, {})();
    }
  }

  Duration now_ = 1000s;
  std::function<void()> run_tick_;
};

TEST_F(ArrivalTimeTest, DatesInputBeforeAPauseUntilTheEventLoopHasCaughtUp) {
  const ArrivalClock clock(*this);
  RunFor(1s);
  const Duration pause_time = std::exchange(now_, now_ + 12min);
  for (int tick_count = 0; tick_count < 3; ++tick_count, RunFor(100ms)) {
    EXPECT_LE(clock.GetEarliestArrivalTime(), pause_time);
    EXPECT_TRUE(clock.HasPausedSince(clock.GetEarliestArrivalTime()));
  }
  EXPECT_FALSE(clock.HasPausedSince(clock.GetEarliestArrivalTime()));
  EXPECT_TRUE(clock.HasPausedSince(pause_time));
}

TEST_F(ArrivalTimeTest, ASlowUploadDoesNotAgeUnlessItHasWaitedForTheNode) {
  const ArrivalClock clock(*this);
  ArrivalTracker tracker(clock, std::nullopt);
  const auto upload_for_a_minute = [&] {
    for (int second = 0; second < 60; ++second, RunFor(1s)) {
      tracker.RecordInput(1000);
      tracker.RecordDrain(now_, /*has_partial_request=*/true);
    }
  };
  upload_for_a_minute();
  const Duration pause_time = std::exchange(now_, now_ + 5s);
  upload_for_a_minute();
  EXPECT_EQ(tracker.GetArrivalTime(), pause_time - 200ms);
}

TEST_F(ArrivalTimeTest, ALongSilenceOfTheClientAgesOnlyAPartialRequest) {
  const ArrivalClock clock(*this);
  for (const bool has_partial_request : {false, true}) {
    ArrivalTracker tracker(clock, std::nullopt);
    tracker.RecordInput(100);
    tracker.RecordDrain(now_, has_partial_request);
    RunFor(50s);
    tracker.RecordInput(1);
    EXPECT_EQ(now_ - tracker.GetArrivalTime(), has_partial_request ? Duration(50s) : Duration(200ms));
  }
}

TEST_F(ArrivalTimeTest, AStreamThatNeverDrainsIsAtMostTwiceAsOldAsItsWait) {
  constexpr Duration kWait = 5s;
  const ArrivalClock clock(*this);
  ArrivalTracker tracker(clock, now_ - kWait);
  for (int index = 0; index < 1000; ++index, RunFor(100ms)) {
    tracker.RecordInput(1);
    ASSERT_GE(now_ - tracker.GetArrivalTime(), kWait);
    ASSERT_LE(now_ - tracker.GetArrivalTime(), 2 * kWait);
    tracker.RecordRequestEnd(now_, [&] { return kWait / 100ms; });
  }
}

}  // namespace
}  // namespace snapknn::server::arrival_time_test
