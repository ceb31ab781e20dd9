// Checks that a restart which waits for readiness fails no lookup, and that readiness follows the lookups.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::readiness_test {
namespace {

class ReadinessTest : public ClusterFixture {
 protected:
  // Shards are copied over many epochs, as in a large cluster.
  ReadinessTest() { scenario_.background_job_delay = GetParam() % 2 == 0 ? 100ms : 0ms; }

  Readiness GetReadiness(size_t machine) {
    return RunCall(cluster_->CallNode<Readiness>(machine, [](Node& node) { return node.GetReadiness(); }))
        .GetValue();
  }

  void WaitUntilReady(size_t machine) {
    ASSERT_LT(MeasureTimeUntil([&] { return GetReadiness(machine).is_ready; }), 2min);
  }

  void StopGracefully(size_t machine) {
    RunCall(cluster_->CallNode<bool>(machine, [](Node& node) -> Task<bool> {
      co_await node.StopGracefully();
      co_return true;
    }));
  }

  Task<simulation::Reply<LookupReply>> LookUpAllShards(size_t machine, LookupRequest::Mode mode) {
    LookupRequest request{.mode = mode, .user_ids = std::vector<uint64_t>(1000)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 0);
    co_return co_await cluster_->CallWithCallback<LookupReply>(
        machine,
        [&](Node& node, Callback<LookupReply> callback) { node.StartLookup(request, std::move(callback)); });
  }

  void IsolateMachine(size_t machine, int change) {
    for (size_t other = 0; other < kNodeCount; ++other) {
      if (other == machine) continue;
      cluster_->GetNetwork().ChangeCutCount(machine, other, change);
      cluster_->GetNetwork().ChangeCutCount(other, machine, change);
    }
  }
};

TEST_P(ReadinessTest, RollingRestartFailsNoLookup) {
  const size_t reader = GetPeer(0);
  std::map<std::string, size_t> result_counts;
  bool is_finished = false;
  SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
    while (!is_finished) {
      for (const auto mode : {LookupRequest::Mode::kLatest, LookupRequest::Mode::kMinSnapshot}) {
        const Result<LookupReply> result = (co_await LookUpAllShards(reader, mode)).result;
        ++result_counts[DescribeResult(result)];
      }
    }
  });
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    if (machine == reader) continue;
    StopGracefully(machine);
    EXPECT_FALSE(GetReadiness(machine).is_ready);
    cluster_->KillProcess(machine);
    AdvanceTime(scheduler_.GetRandom().DrawDuration(1ms, 2s));
    cluster_->StartProcess(machine);
    WaitUntilReady(machine);
  }
  AdvanceTime(2s);
  is_finished = true;
  AdvanceTime(5s);
  EXPECT_THAT(result_counts, testing::ElementsAre(testing::Pair("OK", testing::Gt(100))));
}

TEST_P(ReadinessTest, LostNodeIsAProblemUntilItReturns) {
  cluster_->KillProcess(GetPeer(0));
  AdvanceTime(5s);
  EXPECT_THAT(
      GetStatus(coordinator_).GetValue().problems(),
      testing::Contains(testing::StartsWith(simulation::GetNodeName(GetPeer(0)) + " is down")).Times(1));
  AdvanceTime(5s);
  const auto problems = GetStatus(coordinator_).GetValue().problems();
  EXPECT_THAT(problems, testing::Contains(testing::HasSubstr(" is down")).Times(1));
  EXPECT_THAT(problems,
              testing::Contains(testing::StartsWith(simulation::GetNodeName(GetPeer(0)) + " is down: ")));
  cluster_->StartProcess(GetPeer(0));
  WaitUntilReady(GetPeer(0));
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(),
              testing::Not(testing::Contains(testing::HasSubstr("is down"))));
}

TEST_P(ReadinessTest, RestartOfAllNodesNeedsOnlyAMajority) {
  KillAllNodes();
  for (size_t machine = 0; machine < 3; ++machine) cluster_->StartProcess(machine);
  for (size_t machine = 0; machine < 3; ++machine) WaitUntilReady(machine);
}

TEST_P(ReadinessTest, MetadataOutageEndsOnlyDefaultLookups) {
  cluster_->GetMetadata().GetConditions().outage_count = 1;
  cluster_->KillProcess(GetPeer(1));
  for (int sample = 0; sample < 50; ++sample, AdvanceTime(300ms))
    EXPECT_TRUE(GetReadiness(GetPeer(0)).is_ready);
  EXPECT_EQ(DescribeResult(RunCall(LookUpAllShards(GetPeer(0), LookupRequest::Mode::kMinSnapshot))), "OK");
  EXPECT_FALSE(GetReadiness(GetPeer(0)).answers_default_lookups);
  cluster_->StartProcess(GetPeer(1));
  AdvanceTime(10s);
  EXPECT_FALSE(GetReadiness(GetPeer(1)).is_ready);
  cluster_->GetMetadata().GetConditions().outage_count = 0;
  WaitUntilReady(GetPeer(1));
  EXPECT_LT(MeasureTimeUntil([&] { return GetReadiness(GetPeer(0)).answers_default_lookups; }), 1s);
}

TEST_P(ReadinessTest, IsolatedNodeIsNotReady) {
  IsolateMachine(GetPeer(0), 1);
  AdvanceTime(3s);
  EXPECT_FALSE(GetReadiness(GetPeer(0)).is_ready);
  EXPECT_TRUE(GetReadiness(GetPeer(1)).is_ready);
  IsolateMachine(GetPeer(0), -1);
  WaitUntilReady(GetPeer(0));
}

TEST_P(ReadinessTest, DrainedNodeIsNotReady) {
  pb::AdminRequest request;
  request.set_drain_node(simulation::GetNodeName(GetPeer(0)));
  RunCall(cluster_->CallNode<bool>(coordinator_, [&](Node& node) -> Task<bool> {
    co_await node.RunAdminAction(request);
    co_return true;
  })).GetValue();
  MeasureTimeUntil([&] { return GetStatus(coordinator_).GetValue().drained_nodes_size() == 1; });
  AdvanceTime(1s);
  EXPECT_FALSE(GetReadiness(GetPeer(0)).is_ready);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadinessTest, testing::Range(0, 6));

}  // namespace
}  // namespace snapknn::node::readiness_test
