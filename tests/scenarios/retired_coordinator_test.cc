// Checks that a drained node is the coordinator only while no member can be, and that it works in that role.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::retired_coordinator_test {
namespace {

class RetiredCoordinatorTest : public ClusterFixture {
 protected:
  void RequestDrain(size_t machine) {
    pb::AdminRequest drain;
    drain.set_drain_node(simulation::GetNodeName(machine));
    ASSERT_EQ(DescribeResult(RunCall(cluster_->CallNode<bool>(GetPeer(0),
                                                              [&](Node& node) -> Task<bool> {
                                                                co_await node.RunAdminAction(drain);
                                                                co_return true;
                                                              }))),
              "OK");
  }

  void DrainCoordinator() {
    RequestDrain(coordinator_);
    const auto is_drained = [&] {
      Result<pb::ClusterStatus> status = GetStatus(GetPeer(0));
      return status.IsOk() && !status.GetValue().drained_nodes().empty();
    };
    ASSERT_LT(MeasureTimeUntil(is_drained), 1min);
  }

  // Returns an empty string if no coordinator answers.
  std::string GetCoordinatorName() {
    Result<pb::ClusterStatus> status = GetStatus(coordinator_);
    return status.IsOk() ? status.GetValue().coordinator() : "";
  }

  bool IsMemberCoordinator() {
    const std::string name = GetCoordinatorName();
    return !name.empty() && name != simulation::GetNodeName(coordinator_);
  }

  void SetMembersCutFromMetadata(bool is_cut) {
    for (size_t index = 0; index < kNodeCount - 1; ++index)
      cluster_->GetMetadata().GetConditions().cut_counts[GetPeer(index)] = is_cut;
  }

  void DrainCoordinatorWithoutSuccessor() {
    SetMembersCutFromMetadata(true);
    DrainCoordinator();
    AdvanceTime(10s);
    ASSERT_EQ(GetCoordinatorName(), simulation::GetNodeName(coordinator_));
  }
};

TEST_P(RetiredCoordinatorTest, HandsOverSoThatItsRemovalFailsNoLookup) {
  DrainCoordinator();
  const auto has_handed_over = [&] {
    EXPECT_EQ(DescribeResult(LookUpUsers(GetPeer(0))), "OK");
    return IsMemberCoordinator();
  };
  ASSERT_LT(MeasureTimeUntil(has_handed_over), 5s);
  cluster_->KillProcess(coordinator_);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(DescribeResult(LookUpUsers(GetPeer(0))), "OK");
    AdvanceTime(50ms);
  }
}

TEST_P(RetiredCoordinatorTest, SecondDrainDuringTheHandoverFailsNoLookup) {
  DrainCoordinator();
  AdvanceTime(700ms);
  RequestDrain(GetPeer(1));
  for (int index = 0; index < 100; ++index) {
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      ASSERT_EQ(DescribeResult(LookUpUsers(machine)), "OK");
    AdvanceTime(50ms);
  }
  EXPECT_TRUE(IsMemberCoordinator());
}

TEST_P(RetiredCoordinatorTest, HandsOverAfterARestartOfAllNodes) {
  DrainCoordinator();
  KillAllNodes();
  cluster_->StartProcess(coordinator_);
  AdvanceTime(5s);
  StartAllNodes();
  EXPECT_LT(MeasureTimeUntil([&] { return IsMemberCoordinator(); }), 10s);
}

TEST_P(RetiredCoordinatorTest, HandsOverAgainAfterARestartOfTheMembers) {
  DrainCoordinator();
  AdvanceTime(5s);
  ASSERT_TRUE(IsMemberCoordinator());
  for (size_t index = 0; index < kNodeCount - 1; ++index) cluster_->KillProcess(GetPeer(index));
  AdvanceTime(15s);
  for (size_t index = 0; index < kNodeCount - 1; ++index) cluster_->StartProcess(GetPeer(index));
  EXPECT_LT(MeasureTimeUntil([&] { return IsMemberCoordinator(); }), 10s);
}

TEST_P(RetiredCoordinatorTest, LosesElectionsToMembers) {
  DrainCoordinator();
  for (int index = 0; index < 20; ++index) {
    AdvanceTime(70s);  // Crashes that are this far apart cause no quarantine.
    ASSERT_TRUE(IsMemberCoordinator());
    const std::string name = GetCoordinatorName();
    size_t machine = 0;
    while (simulation::GetNodeName(machine) != name) ++machine;
    cluster_->KillProcess(machine);
    AdvanceTime(10s);
    ASSERT_TRUE(IsMemberCoordinator()) << "election " << index;
    cluster_->StartProcess(machine);
  }
}

TEST_P(RetiredCoordinatorTest, CoordinatesUntilAMemberReachesTheMetadata) {
  DrainCoordinatorWithoutSuccessor();
  EXPECT_THAT(GetStatus(GetPeer(0)).GetValue().problems(),
              testing::Contains(testing::HasSubstr("is drained, but")));
  const uint64_t initial_term_count = GetProbeCounts()["coordinator_failover"];
  for (int index = 0; index < 150; ++index) {
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(0)), 5);
    AdvanceTime(1s);
  }
  EXPECT_LE(GetProbeCounts()["coordinator_failover"] - initial_term_count, 3);
  SetMembersCutFromMetadata(false);
  EXPECT_LT(MeasureTimeUntil([&] { return IsMemberCoordinator(); }), 70s);
}

// The coordinator writes the changed users of each snapshot, and no step tells its node of new processes.
TEST_P(RetiredCoordinatorTest, PublishesAfterTheOtherNodesRestart) {
  DrainCoordinatorWithoutSuccessor();
  SetMembersCutFromMetadata(false);
  for (size_t index = 0; index < kNodeCount - 1; ++index) {
    cluster_->KillProcess(GetPeer(index));
    cluster_->StartProcess(GetPeer(index));
    AdvanceTime(10s);
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(index)), 10) << "restart " << index;
  }
  EXPECT_EQ(GetStatus(GetPeer(0)).GetValue().coordinator(), simulation::GetNodeName(coordinator_));
}

TEST_P(RetiredCoordinatorTest, IsReplacedIfItsDiskHangs) {
  DrainCoordinatorWithoutSuccessor();
  SetMembersCutFromMetadata(false);
  cluster_->GetConditions(coordinator_).storage_job_delay = Duration::max();
  AdvanceTime(10s);
  EXPECT_NE(GetStatus(GetPeer(0)).GetValue().coordinator(), simulation::GetNodeName(coordinator_));
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetiredCoordinatorTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::retired_coordinator_test
