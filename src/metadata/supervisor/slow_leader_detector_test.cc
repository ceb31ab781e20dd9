#include "metadata/supervisor/slow_leader_detector.h"

#include <gtest/gtest.h>

namespace snapknn::metadata::slow_leader_detector_test {
namespace {

TEST(SlowLeaderDetectorTest, TransfersOnlyAfterConsecutiveSlowReadsAndEverLessOften) {
  SlowLeaderDetector detector(600ms);
  Duration now = 1s;
  for (const Duration duration : {300ms, 300ms, 1ms, 300ms, 300ms}) {
    detector.RecordRead(duration, now += 1s);
    EXPECT_FALSE(detector.IsTransferDue(now));
  }
  std::vector<int> transfer_seconds;
  for (int second = 0; second < 60; ++second) {
    detector.RecordRead(300ms, now += 1s);
    if (!detector.IsTransferDue(now)) continue;
    detector.RecordTransfer(now);
    transfer_seconds.push_back(second);
  }
  EXPECT_EQ(transfer_seconds, (std::vector{0, 5, 15, 35}));
}

TEST(SlowLeaderDetectorTest, SuccessorIsVerifiedAndHasAMuchFasterLink) {
  SlowLeaderDetector detector(600ms);
  for (int index = 0; index < 3; ++index) detector.RecordRead(300ms, 1s);
  ClusterView view{.member_count = 3};
  MemberState& peer = view.states.emplace_back();
  peer.set_address("peer:1");
  peer.set_phase(MemberState::SERVING);
  for (const uint64_t duration_us : {0, 280'000}) {
    peer.set_majority_poll_duration_us(duration_us);
    EXPECT_EQ(detector.FindSuccessor(view, {}), nullptr);
  }
  peer.set_majority_poll_duration_us(1000);
  EXPECT_EQ(detector.FindSuccessor(view, {}), &peer);
  EXPECT_EQ(detector.FindSuccessor(view, peer), nullptr);
  peer.set_phase(MemberState::STALLED);
  EXPECT_EQ(detector.FindSuccessor(view, {}), &peer);
  peer.set_phase(MemberState::STARTING);
  EXPECT_EQ(detector.FindSuccessor(view, {}), nullptr);
}

TEST(SlowLeaderDetectorTest, ShortDelayMustPersistAndAffectThePolls) {
  SlowLeaderDetector detector(600ms);
  for (const Duration last_duration : {1ms, 30ms}) {
    for (int index = 0; index < 11; ++index) {
      detector.RecordRead(30ms, 1s);
      EXPECT_FALSE(detector.IsTransferDue(1s));
    }
    detector.RecordRead(last_duration, 1s);
  }
  EXPECT_TRUE(detector.IsTransferDue(1s));
  detector.RecordPoll(60ms);
  ClusterView view{.member_count = 3};
  MemberState& peer = view.states.emplace_back();
  peer.set_address("peer:1");
  peer.set_phase(MemberState::SERVING);
  peer.set_majority_poll_duration_us(20'000);
  EXPECT_EQ(detector.FindSuccessor(view, {}), nullptr);
  peer.set_majority_poll_duration_us(100);
  peer.set_phase(MemberState::STALLED);
  EXPECT_EQ(detector.FindSuccessor(view, {}), nullptr);
  peer.set_phase(MemberState::SERVING);
  EXPECT_EQ(detector.FindSuccessor(view, {}), &peer);
  detector.RecordPoll(2ms);
  EXPECT_EQ(detector.FindSuccessor(view, {}), nullptr);
  EXPECT_FALSE(detector.IsTransferDue(1s));
}

}  // namespace
}  // namespace snapknn::metadata::slow_leader_detector_test
