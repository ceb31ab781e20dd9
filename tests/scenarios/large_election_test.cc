// Checks the elections of a cluster with so many nodes that their reads of the head matter.
#include "base/probe.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::large_election_test {
namespace {

class LargeElectionTest : public ClusterFixture {
 protected:
  static constexpr size_t kLargeNodeCount = 200;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1},
                        .k = 2,
                        .node_count = kLargeNodeCount,
                        .shard_count = kLargeNodeCount,
                        .snapshot_interval = 0s};
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.failure_domain_count = kLargeNodeCount;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    ASSERT_LT(MeasureTimeUntil([&] { return TakeSnapshot(0).IsOk(); }), 1min);
    AdvanceTime(scheduler_.GetRandom().DrawDuration(1s, 2s));
    const std::string name = GetStatus(0).GetValue().coordinator();
    while (simulation::GetNodeName(coordinator_) != name) ++coordinator_;
  }

  size_t GetObserver() const { return coordinator_ == 0 ? 1 : 0; }
};

TEST_P(LargeElectionTest, FewNodesReadTheHeadWhileTheCoordinatorIsLate) {
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  const uint64_t old_read_count = GetProbeCounts()["head_watched"];
  cluster_->SetPaused(coordinator_, true);
  AdvanceTime(1500ms);
  cluster_->SetPaused(coordinator_, false);
  AdvanceTime(3s);
  EXPECT_THAT(GetProbeCounts()["head_watched"] - old_read_count,
              testing::AllOf(testing::Gt(0), testing::Lt(kLargeNodeCount * 2 / 3)));
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
}

TEST_P(LargeElectionTest, PublishesSoonAfterTheCoordinatorIsKilled) {
  cluster_->KillProcess(coordinator_);
  EXPECT_LT(MeasureTimeUntil([&] { return TakeSnapshot(GetObserver()).IsOk(); }) / 1.0s, 3.5);
  EXPECT_EQ(std::ranges::count(GetStatus(GetObserver()).GetValue().nodes(), "live", &pb::NodeStatus::state),
            kLargeNodeCount - 1);
}

// The coordinator nominates the first member by name. The store is slow, so many others read the
// resignation before that member does.
TEST_P(LargeElectionTest, NominatedNodeWinsTheHandover) {
  const pb::ClusterStatus status = GetStatus(0).GetValue();
  const std::string nominee = status.nodes(status.nodes(0).name() == status.coordinator() ? 1 : 0).name();
  cluster_->GetMetadata().GetConditions().max_latency = 50ms;
  RunCall(cluster_->CallNode<bool>(coordinator_, [](Node& node) -> Task<bool> {
    co_await node.StopGracefully();
    co_return true;
  }));
  AdvanceTime(1s);
  EXPECT_EQ(GetStatus(GetObserver()).GetValue().coordinator(), nominee);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeElectionTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::large_election_test
