// Checks rolling upgrades, rollbacks and finalization with nodes of different releases.
#include <google/protobuf/unknown_field_set.h>

#include "engine/rows/batch_types.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::upgrade_test {
namespace {

using simulation::CreateRelease;
using simulation::GetNodeName;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class UpgradeTest : public ClusterFixture {
 protected:
  UpgradeTest() { scenario_.starts_with_previous_release = true; }

  void RestartWithRelease(size_t machine, const Release& release) {
    cluster_->KillProcess(machine);
    cluster_->GetReleases().InstallRelease(machine, release);
    cluster_->StartProcess(machine);
  }

  void RollNode(size_t machine, const Release& release) {
    RunCall(cluster_->CallNode<bool>(machine, [](Node& node) -> Task<bool> {
      co_await node.StopGracefully();
      co_return true;
    }));
    RestartWithRelease(machine, release);
    AdvanceTime(5s);
    ASSERT_EQ(GetNodeState(machine, machine), "live");
  }

  void RollAllNodes(const Release& release) {
    for (size_t machine = 0; machine < kNodeCount; ++machine) RollNode(machine, release);
  }

  std::string RunAction(size_t machine, const pb::AdminRequest& request) {
    return DescribeResult(RunCall(cluster_->CallNode<bool>(machine, [request](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    })));
  }

  static pb::AdminRequest CreateFinalization() {
    pb::AdminRequest request;
    request.set_finalize_upgrade(true);
    return request;
  }

  std::string FinalizeUpgrade(size_t machine) { return RunAction(machine, CreateFinalization()); }

  pb::Head ReadHead() { return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()); }

  pb::Placement ReadPlacement() {
    const auto entries = cluster_->GetMetadata().GetEntries(cluster_->GetMetadata().GetVersion());
    const auto is_placement = [](const auto& entry) { return entry.key.starts_with("placement/"); };
    return ParseMessage<pb::Placement>(std::ranges::find_if(entries, is_placement)->value);
  }

  size_t FindCoordinator() {
    size_t machine = 0;
    while (GetNodeName(machine) != ReadHead().coordinator_name()) ++machine;
    return machine;
  }

  const uint32_t version_ = GetCurrentRelease().cluster_versions.min;
  const Release old_release_ = CreateRelease(version_);
  const Release next_release_ = CreateRelease(version_ + 1);
};

TEST_P(UpgradeTest, KeepsTheVersionThroughARollAndARollback) {
  for (const Release& release : {next_release_, old_release_}) {
    for (size_t machine = 0; machine < kNodeCount; ++machine) {
      RollNode(machine, release);
      EXPECT_LT(MeasureVisibilitySeconds(machine), 1);
      EXPECT_EQ(GetStatus(machine).GetValue().cluster_version(), version_);
    }
  }
  EXPECT_EQ(FinalizeUpgrade(0), "OK");
  EXPECT_EQ(ReadHead().format_version(), version_);
}

TEST_P(UpgradeTest, FinalizationActivatesTheVersionInANewEpoch) {
  RollAllNodes(next_release_);
  const uint64_t epoch = ReadPlacement().epoch();
  EXPECT_EQ(FinalizeUpgrade(0), "OK");
  EXPECT_EQ(GetStatus(1).GetValue().cluster_version(), version_ + 1);
  AdvanceTime(1s);
  EXPECT_EQ(ReadPlacement().cluster_version(), version_ + 1);
  EXPECT_EQ(FinalizeUpgrade(2), "OK");
  EXPECT_LT(MeasureVisibilitySeconds(0), 1);
  EXPECT_EQ(ReadPlacement().epoch(), epoch + 1);
}

TEST_P(UpgradeTest, FinalizationNamesTheMembersOfTheOldRelease) {
  for (size_t index = 0; index < kNodeCount - 2; ++index) RollNode(GetPeer(index), next_release_);
  const size_t last_peer = GetPeer(kNodeCount - 2);
  EXPECT_THAT(FinalizeUpgrade(GetPeer(0)), AllOf(StartsWith("INVALID"), HasSubstr(GetNodeName(coordinator_)),
                                                 HasSubstr(GetNodeName(last_peer))));
  RollNode(coordinator_, next_release_);
  cluster_->KillProcess(last_peer);
  AdvanceTime(10s);
  EXPECT_THAT(FinalizeUpgrade(coordinator_), HasSubstr("start it on " + GetNodeName(last_peer) + ", or"));
  EXPECT_EQ(ReadHead().format_version(), version_);

  pb::AdminRequest drain;
  drain.set_drain_node(GetNodeName(last_peer));
  ASSERT_EQ(RunAction(coordinator_, drain), "OK");
  EXPECT_LT(MeasureTimeUntil([&] { return FinalizeUpgrade(coordinator_) == "OK"; }), 1min);
}

TEST_P(UpgradeTest, AMemberThatIsDownCountsWithItsLastReleaseAfterAFailover) {
  RollAllNodes(next_release_);
  const size_t coordinator = FindCoordinator();
  cluster_->KillProcess(coordinator);
  AdvanceTime(10s);
  EXPECT_EQ(FinalizeUpgrade((coordinator + 1) % kNodeCount), "OK");
  EXPECT_EQ(ReadHead().format_version(), version_ + 1);
}

// The simulation checks that no placement lists the old process, and installs the new release once it exits.
TEST_P(UpgradeTest, ANodeThatRollsBackDuringTheFinalizationExits) {
  RollAllNodes(next_release_);
  const size_t coordinator = FindCoordinator();
  const size_t machine = (coordinator + 1) % kNodeCount;
  cluster_->KillProcess(machine);
  AdvanceTime(1s);
  // The old release starts once the coordinator has checked the members. Its heartbeats may be accepted while
  // the transaction is on its way.
  const uint64_t exit_count = GetProbeCounts()["fault.old_release_refused"];
  const uint64_t finalization_count = GetProbeCounts()["upgrade_finalized"];
  SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
    while (GetProbeCounts()["upgrade_finalized"] == finalization_count)
      co_await SleepFor(cluster_->GetClient(), 10us);
    cluster_->GetMetadata().GetConditions().max_latency = 1ms;
    RestartWithRelease(machine, old_release_);
  });
  cluster_->GetMetadata().GetConditions().max_latency = 400ms;
  ASSERT_EQ(FinalizeUpgrade(coordinator), "OK");
  AdvanceTime(30s);
  EXPECT_EQ(GetProbeCounts()["fault.old_release_refused"], exit_count + 1);
  EXPECT_EQ(GetNodeState(coordinator, machine), "live");
}

TEST_P(UpgradeTest, RefusesARequestThatNeedsTheNextVersionUntilTheFinalization) {
  Release release = next_release_;
  release.field_versions["snapknn.pb.WriteRequest.expired_item_ids"] = version_ + 1;
  release.field_versions["snapknn.pb.AdminRequest.replan"] = version_ + 1;
  RollAllNodes(release);
  pb::WriteRequest write;
  AppendValue(*write.mutable_expired_item_ids(), uint64_t{1});
  pb::AdminRequest replan;
  replan.set_replan(true);
  const auto names_command = AllOf(StartsWith("INVALID"), HasSubstr("`snapknn upgrade finalize`"));
  EXPECT_THAT(DescribeResult(RunCall(SendWrite(0, write))), names_command);
  EXPECT_THAT(RunAction(0, replan), names_command);
  EXPECT_EQ(DescribeResult(WriteRows(0)), "OK");
  EXPECT_EQ(TakeSnapshot(0).GetValue().removed_item_count(), 0);

  // The epoch is slow to start, but no node may call the request invalid any more.
  cluster_->GetMetadata().GetConditions().max_latency = 200ms;
  ASSERT_EQ(FinalizeUpgrade(0), "OK");
  MeasureTimeUntil([&] {
    const std::string result = DescribeResult(RunCall(SendWrite(1, write)));
    EXPECT_THAT(result, testing::AnyOf("OK", StartsWith("TRYAGAIN"), StartsWith("BUSY")));
    return result == "OK";
  });
  EXPECT_EQ(TakeSnapshot(0).GetValue().removed_item_count(), 1);
}

TEST_P(UpgradeTest, SendsNoStepOrBatchOfTheNextVersionUntilTheFinalization) {
  Release release = next_release_;
  if (GetParam() % 2 == 0) {
    release.field_versions["snapknn.pb.StepRequest.scatter"] = version_ + 1;
  } else {
    release.batch_kind_versions[engine::ItemInserts::kKind] = version_ + 1;
  }
  RollAllNodes(release);
  ASSERT_EQ(DescribeResult(WriteRows(0)), "OK");
  EXPECT_THAT(DescribeResult(TakeSnapshot(0)),
              HasSubstr(fmt::format("needs cluster version {}", version_ + 1)));
  EXPECT_LT(MeasureTimeUntil([&] { return FinalizeUpgrade(0) == "OK"; }), 10s);
  EXPECT_LT(MeasureVisibilitySeconds(0), 30);
}

TEST_P(UpgradeTest, AnUnknownActionIsInvalid) {
  pb::AdminRequest request;
  request.GetReflection()->MutableUnknownFields(&request)->AddVarint(1000, 1);
  EXPECT_THAT(RunAction(GetPeer(0), request), StartsWith("INVALID"));
}

TEST_P(UpgradeTest, AnOlderCoordinatorDropsTheFieldsOfTheHeadThatItCannotMaintain) {
  cluster_->KillProcess(coordinator_);
  AdvanceTime(100ms);
  pb::Head head = ReadHead();
  head.GetReflection()->MutableUnknownFields(&head)->AddVarint(1000, 1);
  cluster_->GetMetadata().ReplaceHead(head.SerializeAsString());
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 10);
  head = ReadHead();
  EXPECT_TRUE(head.GetReflection()->GetUnknownFields(head).empty());
}

TEST_P(UpgradeTest, AReleaseThatSkipsAVersionNeedsAStopOfAllNodes) {
  cluster_->AllowFatalErrors();
  RollAllNodes(next_release_);
  const Release later_release = CreateRelease(version_ + 2);
  const size_t machine = FindCoordinator();
  // The other nodes cannot run for election, so the new process does, and they send it their heartbeats.
  auto& cut_counts = cluster_->GetMetadata().GetConditions().cut_counts;
  for (size_t other = 0; other < kNodeCount; ++other) cut_counts[other] = other == machine ? 0 : 1;
  RestartWithRelease(machine, later_release);
  const uint64_t incarnation = ReadHead().coordinator_incarnation();
  ASSERT_LT(MeasureTimeUntil([&] { return ReadHead().coordinator_incarnation() != incarnation; }), 1min);
  cut_counts.clear();
  const uint64_t refusal_count = GetProbeCounts()["unsupported_version_refused"];
  AdvanceTime(30s);
  EXPECT_GT(GetProbeCounts()["unsupported_version_refused"], refusal_count);
  EXPECT_EQ(GetNodeState((machine + 1) % kNodeCount, machine), "down");
  EXPECT_EQ(ReadHead().format_version(), version_);

  KillAllNodes();
  for (size_t other = 0; other < kNodeCount; ++other) RestartWithRelease(other, later_release);
  EXPECT_LT(MeasureVisibilitySeconds(0), 15);
  EXPECT_EQ(ReadHead().format_version(), version_ + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeTest, testing::Range(0, 4));

class NewClusterTest : public UpgradeTest {
 protected:
  void SetUp() override { StartCluster(); }
};

TEST_P(NewClusterTest, StartsFinalized) {
  for (size_t machine = 0; machine < kNodeCount; ++machine) RestartWithRelease(machine, next_release_);
  EXPECT_LT(MeasureVisibilitySeconds(0), 10);
  EXPECT_EQ(GetStatus(0).GetValue().cluster_version(), version_ + 1);
  EXPECT_EQ(ReadPlacement().cluster_version(), version_ + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NewClusterTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::upgrade_test
