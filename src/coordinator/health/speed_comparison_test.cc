#include "coordinator/health/speed_comparison.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::speed_comparison_test {
namespace {

SpeedSample CreateSample(Duration duration, double cpu_share = 0, double bytes_per_second = 0) {
  SpeedSample sample{duration};
  sample.load.set_cpu_share(cpu_share);
  sample.load.set_bytes_per_second(bytes_per_second);
  return sample;
}

pb::NodeLoad CreateDiskLoad(double test_seconds) {
  pb::NodeLoad load;
  load.mutable_disk_test()->set_seconds(test_seconds);
  return load;
}

Speed CompareWithPeers(const SpeedSample& node, SpeedSample peer, double peer_disk_seconds = 0.01) {
  peer.load.mutable_disk_test()->set_seconds(peer_disk_seconds);
  const std::array<const pb::NodeLoad*, 4> loads{&node.load, &peer.load, &peer.load, &peer.load};
  return CompareSpeeds(std::array{node, peer, peer, peer}, GetMedianLoad(loads))[0];
}

TEST(SpeedComparisonTest, FindsANodeThatIsFarSlowerThanItsPeers) {
  EXPECT_EQ(CompareWithPeers(CreateSample(320ms), CreateSample(20ms)), Speed::kSlow);
  // Its peers idle while they wait for it, or all nodes serve the same lookups.
  EXPECT_EQ(CompareWithPeers(CreateSample(1s, 0.05, 250e3), CreateSample(20ms)), Speed::kSlow);
  SpeedSample distant_node = CreateSample(320ms, 0.4, 20e6);
  distant_node.load.set_round_trip_seconds(0.3);
  EXPECT_EQ(CompareWithPeers(distant_node, CreateSample(20ms, 0.4, 20e6)), Speed::kSlow);
}

TEST(SpeedComparisonTest, AcceptsSmallDifferencesAndSharedOverload) {
  EXPECT_EQ(CompareWithPeers(CreateSample(100ms), CreateSample(1ms)), Speed::kNormal);
  EXPECT_EQ(CompareWithPeers(CreateSample(900ms), CreateSample(300ms)), Speed::kNormal);
}

TEST(SpeedComparisonTest, ATimeoutBesideSlowPeersIsNoPass) {
  SpeedSample timed_out = CreateSample(1s);
  timed_out.error = "the call timed out";
  EXPECT_EQ(CompareWithPeers(timed_out, CreateSample(300ms)), Speed::kUnknown);
}

TEST(SpeedComparisonTest, DoesNotJudgeANodeThatHasMostOfTheWork) {
  EXPECT_EQ(CompareWithPeers(CreateSample(1s, 0.9), CreateSample(20ms, 0.1)), Speed::kUnknown);
  EXPECT_EQ(CompareWithPeers(CreateSample(1s, 0.1, 80e6), CreateSample(20ms, 0.1, 5e6)), Speed::kUnknown);
}

TEST(SpeedComparisonTest, FindsALinkThatIsSaturatedFarBelowThePeakOfItsPeers) {
  SpeedSample peer = CreateSample(20ms, 0.1, 3e6);
  peer.load.set_peak_bytes_per_second(300e6);
  EXPECT_EQ(CompareWithPeers(CreateSample(400ms, 0.1, 12e6), peer), Speed::kSlow);
  EXPECT_EQ(CompareWithPeers(CreateSample(400ms, 0.1, 120e6), peer), Speed::kUnknown);
}

TEST(SpeedComparisonTest, DoesNotJudgeWithoutEnoughCompletedTests) {
  EXPECT_EQ(CompareWithPeers(CreateSample(0s), CreateSample(0s)), Speed::kUnknown);
  EXPECT_EQ(CompareWithPeers(CreateSample(1s), CreateSample(0s)), Speed::kUnknown);
}

TEST(SpeedComparisonTest, FindsANodeThatAloneIsUnreachable) {
  EXPECT_EQ(CompareWithPeers(CreateSample(0s), CreateSample(20ms)), Speed::kUnreachable);
}

TEST(SpeedComparisonTest, FindsBlockedJobsUnlessTheMachineOrAllDisksAreOverloaded) {
  SpeedSample node = CreateSample(20ms);
  node.load.set_blocked_seconds(2);
  EXPECT_EQ(CompareWithPeers(node, CreateSample(20ms)), Speed::kBlocked);
  EXPECT_EQ(CompareWithPeers(node, CreateSample(20ms), 0.5), Speed::kNormal);
  node.test_duration = 500ms;
  EXPECT_EQ(CompareWithPeers(node, CreateSample(400ms)), Speed::kNormal);
}

TEST(SpeedComparisonTest, FindsASlowDiskUnlessItIsBusyOrAllAreSlow) {
  pb::NodeLoad load;
  load.mutable_disk_test()->set_seconds(0.9);
  EXPECT_EQ(FindDiskFault(load, CreateDiskLoad(0.001)).cause(), "");
  load.mutable_disk_test()->set_seconds(2);
  EXPECT_TRUE(FindDiskFault(load, CreateDiskLoad(0.001)).cause().starts_with("its disk is hung or slow"));
  EXPECT_EQ(FindDiskFault(load, CreateDiskLoad(0.5)).cause(), "");
  load.set_disk_bytes_per_second(100e6);
  EXPECT_EQ(FindDiskFault(load, CreateDiskLoad(0.001)).cause(), "");
  load.mutable_disk_test()->set_error("I/O error");
  EXPECT_EQ(FindDiskFault(load, CreateDiskLoad(0.5)).cause(), "its disk fails reads: I/O error");
}

TEST(SpeedComparisonTest, GivesTheDiskTestMoreTimeIfTheNodeIsShortOfCpuTime) {
  pb::NodeLoad load = CreateDiskLoad(2);
  load.set_loop_delay_share(0.5);
  EXPECT_EQ(FindDiskFault(load, CreateDiskLoad(0.2)).cause(), "");
  load.mutable_disk_test()->set_seconds(7);
  EXPECT_NE(FindDiskFault(load, CreateDiskLoad(0.2)).cause(), "");
}

}  // namespace
}  // namespace snapknn::coordinator::speed_comparison_test
