// Checks that a cluster near its disk capacity publishes every snapshot, and then frees the space again.
#include <spdlog/sinks/ostream_sink.h>

#include <numeric>
#include <sstream>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::small_disks_test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Item i lies at the coordinate i, and all users lie below 0. So every list has the live items with the
// lowest IDs, and one small request replaces all entries of all lists.
class SmallDisksTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kNeighborCount = 10;
  static constexpr uint64_t kLayerSize = 50;  // This exceeds the length of a list.
  static constexpr uint64_t kUserCount = 1000;
  static constexpr uint64_t kFirstItemId = 10'000;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {
        .space = {.dimension = 1}, .k = kNeighborCount, .node_count = node_count_, .snapshot_interval = 0s};
    scenario_.config.shard_count = 48;
    scenario_.config.erase_timeout = erase_timeout_;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.tuning.min_replan_count = 1'000'000;  // Then only a failure starts an epoch.
    scenario_.tuning.min_disk_excess_bytes = 0;
    scenario_.failure_domain_count = domain_count_;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    SetDiskLimits(1e9);
    AdvanceTime(2s);
  }

  void SetDiskLimits(double byte_count) {
    disk_limit_bytes_ = byte_count;
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetDisk(machine).GetConditions().limit_bytes = static_cast<uint64_t>(byte_count);
      cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
    }
    AdvanceTime(2s);
  }

  pb::ClusterStatus WaitForStatus() {
    MeasureTimeUntil([&] { return GetStatus(0).IsOk(); });
    return GetStatus(0).GetValue();
  }

  void SetCapacityUsed(double share) {
    AdvanceTime(5s);
    SetDiskLimits(disk_limit_bytes_ * WaitForStatus().disk_capacity_used() / share);
    EXPECT_NEAR(WaitForStatus().disk_capacity_used(), share, 0.01 * share);
  }

  static pb::WriteRequest CreateItemWrite(uint64_t first_id, uint64_t count, float offset = 0) {
    pb::WriteRequest request;
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      AppendValue(*request.mutable_item_ids(), id);
      AppendValue(*request.mutable_item_vectors(), id + offset);
    }
    return request;
  }

  void LoadRows(uint64_t user_count, uint64_t item_count) {
    pb::WriteRequest request = CreateItemWrite(kFirstItemId, item_count);
    for (uint64_t id = 0; id < user_count; ++id) {
      AppendValue(*request.mutable_user_ids(), id);
      AppendValue(*request.mutable_user_vectors(), -1.0F - id);
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    ASSERT_TRUE(TakeSnapshot(0).IsOk());
    SetCapacityUsed(0.97);
    loaded_epoch_ = WaitForStatus().epoch();
  }

  void ExpireLayer() {
    pb::WriteRequest request;
    for (uint64_t count = 0; count < kLayerSize; ++count)
      AppendValue(*request.mutable_expired_item_ids(), first_live_id_++);
    EXPECT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
  }

  // By default, it does not wait for the publication.
  Result<pb::SnapshotRecord> TakeCutoff(std::chrono::milliseconds timeout = 50ms) {
    pb::SnapshotRequest request;
    request.set_timeout_ms(timeout.count());
    first_ids_by_snapshot_.push_back(first_live_id_);
    return RunCall(cluster_->CallNode<pb::SnapshotRecord>(
        0, [request](Node& node) { return node.TakeSnapshot(request, {}); }, timeout + 1min));
  }

  uint64_t GetLastCutoff() const { return first_ids_by_snapshot_.size() - 1; }

  bool WaitUntil(const std::function<bool(const pb::ClusterStatus&)>& is_expected) {
    for (int attempt = 0; attempt < 300; ++attempt, AdvanceTime(1s)) {
      if (is_expected(WaitForStatus())) return true;
    }
    ADD_FAILURE() << testing::PrintToString(WaitForStatus().problems());
    return false;
  }

  bool WaitForLastCutoff() {
    return WaitUntil([&](const auto& status) { return status.snapshot().snapshot() == GetLastCutoff(); });
  }

  void SetRoundDelay(Duration delay) {
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetConditions(machine).min_busy_job_duration = delay;
  }

  std::string PinFirstSnapshot() {
    return DescribeResult(RunCall(cluster_->CallNode<bool>(0, [](Node& node) -> Task<bool> {
      pb::PinRequest request;
      request.set_snapshot(1);
      co_await node.PinSnapshot(request);
      co_return true;
    })));
  }

  double SumUsedDiskBytes() {
    double byte_count = 0;
    for (const size_t machine : cluster_->GetMachines())
      byte_count += cluster_->GetDisk(machine).GetDiskUsage().used_bytes;
    return byte_count;
  }

  uint64_t CountRefusedFiles() {
    uint64_t count = 0;
    for (const size_t machine : cluster_->GetMachines())
      count += cluster_->GetDisk(machine).GetRefusedFileCount();
    return count;
  }

  // After a restart of all nodes, both readable snapshots come from the segments alone.
  void ExpectStoredListsExact() {
    for (const size_t machine : cluster_->GetMachines()) cluster_->KillProcess(machine);
    for (const size_t machine : cluster_->GetMachines()) cluster_->StartProcess(machine);
    for (const uint64_t snapshot : {GetLastCutoff() - 1, GetLastCutoff()}) {
      LookupRequest request{.mode = LookupRequest::Mode::kExactSnapshot,
                            .snapshot = snapshot,
                            .user_ids = std::vector<uint64_t>(kUserCount)};
      std::iota(request.user_ids.begin(), request.user_ids.end(), 0);
      const auto look_up_users = [&] {
        return RunCall(
            cluster_->CallWithCallback<LookupReply>(0, [request](Node& node, Callback<LookupReply> callback) {
              node.StartLookup(request, std::move(callback));
            }));
      };
      ASSERT_LT(MeasureTimeUntil([&] { return look_up_users().IsOk(); }), 2min);
      const std::string expected_ids =
          CreateItemWrite(first_ids_by_snapshot_[snapshot], kNeighborCount).item_ids();
      EXPECT_EQ(std::ranges::count(look_up_users().GetValue().entries, expected_ids, &LookupEntry::ids),
                kUserCount);
    }
  }

  void ExpectSpaceReclaimedWithoutFailure() {
    EXPECT_TRUE(WaitUntil([&](const auto& status) {
      TakeCutoff();
      AdvanceTime(10s);  // The IDs of each snapshot's changed users are kept for 11 minutes.
      return status.disk_capacity_used() < 0.999;
    }));
    EXPECT_TRUE(WaitForLastCutoff());
    EXPECT_EQ(WaitForStatus().epoch(), loaded_epoch_);
  }

  uint32_t node_count_ = GetParam();
  size_t domain_count_ = GetParam();
  double disk_limit_bytes_ = 0;
  uint64_t loaded_epoch_ = 0;
  uint64_t first_live_id_ = kFirstItemId;
  std::vector<uint64_t> first_ids_by_snapshot_ = {0, kFirstItemId};
};

TEST_P(SmallDisksTest, PublishesPendingCutoffsThatEachReplaceAllLists) {
  LoadRows(kUserCount, 2000);
  auto old_probe_counts = GetProbeCounts();
  SetRoundDelay(200ms);
  for (int count = 0; count < 16; ++count) {
    ExpireLayer();
    TakeCutoff();
  }
  ASSERT_LT(WaitForStatus().snapshot().snapshot() + 8, GetLastCutoff());
  SetRoundDelay(0s);
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
  EXPECT_GT(GetProbeCounts()["searches_limited_by_delta_quota"],
            old_probe_counts["searches_limited_by_delta_quota"]);
}

// Every new item enters every list.
TEST_P(SmallDisksTest, ReachesBothListBudgetsAndPublishesEverySnapshot) {
  LoadRows(kUserCount, 2000);
  auto old_probe_counts = GetProbeCounts();
  SetRoundDelay(200ms);
  // Seven entries fit into the delta quota, so the lists grow until they reach the entry budget.
  for (const uint64_t count : {uint64_t{2}, uint64_t{7}, uint64_t{7}, uint64_t{7}, kLayerSize}) {
    first_live_id_ -= count;
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, CreateItemWrite(first_live_id_, count)))), "OK");
    TakeCutoff();
  }
  SetRoundDelay(0s);
  ASSERT_TRUE(WaitForLastCutoff());
  for (const char* probe : {"smallest_list_budgets_granted", "entry_budget_reached", "delta_quota_reached"})
    EXPECT_GT(GetProbeCounts()[probe], old_probe_counts[probe]) << probe;
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
}

// Without a schedule, a round starts a second after each write.
TEST_P(SmallDisksTest, AcceptsWritesAndPublishesAlthoughRoundsWithoutSnapshotsFillTheDisks) {
  LoadRows(kUserCount, 2000);
  SetCapacityUsed(0.5);
  // Only low disk space causes compactions here. The loop ends after two for each shard.
  const uint64_t end_count = GetProbeCounts()["shard_compacted"] + 2 * scenario_.config.shard_count;
  for (; GetProbeCounts()["shard_compacted"] < end_count; AdvanceTime(3s)) {
    ASSERT_GT(first_live_id_, kLayerSize);
    first_live_id_ -= kLayerSize;
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, CreateItemWrite(first_live_id_, kLayerSize)))), "OK");
  }
  for (int count = 0; count < 3; ++count) {
    ExpireLayer();
    TakeCutoff();
  }
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
}

// Each write replaces all lists, and its further items stay outside them.
TEST_P(SmallDisksTest, PublishesAfterRoundsWithoutSnapshotsHaveFilledTheCluster) {
  constexpr uint64_t kFarItemCount = 1000;
  LoadRows(kUserCount, 2000);
  SetCapacityUsed(0.5);
  std::string result = "OK";
  for (uint64_t far_id = 1'000'000; result == "OK" && first_live_id_ > kLayerSize; AdvanceTime(3s)) {
    pb::WriteRequest request = CreateItemWrite(first_live_id_ - kLayerSize, kLayerSize);
    const pb::WriteRequest far_items = CreateItemWrite(far_id += kFarItemCount, kFarItemCount);
    request.mutable_item_ids()->append(far_items.item_ids());
    request.mutable_item_vectors()->append(far_items.item_vectors());
    result = DescribeResult(RunCall(SendWrite(0, request)));
    if (result == "OK") first_live_id_ -= kLayerSize;
  }
  EXPECT_THAT(result, HasSubstr("BUSY not enough disk space"));
  for (int count = 0; count < 3; ++count) {
    ExpireLayer();
    TakeCutoff();
  }
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
}

TEST_P(SmallDisksTest, FreesTheSpaceOfItemsThatWereReplacedWithoutSnapshots) {
  LoadRows(1, 20'000);
  SetCapacityUsed(0.85);
  std::string result = "OK";
  for (int count = 1; result == "OK" && count < 200; ++count, AdvanceTime(3s))
    result = DescribeResult(RunCall(SendWrite(0, CreateItemWrite(kFirstItemId, 1000, count))));
  EXPECT_THAT(result, HasSubstr("BUSY not enough disk space"));
  ExpectSpaceReclaimedWithoutFailure();
}

TEST_P(SmallDisksTest, LogOfRemovalsLeavesRoomForTheirRounds) {
  LoadRows(1, 20'000);
  SetRoundDelay(200ms);
  TakeCutoff();
  pb::WriteRequest request;
  request.set_expired_item_ids(CreateItemWrite(kFirstItemId, 1000).item_ids());
  for (int count = 0; count < 200; ++count) {
    ASSERT_THAT(DescribeResult(RunCall(SendWrite(0, request))),
                testing::AnyOf("OK", HasSubstr("BUSY the backlog")));
  }
  SetRoundDelay(0s);
  ExpectSpaceReclaimedWithoutFailure();
}

TEST_P(SmallDisksTest, EndsAnExportBeforeSnapshotsStop) {
  LoadRows(kUserCount, 2000);
  for (int count = 0; count < 24; ++count) {
    const std::string result = PinFirstSnapshot();
    if (count < 2) ASSERT_EQ(result, "OK");
    ExpireLayer();
    TakeCutoff();
    ASSERT_TRUE(WaitForLastCutoff());
  }
  EXPECT_THAT(PinFirstSnapshot(),
              HasSubstr("GONE snapshot 1 is no longer retained, because later snapshots needed"));
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
}

TEST_P(SmallDisksTest, PublishesPendingCutoffsWhileNodesRestart) {
  LoadRows(kUserCount, 2000);
  SetRoundDelay(200ms);
  for (int count = 0; count < 24; ++count) {
    ExpireLayer();
    TakeCutoff();
  }
  SetRoundDelay(20ms);
  for (int count = 0; count < 8; ++count) {
    const size_t machine = cluster_->DrawMachine();
    cluster_->KillProcess(machine);
    cluster_->StartProcess(machine);
    AdvanceTime(scheduler_.GetRandom().DrawDuration(500ms, 3s));
  }
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectStoredListsExact();
}

TEST_P(SmallDisksTest, ClusterAboveItsCapacityNamesARemedyThatWorks) {
  LoadRows(kUserCount, 2000);
  SetDiskLimits(1.2 * cluster_->GetDisk(0).GetDiskUsage().used_bytes);
  ExpireLayer();
  TakeCutoff();
  ASSERT_TRUE(WaitUntil([](const auto& status) {
    return testing::Matches(Contains(HasSubstr("pending snapshots are published. Add nodes")))(
        status.problems());
  }));
  for (int count = 0; count < GetParam(); ++count) cluster_->AddMachine();
  SetDiskLimits(disk_limit_bytes_);
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectStoredListsExact();
}

// A pass would delay the rounds and revoke the pin, and could not make room for the largest round.
TEST_P(SmallDisksTest, ClusterAboveItsCapacityRunsNoPassForLittleGarbage) {
  LoadRows(4 * kUserCount,
           8000);  // With fewer rows, the padding of each round's files would be much garbage.
  for (int count = 0; count < 6; ++count) {
    if (count == 3) {
      SetDiskLimits(1.45 * SumUsedDiskBytes() / GetParam());
      // At 2.5, twelve nodes have so little free space that the garbage of three snapshots does need a pass.
      ASSERT_GE(WaitForStatus().disk_capacity_used(), GetParam() < 12 ? 2.5 : 2);
    }
    ASSERT_EQ(PinFirstSnapshot(), "OK");
    pb::WriteRequest request;
    AppendValue(*request.mutable_expired_item_ids(), first_live_id_++);
    ASSERT_TRUE(RunCall(SendWrite(0, request)).IsOk());
    TakeCutoff();
    ASSERT_TRUE(WaitForLastCutoff());
  }
  ExpectStoredListsExact();
}

TEST_P(SmallDisksTest, PendingSnapshotWithoutDiskSpaceIsReportedBeforeARoundFails) {
  LoadRows(kUserCount, 2000);
  ExpireLayer();
  TakeCutoff();
  ASSERT_TRUE(WaitForLastCutoff());
  AdvanceTime(5s);
  SetDiskLimits(1.3 * SumUsedDiskBytes() / GetParam());
  SetRoundDelay(500ms);
  ExpireLayer();
  TakeCutoff();
  AdvanceTime(200ms);
  const pb::ClusterStatus status = WaitForStatus();
  ASSERT_EQ(status.epoch(), loaded_epoch_);
  ASSERT_LT(status.snapshot().snapshot(), GetLastCutoff());
  EXPECT_THAT(status.problems(), Contains(HasSubstr("snapshots may stop for lack of disk space")));
  EXPECT_THAT(
      status.problems(),
      testing::Not(Contains(testing::AnyOf(HasSubstr("Request snapshots"), HasSubstr("Remove items")))));
  SetRoundDelay(0s);
  SetDiskLimits(3 * disk_limit_bytes_);
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectStoredListsExact();
}

using SmallDisksChangesTest = SmallDisksTest;

// Each snapshot changes every list. Without a delay, the records of all would exceed the disks.
TEST_P(SmallDisksChangesTest, ChangeRecordsLeaveRoomForTheLargestRounds) {
  LoadRows(kUserCount, 4000);
  for (const Duration end_time = scheduler_.GetTime() + 3min; scheduler_.GetTime() < end_time;) {
    pb::WriteRequest request;
    AppendValue(*request.mutable_expired_item_ids(), first_live_id_++);
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    // The records may delay a snapshot by as long as they are kept.
    ASSERT_EQ(DescribeResult(TakeCutoff(/*timeout=*/11min)), "OK");
  }
  for (int count = 0; count < 8; ++count) {
    ExpireLayer();
    TakeCutoff();
  }
  EXPECT_THAT(WaitForStatus().waiting_for(), HasSubstr("KNN.CHANGES"));
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectSpaceReclaimedWithoutFailure();
  ExpectStoredListsExact();
}

// The tests give machine 3 a disk that is much smaller than the others.
class UndersizedDiskTest : public SmallDisksTest {
 protected:
  void SetSmallDiskLimit(double byte_count) {
    cluster_->GetDisk(3).GetConditions().limit_bytes = static_cast<uint64_t>(byte_count);
    AdvanceTime(20s);
  }
};

TEST_P(UndersizedDiskTest, IsQuarantinedOnceAWriteDoesNotFit) {
  LoadRows(kUserCount, 20'000);
  SetDiskLimits(1e9);
  SetSmallDiskLimit(1e8);
  SetSmallDiskLimit(1e8 * WaitForStatus().disk_capacity_used() / 0.99);
  ASSERT_EQ(GetNodeState(0, 3), "live");
  const auto insert_items = [&] {
    return DescribeResult(RunCall(SendWrite(0, CreateItemWrite(1'000'000, 10'000))));
  };
  ASSERT_THAT(insert_items(), HasSubstr("not enough disk space"));
  AdvanceTime(10s);
  ASSERT_EQ(insert_items(), "OK");
  AdvanceTime(2min);
  EXPECT_EQ(GetNodeState(0, 3), "quarantined");
}

TEST_P(UndersizedDiskTest, DrainThatWouldNeedItIsRefused) {
  LoadRows(kUserCount, 20'000);
  SetDiskLimits(1e9);
  SetSmallDiskLimit(cluster_->GetDisk(3).GetDiskUsage().used_bytes + 1000);
  ASSERT_EQ(GetNodeState(0, 3), "quarantined");
  const auto request_drain = [&] {
    return DescribeResult(RunCall(cluster_->CallNode<bool>(0, [](Node& node) -> Task<bool> {
      pb::AdminRequest request;
      request.set_drain_node("node-0");
      co_await node.RunAdminAction(request);
      co_return true;
    })));
  };
  ASSERT_THAT(request_drain(), HasSubstr("would leave not enough disk space"));
  cluster_->KillProcess(3);
  AdvanceTime(10s);
  ASSERT_THAT(request_drain(), HasSubstr("would leave not enough disk space"));
  cluster_->StartProcess(3);
  SetSmallDiskLimit(1e9);
  cluster_->KillProcess(3);
  AdvanceTime(10s);
  EXPECT_EQ(request_drain(), "OK");
}

class SmallDisksDomainsTest : public SmallDisksTest {
 protected:
  // Each machine i from `first_machine` to `last_machine` restarts in the domain i % `domain_count`.
  void SetDomains(size_t first_machine, size_t last_machine, size_t domain_count) {
    scenario_.failure_domain_count = domain_count;
    for (size_t machine = first_machine; machine <= last_machine; ++machine) {
      cluster_->KillProcess(machine);
      cluster_->StartProcess(machine);
    }
    AdvanceTime(30s);
  }

  size_t CountDomains() {
    std::set<std::string> domains;
    for (const pb::ClusterStatus status = WaitForStatus(); const pb::NodeStatus& node : status.nodes())
      domains.insert(node.failure_domain());
    return domains.size();
  }

  void ReplaceAllListsWithoutFailure() {
    const uint64_t epoch = WaitForStatus().epoch();
    for (int count = 0; count < 12; ++count) {
      ExpireLayer();
      TakeCutoff();
    }
    ASSERT_TRUE(WaitForLastCutoff());
    EXPECT_EQ(WaitForStatus().epoch(), epoch);
  }

  std::string InsertItem() { return DescribeResult(RunCall(SendWrite(0, CreateItemWrite(1'000'000, 1)))); }
};

TEST_P(SmallDisksDomainsTest, NewDomainsTakeEffectOnceTheyHaveRoom) {
  SetDomains(0, 8, 1);
  LoadRows(kUserCount, 60'000);
  SetCapacityUsed(0.9);
  SetDomains(1, 2, 3);
  EXPECT_THAT(WaitForStatus().problems(), Contains(HasSubstr("is not in effect yet")));
  EXPECT_EQ(InsertItem(), "OK");
  ReplaceAllListsWithoutFailure();
  SetDomains(3, 8, 3);
  EXPECT_EQ(CountDomains(), 3);
  EXPECT_TRUE(WaitUntil([](const auto& status) { return status.under_replicated_segment_count() == 0; }));
  cluster_->GetSegmentAudit().CheckFullReplication(scheduler_.GetTime());
  ExpectStoredListsExact();
}

TEST_P(SmallDisksDomainsTest, WritesAndSnapshotsContinueWithoutOneOfThreeDomains) {
  SetDomains(0, 8, 3);
  LoadRows(kUserCount, 20'000);
  for (const size_t machine : {2, 5, 8}) cluster_->KillProcess(machine);
  AdvanceTime(15s);
  EXPECT_EQ(InsertItem(), "OK");
  AdvanceTime(1min);  // The repair has then restored all copies.
  EXPECT_EQ(InsertItem(), "OK");
  ReplaceAllListsWithoutFailure();
  ExpectStoredListsExact();
}

TEST_P(SmallDisksDomainsTest, NodeWhoseDiskWouldFillTheClusterIsQuarantined) {
  SetDomains(0, 8, 3);
  LoadRows(kUserCount, 20'000);
  SetCapacityUsed(0.9);
  for (const size_t machine : {1, 4}) {
    simulation::Disk& disk = cluster_->GetDisk(machine);
    disk.GetConditions().limit_bytes = disk.GetDiskUsage().used_bytes + 1000;
  }
  AdvanceTime(20s);
  const uint64_t quarantine_count = GetProbeCounts()["node_quarantined"];
  for (int count = 0; count < 10; ++count, AdvanceTime(10s)) ASSERT_EQ(InsertItem(), "OK");
  EXPECT_EQ(GetProbeCounts()["node_quarantined"], quarantine_count);
  EXPECT_THAT(WaitForStatus().problems(), Contains(HasSubstr("of disk space would make the cluster full")));
  SetDiskLimits(disk_limit_bytes_);
  EXPECT_TRUE(WaitUntil([](const auto& status) {
    return std::ranges::count(status.nodes(), "live", &pb::NodeStatus::state) == GetParam();
  }));
}

TEST_P(SmallDisksDomainsTest, MemberThatRestartsWithTooLittleMemoryGetsNoShare) {
  LoadRows(kUserCount, 20'000);
  const auto restart_node = [&](uint64_t memory_limit_bytes) {
    cluster_->KillProcess(1);
    cluster_->GetConditions(1).memory_limit_bytes = memory_limit_bytes;
    cluster_->StartProcess(1);
    AdvanceTime(1min);
  };
  restart_node(49'500'000);  // This leaves 0.2 MB for rows.
  EXPECT_THAT(WaitForStatus().problems(), Contains(HasSubstr("node-1 is quarantined, because its share")));
  EXPECT_EQ(InsertItem(), "OK");
  restart_node(500'000'000);
  EXPECT_EQ(GetNodeState(0, 1), "live");
}

TEST_P(SmallDisksDomainsTest, QuarantineOfSmallDisksLeavesACopyOfEverySegment) {
  scenario_.tuning.min_disk_excess_bytes = 1 << 30;  // No copy then moves before the quarantine.
  SetDomains(0, 8, 3);
  LoadRows(kUserCount, 20'000);
  const auto& files = cluster_->GetDisk(1).GetImage();
  const std::string name =
      std::ranges::max_element(files, {}, [](const auto& file) { return file.second->size(); })->first;
  for (const size_t machine : cluster_->GetMachines()) {
    simulation::Disk& disk = cluster_->GetDisk(machine);
    if (disk.GetImage().contains(name))
      disk.GetConditions().limit_bytes = 2 * disk.GetDiskUsage().used_bytes;
    else
      disk.GetConditions().limit_bytes *= 10;
    cluster_->GetConditions(machine).memory_limit_bytes = 50'500'000;  // The rows then need scratch space.
  }
  for (int count = 0; count < 30; ++count, AdvanceTime(1s))
    ASSERT_EQ(WaitForStatus().unavailable_segment_count(), 0);
  ExpireLayer();
  TakeCutoff();
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectStoredListsExact();
}

TEST_P(SmallDisksDomainsTest, LastMemberOfAFullRestartGetsNoShareWithTooLittleMemory) {
  LoadRows(kUserCount, 20'000);
  for (const size_t machine : cluster_->GetMachines()) cluster_->KillProcess(machine);
  AdvanceTime(10s);
  cluster_->GetConditions(8).memory_limit_bytes = 49'500'000;
  const uint64_t term_count = GetProbeCounts()["coordinator_failover"];
  for (size_t machine = 0; machine < 8; ++machine) cluster_->StartProcess(machine);
  MeasureTimeUntil([&] { return GetProbeCounts()["coordinator_failover"] > term_count; });
  AdvanceTime(1s);
  cluster_->StartProcess(8);
  AdvanceTime(20s);
  EXPECT_EQ(GetNodeState(0, 8), "quarantined");
}

// The parameter is only the seed.
class SmallDisksRandomTest : public SmallDisksTest {
 protected:
  SmallDisksRandomTest() {
    node_count_ = random_.DrawInteger(4, 12);
    domain_count_ = random_.DrawOneOf({1, 2, 3, 3, 4, 100});
    if (random_.DrawBool()) erase_timeout_ = 60s;
  }

  ~SmallDisksRandomTest() override { spdlog::set_default_logger(previous_logger_); }

  void CaptureLog() {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log_)));
  }

  // Returns machines whose loss the cluster must tolerate. They never include the first one.
  std::vector<size_t> ChooseLostMachines() {
    const size_t domain = random_.DrawInteger(1, 2);
    std::vector<size_t> machines = {domain};
    for (size_t machine = domain + domain_count_; domain_count_ >= 3 && machine < node_count_;
         machine += domain_count_)
      machines.push_back(machine);
    return machines;
  }

  // A token makes the retries after a fault safe.
  std::string SendWithRetries(pb::WriteRequest request, std::string_view final_error = "OK") {
    request.set_token(std::to_string(++last_id_));
    std::string result;
    MeasureTimeUntil([&] {
      result = DescribeResult(RunCall(SendWrite(0, request)));
      return result == "OK" || result.starts_with(final_error);
    });
    return result;
  }

  const std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  std::ostringstream log_;
  simulation::Random& random_ = scheduler_.GetRandom();
};

TEST_P(SmallDisksRandomTest, NoAdmittedHistoryStopsSnapshots) {
  const uint64_t item_count = random_.DrawOneOf({4000, 30'000});
  LoadRows(kUserCount + 50, item_count);
  SetCapacityUsed(random_.DrawOneOf({0.6, 0.9, 0.99}));
  CaptureLog();
  const uint64_t loss_step = random_.DrawInteger(0, 60);
  const uint64_t return_step = loss_step + random_.DrawInteger(1, 30);
  const std::vector<size_t> lost_machines = ChooseLostMachines();
  for (uint64_t step = 0; step < 50; ++step) {
    for (const size_t machine : lost_machines) {
      if (step == loss_step) cluster_->KillProcess(machine);
      if (step == return_step) cluster_->StartProcess(machine);
    }
    // A cutoff that a failover loses would shift the expected snapshots.
    if (step == loss_step) AdvanceTime(10s);
    pb::WriteRequest request;
    switch (random_.DrawInteger(0, 7)) {
      case 0:
        request = CreateItemWrite(1'000'000 + step * item_count, item_count / 8);
        ASSERT_THAT(SendWithRetries(request, "BUSY not enough disk"),
                    testing::AnyOf("OK", HasSubstr("not enough disk")));
        break;
      case 1:
        AppendValue(*request.mutable_deleted_user_ids(), kUserCount + step);
        ASSERT_EQ(SendWithRetries(request), "OK");
        break;
      case 2:
        PinFirstSnapshot();
        break;
      case 3:
        AdvanceTime(random_.DrawDuration(1s, 20s));
        break;
      default:
        request.set_expired_item_ids(CreateItemWrite(first_live_id_, kLayerSize).item_ids());
        first_live_id_ += kLayerSize;
        ASSERT_EQ(SendWithRetries(request), "OK");
        TakeCutoff();
    }
  }
  ASSERT_TRUE(WaitForLastCutoff());
  ExpectStoredListsExact();
  EXPECT_THAT(log_.str(), HasSubstr("live nodes"));
  std::istringstream lines(log_.str());
  for (std::string line; std::getline(lines, line);) {
    // The nodes report their usage with a delay, so a compaction may need a retry. No round may fail.
    if (line.find("synced the data") == std::string::npos || line.find("cannot reclaim") != std::string::npos)
      continue;
    ASSERT_THAT(line, testing::Not(HasSubstr("exceeds the disk's limit")))
        << node_count_ << " nodes in " << domain_count_ << " domains";
  }
}

// With seed 36, obsolete rows have taken the room for the failure domain that is lost.
INSTANTIATE_TEST_SUITE_P(Seeds, SmallDisksRandomTest, testing::Values(0, 1, 2, 9, 36));
// tests/known_issues/test_repeated_round.py runs this seed as an expected failure.
INSTANTIATE_TEST_SUITE_P(DISABLED_KnownIssue, SmallDisksRandomTest, testing::Values(93));

class SmallDisksErasureTest : public SmallDisksTest {
 protected:
  SmallDisksErasureTest() { erase_timeout_ = 60s; }
};

TEST_P(SmallDisksErasureTest, ErasesAUserAndFreesTheSpace) {
  constexpr float kErasedVector = -1234.567F;
  pb::WriteRequest insertion;
  AppendValue(*insertion.mutable_user_ids(), uint64_t{1});
  AppendValue(*insertion.mutable_user_vectors(), kErasedVector);
  ASSERT_TRUE(RunCall(SendWrite(0, insertion)).IsOk());
  LoadRows(1, 40'000);
  ASSERT_THAT(cluster_->FindBytes(insertion.user_vectors()), testing::Not(IsEmpty()));
  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(insertion.user_ids());
  ASSERT_TRUE(RunCall(SendWrite(0, deletion)).IsOk());
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(TakeSnapshot(0).IsOk());
  AdvanceTime(erase_timeout_);
  EXPECT_THAT(cluster_->FindBytes(insertion.user_vectors()), IsEmpty());
  EXPECT_THAT(WaitForStatus().problems(), IsEmpty());
  EXPECT_EQ(CountRefusedFiles(), 0);
}

// The parameter is both the seed and the node count.
INSTANTIATE_TEST_SUITE_P(NodeCounts, SmallDisksTest, testing::Values(3, 5, 12));
INSTANTIATE_TEST_SUITE_P(NodeCounts, SmallDisksChangesTest, testing::Values(3));
INSTANTIATE_TEST_SUITE_P(NodeCounts, UndersizedDiskTest, testing::Values(4));
INSTANTIATE_TEST_SUITE_P(NodeCounts, SmallDisksDomainsTest, testing::Values(9));
INSTANTIATE_TEST_SUITE_P(NodeCounts, SmallDisksErasureTest, testing::Values(3, 5, 12));

}  // namespace
}  // namespace snapknn::node::small_disks_test
