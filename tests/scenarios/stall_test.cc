// Checks that a node which sends heartbeats but cannot do its part delays snapshots once, that a node which
// is only busy stays, and that errors advise a backup only after a loss.
#include "base/probe.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::stall_test {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class StallTest : public ClusterFixture {
 protected:
  // Even seeds choose the coordinator.
  size_t GetTarget() const { return GetParam() % 2 == 0 ? coordinator_ : GetPeer(0); }
  simulation::MachineConditions& GetTargetConditions() { return cluster_->GetConditions(GetTarget()); }
  pb::ClusterStatus GetObservedStatus() { return GetStatus(GetPeer(1)).GetValue(); }

  Result<LookupReply> SearchItems(size_t machine) {
    return RunCall(
        cluster_->CallWithCallback<LookupReply>(machine, [](Node& node, Callback<LookupReply> callback) {
          node.StartSearch({.subject = SearchRequest::Subject::kUser, .subject_id = 1}, std::move(callback));
        }));
  }

  // Expects one short delay, then none for longer than several probations, and an admission after `heal`.
  void ExpectOneDelay(size_t machine, const std::string& cause_pattern, const std::function<void()>& heal) {
    const size_t observer = GetPeer(1);
    double delay_seconds = 0;
    for (const Duration end_time = scheduler_.GetTime() + 10s; scheduler_.GetTime() < end_time;
         AdvanceTime(200ms)) {
      if (const double seconds = MeasureVisibilitySeconds(observer); seconds > 0.5) delay_seconds += seconds;
    }
    EXPECT_LT(delay_seconds, 10);
    for (int second = 0; second < 120; ++second, AdvanceTime(1s)) {
      ASSERT_LT(MeasureVisibilitySeconds(observer), 0.5);
      ASSERT_THAT(GetObservedStatus().problems(),
                  ElementsAre(ContainsRegex(
                      fmt::format("^node-{} is quarantined, because {}", machine, cause_pattern))));
    }
    heal();
    EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(observer, machine) == "live"; }) / 1.0s, 20);
  }

  // Lets every node show what its disk can do, and then ends that load.
  void SustainDiskLoad(double bytes_per_second) {
    for (const double rate : {bytes_per_second, 0.0}) {
      for (size_t machine = 0; machine < kNodeCount; ++machine)
        cluster_->GetConditions(machine).disk_bytes_per_second = rate;
      AdvanceTime(20s);
    }
  }

  // Expects that rounds are late for a long time without any quarantine.
  void ExpectNoQuarantine() {
    const uint64_t epoch = GetObservedStatus().epoch();
    double longest_seconds = 0;
    for (const Duration end_time = scheduler_.GetTime() + 1min; scheduler_.GetTime() < end_time;)
      longest_seconds = std::max(longest_seconds, MeasureVisibilitySeconds(GetPeer(1)));
    EXPECT_GT(longest_seconds, 6);
    EXPECT_EQ(GetObservedStatus().epoch(), epoch);
    EXPECT_THAT(GetObservedStatus().problems(), testing::IsEmpty());
  }
};

TEST_P(StallTest, QuarantinesANodeWithAHungDisk) {
  GetTargetConditions().storage_job_delay = Duration::max();
  ExpectOneDelay(GetTarget(), "its disk is hung or slow", [&] {
    EXPECT_THAT(DescribeResult(WriteRows(GetTarget())), ContainsRegex("^BUSY .*its disk is hung"));
    GetTargetConditions().storage_job_delay = 0s;
  });
}

TEST_P(StallTest, RefusesTheWritesThatWaitForAHungDiskAndNeverAppliesThem) {
  const uint64_t item_count = TakeSnapshot(GetPeer(1)).GetValue().item_count();
  GetTargetConditions().storage_job_delay = Duration::max();
  // Two writes start a batch each, and the others stay in the queue.
  std::vector<std::string> replies;
  for (int index = 0; index < 4; ++index, AdvanceTime(100ms)) {
    SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
      const simulation::Reply<uint64_t> reply = co_await StartWrite(GetTarget());
      replies.push_back(DescribeResult(reply.result));
    });
    cluster_->GetClient().ResumeProcess();
  }
  AdvanceTime(6s);
  EXPECT_THAT(replies,
              testing::AllOf(testing::SizeIs(4), testing::Each(ContainsRegex("^BUSY .*disk is hung"))));
  GetTargetConditions().storage_job_delay = 0s;
  MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), GetTarget()) == "live"; });
  EXPECT_EQ(DescribeResult(WriteRows(GetTarget())), "OK");
  EXPECT_EQ(TakeSnapshot(GetPeer(1)).GetValue().item_count(), item_count + 1);
}

TEST_P(StallTest, QuarantinesANodeWithASlowDisk) {
  GetTargetConditions().storage_job_delay = 1500ms;
  ExpectOneDelay(GetTarget(), "its disk is hung or slow",
                 [&] { GetTargetConditions().storage_job_delay = 0s; });
}

TEST_P(StallTest, QuarantinesANodeWhoseDiskIsSaturatedFarBelowThePeakOfItsPeers) {
  SustainDiskLoad(500e6);
  GetTargetConditions().disk_bytes_per_second = 20e6;
  GetTargetConditions().storage_job_delay = 6s;
  ExpectOneDelay(GetTarget(), "its disk is hung or slow",
                 [&] { GetTargetConditions().storage_job_delay = 0s; });
}

TEST_P(StallTest, KeepsTheLimitOnSlowNodesAcrossAFailover) {
  cluster_->AddMachine();
  MeasureTimeUntil([&] { return GetObservedStatus().nodes_size() > static_cast<int>(kNodeCount); });
  const auto slow_down = [&](size_t machine) {
    cluster_->GetConditions(machine).min_job_duration = 300ms;
    MeasureVisibilitySeconds(GetPeer(1));
  };
  slow_down(GetPeer(2));
  cluster_->KillProcess(coordinator_);
  cluster_->StartProcess(coordinator_);
  MeasureVisibilitySeconds(GetPeer(1));
  slow_down(kNodeCount);
  const pb::ClusterStatus status = GetObservedStatus();
  // The failover has left shards without a backup, which is a problem of its own.
  std::vector<std::string> problems;
  std::ranges::copy_if(status.problems(), std::back_inserter(problems),
                       testing::Matches(Not(HasSubstr("have no backup"))));
  EXPECT_THAT(problems,
              testing::UnorderedElementsAre(HasSubstr(fmt::format("node-{} is quarantined", GetPeer(2))),
                                            HasSubstr("node-5 is faulty but cannot be spared")));
}

TEST_P(StallTest, QuarantinesANodeWhoseComputeJobIsBlocked) {
  GetTargetConditions().compute_job_delay = Duration::max();
  ExpectOneDelay(GetTarget(), "its compute threads are blocked",
                 [&] { GetTargetConditions().compute_job_delay = 0s; });
}

TEST_P(StallTest, QuarantinesANodeSoonAfterItsComputeJobBlocks) {
  GetTargetConditions().compute_job_delay = Duration::max();
  // Publishing also waits 2.2 s for the read lease of that node.
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(1)), 6.5);
}

// Each pause is too short for an election, but outlasts the coordinator's lease.
TEST_P(StallTest, ReplacesACoordinatorThatIsPausedMostOfTheTime) {
  for (int index = 0; index < 4; ++index) {
    cluster_->SetPaused(coordinator_, true);
    AdvanceTime(1900ms);
    cluster_->SetPaused(coordinator_, false);
    AdvanceTime(50ms);
  }
  EXPECT_NE(GetObservedStatus().coordinator(), simulation::GetNodeName(coordinator_));
  EXPECT_EQ(GetNodeState(GetPeer(1), coordinator_), "quarantined");
}

TEST_P(StallTest, KeepsTheCoordinatorIfAllNodesArePausedAlike) {
  const uint64_t quarantine_count = GetProbeCounts()["node_quarantined"];
  for (int index = 0; index < 40; ++index) {
    const bool is_paused = index % 2 == 0;
    for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->SetPaused(machine, is_paused);
    AdvanceTime(is_paused ? 400ms + GetParam() * 200ms : 50ms);
  }
  AdvanceTime(5s);
  EXPECT_EQ(GetProbeCounts()["node_quarantined"], quarantine_count);
  EXPECT_THAT(GetObservedStatus().problems(), testing::IsEmpty());
}

TEST_P(StallTest, QuarantinesANodeThatLosesPackets) {
  cluster_->GetNetwork().SetLossProbability(GetTarget(), GetParam() < 2 ? 0.3 : 0.1);
  ExpectOneDelay(GetTarget(), "(its link loses packets|its CPU or network|.*cannot reach)",
                 [&] { cluster_->GetNetwork().SetLossProbability(GetTarget(), 0); });
}

// If the coordinator loses packets, one connection's backoff can outlast two pings while the others are only
// slow.
TEST_P(StallTest, KeepsANodeThatMissesTwoPingsWhileTheOtherPingsAreSlow) {
  for (int period = 0; period < 15; ++period) {
    if (period == 9) cluster_->GetNetwork().BlockCalls(GetPeer(0), 1h);
    for (const bool is_paused : {true, false}) {
      for (size_t index = 1; index < kNodeCount - 1; ++index) cluster_->SetPaused(GetPeer(index), is_paused);
      AdvanceTime(is_paused ? 410ms : 10ms);
    }
  }
  cluster_->GetNetwork().UnblockCalls(GetPeer(0));
  AdvanceTime(3s);
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(), testing::IsEmpty());
}

TEST_P(StallTest, KeepsAllNodesIfAllLinksLosePacketsAlike) {
  const uint64_t epoch = GetObservedStatus().epoch();
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetNetwork().SetLossProbability(machine, 0.004 * (1 + GetParam()));
  AdvanceTime(1min);
  EXPECT_EQ(GetObservedStatus().epoch(), epoch);
}

TEST_P(StallTest, EndsASearchBesideAPausedNodeWithinAboutTheFailureTimeout) {
  ASSERT_EQ(DescribeResult(SearchItems(GetPeer(1))), "OK");
  cluster_->SetPaused(GetTarget(), true);
  EXPECT_LT(MeasureTimeUntil([&] { return SearchItems(GetPeer(1)).IsOk(); }) / 1.0s, 5);
}

TEST_P(StallTest, AnswersSearchesOnANodeWithAHungDisk) {
  GetTargetConditions().storage_job_delay = Duration::max();
  AdvanceTime(10s);
  EXPECT_EQ(DescribeResult(SearchItems(GetTarget())), "OK");
}

TEST_P(StallTest, KeepsOutANodeThatKeepsTimingOut) {
  int join_count = 0;
  for (int index = 0; index < 20; ++index) {
    for (const bool is_paused : {true, false}) {
      cluster_->SetPaused(GetPeer(0), is_paused);
      AdvanceTime(5s);
    }
    join_count += GetNodeState(GetPeer(1), GetPeer(0)) == "live";
  }
  EXPECT_EQ(join_count, 1);
  EXPECT_THAT(GetObservedStatus().problems(), ElementsAre(HasSubstr("its heartbeats keep stopping")));
  EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), GetPeer(0)) == "live"; }) / 1.0s, 15);
}

TEST_P(StallTest, KeepsOutANewNodeThatPassesItsTestsOnlyNowAndThen) {
  const uint64_t epoch = GetObservedStatus().epoch();
  cluster_->GetNetwork().BlockCalls(kNodeCount, 1ms);
  cluster_->AddMachine();
  for (int index = 0; index < 5; ++index) {
    cluster_->GetNetwork().BlockCalls(kNodeCount, 1ms);
    AdvanceTime(6s);
    cluster_->GetNetwork().UnblockCalls(kNodeCount);
    AdvanceTime(4s);
  }
  EXPECT_EQ(GetObservedStatus().epoch(), epoch);
  EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), kNodeCount) == "live"; }) / 1.0s, 15);
}

TEST_P(StallTest, GivesShardsToAQuarantinedNodeAfterARestartOfAllNodes) {
  cluster_->GetNetwork().BlockCalls(GetTarget(), 1ms);
  AdvanceTime(GetParam() < 3 ? 6s : 2min);
  ASSERT_EQ(GetNodeState(GetPeer(1), GetTarget()), "quarantined");
  KillAllNodes();
  cluster_->GetNetwork().UnblockCalls(GetTarget());
  StartAllNodes();
  ASSERT_LT(MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), GetTarget()) == "live"; }) / 1.0s, 8);
  const pb::ClusterStatus status = GetObservedStatus();
  EXPECT_NEAR(status.nodes(static_cast<int>(GetTarget())).primary_shard_count(),
              1.0 * status.shard_count() / kNodeCount, 2);
}

TEST_P(StallTest, AReplacedCoordinatorReportsNoStatusOfItsOwn) {
  cluster_->SetPaused(coordinator_, true);
  scheduler_.ScheduleEvent(5s, [this] { cluster_->SetPaused(coordinator_, false); });
  Result<pb::ClusterStatus> status = RunCall(cluster_->CallNode<pb::ClusterStatus>(
      coordinator_, [](Node& node) { return node.GetCoordinatorStatus(); }));
  EXPECT_NE(status.IsOk() ? status.GetValue().coordinator() : "", simulation::GetNodeName(coordinator_));
}

// The pause stands for the coordinator's additional work, which would delay its successor just as much.
TEST_P(StallTest, WaitsLongerForTheCoordinatorWhileAllEventLoopsAreLate) {
  const uint64_t failover_count = GetProbeCounts()["coordinator_failover"];
  const auto run_periods = [&](int period_count, bool runs_coordinator) {
    for (int index = 0; index < 2 * period_count; ++index) {
      const bool is_paused = index % 2 == 0;
      for (size_t machine = 0; machine < kNodeCount; ++machine)
        cluster_->SetPaused(machine, is_paused || (machine == coordinator_ && !runs_coordinator));
      AdvanceTime(is_paused ? 450ms : 50ms);
    }
  };
  run_periods(30, true);
  run_periods(8, false);
  run_periods(10, true);
  EXPECT_EQ(GetProbeCounts()["coordinator_failover"] - failover_count, 0);
  run_periods(50, false);
  EXPECT_GE(GetProbeCounts()["coordinator_failover"] - failover_count, 1);
}

TEST_P(StallTest, KeepsOutANodeThatCrashesInALoop) {
  const Duration restart_delay = GetParam() < 4 ? 100ms : 4s;
  const auto crash_target = [&] {
    cluster_->KillProcess(GetTarget());
    AdvanceTime(restart_delay);
    cluster_->StartProcess(GetTarget());
    AdvanceTime(5s);
  };
  // One crash is no loop yet.
  crash_target();
  EXPECT_EQ(GetNodeState(GetPeer(1), GetTarget()), "live");
  crash_target();
  for (int crash_count = 2; crash_count < 20; ++crash_count, crash_target()) {
    ASSERT_THAT(GetObservedStatus().problems(),
                ElementsAre(fmt::format("node-{} is quarantined, because it has crashed {} times in a row",
                                        GetTarget(), crash_count)));
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(1)), 0.5);
  }
  EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), GetTarget()) == "live"; }) / 1.0s, 10);

  AdvanceTime(61s);
  crash_target();
  EXPECT_EQ(GetNodeState(GetPeer(1), GetTarget()), "live");
}

TEST_P(StallTest, DoublesTheProbationOfANodeThatCrashesWheneverItJoins) {
  int crash_count = 0;
  for (const Duration end_time = scheduler_.GetTime() + 2min; scheduler_.GetTime() < end_time;
       AdvanceTime(1s)) {
    if (GetNodeState(GetPeer(1), GetTarget()) != "live") continue;
    cluster_->KillProcess(GetTarget());
    cluster_->StartProcess(GetTarget());
    ++crash_count;
    AdvanceTime(3s);
  }
  EXPECT_EQ(crash_count, 5);  // The probations take 0, 9, 18, 36 and 72 s.

  RunCall(cluster_->CallNode<bool>(GetTarget(), [](Node& node) -> Task<bool> {
    co_await node.StopGracefully();
    co_return true;
  }));
  cluster_->KillProcess(GetTarget());
  cluster_->StartProcess(GetTarget());
  EXPECT_LT(MeasureTimeUntil([&] { return GetNodeState(GetPeer(1), GetTarget()) == "live"; }) / 1.0s, 2);
}

TEST_P(StallTest, QuarantinesANodeThatRefusesConnections) {
  cluster_->GetNetwork().BlockCalls(GetTarget(), 1ms);
  ExpectOneDelay(GetTarget(), ".*reach it", [&] { cluster_->GetNetwork().UnblockCalls(GetTarget()); });
}

TEST_P(StallTest, QuarantinesANodeWhoseCallsHang) {
  cluster_->GetNetwork().BlockCalls(GetTarget(), 1h);
  ExpectOneDelay(GetTarget(), ".*reach it", [&] { cluster_->GetNetwork().UnblockCalls(GetTarget()); });
}

TEST_P(StallTest, StartsAnEpochWithoutAnUnreachableNodeBeforeAnyRoundNeedsIt) {
  const uint64_t epoch = GetObservedStatus().epoch();
  cluster_->GetNetwork().BlockCalls(GetTarget(), GetParam() < 2 ? 1ms : 1h);
  AdvanceTime(3200ms);
  EXPECT_GT(GetObservedStatus().epoch(), epoch);
  EXPECT_EQ(GetNodeState(GetPeer(1), GetTarget()), "quarantined");
}

TEST_P(StallTest, KeepsAllNodesThroughAShortPauseOfTheCoordinatorsPeers) {
  const uint64_t epoch = GetObservedStatus().epoch();
  for (const bool is_paused : {true, false}) {
    for (size_t index = 0; index < 2; ++index) cluster_->SetPaused(GetPeer(index), is_paused);
    AdvanceTime(2600ms);
  }
  EXPECT_EQ(GetObservedStatus().epoch(), epoch);
}

TEST_P(StallTest, QuarantinesANodeThatIsUnreachableAfterAQuickRestart) {
  cluster_->GetNetwork().BlockCalls(GetTarget(), 1h);
  cluster_->KillProcess(GetTarget());
  cluster_->StartProcess(GetTarget());
  ExpectOneDelay(GetTarget(), ".*reach it", [&] { cluster_->GetNetwork().UnblockCalls(GetTarget()); });
}

TEST_P(StallTest, QuarantinesOneEndOfACutLinkUntilItIsRepaired) {
  const auto change_cut_count = [&](int change) {
    cluster_->GetNetwork().ChangeCutCount(GetPeer(2), GetPeer(3), change);
    cluster_->GetNetwork().ChangeCutCount(GetPeer(3), GetPeer(2), change);
  };
  change_cut_count(1);
  MeasureTimeUntil(
      [&] { return MeasureVisibilitySeconds(coordinator_) > 0 && !GetObservedStatus().problems().empty(); });
  const size_t machine = GetNodeState(coordinator_, GetPeer(2)) == "quarantined" ? GetPeer(2) : GetPeer(3);
  ExpectOneDelay(machine, "(it cannot reach node-|calls)", [&] { change_cut_count(-1); });
}

TEST_P(StallTest, KeepsAnUnreachableNewNodeOutWithoutANewEpoch) {
  const uint64_t epoch = GetObservedStatus().epoch();
  cluster_->GetNetwork().BlockCalls(kNodeCount, GetParam() % 2 == 0 ? 1ms : 1h);
  cluster_->AddMachine();
  ExpectOneDelay(kNodeCount, ".*cannot reach it", [&] {
    EXPECT_EQ(GetObservedStatus().epoch(), epoch);
    cluster_->GetNetwork().UnblockCalls(kNodeCount);
  });
}

TEST_P(StallTest, NamesAHungDiskThatTheClusterCannotSpare) {
  cluster_->KillProcess(GetPeer(2));
  cluster_->KillProcess(GetPeer(3));
  AdvanceTime(5s);
  GetTargetConditions().storage_job_delay = Duration::max();
  AdvanceTime(6s);
  EXPECT_THAT(GetObservedStatus().problems(),
              testing::Contains(HasSubstr(simulation::GetNodeName(GetTarget()) +
                                          " is faulty but cannot be spared, because its disk is hung")));
}

TEST_P(StallTest, NamesADiskThatFailsEveryWrite) {
  simulation::DiskConditions& disk = cluster_->GetDisk(GetTarget()).GetConditions();
  disk.is_full = true;
  AdvanceTime(2s);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(1)), 10);
  EXPECT_THAT(GetObservedStatus().problems(),
              ElementsAre(HasSubstr(fmt::format("the disk of node-{} fails writes", GetTarget()))));
  disk.is_full = false;
  AdvanceTime(2s);
  EXPECT_THAT(GetObservedStatus().problems(), testing::IsEmpty());
}

TEST_P(StallTest, KeepsANodeThatComputesOnAllCores) {
  GetTargetConditions().cpu_share = 1;
  GetTargetConditions().min_busy_job_duration = 2s;
  ExpectNoQuarantine();
}

// On one core, the coordinator's other threads leave its speed test little CPU time, and its peers are busy
// too.
TEST_P(StallTest, KeepsTheBusiestOfSeveralBusyNodes) {
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetConditions(machine).cpu_share = GetParam() < 2 ? 0.9 : 0.3;
  GetTargetConditions().min_busy_job_duration = 2s;
  ExpectNoQuarantine();
}

using DippingLoadTest = StallTest;

TEST_P(DippingLoadTest, KeepsABusyNodeWhoseCpuUseDipsRepeatedly) {
  GetTargetConditions().min_busy_job_duration = 1s;
  // The load outlasts the last measurement of ExpectNoQuarantine.
  for (Duration delay = 0s; delay < 4min; delay += 2700ms) {
    scheduler_.ScheduleEvent(delay, [this] { GetTargetConditions().cpu_share = 0.4; });
    scheduler_.ScheduleEvent(delay + 1500ms, [this] { GetTargetConditions().cpu_share = 0; });
  }
  ExpectNoQuarantine();
}

TEST_P(StallTest, KeepsANodeThatSaturatesItsDisk) {
  SustainDiskLoad(500e6);
  GetTargetConditions().disk_bytes_per_second = 100e6;
  GetTargetConditions().storage_job_delay = 6s;
  ExpectNoQuarantine();
}

TEST_P(StallTest, KeepsAllNodesIfAllDisksAreEquallySlow) {
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetConditions(machine).storage_job_delay = 3s;
  ExpectNoQuarantine();
}

TEST_P(StallTest, AdvisesNoBackupAfterAStaleReadOfTheMetadata) {
  cluster_->GetMetadata().GetConditions().stale_read_probability = 0.9;
  cluster_->SetPaused(coordinator_, true);
  const uint64_t stale_count = GetProbeCounts()["stale_head_ignored"];
  for (int attempt = 0; attempt < 10; ++attempt, AdvanceTime(50ms))
    ASSERT_THAT(DescribeResult(WriteRows(GetPeer(0))), Not(HasSubstr("backup")));
  EXPECT_GT(GetProbeCounts()["stale_head_ignored"], stale_count);
}

TEST_P(StallTest, AdvisesABackupOnlyOnceNoNodeCanHaveTheSegments) {
  const auto get_advice = [&] {
    AdvanceTime(15s);
    return DescribeResult(WriteRows(0));
  };
  KillAllNodes();
  for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->GetDisk(machine).DetachDirectory({});
  for (size_t machine = 0; machine + 1 < kNodeCount; ++machine) cluster_->StartProcess(machine);
  EXPECT_THAT(get_advice(), testing::EndsWith("start node-4 with the original data directories"));
  StartAllNodes();
  EXPECT_THAT(get_advice(), HasSubstr("restore a backup"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StallTest, testing::Range(0, 6));
// With the last two seeds, two consecutive speed tests end in dips.
INSTANTIATE_TEST_SUITE_P(Seeds, DippingLoadTest, testing::Values(0, 1, 2, 3, 4, 5, 37, 79));

class SpilledStallTest : public StallTest {
 protected:
  SpilledStallTest() { scenario_.max_cache_bytes = 0; }
};

TEST_P(SpilledStallTest, QuarantinesANodeWhoseDiskFailsEveryRead) {
  simulation::DiskConditions& disk = cluster_->GetDisk(GetTarget()).GetConditions();
  disk.is_unreadable = true;
  ExpectOneDelay(GetTarget(), "its disk fails reads: .*I/O error", [&] { disk.is_unreadable = false; });
}

// The disk test passes, so only the failed steps show this fault.
TEST_P(SpilledStallTest, DoublesTheProbationOfANodeWhoseScratchFileKeepsFailing) {
  cluster_->GetDisk(GetTarget()).GetConditions().scratch_failure_probability = 0.5;
  const uint64_t previous_count = GetProbeCounts()["node_quarantined"];
  for (const Duration end_time = scheduler_.GetTime() + 5min; scheduler_.GetTime() < end_time;
       AdvanceTime(1s))
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(1)), 10);
  EXPECT_THAT(GetProbeCounts()["node_quarantined"] - previous_count,
              testing::AllOf(testing::Ge(2), testing::Le(7)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpilledStallTest, testing::Range(0, 6));

// A snapshot takes several rounds, and the backups that a failure calls for take several epochs.
class LargeNodeStallTest : public StallTest {
 protected:
  LargeNodeStallTest() {
    scenario_.tuning.round_bytes_per_node = 1;
    scenario_.background_job_delay = 100ms;
    scenario_.tuning.repair_delay = 0s;
  }
};

TEST_P(LargeNodeStallTest, PublishesALateSnapshotBeforeAnyPlannedEpoch) {
  const uint64_t epoch = GetObservedStatus().epoch();
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(WriteRows(GetPeer(1)).IsOk());
  cluster_->KillProcess(GetPeer(0));
  ASSERT_TRUE(TakeSnapshot(coordinator_).IsOk());
  EXPECT_EQ(GetStatus(coordinator_).GetValue().epoch(), epoch + 1);
  AdvanceTime(5s);
  EXPECT_GT(GetStatus(coordinator_).GetValue().epoch(), epoch + 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeNodeStallTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::stall_test
