#include "coordinator/health/link_tester.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::link_tester_test {
namespace {

struct PingCounts {
  uint32_t loss_count;
  uint32_t ping_count;
};

pb::LossTestsReply CreateReply(PingCounts to_process, PingCounts to_peer = {0, 100}) {
  pb::LossTestsReply reply;
  for (const PingCounts& counts : {to_process, to_peer}) {
    pb::LossTestsReply::Test& test = *reply.add_tests();
    test.set_loss_count(counts.loss_count);
    test.set_ping_count(counts.ping_count);
  }
  return reply;
}

bool IsFaulty(const std::vector<pb::LossTestsReply>& replies) {
  return !LinkTester::EvaluateLossTests(replies, LinkTester::kQuarantineLossLimits).cause().empty();
}

TEST(LinkTesterTest, ReportsLossOnBothLinks) {
  EXPECT_TRUE(IsFaulty({CreateReply({3, 10}), CreateReply({3, 100})}));
  EXPECT_TRUE(IsFaulty({CreateReply({2, 5}), CreateReply({2, 7})}));
}

TEST(LinkTesterTest, ReportsLossOnOneLinkIfTheOtherTimesOutAfterOneLoss) {
  EXPECT_TRUE(IsFaulty({CreateReply({3, 10}), CreateReply({1, 2})}));
}

TEST(LinkTesterTest, ReportsLossOnOneLinkIfTheOtherReplyIsMissing) {
  EXPECT_TRUE(IsFaulty({CreateReply({3, 10})}));
}

TEST(LinkTesterTest, IgnoresLossOnOneLinkIfTheOtherIsHealthy) {
  EXPECT_FALSE(IsFaulty({CreateReply({3, 10}), CreateReply({2, 100})}));
  EXPECT_FALSE(IsFaulty({CreateReply({3, 10}), CreateReply({0, 2})}));
}

TEST(LinkTesterTest, IgnoresAnInterruptionOfTheLinks) {
  EXPECT_FALSE(IsFaulty({CreateReply({1, 1}), CreateReply({1, 1})}));
  EXPECT_FALSE(IsFaulty({CreateReply({2, 30}), CreateReply({1, 1})}));
  EXPECT_FALSE(IsFaulty({}));
}

TEST(LinkTesterTest, IgnoresLossThatAPeerMayCause) {
  EXPECT_FALSE(IsFaulty({CreateReply({3, 10}, {3, 10}), CreateReply({1, 2}, {3, 10})}));
  EXPECT_FALSE(IsFaulty({CreateReply({3, 10}, {0, 1})}));
}

}  // namespace
}  // namespace snapknn::coordinator::link_tester_test
