#include "coordinator/state/snapshot_pins.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::snapshot_pins_test {
namespace {

class SnapshotPinsTest : public testing::Test {
 protected:
  std::optional<uint64_t> GetPinnedRound(Duration now) {
    pins_.UpdateHead(head_, now);
    return head_.has_export_round() ? std::optional(head_.export_round()) : std::nullopt;
  }

  void ReplaceCoordinator(Duration now) {
    pins_ = {};
    pins_.InheritPins(head_, now);
  }

  SnapshotPins pins_;
  pb::Head head_;
};

TEST_F(SnapshotPinsTest, ReleasesOnlyTheNamedLease) {
  for (const char* lease : {"backup", "verify"}) pins_.AddPin(5, lease, 0s);
  pins_.AddPin(7, "", 0s);
  pins_.RemovePin(5, "verify");
  EXPECT_EQ(GetPinnedRound(1s), 5);
  pins_.RemovePin(5, "backup");
  EXPECT_EQ(GetPinnedRound(1s), 7);
  EXPECT_EQ(GetPinnedRound(10min), 7);
  EXPECT_EQ(GetPinnedRound(10min + 1s), std::nullopt);
}

TEST_F(SnapshotPinsTest, LeaseEndsSoonAfterItsLastRenewal) {
  pins_.AddPin(5, "backup", 0s);
  EXPECT_FALSE(pins_.TryRenewPin(5, "backup", head_, 0s));
  EXPECT_EQ(GetPinnedRound(0s), 5);
  EXPECT_TRUE(pins_.TryRenewPin(5, "backup", head_, 20s));
  EXPECT_EQ(GetPinnedRound(50s), 5);
  EXPECT_EQ(GetPinnedRound(51s), std::nullopt);
  EXPECT_FALSE(pins_.TryRenewPin(5, "backup", head_, 51s));
}

TEST_F(SnapshotPinsTest, SuccessorKeepsALeaseForOneLifetime) {
  pins_.AddPin(5, "backup", 0s);
  EXPECT_EQ(GetPinnedRound(0s), 5);
  ReplaceCoordinator(100s);
  // The successor cannot know whether another lease had pinned the round too.
  pins_.RemovePin(5, "backup");
  EXPECT_EQ(GetPinnedRound(130s), 5);
  EXPECT_EQ(GetPinnedRound(131s), std::nullopt);
}

TEST_F(SnapshotPinsTest, SuccessorKeepsAPinWithoutALeaseForTenMinutes) {
  pins_.AddPin(5, "backup", 0s);
  pins_.AddPin(7, "", 0s);
  EXPECT_EQ(GetPinnedRound(0s), 5);
  ReplaceCoordinator(100s);
  EXPECT_EQ(GetPinnedRound(130s), 5);
  EXPECT_EQ(GetPinnedRound(131s), 7);
  EXPECT_EQ(GetPinnedRound(100s + 10min), 7);
}

TEST_F(SnapshotPinsTest, FailoversDoNotExtendAPin) {
  pins_.AddPin(5, "abandoned", 0s);
  for (Duration now = 0s; now < 30s; now += 7s) {
    pins_.AddPin(7, "running", now);
    EXPECT_EQ(GetPinnedRound(now), 5);
    head_.set_uptime_ns((now + 7s).count());
    ReplaceCoordinator(now + 7s);
  }
  EXPECT_EQ(GetPinnedRound(35s), 7);
}

TEST_F(SnapshotPinsTest, PinOfAnEarlierReleaseGetsOneLifetime) {
  head_.set_export_round(5);
  ReplaceCoordinator(0s);
  EXPECT_EQ(GetPinnedRound(0s), 5);
  head_.set_uptime_ns(Duration(9min).count());
  ReplaceCoordinator(9min);
  EXPECT_EQ(GetPinnedRound(10min), 5);
  EXPECT_EQ(GetPinnedRound(10min + 1s), std::nullopt);
}

}  // namespace
}  // namespace snapknn::coordinator::snapshot_pins_test
