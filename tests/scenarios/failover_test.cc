// Checks how soon the cluster works again when its coordinator fails or leaves, or a node turns slow.
#include "base/probe.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::failover_test {
namespace {

class FailoverTest : public ClusterFixture {
 protected:
  void SetSlow(size_t machine, bool is_slow) {
    cluster_->GetConditions(machine).min_job_duration = is_slow ? 500ms : 1us;
    cluster_->GetConditions(machine).max_job_duration = is_slow ? 1s : 1ms;
  }

  void ChangeCutCount(size_t first, size_t second, int change) {
    cluster_->GetNetwork().ChangeCutCount(first, second, change);
    cluster_->GetNetwork().ChangeCutCount(second, first, change);
  }

  void ExpectQuarantineUntilFast(size_t slow_machine) {
    const size_t observer = GetPeer(1);
    SetSlow(slow_machine, true);
    EXPECT_LT(MeasureVisibilitySeconds(observer), 10);
    for (int minute = 0; minute < 2; ++minute) {
      AdvanceTime(1min);
      EXPECT_LT(MeasureVisibilitySeconds(observer), 1);
      EXPECT_EQ(GetNodeState(observer, slow_machine), "quarantined");
    }
    SetSlow(slow_machine, false);
    const Duration readmission_delay =
        MeasureTimeUntil([&] { return GetNodeState(observer, slow_machine) == "live"; });
    EXPECT_NEAR(readmission_delay / 1.0s, 14, 5);
  }
};

TEST_P(FailoverTest, PublishesSoonAfterTheCoordinatorIsKilled) {
  cluster_->KillProcess(coordinator_);
  EXPECT_LT(MeasureTimeUntil([&] { return TakeSnapshot(GetPeer(0)).IsOk(); }) / 1.0s, 3.5);
}

TEST_P(FailoverTest, PausesLookupsBrieflyWhenTheCoordinatorFreezes) {
  cluster_->SetPaused(coordinator_, true);
  Duration longest_pause{};
  for (const Duration end_time = scheduler_.GetTime() + 5s; scheduler_.GetTime() < end_time;
       AdvanceTime(10ms))
    longest_pause = std::max(longest_pause, MeasureTimeUntil([&] { return LookUpUsers(GetPeer(0)).IsOk(); }));
  EXPECT_LT(longest_pause / 1.0s, 1);
}

TEST_P(FailoverTest, KeepsTheCoordinatorThroughAShortFreeze) {
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  cluster_->SetPaused(coordinator_, true);
  AdvanceTime(1900ms);
  cluster_->SetPaused(coordinator_, false);
  AdvanceTime(5s);
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
}

TEST_P(FailoverTest, HandsOverWithoutFailingARequest) {
  bool has_stopped = false;
  SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
    co_await cluster_->CallNode<bool>(coordinator_, [](Node& node) -> Task<bool> {
      co_await node.StopGracefully();
      co_return true;
    });
    has_stopped = true;
  });
  for (size_t index = 0; index < 40; ++index) {
    const size_t machine = GetPeer(index % (kNodeCount - 1));
    const Duration start_time = scheduler_.GetTime();
    EXPECT_EQ(DescribeResult(WriteRows(machine)), "OK");
    EXPECT_EQ(DescribeResult(LookUpUsers(machine)), "OK");
    EXPECT_EQ(DescribeResult(TakeSnapshot(machine)), "OK");
    EXPECT_LT((scheduler_.GetTime() - start_time) / 1.0s, 0.5);
  }
  ASSERT_TRUE(has_stopped);
  EXPECT_EQ(GetNodeState(GetPeer(0), coordinator_), "down");
}

TEST_P(FailoverTest, QuarantinesASlowNodeUntilItIsFastAgain) { ExpectQuarantineUntilFast(GetPeer(0)); }

TEST_P(FailoverTest, ReplacesASlowCoordinator) { ExpectQuarantineUntilFast(coordinator_); }

TEST_P(FailoverTest, KeepsAllNodesIfAllAreEquallyBusy) {
  const uint64_t epoch = GetStatus(0).GetValue().epoch();
  for (size_t machine = 0; machine < kNodeCount; ++machine) SetSlow(machine, true);
  EXPECT_GT(MeasureVisibilitySeconds(0), 10);
  EXPECT_EQ(GetStatus(0).GetValue().epoch(), epoch);
}

TEST_P(FailoverTest, EndsAQuarantineWhenTooFewOtherNodesRemain) {
  SetSlow(GetPeer(0), true);
  MeasureVisibilitySeconds(coordinator_);
  ASSERT_EQ(GetNodeState(coordinator_, GetPeer(0)), "quarantined");
  cluster_->KillProcess(GetPeer(1));
  cluster_->KillProcess(GetPeer(2));
  // The slow node is in the placement at once, but stays "joining" until it has loaded its shards.
  const std::string endpoint =
      GetStatus(coordinator_).GetValue().nodes(static_cast<int>(GetPeer(0))).endpoint();
  const auto is_placed = [&] {
    return std::ranges::count(GetRoutingTable(coordinator_).endpoints(), endpoint) > 0;
  };
  ASSERT_FALSE(is_placed());
  EXPECT_LT(MeasureTimeUntil(is_placed) / 1.0s, 6);
  // Each of its jobs takes up to 1 s.
  MeasureTimeUntil([&] { return GetNodeState(coordinator_, GetPeer(0)) == "live"; });
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(0)), "live");
}

TEST_P(FailoverTest, NodeOnProbationIsSoonLiveWhenTooFewOtherNodesRemain) {
  SetSlow(GetPeer(0), true);
  MeasureVisibilitySeconds(coordinator_);
  ASSERT_EQ(GetNodeState(coordinator_, GetPeer(0)), "quarantined");
  SetSlow(GetPeer(0), false);  // Its probation would take 9 s.
  cluster_->KillProcess(GetPeer(1));
  cluster_->KillProcess(GetPeer(2));
  EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(coordinator_, GetPeer(0)) == "live"; }) / 1.0s, 6);
}

TEST_P(FailoverTest, QuarantinesOneSideOfAPartialPartitionAtOnce) {
  for (const size_t first : {GetPeer(0), GetPeer(1)}) {
    for (const size_t second : {GetPeer(2), GetPeer(3)}) ChangeCutCount(first, second, 1);
  }
  const uint64_t epoch = GetStatus(coordinator_).GetValue().epoch();
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 15);
  EXPECT_EQ(GetStatus(coordinator_).GetValue().epoch(), epoch + 1);
}

TEST_P(FailoverTest, PublishesSoonAfterTheLastOfManyFaults) {
  ChangeCutCount(GetPeer(0), GetPeer(1), 1);
  MeasureTimeUntil([&] {
    return MeasureVisibilitySeconds(coordinator_) > 0 &&
           !GetStatus(coordinator_).GetValue().problems().empty();
  });
  ASSERT_THAT(GetStatus(coordinator_).GetValue().problems(),
              testing::Contains(testing::HasSubstr("quarantined")));
  ChangeCutCount(GetPeer(0), GetPeer(1), -1);
  cluster_->KillProcess(GetPeer(2));
  cluster_->KillProcess(GetPeer(3));
  EXPECT_LT(MeasureTimeUntil([&] { return TakeSnapshot(coordinator_).IsOk(); }) / 1.0s, 15);
}

TEST_P(FailoverTest, EvictsNoNodeAfterAMetadataOutage) {
  cluster_->GetMetadata().GetConditions().outage_count = 1;
  AdvanceTime(5s);
  const uint64_t load_count = GetProbeCounts()["shard_loaded"];
  cluster_->GetMetadata().GetConditions().outage_count = 0;
  EXPECT_LT(MeasureVisibilitySeconds(0), 15);
  EXPECT_EQ(GetProbeCounts()["shard_loaded"], load_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Range(0, 5));

}  // namespace
}  // namespace snapknn::node::failover_test
