// Checks that a coordinator whose node is outside the placement can still store its own segments.
#include "node/cluster_fixture_test.h"

namespace snapknn::node {
namespace {

class RetiredCoordinatorTest : public ClusterFixture {
 protected:
  void DrainCoordinator() {
    pb::AdminRequest drain;
    drain.set_drain_node(simulation::GetNodeName(coordinator_));
    ASSERT_EQ(DescribeResult(RunCall(cluster_->CallNode<bool>(GetPeer(0),
                                                              [&](Node& node) -> Task<bool> {
                                                                co_await node.RunAdminAction(drain);
                                                                co_return true;
                                                              }))),
              "OK");
    const auto is_drained = [&] {
      Result<pb::ClusterStatus> status = GetStatus(GetPeer(0));
      return status.IsOk() && !status.GetValue().drained_nodes().empty();
    };
    ASSERT_LT(MeasureTimeUntil(is_drained), 1min);
  }
};

// The coordinator writes the changed users of each snapshot, and no step tells its node of new processes.
TEST_P(RetiredCoordinatorTest, PublishesAfterTheOtherNodesRestart) {
  DrainCoordinator();
  for (size_t index = 0; index < kNodeCount - 1; ++index) {
    cluster_->KillProcess(GetPeer(index));
    cluster_->StartProcess(GetPeer(index));
    AdvanceTime(10s);
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(index)), 10) << "restart " << index;
  }
  EXPECT_EQ(GetStatus(GetPeer(0)).GetValue().coordinator(), simulation::GetNodeName(coordinator_));
}

TEST_P(RetiredCoordinatorTest, IsReplacedIfItsDiskHangs) {
  DrainCoordinator();
  cluster_->GetConditions(coordinator_).storage_job_delay = Duration::max();
  AdvanceTime(10s);
  EXPECT_NE(GetStatus(GetPeer(0)).GetValue().coordinator(), simulation::GetNodeName(coordinator_));
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetiredCoordinatorTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node
