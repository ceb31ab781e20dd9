// Checks where the copies of segments are after changes of the members and of their failure domains. The
// cluster's SegmentAudit fails a test at each unsafe commit or removal.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::segment_safety_test {
namespace {

using simulation::GetNodeName;
using testing::HasSubstr;

class SegmentSafetyTest : public ClusterFixture {
 protected:
  bool MatchesStatus(size_t observer, const std::function<bool(const pb::ClusterStatus&)>& predicate) {
    Result<pb::ClusterStatus> status = GetStatus(observer);
    return status.IsOk() && predicate(status.GetValue());
  }

  void WaitForStatus(size_t observer, const std::function<bool(const pb::ClusterStatus&)>& predicate) {
    ASSERT_LT(MeasureTimeUntil([&] { return MatchesStatus(observer, predicate); }), 2min)
        << GetStatus(observer).GetValue().DebugString();
  }

  void WaitUntilHealthy(size_t observer, int node_count) {
    WaitForStatus(observer, [&](const pb::ClusterStatus& status) {
      return status.under_replicated_segment_count() == 0 && status.nodes_size() == node_count &&
             std::ranges::count(status.nodes(), "live", &pb::NodeStatus::state) == node_count &&
             status.phase() == "idle";
    });
  }

  std::string RunAdminAction(size_t observer, const pb::AdminRequest& request) {
    return DescribeResult(RunCall(cluster_->CallNode<bool>(observer, [request](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    })));
  }

  std::string RequestDrain(size_t observer, size_t machine) {
    pb::AdminRequest request;
    request.set_drain_node(GetNodeName(machine));
    return RunAdminAction(observer, request);
  }

  std::string RequestUndrain(size_t observer, size_t machine) {
    pb::AdminRequest request;
    request.set_undrain_node(GetNodeName(machine));
    return RunAdminAction(observer, request);
  }

  void WaitUntilDrained(size_t observer, size_t machine) {
    WaitForStatus(observer, [&](const pb::ClusterStatus& status) {
      return std::ranges::count(status.nodes(), GetNodeName(machine), &pb::NodeStatus::name) == 0;
    });
  }

  void DrainNode(size_t observer, size_t machine) {
    ASSERT_LT(MeasureTimeUntil([&] { return RequestDrain(observer, machine) == "OK"; }), 10s);
    WaitUntilDrained(observer, machine);
  }

  bool IsReady(size_t machine) {
    return RunCall(cluster_->CallNode<Readiness>(machine, &Node::GetReadiness)).GetValue().is_ready;
  }

  void AddMachines(int count) {
    for (int index = 0; index < count; ++index) cluster_->AddMachine();
    WaitUntilHealthy(0, static_cast<int>(cluster_->GetMachines().size()));
  }

  // Machine i gets the domain i % `count` in a rolling restart.
  void SetDomainCount(size_t count) {
    scenario_.failure_domain_count = count;
    for (const size_t machine : cluster_->GetMachines()) {
      RunCall(cluster_->CallNode<bool>(machine, [](Node& node) -> Task<bool> {
        co_await node.StopGracefully();
        co_return true;
      }));
      cluster_->KillProcess(machine);
      cluster_->StartProcess(machine);
      AdvanceTime(2s);
      WaitUntilHealthy(machine, static_cast<int>(cluster_->GetMachines().size()));
    }
    const std::string name = GetStatus(0).GetValue().coordinator();
    for (coordinator_ = 0; GetNodeName(coordinator_) != name;) ++coordinator_;
  }

  void CreateThreeDomainsOfThreeNodes() {
    AddMachines(4);
    SetDomainCount(3);
  }

  // Offset 0 gives the coordinator's domain.
  std::vector<size_t> ListDomainMachines(size_t offset) const {
    const size_t domain = (coordinator_ + offset) % 3;
    return {domain, domain + 3, domain + 6};
  }

  void ChangeCuts(const std::vector<size_t>& side, int change) {
    for (const size_t inside : side) {
      for (const size_t outside : cluster_->GetMachines()) {
        if (std::ranges::count(side, outside) > 0) continue;
        cluster_->GetNetwork().ChangeCutCount(inside, outside, change);
        cluster_->GetNetwork().ChangeCutCount(outside, inside, change);
      }
    }
  }

  std::map<std::string, std::set<size_t>> ListHolders() {
    std::map<std::string, std::set<size_t>> holders;
    for (const size_t machine : cluster_->GetMachines()) {
      for (const auto& [name, contents] : cluster_->GetDisk(machine).GetImage()) {
        if (name.ends_with(".segment")) holders[name].insert(machine);
      }
    }
    return holders;
  }

  size_t GetMaxCopyCount() {
    size_t count = 0;
    for (const auto& [name, machines] : ListHolders()) count = std::max(count, machines.size());
    return count;
  }

  void CheckFullReplication() { cluster_->GetSegmentAudit().CheckFullReplication(scheduler_.GetTime()); }
};

TEST_P(SegmentSafetyTest, DrainedNodeStoresWritesOnMembers) {
  AddMachines(3);
  for (size_t index = 0; index < 4; ++index) DrainNode(coordinator_, GetPeer(index));
  for (int index = 0; index < 30; ++index) ASSERT_EQ(DescribeResult(WriteRows(GetPeer(0))), "OK");
  for (size_t index = 0; index < 4; ++index) cluster_->RetireMachine(GetPeer(index));
  EXPECT_EQ(TakeSnapshot(coordinator_).GetValue().item_count(), last_id_);
}

TEST_P(SegmentSafetyTest, WriteIsStoredAgainIfAHolderRestartsBeforeItsCommit) {
  for (size_t index = 2; index < 4; ++index) DrainNode(coordinator_, GetPeer(index));
  WaitUntilHealthy(coordinator_, 3);
  cluster_->GetConditions(GetPeer(0)).storage_job_delay = 1500ms;
  scheduler_.ScheduleEvent(50ms, [&] {
    cluster_->KillProcess(GetPeer(1));
    cluster_->GetDisk(GetPeer(1)).RestoreImage({});
    cluster_->StartProcess(GetPeer(1));
  });
  const auto old_holders = ListHolders();
  ASSERT_EQ(DescribeResult(WriteRows(coordinator_)), "OK");
  auto new_holders = ListHolders();
  std::erase_if(new_holders, [&](const auto& entry) { return old_holders.contains(entry.first); });
  EXPECT_THAT(new_holders, testing::Contains(testing::Pair(testing::_, testing::SizeIs(3))));
}

TEST_P(SegmentSafetyTest, WriteInACutOffDomainWaitsForAnotherDomain) {
  CreateThreeDomainsOfThreeNodes();
  const std::vector<size_t> side = ListDomainMachines(1);
  for (int attempt = 0; attempt < 6; ++attempt) {
    ChangeCuts(side, 1);
    scheduler_.ScheduleEvent(5s, [&] { ChangeCuts(side, -1); });
    WriteRows(side[attempt % 3]);
    AdvanceTime(5s);
    WaitUntilHealthy(coordinator_, 9);
    CheckFullReplication();
  }
}

TEST_P(SegmentSafetyTest, WriteIsRefusedIfOnlyOneOfThreeDomainsHasDiskSpace) {
  CreateThreeDomainsOfThreeNodes();
  for (const size_t machine : ListDomainMachines(1))
    cluster_->GetDisk(machine).GetConditions().is_full = true;
  EXPECT_EQ(DescribeResult(WriteRows(coordinator_)), "OK");
  for (const size_t machine : ListDomainMachines(2))
    cluster_->GetDisk(machine).GetConditions().is_full = true;
  EXPECT_THAT(DescribeResult(WriteRows(coordinator_)), HasSubstr("BUSY 1 of the 2 required failure domains"));
}

TEST_P(SegmentSafetyTest, RepairSpreadsOldSegmentsOverNewDomains) {
  CreateThreeDomainsOfThreeNodes();
  CheckFullReplication();
  EXPECT_LT(MeasureTimeUntil([&] { return GetMaxCopyCount() == 3; }), 10s);
  CheckFullReplication();
}

TEST_P(SegmentSafetyTest, SegmentsReturnToThreeCopiesInThreeDomainsAfterAnOutage) {
  CreateThreeDomainsOfThreeNodes();
  for (const size_t machine : ListDomainMachines(1)) cluster_->KillProcess(machine);
  ASSERT_LT(MeasureVisibilitySeconds(coordinator_), 20);
  AdvanceTime(45s);
  EXPECT_EQ(GetMaxCopyCount(), 4);
  EXPECT_GT(GetStatus(coordinator_).GetValue().under_replicated_segment_count(), 0);
  for (const size_t machine : ListDomainMachines(1)) cluster_->StartProcess(machine);
  WaitUntilHealthy(coordinator_, 9);
  EXPECT_LT(MeasureTimeUntil([&] { return GetMaxCopyCount() == 3; }), 10s);
  CheckFullReplication();
}

TEST_P(SegmentSafetyTest, NewCoordinatorWaitsForTheRepairDelay) {
  cluster_->KillProcess(coordinator_);
  AdvanceTime(25s);
  EXPECT_EQ(GetMaxCopyCount(), 3);
  AdvanceTime(20s);
  EXPECT_EQ(GetStatus(GetPeer(0)).GetValue().under_replicated_segment_count(), 0);
}

TEST_P(SegmentSafetyTest, RepairDoesNotWaitForTheInventoryOfAPausedNode) {
  scenario_.config.erase_timeout = 8s;  // The coordinator then fetches all inventories every second.
  SetDomainCount(kNodeCount);
  ASSERT_LT(MeasureVisibilitySeconds(GetPeer(0)), 60);
  cluster_->SetPaused(GetPeer(0), true);
  const Duration start_time = scheduler_.GetTime();
  AdvanceTime(10s);
  ASSERT_GT(GetStatus(coordinator_).GetValue().under_replicated_segment_count(), 0);
  WaitForStatus(coordinator_,
                [](const auto& status) { return status.under_replicated_segment_count() == 0; });
  EXPECT_LT(scheduler_.GetTime() - start_time, 40s);
}

TEST_P(SegmentSafetyTest, RepairAvoidsSeveralFailingDisks) {
  scenario_.failure_domain_count = 100;
  AddMachines(2);
  for (const size_t machine : {kNodeCount, kNodeCount + 1})
    cluster_->GetDisk(machine).GetConditions().is_full = true;
  simulation::Disk::Image image = cluster_->GetDisk(GetPeer(0)).GetImage();
  ASSERT_THAT(image.extract(image.begin()).key(), testing::EndsWith(".segment"));
  cluster_->KillProcess(GetPeer(0));
  cluster_->GetDisk(GetPeer(0)).RestoreImage(image);
  cluster_->StartProcess(GetPeer(0));
  AdvanceTime(20s);
  EXPECT_EQ(GetStatus(coordinator_).GetValue().under_replicated_segment_count(), 0);
}

TEST_P(SegmentSafetyTest, RepairAndDrainEndIfTheOnlyDiskOfADomainIsFull) {
  AddMachines(2);
  SetDomainCount(3);
  const size_t observer = 0;
  DrainNode(observer, 5);
  cluster_->GetDisk(2).GetConditions().is_full = true;
  ASSERT_LT(MeasureVisibilitySeconds(observer), 10);
  DrainNode(observer, 4);
  EXPECT_GT(GetStatus(observer).GetValue().under_replicated_segment_count(), 0);
  WaitForStatus(observer, [](const pb::ClusterStatus& status) {
    return testing::Value(status.problems(), testing::Contains(HasSubstr("no working disk")));
  });
}

TEST_P(SegmentSafetyTest, WritersKeepRoomInASmallDomainForTheLossOfAnother) {
  scenario_.tuning.min_disk_excess_bytes = 0;
  AddMachines(2);
  SetDomainCount(3);
  DrainNode(0, 5);
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetDisk(machine).GetConditions().limit_bytes = 10'000'000;
  simulation::Disk& small_disk = cluster_->GetDisk(2);
  small_disk.GetConditions().limit_bytes = 2 * small_disk.GetDiskUsage().used_bytes;
  for (int index = 0; index < 300; ++index, AdvanceTime(100ms)) ASSERT_TRUE(WriteRows(0).IsOk());
  EXPECT_EQ(small_disk.GetRefusedFileCount(), 0);
  for (const size_t machine : {1, 4}) cluster_->KillProcess(machine);
  AdvanceTime(8s);
  EXPECT_EQ(DescribeResult(WriteRows(0)), "OK");
}

TEST_P(SegmentSafetyTest, NodeWithAnEmptyDiskIsReadyOnlyAfterTheRepair) {
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    cluster_->KillProcess(machine);
    cluster_->GetDisk(machine).RestoreImage({});
    cluster_->StartProcess(machine);
    ASSERT_LT(MeasureTimeUntil([&] { return IsReady(machine); }), 20s);
    ASSERT_EQ(GetStatus(machine).GetValue().under_replicated_segment_count(), 0);
  }
}

TEST_P(SegmentSafetyTest, NodeWithAnEmptyDiskAwaitsTheRepairThroughAFailover) {
  for (int index = 0; index < 40; ++index) ASSERT_LT(MeasureVisibilitySeconds(coordinator_), 10);
  const size_t machine = GetPeer(0);
  for (size_t other = 0; other < kNodeCount; ++other)
    cluster_->GetConditions(other).background_job_delay = 200ms;
  for (size_t other = 0; other < kNodeCount; ++other)
    cluster_->GetConditions(other).storage_job_delay = 200ms;
  cluster_->KillProcess(machine);
  cluster_->GetDisk(machine).RestoreImage({});
  cluster_->StartProcess(machine);
  WaitForStatus(coordinator_,
                [](const pb::ClusterStatus& status) { return status.under_replicated_segment_count() > 0; });
  AdvanceTime(1s);
  cluster_->SetPaused(coordinator_, true);
  AdvanceTime(2800ms);
  cluster_->SetPaused(coordinator_, false);
  ASSERT_LT(MeasureTimeUntil([&] { return IsReady(machine); }), 2min);
  const pb::ClusterStatus status = GetStatus(machine).GetValue();
  EXPECT_NE(status.coordinator(), simulation::GetNodeName(coordinator_));
  EXPECT_EQ(status.under_replicated_segment_count(), 0);
}

// The simulation fails if a node exits.
TEST_P(SegmentSafetyTest, DrainedNodeKeepsRunningWithTooLittleMemoryToJoin) {
  const size_t machine = GetPeer(0);
  DrainNode(coordinator_, machine);
  for (size_t other = 0; other < kNodeCount; ++other)
    cluster_->GetConditions(other).memory_limit_bytes = 1 << 30;
  AdvanceTime(5s);
  cluster_->GetConditions(machine).memory_limit_bytes = 1;
  AdvanceTime(10s);
  EXPECT_EQ(DescribeResult(LookUpUsers(machine)), "OK");
}

// The time of a repair follows the segment count, which depends on the shards of the few IDs.
template <ShardHash kShardHash>
class RepairTimeTest : public SegmentSafetyTest {
 protected:
  RepairTimeTest() { shard_hash_ = kShardHash; }

  // Restarts the coordinator with an old disk, and requires that it is ready only after the repair.
  // `mean_segment_count` is the number of segments that the old disk lacks, averaged over the seeds.
  void CheckRepairTime(int mean_segment_count) {
    constexpr Duration kMaxTimePerSegment = Duration(20s) / 79;
    const simulation::Disk::Image image = cluster_->GetDisk(coordinator_).GetImage();
    for (int index = 0; index < 20; ++index) ASSERT_LT(MeasureVisibilitySeconds(coordinator_), 10);
    cluster_->KillProcess(coordinator_);
    cluster_->GetDisk(coordinator_).RestoreImage(image);
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetConditions(machine).storage_job_delay = 1ms;
    cluster_->StartProcess(coordinator_);
    ASSERT_LT(MeasureTimeUntil([&] { return IsReady(coordinator_); }),
              mean_segment_count * kMaxTimePerSegment);
    EXPECT_EQ(GetStatus(coordinator_).GetValue().under_replicated_segment_count(), 0);
  }
};

using SplitMix64RepairTimeTest = RepairTimeTest<ShardHash::kSplitMix64>;
using Crc16RepairTimeTest = RepairTimeTest<ShardHash::kCrc16>;

TEST_P(SplitMix64RepairTimeTest, FormerCoordinatorWithAnOldDiskIsReadyOnlyAfterTheRepair) {
  CheckRepairTime(/*mean_segment_count=*/79);
}

TEST_P(Crc16RepairTimeTest, FormerCoordinatorWithAnOldDiskIsReadyOnlyAfterTheRepair) {
  CheckRepairTime(/*mean_segment_count=*/86);
}

TEST_P(SegmentSafetyTest, StatusCountsTheShardsWithoutABackup) {
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetConditions(machine).background_job_delay = 200ms;
  cluster_->KillProcess(GetPeer(0));
  WaitForStatus(coordinator_,
                [](const pb::ClusterStatus& status) { return status.missing_backup_count() > 0; });
  WaitForStatus(coordinator_,
                [](const pb::ClusterStatus& status) { return status.missing_backup_count() == 0; });
  cluster_->KillProcess(GetPeer(1));
  EXPECT_EQ(DescribeResult(LookUpUsers(coordinator_)), "OK");
}

TEST_P(SegmentSafetyTest, RepeatedDrainRequestStartsNoEpoch) {
  DrainNode(coordinator_, GetPeer(0));
  AdvanceTime(5s);
  const uint64_t epoch = GetStatus(coordinator_).GetValue().epoch();
  ASSERT_EQ(RequestDrain(coordinator_, GetPeer(0)), "OK");
  AdvanceTime(5s);
  EXPECT_EQ(GetStatus(coordinator_).GetValue().epoch(), epoch);
}

TEST_P(SegmentSafetyTest, DrainedNodeStaysOutAfterRestarts) {
  const size_t machine = GetPeer(0);
  DrainNode(coordinator_, machine);
  for (const bool restarts_all : {false, true}) {
    for (const bool erases_disk : {false, true}) {
      const std::set<size_t> machines = restarts_all ? cluster_->GetMachines() : std::set{machine};
      for (const size_t restarted : machines) cluster_->KillProcess(restarted);
      if (erases_disk) cluster_->GetDisk(machine).RestoreImage({});
      // Starting first lets the drained node win the election.
      cluster_->StartProcess(machine);
      AdvanceTime(5s);
      for (const size_t restarted : machines) cluster_->StartProcess(restarted);
      AdvanceTime(30s);
      const pb::ClusterStatus status = GetStatus(coordinator_).GetValue();
      ASSERT_EQ(status.nodes_size(), kNodeCount - 1);
      ASSERT_THAT(status.drained_nodes(), testing::ElementsAre(GetNodeName(machine)));
      EXPECT_LT(MeasureVisibilitySeconds(machine), 10);
      EXPECT_FALSE(IsReady(machine));
    }
  }
}

TEST_P(SegmentSafetyTest, UndrainCancelsADrainThatLacksANode) {
  DrainNode(coordinator_, GetPeer(0));
  ASSERT_EQ(RequestDrain(coordinator_, GetPeer(1)), "OK");
  cluster_->KillProcess(GetPeer(2));
  AdvanceTime(1min);
  ASSERT_THAT(RequestDrain(coordinator_, GetPeer(2)), HasSubstr("would leave 2 nodes"));
  ASSERT_EQ(RequestUndrain(coordinator_, GetPeer(1)), "OK");
  DrainNode(coordinator_, GetPeer(2));
  WaitUntilHealthy(coordinator_, 3);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(1)), 10);
}

// Machine 2 is the only one of its failure domain, so each request changes the rule for commits.
TEST_P(SegmentSafetyTest, UndrainAtAnyStageOfADrainRestoresTheShare) {
  SetDomainCount(3);
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).background_job_delay = 5ms;
  for (const size_t machine : {size_t{2}, coordinator_}) {
    for (const Duration delay : {0ms, 10ms, 100ms, 400ms, 1000ms}) {
      ASSERT_EQ(RequestDrain(0, machine), "OK");
      AdvanceTime(delay);
      ASSERT_LT(MeasureTimeUntil([&] { return RequestUndrain(0, machine) == "OK"; }), 10s);
      EXPECT_LT(MeasureVisibilitySeconds(machine), 10);
      AdvanceTime(10s);
      WaitUntilHealthy(0, kNodeCount);
      EXPECT_GT(GetStatus(0).GetValue().nodes(static_cast<int>(machine)).primary_shard_count(), 0);
      EXPECT_TRUE(IsReady(machine));
    }
  }
  CheckFullReplication();
}

TEST_P(SegmentSafetyTest, UndrainNeedsARunningProcess) {
  const size_t machine = GetPeer(0);
  DrainNode(coordinator_, machine);
  cluster_->KillProcess(machine);
  AdvanceTime(10s);
  EXPECT_THAT(RequestUndrain(coordinator_, machine), HasSubstr("start it first"));
  cluster_->StartProcess(machine);
  AdvanceTime(5s);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(RequestUndrain(machine, machine), "OK");
  WaitUntilHealthy(coordinator_, kNodeCount);
}

TEST_P(SegmentSafetyTest, DrainedProcessJoinsAfterAnUndrain) {
  for (const size_t machine : {GetPeer(0), coordinator_}) {
    DrainNode(coordinator_, machine);
    ASSERT_LT(MeasureVisibilitySeconds(machine), 10);
    ASSERT_EQ(RequestUndrain(coordinator_, machine), "OK");
    WaitUntilHealthy(coordinator_, kNodeCount);
    EXPECT_LT(MeasureVisibilitySeconds(machine), 10);
    EXPECT_LT(MeasureTimeUntil([&] { return IsReady(machine); }), 5s);
  }
}

TEST_P(SegmentSafetyTest, DrainOfARejoiningNodeTakesEffect) {
  DrainNode(coordinator_, GetPeer(0));
  cluster_->KillProcess(GetPeer(0));
  cluster_->GetNetwork().BlockCalls(GetPeer(0), 1ms);
  cluster_->StartProcess(GetPeer(0));
  ASSERT_LT(MeasureTimeUntil([&] { return RequestUndrain(coordinator_, GetPeer(0)) == "OK"; }), 10s);
  WaitForStatus(coordinator_,
                [](const pb::ClusterStatus& status) { return status.nodes_size() == kNodeCount; });
  ASSERT_EQ(RequestDrain(coordinator_, GetPeer(0)), "OK");
  cluster_->GetNetwork().UnblockCalls(GetPeer(0));
  AdvanceTime(30s);
  EXPECT_EQ(GetStatus(coordinator_).GetValue().nodes_size(), kNodeCount - 1);
}

// The coordinator is paused between the copy and the removal of a move.
TEST_P(SegmentSafetyTest, ReplacedCoordinatorRemovesNoCopy) {
  scenario_.tuning.min_disk_excess_bytes = 0;
  SetDomainCount(100);
  for (size_t index = 0; index < 10; ++index) ASSERT_LT(MeasureVisibilitySeconds(index % kNodeCount), 10);
  AdvanceTime(10s);
  const auto is_moving = [&](const auto& entry) {
    return entry.second.size() > 3 && entry.second.contains(coordinator_);
  };
  for (int index = 0; index < 3; ++index) cluster_->AddMachine();
  const Duration deadline = scheduler_.GetTime() + 10s;
  while (std::ranges::none_of(ListHolders(), is_moving)) {
    ASSERT_LT(scheduler_.GetTime(), deadline);
    scheduler_.RunNextEvent();
  }
  cluster_->SetPaused(coordinator_, true);
  AdvanceTime(6s);
  DrainNode(kNodeCount, coordinator_);
  cluster_->SetPaused(coordinator_, false);
  AdvanceTime(2s);
  cluster_->RetireMachine(coordinator_);
  WaitUntilHealthy(kNodeCount, kNodeCount + 2);
  CheckFullReplication();
}

TEST_P(SegmentSafetyTest, DrainLowersTheCopyCountOnlyOnRequest) {
  scenario_.config.node_count = 1;
  SetDomainCount(kNodeCount);
  for (size_t index = 0; index < 2; ++index) DrainNode(coordinator_, GetPeer(index));
  ASSERT_THAT(RequestDrain(coordinator_, GetPeer(2)), HasSubstr("would leave 2 nodes, but data needs 3"));

  pb::AdminRequest request;
  request.set_drain_node(GetNodeName(GetPeer(2)));
  request.set_drain_copy_count(2);
  ASSERT_EQ(RunAdminAction(coordinator_, request), "OK");
  WaitUntilHealthy(coordinator_, 2);
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 10);
  request.set_drain_node(GetNodeName(GetPeer(3)));
  EXPECT_THAT(RunAdminAction(coordinator_, request), HasSubstr("would leave 1 nodes, but data needs 2"));
}

TEST_P(SegmentSafetyTest, DrainWaitsForANodeThatIsAboutToJoin) {
  for (size_t index = 0; index < 2; ++index) DrainNode(coordinator_, GetPeer(index));
  ASSERT_THAT(RequestDrain(coordinator_, GetPeer(2)), HasSubstr("would leave 2 nodes"));
  cluster_->AddMachine();
  // The slow tests of the new node keep it outside the placement for a while.
  cluster_->GetConditions(kNodeCount).storage_job_delay = 100ms;
  WaitForStatus(coordinator_, [](const pb::ClusterStatus& status) { return status.nodes_size() == 4; });
  std::set<std::string> results;
  MeasureTimeUntil([&] { return *results.insert(RequestDrain(coordinator_, GetPeer(2))).first == "OK"; });
  EXPECT_THAT(results,
              testing::ElementsAre("OK", fmt::format("TRYAGAIN the drain of '{}' waits until '{}' has joined",
                                                     GetNodeName(GetPeer(2)), GetNodeName(kNodeCount))));
}

TEST_P(SegmentSafetyTest, DrainThatWouldRemoveTheMajorityIsRefused) {
  for (size_t index = 0; index < 2; ++index) cluster_->KillProcess(GetPeer(index));
  AdvanceTime(10s);
  EXPECT_THAT(RequestDrain(coordinator_, GetPeer(2)), HasSubstr("no live majority"));
  DrainNode(coordinator_, GetPeer(0));
}

TEST_P(SegmentSafetyTest, AcceptedDrainWaitsWhileTheMajorityNeedsTheNode) {
  AddMachines(2);
  for (const size_t machine : {kNodeCount, kNodeCount + 1}) cluster_->KillProcess(machine);
  AdvanceTime(45s);
  cluster_->KillProcess(GetPeer(1));
  ASSERT_EQ(RequestDrain(coordinator_, GetPeer(0)), "OK");
  AdvanceTime(45s);
  ASSERT_LT(MeasureVisibilitySeconds(coordinator_), 10);
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(), testing::Contains(HasSubstr("the drain of")));
  DrainNode(coordinator_, kNodeCount);
  WaitUntilDrained(coordinator_, GetPeer(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentSafetyTest, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, SplitMix64RepairTimeTest, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Crc16RepairTimeTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::segment_safety_test
