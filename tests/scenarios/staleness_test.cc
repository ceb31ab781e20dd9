// Checks that no old request, lease or copy of a shard has an effect.
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::staleness_test {
namespace {

using testing::StartsWith;

class StalenessTest : public ClusterFixture {
 protected:
  Result<bool> SetInterval(size_t machine, uint64_t interval_ms, const RequestOrigin& origin = {}) {
    pb::AdminRequest request;
    request.set_snapshot_interval_ms(interval_ms);
    return RunCall(cluster_->CallNode<bool>(machine, [request, origin](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request, origin);
      co_return true;
    }));
  }

  Result<uint64_t> ExpireItem(size_t machine, const RequestOrigin& origin) {
    pb::WriteRequest request;
    AppendValue(*request.mutable_expired_item_ids(), uint64_t{1});
    return RunCall(
        cluster_->CallWithCallback<uint64_t>(machine, [=](Node& node, Callback<uint64_t> callback) {
          node.StartWrite(request, std::move(callback), origin);
        }));
  }

  Result<pb::InspectReply> InspectItem(size_t machine, uint64_t item_id) {
    pb::InspectRequest request;
    request.set_item_id(item_id);
    return RunCall(cluster_->CallNode<pb::InspectReply>(
        machine, [request](Node& node) { return node.InspectId(request); }));
  }

  pb::Head ReadHead() { return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()); }
  void WriteHead(const pb::Head& head) { cluster_->GetMetadata().ReplaceHead(head.SerializeAsString()); }
};

TEST_P(StalenessTest, RefusesAWriteThatHasOutlastedItsToken) {
  const size_t machine = GetPeer(0);
  const Duration arrival_time = cluster_->GetProcess(machine).GetMonotonicTime();
  AdvanceTime(1min);
  EXPECT_THAT(DescribeResult(ExpireItem(machine, {.arrival_time = arrival_time})), StartsWith("BUSY"));
  EXPECT_EQ(TakeSnapshot(machine).GetValue().removed_item_count(), 0);
}

TEST_P(StalenessTest, RefusesAWriteWhoseClientLeavesWhileItsSegmentIsSynced) {
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetConditions(machine).storage_job_delay = 700ms;
  const Duration close_time = scheduler_.GetTime() + 1s;
  const RequestOrigin origin{
      .may_be_abandoned = [this, close_time] { return scheduler_.GetTime() >= close_time; }};
  EXPECT_THAT(DescribeResult(ExpireItem(GetPeer(0), origin)), testing::HasSubstr("the client closed"));
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetConditions(machine).storage_job_delay = 0s;
  EXPECT_EQ(TakeSnapshot(coordinator_).GetValue().removed_item_count(), 0);
}

// The link is cut between the node's last check and its call, so the network holds the call back.
TEST_P(StalenessTest, ADelayedCallDoesNotRevertALaterSetting) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    const size_t machine = GetPeer(0);
    const auto cut_link = [&] {
      cluster_->GetNetwork().ChangeCutCount(machine, coordinator_, 1);
      scheduler_.ScheduleEvent(10ms, [&] {
        cluster_->GetNetwork().ChangeCutCount(machine, coordinator_, -1);
        cluster_->KillProcess(machine);
        cluster_->StartProcess(machine);
      });
      return false;
    };
    ASSERT_FALSE(SetInterval(machine, 0, {.may_be_abandoned = cut_link}).IsOk());
    ASSERT_EQ(DescribeResult(SetInterval(coordinator_, 1000)), "OK");
    AdvanceTime(2min);
    ASSERT_EQ(GetStatus(coordinator_).GetValue().snapshot_interval_ms(), 1000);
  }
}

TEST_P(StalenessTest, ACutOffNodeInspectsNoItem) {
  const size_t machine = GetPeer(0);
  EXPECT_EQ(InspectItem(machine, 1).GetValue().snapshot(), 1);
  for (size_t other = 0; other < kNodeCount; ++other) {
    cluster_->GetNetwork().ChangeCutCount(machine, other, 1);
    cluster_->GetNetwork().ChangeCutCount(other, machine, 1);
  }
  AdvanceTime(5s);
  for (uint64_t item_id = 1; item_id <= last_id_; ++item_id)
    ASSERT_THAT(DescribeResult(InspectItem(machine, item_id)), StartsWith("TRYAGAIN"));
}

TEST_P(StalenessTest, ALongLeaseOutlastsTwoCoordinators) {
  const Duration start_time = scheduler_.GetTime();
  cluster_->KillProcess(coordinator_);
  pb::Head head = ReadHead();
  head.set_failure_timeout_ms(40'000);
  head.set_has_resigned(true);
  WriteHead(head);
  AdvanceTime(3s);
  size_t successor = 0;
  while (simulation::GetNodeName(successor) != ReadHead().coordinator_name()) ++successor;
  ASSERT_NE(successor, coordinator_);
  cluster_->KillProcess(successor);
  const size_t observer = GetPeer(successor == GetPeer(0) ? 1 : 0);
  EXPECT_LT(MeasureTimeUntil([&] { return TakeSnapshot(observer).IsOk(); }), 1min);
  EXPECT_GE((scheduler_.GetTime() - start_time) / 1.0s, 40);
  AdvanceTime(10s);
  EXPECT_EQ(ReadHead().inherited_lease_ms(), 0);
}

class OldestVersionTest : public StalenessTest {
 protected:
  OldestVersionTest() { scenario_.starts_with_previous_release = true; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OldestVersionTest, testing::Range(0, 3));

TEST_P(OldestVersionTest, AMinorityOfUpgradedNodesLeavesTheMetadataToTheEarlierRelease) {
  KillAllNodes();
  AdvanceTime(1s);
  pb::Head old_head = ReadHead();
  const uint32_t current_version = old_head.format_version();
  old_head.set_format_version(current_version - 1);
  WriteHead(old_head);
  for (size_t machine = 0; machine < kNodeCount / 2; ++machine) cluster_->StartProcess(machine);
  AdvanceTime(1min);
  EXPECT_EQ(ReadHead().format_version(), old_head.format_version());
  EXPECT_EQ(ReadHead().revision().sequence(), old_head.revision().sequence());
  const auto is_cause_reported = [&] {
    return DescribeResult(LookUpUsers(0)).find("but 2 run this release") != std::string::npos;
  };
  EXPECT_LT(MeasureTimeUntil(is_cause_reported), 10s);
  StartAllNodes();
  EXPECT_LT(MeasureVisibilitySeconds(0), 10);
  EXPECT_EQ(ReadHead().format_version(), current_version);
}

// In a partial upgrade, the cause is the other peer protocol.
TEST_P(StalenessTest, ACoordinatorWithoutAMajorityNamesWhyANodeIsDown) {
  KillAllNodes();
  for (size_t machine = 0; machine < kNodeCount / 2; ++machine) cluster_->StartProcess(machine);
  const auto is_cause_reported = [&] {
    return DescribeResult(LookUpUsers(0)).find(" is down: ") != std::string::npos;
  };
  EXPECT_LT(MeasureTimeUntil(is_cause_reported), 10s);
}

TEST_P(StalenessTest, TheSnapshotAgeGrowsWithoutAMajority) {
  for (size_t index = 0; index < 3; ++index) cluster_->KillProcess(GetPeer(index));
  AdvanceTime(1min);
  std::optional<Result<pb::ClusterStatus>> status;
  MeasureTimeUntil([&] { return status.emplace(GetStatus(coordinator_)).IsOk(); });
  EXPECT_GE(status.value().GetValue().snapshot_age_ms(), 60'000);
}

TEST_P(StalenessTest, ANodeWithAShorterFailureTimeoutStaysLive) {
  KillAllNodes();
  scenario_.config.failure_timeout = 60s;
  StartAllNodes();
  AdvanceTime(30min);  // An earlier restart would count as a crash loop.
  const size_t machine = ReadHead().coordinator_name() == simulation::GetNodeName(0) ? 1 : 0;
  cluster_->KillProcess(machine);
  scenario_.config.failure_timeout = 3s;
  cluster_->StartProcess(machine);
  AdvanceTime(1min);
  for (int second = 0; second < 180; ++second, AdvanceTime(1s)) ASSERT_EQ(GetNodeState(2, machine), "live");
}

INSTANTIATE_TEST_SUITE_P(Seeds, StalenessTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::staleness_test
