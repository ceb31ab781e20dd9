// Checks faults that occur while a new cluster waits for its nodes.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::cluster_creation_test {
namespace {

class ClusterCreationTest : public ClusterFixture {
 protected:
  static constexpr size_t kLateMachine = kNodeCount - 1;

  // Leaves one node stopped, and another one unreachable.
  void SetUp() override {
    StartCluster();
    cluster_->KillProcess(kLateMachine);
    AdvanceTime(2s);
    blocked_machine_ = GetStatus(0).GetValue().coordinator() == simulation::GetNodeName(0) ? 1 : 0;
    cluster_->GetNetwork().BlockCalls(blocked_machine_, 1ms);
    AdvanceTime(10s);
    ASSERT_THAT(GetStatus(kObserver).GetValue().problems(),
                testing::Contains(testing::HasSubstr("cannot reach it")));
  }

  void ExpectReturnOfTheBlockedNode() {
    EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(kObserver, blocked_machine_) == "live"; }), 60s);
    EXPECT_LT(MeasureVisibilitySeconds(blocked_machine_), 10);
  }

  static constexpr size_t kObserver = 2;
  size_t blocked_machine_ = 0;
};

TEST_P(ClusterCreationTest, StartsAfterANodeWasUnreachable) {
  cluster_->GetNetwork().UnblockCalls(blocked_machine_);
  cluster_->StartProcess(kLateMachine);
  ExpectReturnOfTheBlockedNode();
}

TEST_P(ClusterCreationTest, StartsWhileANodeIsUnreachable) {
  cluster_->StartProcess(kLateMachine);
  EXPECT_LT(MeasureVisibilitySeconds(kObserver), 20);
  EXPECT_EQ(GetNodeState(kObserver, blocked_machine_), "quarantined");
  cluster_->GetNetwork().UnblockCalls(blocked_machine_);
  ExpectReturnOfTheBlockedNode();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterCreationTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::cluster_creation_test
