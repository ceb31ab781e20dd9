// Checks a cluster of small nodes whose coordinator needs most of its memory for its own state.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::spared_coordinator_test {
namespace {

using testing::IsEmpty;

class SparedCoordinatorTest : public ClusterFixture {
 protected:
  static constexpr size_t kLargeNodeCount = 12;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1},
                        .k = 2,
                        .node_count = kLargeNodeCount,
                        .shard_count = 48,
                        .snapshot_interval = 0s};
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.tuning.min_replan_count = 16;
    scenario_.failure_domain_count = kLargeNodeCount;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).memory_limit_bytes = 116'000'000;
      cluster_->GetConditions(machine).required_memory_bytes = 40'000'000;
      cluster_->GetDisk(machine).GetConditions().limit_bytes = 1'000'000'000;
    }
    AdvanceTime(5s);
    for (size_t index = 0; index < 60; ++index) ASSERT_TRUE(WriteRows(0).IsOk());
    ASSERT_TRUE(TakeSnapshot(0).IsOk());
  }

  // Returns the machine of the coordinator.
  size_t FillCoordinator() {
    const std::string name = GetStatus(0).GetValue().coordinator();
    size_t machine = 0;
    while (simulation::GetNodeName(machine) != name) ++machine;
    cluster_->GetConditions(machine).required_memory_bytes = 90'000'000;
    AdvanceTime(30s);
    return machine;
  }

  void ExpectNoRows(size_t machine) {
    EXPECT_EQ(DescribeResult(WriteRows(machine)), "OK");
    EXPECT_GT(TakeSnapshot(machine).GetValue().region_count(), 1);
    EXPECT_TRUE(LookUpUsers(machine).IsOk());
    AdvanceTime(1s);
    const pb::ClusterStatus status = GetStatus(machine).GetValue();
    EXPECT_LT(status.memory_capacity_used(), 0.1);
    EXPECT_THAT(status.problems(), IsEmpty());
    for (const pb::NodeStatus& node : status.nodes()) {
      const bool is_spared = node.name() == simulation::GetNodeName(machine);
      EXPECT_EQ(node.state(), "live") << node.name();
      EXPECT_EQ(node.primary_shard_count() == 0, is_spared) << node.name();
      if (is_spared) EXPECT_EQ(node.ball_copy_count(), 0);
    }
    AdvanceTime(1min);
    EXPECT_EQ(GetStatus(machine).GetValue().epoch(), status.epoch());
  }
};

TEST_P(SparedCoordinatorTest, GivesItsRowsToTheOtherNodesAndSoDoesItsSuccessor) {
  const size_t first_machine = FillCoordinator();
  ExpectNoRows(first_machine);

  cluster_->SetPaused(first_machine, true);
  AdvanceTime(15s);
  cluster_->GetConditions(first_machine).required_memory_bytes = 40'000'000;
  cluster_->SetPaused(first_machine, false);
  AdvanceTime(1min);
  const size_t second_machine = FillCoordinator();
  ASSERT_NE(second_machine, first_machine);
  ExpectNoRows(second_machine);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparedCoordinatorTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::spared_coordinator_test
