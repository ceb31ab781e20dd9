#include "coordinator/membership/cluster_clock.h"

#include <gtest/gtest.h>

#include <bit>

namespace snapknn::coordinator::cluster_clock_test {
namespace {

constexpr int64_t kTrueTimeMs = 1'800'000'000'000;
constexpr int64_t kErrorMs = 8 * 24h / 1ms;
constexpr Duration kFailureTimeout = 3s;

// Records two consecutive heartbeats, of which the second one arrives at `now`.
void RecordSeries(ClusterClock& clock, const std::string& name, int64_t unix_time_ms, Duration now) {
  clock.RecordReading(name, unix_time_ms - 300, now - 300ms);
  clock.RecordReading(name, unix_time_ms, now);
}

struct Times {
  std::optional<int64_t> majority_time_ms;
  std::optional<int64_t> latest_time_ms;
};

// Bit i of a mask stands for member i.
Times ComputeTimes(int member_count, unsigned heard_mask, unsigned wrong_mask, int64_t error_ms) {
  ClusterClock clock(kFailureTimeout);
  std::vector<std::string> names;
  for (int member = 0; member < member_count; ++member) {
    names.push_back(std::to_string(member));
    if (heard_mask >> member & 1)
      RecordSeries(clock, names.back(), kTrueTimeMs + (wrong_mask >> member & 1) * error_ms, 0s);
  }
  clock.RecordReading("not a member", kTrueTimeMs + error_ms, 0s);
  clock.UpdateTime(names, 0s);
  return {clock.GetMajorityTimeMs(names, 0s), clock.GetLatestTimeMs(names, 0s)};
}

TEST(ClusterClockTest, LateAndOldReadingsHaveNoOffsetButWrongClocksDo) {
  const std::vector<std::string> names = {"punctual", "late", "later", "old", "ahead", "behind", "latest"};
  for (const Duration delay : {0s, 6s, 20s}) {
    ClusterClock clock(2min);
    const Duration now = 100s;
    const auto record_reading = [&](const std::string& name, Duration send_time, Duration receive_time,
                                    int64_t error_ms = 0) {
      clock.RecordReading(name, kTrueTimeMs + send_time / 1ms + error_ms, receive_time, send_time - 1ms);
    };
    record_reading("old", now - 3 * delay, now - 3 * delay);
    record_reading("punctual", now, now);
    for (const char* name : {"late", "later", "latest"}) record_reading(name, now - delay, now);
    record_reading("ahead", now, now, 60'000);
    record_reading("behind", now, now, -60'000);
    clock.UpdateTime(names, now);
    std::map<std::string, int64_t> offsets_ms = clock.GetOffsetsMs(names, now);
    for (const char* name : {"punctual", "late", "later", "latest", "old"})
      EXPECT_EQ(offsets_ms.at(name), 0) << name;
    EXPECT_NEAR(offsets_ms.at("ahead"), 60'000, 10 + delay / 1ms);
    EXPECT_NEAR(offsets_ms.at("behind"), -60'000, 10 + delay / 1ms);
  }
}

TEST(ClusterClockTest, NoMinorityAdvancesTheTimeWhicheverMembersAreHeard) {
  for (int member_count = 1; member_count <= 6; ++member_count) {
    const unsigned full_mask = (1U << member_count) - 1;
    for (unsigned wrong_mask = 0; wrong_mask <= full_mask; ++wrong_mask) {
      if (2 * std::popcount(wrong_mask) >= member_count) continue;
      EXPECT_EQ(ComputeTimes(member_count, full_mask, wrong_mask, -kErrorMs).majority_time_ms, kTrueTimeMs);
      for (unsigned heard_mask = 0; heard_mask <= full_mask; ++heard_mask) {
        const bool has_majority = 2 * std::popcount(heard_mask) > member_count;
        EXPECT_EQ(ComputeTimes(member_count, heard_mask, wrong_mask, kErrorMs).majority_time_ms,
                  has_majority ? std::optional(kTrueTimeMs) : std::nullopt);
      }
    }
  }
}

TEST(ClusterClockTest, LatestTimeIsNeverEarlyAndIsExactWithAMajorityOfRightClocks) {
  for (int member_count = 1; member_count <= 6; ++member_count) {
    for (unsigned wrong_mask = 0; wrong_mask < 1U << member_count; ++wrong_mask) {
      if (2 * std::popcount(wrong_mask) >= member_count) continue;
      for (unsigned heard_mask = 0; heard_mask < 1U << member_count; ++heard_mask) {
        const bool has_majority = 2 * std::popcount(heard_mask) > member_count;
        EXPECT_EQ(ComputeTimes(member_count, heard_mask, wrong_mask, -kErrorMs).latest_time_ms,
                  has_majority ? std::optional(kTrueTimeMs) : std::nullopt);
        if (!has_majority) continue;
        const bool has_right_majority = 2 * std::popcount(heard_mask & ~wrong_mask) > member_count;
        const auto time_ms = ComputeTimes(member_count, heard_mask, wrong_mask, kErrorMs).latest_time_ms;
        EXPECT_GE(time_ms, kTrueTimeMs);
        EXPECT_LE(time_ms, kTrueTimeMs + (has_right_majority ? 0 : kErrorMs));
      }
    }
  }
}

TEST(ClusterClockTest, AnOldReadingExposesAClockThatIsAheadButGivesNoLatestTime) {
  ClusterClock clock(kFailureTimeout);
  RecordSeries(clock, "down", kTrueTimeMs, 0s);
  RecordSeries(clock, "ahead", kTrueTimeMs + kErrorMs, 1000s);
  RecordSeries(clock, "right", kTrueTimeMs + 1'000'000, 1000s);
  const std::vector<std::string> names{"down", "right", "ahead"};
  EXPECT_EQ(clock.GetLatestTimeMs(names, 1000s), kTrueTimeMs + 1'000'000);
  EXPECT_EQ(clock.GetLatestTimeMs(names, 1004s), std::nullopt);
}

TEST(ClusterClockTest, ADelayedReadingDoesNotOutvoteARightClock) {
  ClusterClock clock(kFailureTimeout);
  RecordSeries(clock, "behind", kTrueTimeMs - kErrorMs, 0s);
  RecordSeries(clock, "delayed", kTrueTimeMs - 2000, 0s);
  RecordSeries(clock, "right", kTrueTimeMs, 0s);
  const std::vector<std::string> names{"behind", "delayed", "right"};
  EXPECT_EQ(clock.GetLatestTimeMs(names, 0s), kTrueTimeMs);
}

TEST(ClusterClockTest, ReadingsThatArriveTogetherAfterAGapGiveNoLatestTime) {
  ClusterClock clock(kFailureTimeout);
  const std::vector<std::string> names{"paused"};
  RecordSeries(clock, "paused", kTrueTimeMs, 0s);
  for (const int64_t send_time_ms : {300, 600})
    clock.RecordReading("paused", kTrueTimeMs + send_time_ms, 60s);
  EXPECT_EQ(clock.GetLatestTimeMs(names, 60s), std::nullopt);
  clock.RecordReading("paused", kTrueTimeMs + 60'300, 60'300ms);
  EXPECT_EQ(clock.GetLatestTimeMs(names, 60'300ms), kTrueTimeMs + 60'300);
}

TEST(ClusterClockTest, KeepsTheInheritedTimeRunningBesideAClockThatIsBehind) {
  ClusterClock clock(kFailureTimeout);
  clock.InheritTime(kTrueTimeMs, 0s);
  clock.RecordReading("right", kTrueTimeMs + 1'000'000, 1000s);
  clock.RecordReading("behind", kTrueTimeMs - kErrorMs, 1000s);
  const std::vector<std::string> names{"never heard", "right", "behind"};
  EXPECT_EQ(clock.GetMajorityTimeMs(names, 1000s), kTrueTimeMs + 900'000);
}

TEST(ClusterClockTest, KeepsTheMajorityTimeRunningAfterAMemberWentDown) {
  ClusterClock clock(kFailureTimeout);
  const std::vector<std::string> names{"down", "right", "behind"};
  clock.RecordReading("down", kTrueTimeMs, 0s);
  clock.RecordReading("right", kTrueTimeMs, 0s);
  clock.UpdateTime(names, 0s);
  clock.RecordReading("right", kTrueTimeMs + 1'000'000, 1000s);
  clock.RecordReading("behind", kTrueTimeMs - kErrorMs, 1000s);
  EXPECT_EQ(clock.GetMajorityTimeMs(names, 1000s), kTrueTimeMs + 900'000);
}

// The first clock is wrong from 6 s until its node stops at 12 s. The second one is wrong from `gap` later.
TEST(ClusterClockTest, ClocksThatAreWrongInTurnNeitherExpireItemsNorStartWindowsEarly) {
  const std::vector<std::string> names{"first", "second", "right"};
  for (const int64_t error_ms : {kErrorMs, -kErrorMs}) {
    for (const Duration gap : {0s, 1s, 60s}) {
      SCOPED_TRACE(testing::Message() << "error_ms " << error_ms << ", gap " << gap / 1s << " s");
      ClusterClock clock(kFailureTimeout);
      for (Duration now = 0s; now < 100s; now += 300ms) {
        const int64_t true_time_ms = kTrueTimeMs + now / 1ms;
        if (now < 12s) clock.RecordReading("first", true_time_ms + (now >= 6s ? error_ms : 0), now);
        clock.RecordReading("second", true_time_ms + (now >= 12s + gap ? error_ms : 0), now);
        clock.RecordReading("right", true_time_ms, now);
        clock.UpdateTime(names, now);
        ASSERT_LE(clock.GetMajorityTimeMs(names, now), true_time_ms);
        ASSERT_GE(clock.GetMajorityTimeMs(names, now), true_time_ms - now / 10ms);
        if (now > 0s) ASSERT_GE(clock.GetLatestTimeMs(names, now), true_time_ms);
      }
    }
  }
}

}  // namespace
}  // namespace snapknn::coordinator::cluster_clock_test
