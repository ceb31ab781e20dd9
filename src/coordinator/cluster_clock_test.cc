#include "coordinator/cluster_clock.h"

#include <gtest/gtest.h>

#include <bit>

namespace snapknn::coordinator {
namespace {

constexpr int64_t kTrueTimeMs = 1'800'000'000'000;
constexpr int64_t kErrorMs = 8 * 24h / 1ms;

// Bit i of a mask stands for member i.
std::optional<int64_t> ComputeTime(int member_count, unsigned heard_mask, unsigned wrong_mask,
                                   int64_t error_ms) {
  ClusterClock clock;
  std::vector<std::string> names;
  for (int member = 0; member < member_count; ++member) {
    names.push_back(std::to_string(member));
    if (heard_mask >> member & 1)
      clock.RecordReading(names.back(), kTrueTimeMs + (wrong_mask >> member & 1) * error_ms, 0s);
  }
  clock.RecordReading("not a member", kTrueTimeMs + error_ms, 0s);
  return clock.GetMajorityTimeMs(names, 0s);
}

TEST(ClusterClockTest, NoMinorityAdvancesTheTimeWhicheverMembersAreHeard) {
  for (int member_count = 1; member_count <= 6; ++member_count) {
    const unsigned full_mask = (1U << member_count) - 1;
    for (unsigned wrong_mask = 0; wrong_mask <= full_mask; ++wrong_mask) {
      if (2 * std::popcount(wrong_mask) >= member_count) continue;
      EXPECT_EQ(ComputeTime(member_count, full_mask, wrong_mask, -kErrorMs), kTrueTimeMs);
      for (unsigned heard_mask = 0; heard_mask <= full_mask; ++heard_mask) {
        const bool has_majority = 2 * std::popcount(heard_mask) > member_count;
        EXPECT_EQ(ComputeTime(member_count, heard_mask, wrong_mask, kErrorMs),
                  has_majority ? std::optional(kTrueTimeMs) : std::nullopt);
      }
    }
  }
}

TEST(ClusterClockTest, KeepsTheInheritedTimeRunningBesideAClockThatIsBehind) {
  ClusterClock clock;
  clock.InheritTime(kTrueTimeMs, 0s);
  clock.RecordReading("right", kTrueTimeMs + 1'000'000, 1000s);
  clock.RecordReading("behind", kTrueTimeMs - kErrorMs, 1000s);
  const std::vector<std::string> names{"never heard", "right", "behind"};
  EXPECT_EQ(clock.GetMajorityTimeMs(names, 1000s), kTrueTimeMs + 900'000);
}

TEST(ClusterClockTest, KeepsCountingTheClockOfAMemberThatWentDown) {
  ClusterClock clock;
  clock.RecordReading("down", kTrueTimeMs, 0s);
  clock.RecordReading("right", kTrueTimeMs + 1'000'000, 1000s);
  clock.RecordReading("behind", kTrueTimeMs - kErrorMs, 1000s);
  const std::vector<std::string> names{"down", "right", "behind"};
  EXPECT_EQ(clock.GetMajorityTimeMs(names, 1000s), kTrueTimeMs + 900'000);
}

}  // namespace
}  // namespace snapknn::coordinator
