// Checks that no node answers under an earlier read setting once SET READS has returned. The clocks differ in
// rate by almost the tolerated 10%.
#include "base/hash_slot.h"
#include "protocol/read_setting.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::read_fence_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;
using Mode = LookupRequest::Mode;

constexpr const char* kMoved = "MOVED standby:7001";
constexpr const char* kRedirection = "MOVED 0 standby:7001";

class ReadFenceTest : public ClusterFixture {
 protected:
  void SetUp() override {
    scenario_.has_read_fences = true;
    StartCluster();
    KillAllNodes();
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetConditions(machine).clock_rate = scheduler_.GetRandom().DrawOneOf({0.955, 1.045});
    StartAllNodes();
    ASSERT_LT(MeasureVisibilitySeconds(0), 10);
    AdvanceTime(scheduler_.GetRandom().DrawDuration(4s, 5s));
    while (simulation::GetNodeName(coordinator_) != ReadHead().coordinator_name()) ++coordinator_;
  }

  pb::Head ReadHead() { return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()); }

  Task<simulation::Reply<bool>> StartAction(size_t machine, const pb::AdminRequest& request) {
    return cluster_->CallNode<bool>(machine, [request](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    });
  }

  static pb::AdminRequest CreateRequest(std::string_view setting, const std::string& owner = "") {
    pb::AdminRequest request;
    *request.mutable_reads() = ParseReadSetting(setting);
    request.set_switch_owner(owner);
    return request;
  }

  std::string SetReads(size_t machine, std::string_view setting, const std::string& owner = "") {
    return DescribeResult(RunCall(StartAction(machine, CreateRequest(setting, owner))));
  }

  std::string LockSwitch(const std::string& expected_owner, const std::string& owner) {
    pb::AdminRequest request;
    request.mutable_lock_switch()->set_expected_owner(expected_owner);
    request.mutable_lock_switch()->set_owner(owner);
    return DescribeResult(RunCall(StartAction(GetPeer(0), request)));
  }

  // By default the lookup has no users, so that a node answers it without reaching any other.
  std::string SendLookup(size_t machine, const LookupRequest& request = {}) {
    return DescribeResult(RunCall(cluster_->CallWithCallback<LookupReply>(
        machine, [request](Node& node, Callback<LookupReply> callback) {
          node.StartLookup(request, std::move(callback));
        })));
  }

  std::string SendSearch(size_t machine, std::optional<uint64_t> min_snapshot = std::nullopt) {
    return DescribeResult(RunCall(
        cluster_->CallWithCallback<LookupReply>(machine, [=](Node& node, Callback<LookupReply> callback) {
          node.StartSearch(
              {.min_snapshot = min_snapshot, .subject = SearchRequest::Subject::kUser, .subject_id = 1},
              std::move(callback));
        })));
  }

  void CutOffNode(size_t machine) {
    for (size_t other = 0; other < kNodeCount; ++other) {
      cluster_->GetNetwork().ChangeCutCount(machine, other, 1);
      cluster_->GetNetwork().ChangeCutCount(other, machine, 1);
    }
  }
};

TEST_P(ReadFenceTest, RefusesEveryReadButThatOfAGivenSnapshot) {
  const Duration start_time = scheduler_.GetTime();
  ASSERT_EQ(SetReads(GetPeer(0), kMoved), "OK");
  EXPECT_LT((scheduler_.GetTime() - start_time) / 1.0s, 0.1);
  const std::string redirection = fmt::format("MOVED {} standby:7001", GetIdSlot(1));
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    EXPECT_EQ(SendLookup(machine, {.mode = Mode::kMinSnapshot, .user_ids = {1, 2}}), redirection);
    EXPECT_EQ(SendLookup(machine, {.mode = Mode::kMinSnapshot, .snapshot = 1 << 20}), kRedirection);
    EXPECT_EQ(SendLookup(machine, {.user_ids = std::vector<uint64_t>(1000, 1)}), redirection);
    EXPECT_EQ(SendSearch(machine), redirection);
    EXPECT_EQ(SendSearch(machine, 1 << 20), redirection);
  }
  EXPECT_LT(MeasureVisibilitySeconds(0), 1);
  EXPECT_EQ(
      SendLookup(
          0, {.mode = Mode::kExactSnapshot, .snapshot = ReadHead().published_snapshot(), .user_ids = {1}}),
      "OK");
  ASSERT_EQ(SetReads(0, "OFF"), "OK");
  EXPECT_THAT(SendSearch(1), AllOf(StartsWith("TRYAGAIN"), HasSubstr("OFF")));
  ASSERT_EQ(SetReads(0, "ON"), "OK");
  for (size_t machine = 0; machine < kNodeCount; ++machine) EXPECT_EQ(SendLookup(machine), "OK");
}

// The node still reaches the metadata store, which must not confirm its snapshot.
TEST_P(ReadFenceTest, OutlastsTheLeaseOfANodeThatIsCutOff) {
  const uint64_t read_count = GetProbeCounts()["newer_read_setting_found_in_store"];
  CutOffNode(GetPeer(1));
  ASSERT_EQ(SendLookup(GetPeer(1)), "OK");
  ASSERT_EQ(SetReads(GetPeer(0), kMoved), "OK");
  EXPECT_THAT(SendLookup(GetPeer(1)), StartsWith("TRYAGAIN the newest snapshot is unknown"));
  EXPECT_GT(GetProbeCounts()["newer_read_setting_found_in_store"], read_count);
  EXPECT_EQ(SendLookup(GetPeer(1), {.mode = Mode::kMinSnapshot}), "OK");
}

TEST_P(ReadFenceTest, OutlastsTheLeaseOfACoordinatorThatIsCutOff) {
  CutOffNode(coordinator_);
  EXPECT_LT(MeasureTimeUntil([&] { return SetReads(GetPeer(0), kMoved) == "OK"; }) / 1.0s, 20);
  for (int count = 0; count < 100; ++count) {
    EXPECT_NE(SendLookup(coordinator_), "OK");
    AdvanceTime(50ms);
  }
}

TEST_P(ReadFenceTest, ARetryCompletesTheFenceOfACoordinatorThatFailedAfterItsCommit) {
  SpawnTask(cluster_->GetClient(),
            [this]() -> Task<> { co_await StartAction(GetPeer(0), CreateRequest(kMoved)); });
  cluster_->GetClient().ResumeProcess();
  while (!ReadHead().has_reads()) scheduler_.RunNextEvent();
  GetParam() % 2 == 0 ? cluster_->KillProcess(coordinator_) : cluster_->SetPaused(coordinator_, true);
  EXPECT_EQ(SendLookup(GetPeer(1)), "OK");
  EXPECT_LT(MeasureTimeUntil([&] { return SetReads(GetPeer(0), kMoved) == "OK"; }) / 1.0s, 20);
  cluster_->SetPaused(coordinator_, false);
  EXPECT_NE(SendLookup(coordinator_), "OK");
  for (size_t index = 0; index < kNodeCount - 1; ++index) EXPECT_EQ(SendLookup(GetPeer(index)), kRedirection);
}

TEST_P(ReadFenceTest, RedirectsWhileNoCoordinatorAnswersAndAfterARestart) {
  ASSERT_EQ(SetReads(GetPeer(0), kMoved), "OK");
  cluster_->KillProcess(coordinator_);
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(SendLookup(GetPeer(1)), kRedirection);
    AdvanceTime(50ms);
  }
  KillAllNodes();
  StartAllNodes();
  const auto is_redirected = [&] {
    const std::string result = SendLookup(0, {.mode = Mode::kMinSnapshot});
    EXPECT_NE(result, "OK");
    return result == kRedirection;
  };
  EXPECT_LT(MeasureTimeUntil(is_redirected) / 1.0s, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadFenceTest, testing::Range(0, 6));

// The `switch` of release 0.7 works until the finalization.
class UnfinalizedFenceTest : public ReadFenceTest {
 protected:
  UnfinalizedFenceTest() { scenario_.starts_with_previous_release = true; }
};

TEST_P(UnfinalizedFenceTest, RefusesTheSettingsOfAFormerLockOwner) {
  EXPECT_EQ(LockSwitch("", "first"), "OK");
  EXPECT_THAT(LockSwitch("", "second"), StartsWith("INVALID"));
  EXPECT_EQ(SetReads(0, "OFF", "first"), "OK");
  EXPECT_EQ(LockSwitch("first", "second"), "OK");
  EXPECT_THAT(SetReads(0, "ON", "first"), StartsWith("INVALID"));
  EXPECT_THAT(LockSwitch("first", ""), StartsWith("INVALID"));
  EXPECT_EQ(SetReads(0, kMoved), "OK");
  EXPECT_THAT(SetReads(0, "ON", "second"), StartsWith("INVALID"));
  EXPECT_EQ(SendLookup(1), kRedirection);
}

TEST_P(UnfinalizedFenceTest, ReportsAnAbandonedFence) {
  ASSERT_EQ(LockSwitch("", "first"), "OK");
  ASSERT_EQ(SetReads(0, "OFF", "first"), "OK");
  AdvanceTime(11s);
  EXPECT_THAT(GetStatus(0).GetValue().problems(), testing::Contains(HasSubstr("was interrupted")));
}

TEST_P(UnfinalizedFenceTest, KeepsTheReadersMovedAfterTheFinalization) {
  ASSERT_EQ(LockSwitch("", "first"), "OK");
  ASSERT_EQ(SetReads(0, kMoved, "first"), "OK");
  ASSERT_EQ(LockSwitch("first", ""), "OK");
  pb::AdminRequest request = CreateRequest("ON");
  request.set_forces_reads(true);
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    cluster_->KillProcess(machine);
    cluster_->GetReleases().InstallRelease(machine, GetCurrentRelease());
    cluster_->StartProcess(machine);
    AdvanceTime(10s);
    EXPECT_THAT(DescribeResult(RunCall(StartAction(machine, request))), HasSubstr("upgrade finalize"));
  }
  pb::AdminRequest finalization;
  finalization.set_finalize_upgrade(true);
  ASSERT_TRUE(RunCall(StartAction(0, finalization)).IsOk());
  AdvanceTime(1s);
  EXPECT_THAT(LockSwitch("", "second"), HasSubstr("release 0.8"));
  EXPECT_THAT(SetReads(0, "ON"), StartsWith("INVALID"));
  EXPECT_EQ(DescribeResult(RunCall(StartAction(0, request))), "OK");
  EXPECT_EQ(SendLookup(1), "OK");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnfinalizedFenceTest, testing::Range(0, 6));

}  // namespace
}  // namespace snapknn::node::read_fence_test
