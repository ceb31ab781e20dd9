// Checks that an export completes through rewrites of its segments, timeouts of its client and outages.
#include "base/hash.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"
#include "simulation/client.h"

namespace snapknn::node::export_recovery_test {
namespace {

using testing::AnyOf;
using testing::StartsWith;

class ExportRecoveryTest : public ClusterFixture {
 protected:
  void RestartNodes() {
    KillAllNodes();
    StartAllNodes();
    MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); });
    ASSERT_LT(MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); }), 2min);
  }

  void WriteItemsToFirstShard(size_t item_count) {
    const ShardMap shard_map = simulation::CreateShardMap(GetStatus(0).GetValue());
    pb::WriteRequest write;
    while (write.item_ids().size() < item_count * sizeof(uint64_t)) {
      if (shard_map.GetShard(++last_id_) != 0) continue;
      AppendValue(*write.mutable_item_ids(), last_id_);
      AppendValue(*write.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, write))), "OK");
  }

  void TakeExportedSnapshot() { snapshot_ = TakeSnapshot(0).GetValue().snapshot(); }

  Task<simulation::Reply<pb::ExportReply>> StartExport(size_t machine, Duration timeout, uint32_t shard = 0) {
    pb::ExportRequest request;
    request.set_snapshot(snapshot_);
    request.set_shard(shard);
    request.set_with_items(true);
    return cluster_->CallNode<pb::ExportReply>(
        machine, [request](Node& node) { return node.ExportShard(request); }, timeout);
  }

  std::string RenewLease(size_t machine) {
    pb::PinRequest request;
    request.set_snapshot(snapshot_);
    request.set_lease("lease");
    return DescribeResult(RunCall(cluster_->CallNode<bool>(machine, [request](Node& node) -> Task<bool> {
      co_await node.PinSnapshot(request);
      co_return true;
    })));
  }

  // Only a lease keeps the exported snapshot afterwards.
  void PublishTwoSnapshots(size_t machine) {
    for (int count = 0; count < 2; ++count) ASSERT_LT(MeasureVisibilitySeconds(machine), 120);
    AdvanceTime(200ms);
  }

  size_t FindCoordinator() {
    const std::string name = GetStatus(0).GetValue().coordinator();
    size_t machine = 0;
    while (simulation::GetNodeName(machine) != name) ++machine;
    return machine;
  }

  // Deletes a user, and checks its erasure while the coordinator crashes every 10 s. Each term is then
  // shorter than the extension of an inherited pin, and than the collection interval of 15 s.
  void CheckErasureDuringCrashes(bool abandons_lease, bool publishes_snapshots) {
    scenario_.config.erase_timeout = 120s;
    RestartNodes();
    pb::WriteRequest insertion;
    AppendValue(*insertion.mutable_user_ids(), uint64_t{1'000'000});
    AppendValue(*insertion.mutable_user_vectors(), -1234.567F);
    pb::WriteRequest deletion;
    deletion.set_deleted_user_ids(insertion.user_ids());
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, insertion))), "OK");
    TakeExportedSnapshot();
    if (abandons_lease) {
      ASSERT_EQ(RenewLease(0), "OK");
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, deletion))), "OK");
    PublishTwoSnapshots(0);
    // An inherited lease lasts up to 50 s, not counting the elections.
    const Duration deadline =
        scheduler_.GetTime() + (abandons_lease ? 100s : 0s) + scenario_.config.erase_timeout;
    while (!cluster_->FindBytes(insertion.user_vectors()).empty()) {
      ASSERT_LT(scheduler_.GetTime(), deadline);
      const size_t coordinator = FindCoordinator();
      cluster_->KillProcess(coordinator);
      cluster_->StartProcess(coordinator);
      AdvanceTime(10s);
      if (publishes_snapshots) PublishTwoSnapshots(0);
    }
  }

  uint64_t snapshot_ = 0;
};

TEST_P(ExportRecoveryTest, CallSucceedsWhileDeltaRunsReplaceItsSegments) {
  scenario_.tuning.delta_bytes = 1;  // Each item then gets a segment of its own.
  scenario_.tuning.max_unpacked_segment_count = 8 * 4;
  RestartNodes();
  WriteItemsToFirstShard(400);
  TakeExportedSnapshot();
  const pb::ExportReply expected = RunCall(StartExport(0, 1min)).GetValue();
  AdvanceTime(5s);  // The node then no longer caches the shard.

  // The export is paused after its first reads, as a large one is delayed by its size.
  const size_t exporter = (FindCoordinator() + 1) % kNodeCount;
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).storage_job_delay = 50ms;
  std::optional<Result<pb::ExportReply>> reply;
  SpawnTask(cluster_->GetClient(),
            [&]() -> Task<> { reply = (co_await StartExport(exporter, 5min)).result; });
  cluster_->GetClient().ResumeProcess();
  AdvanceTime(80ms + GetParam() * 70ms);
  ASSERT_FALSE(reply);
  cluster_->SetPaused(exporter, true);
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).storage_job_delay = 0s;
  const uint64_t run_count = GetProbeCounts()["delta_run_written"];
  for (int count = 0; count < 4; ++count, AdvanceTime(2s)) PublishTwoSnapshots((exporter + 1) % kNodeCount);
  ASSERT_GT(GetProbeCounts()["delta_run_written"], run_count);
  cluster_->SetPaused(exporter, false);
  while (!reply) AdvanceTime(1s);
  ASSERT_EQ(DescribeResult(*reply), "OK");
  EXPECT_THAT(CopyArray<uint64_t>(reply->GetValue().item_ids()),
              testing::UnorderedElementsAreArray(CopyArray<uint64_t>(expected.item_ids())));
}

TEST_P(ExportRecoveryTest, ErasurePacksTheDeltasOfPinnedSnapshots) {
  scenario_.config.erase_timeout = 120s;
  if (GetParam() > 0) scenario_.tuning.delta_bytes = 4000;  // A shard's deltas then take several segments.
  RestartNodes();
  const auto export_shard = [&](uint64_t snapshot) {
    pb::ExportRequest request;
    request.set_snapshot(snapshot);
    request.set_with_items(true);
    request.set_with_users(true);
    request.set_with_lists(true);
    const pb::ExportReply reply = RunCall(cluster_->CallNode<pb::ExportReply>(0, [request](Node& node) {
                                    return node.ExportShard(request);
                                  })).GetValue();
    // The order of the rows depends on the segments.
    std::map<std::string, std::string> rows;
    for (size_t row = 0; row < reply.item_ids().size() / sizeof(uint64_t); ++row)
      rows["item" + reply.item_ids().substr(8 * row, 8)] = reply.item_vectors().substr(4 * row, 4);
    for (size_t row = 0; row < reply.user_ids().size() / sizeof(uint64_t); ++row)
      rows["user" + reply.user_ids().substr(8 * row, 8)] = reply.neighbor_ids().substr(16 * row, 16);
    return rows;
  };
  const auto count_files = [&] {
    size_t file_count = 0;
    for (const size_t machine : cluster_->GetMachines())
      file_count += cluster_->GetDisk(machine).GetImage().size();
    return file_count;
  };
  pb::WriteRequest insertion;
  AppendValue(*insertion.mutable_user_ids(), uint64_t{1'000'000});
  AppendValue(*insertion.mutable_user_vectors(), -1234.567F);
  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(insertion.user_ids());

  std::map<uint64_t, std::map<std::string, std::string>> rows_by_snapshot;
  for (int count = 0; count < 24; ++count) {
    pb::WriteRequest write;
    for (uint64_t id = count; id < 1600; ++id) {
      AppendValue(*write.mutable_item_ids(), id);
      AppendValue(*write.mutable_item_vectors(), static_cast<float>(id + count));
      if (count > 0) continue;
      AppendValue(*write.mutable_user_ids(), id);
      AppendValue(*write.mutable_user_vectors(), static_cast<float>(id));
    }
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, write))), "OK");
    if (count == 20) {  // No snapshot contains this user, so no export delays its erasure.
      ASSERT_TRUE(RunCall(SendWrite(0, insertion)).IsOk());
      AdvanceTime(2s);
      ASSERT_TRUE(RunCall(SendWrite(0, deletion)).IsOk());
    }
    TakeExportedSnapshot();
    rows_by_snapshot[snapshot_] = export_shard(snapshot_);
  }
  const size_t initial_file_count = count_files();
  ASSERT_THAT(cluster_->FindBytes(insertion.user_vectors()), testing::Not(testing::IsEmpty()));
  AdvanceTime(scenario_.config.erase_timeout);
  EXPECT_THAT(cluster_->FindBytes(insertion.user_vectors()), testing::IsEmpty());
  EXPECT_LT(count_files(), initial_file_count + 3 * 8 * GetStatus(0).GetValue().shard_count());
  RestartNodes();
  for (const auto& [snapshot, rows] : rows_by_snapshot) ASSERT_EQ(export_shard(snapshot), rows) << snapshot;
  TakeExportedSnapshot();
  EXPECT_EQ(export_shard(snapshot_), rows_by_snapshot.rbegin()->second);
}

TEST_P(ExportRecoveryTest, RetryTakesOverTheLoadOfACallThatTimedOut) {
  WriteItemsToFirstShard(1);
  TakeExportedSnapshot();
  cluster_->GetConditions(0).background_job_delay = 2s;
  ASSERT_FALSE(RunCall(StartExport(0, 5s)).IsOk());
  EXPECT_EQ(DescribeResult(RunCall(StartExport(0, 5s))), "OK");
}

TEST_P(ExportRecoveryTest, NodeWithAHungDiskAnswersExportsAndChanges) {
  for (int count = 0; count < 60; ++count) ASSERT_TRUE(WriteRows(0).IsOk());
  TakeExportedSnapshot();
  ASSERT_TRUE(RunCall(StartExport(0, 15s)).IsOk());
  // The coordinator has stored the changes, so it holds a copy.
  cluster_->GetConditions(coordinator_).storage_job_delay = Duration::max();
  std::vector<std::string> results;
  for (uint32_t shard = 0; shard < 20; ++shard) {
    SpawnTask(cluster_->GetClient(), [&, shard]() -> Task<> {
      results.push_back(DescribeResult((co_await StartExport(coordinator_, 15s, shard)).result));
    });
    SpawnTask(cluster_->GetClient(), [&, shard]() -> Task<> {
      const auto get_changes = [this, shard](Node& node) { return node.GetChanges(snapshot_, shard); };
      results.push_back(
          DescribeResult((co_await cluster_->CallNode<std::string>(coordinator_, get_changes)).result));
    });
  }
  cluster_->GetClient().ResumeProcess();
  while (results.size() < 40) AdvanceTime(1s);
  EXPECT_THAT(results, testing::Each(AnyOf("OK", testing::HasSubstr("TRYAGAIN the disk of this node"))));
}

TEST_P(ExportRecoveryTest, LeaseOutlastsAnOutageOfMostNodes) {
  TakeExportedSnapshot();
  ASSERT_EQ(RenewLease(0), "OK");
  PublishTwoSnapshots(0);
  for (size_t index = 0; index < 3; ++index) cluster_->KillProcess(GetPeer(index));
  AdvanceTime(70s);
  for (size_t index = 0; index < 3; ++index) cluster_->StartProcess(GetPeer(index));
  PublishTwoSnapshots(0);
  EXPECT_EQ(RenewLease(0), "OK");
  AdvanceTime(45s);
  PublishTwoSnapshots(0);
  EXPECT_THAT(RenewLease(0), StartsWith("GONE"));
}

TEST_P(ExportRecoveryTest, FailoverDoesNotShortenALease) {
  // The stored uptime then advances in steps of almost 10 s.
  scenario_.config.failure_timeout = 57s;
  RestartNodes();
  PublishTwoSnapshots(0);
  for (int count = 0; count < 4; ++count) {
    const size_t coordinator = FindCoordinator();
    const size_t peer = (coordinator + 1) % kNodeCount;
    TakeExportedSnapshot();
    AdvanceTime(9s);
    const Duration renewal_time = scheduler_.GetTime();
    ASSERT_EQ(RenewLease(peer), "OK");
    RunCall(cluster_->CallNode<bool>(coordinator, [](Node& node) -> Task<bool> {
      co_await node.StopGracefully();
      co_return true;
    }));
    cluster_->KillProcess(coordinator);
    AdvanceTime(renewal_time + 29s - scheduler_.GetTime());
    PublishTwoSnapshots(peer);
    ASSERT_LT(scheduler_.GetTime() - renewal_time, 30s);
    ASSERT_EQ(RenewLease(peer), "OK");
    cluster_->StartProcess(coordinator);
    AdvanceTime(2min + 3s);
    PublishTwoSnapshots(peer);
  }
}

TEST_P(ExportRecoveryTest, ShortTermsDoNotKeepAnAbandonedLease) {
  CheckErasureDuringCrashes(/*abandons_lease=*/true, /*publishes_snapshots=*/true);
}

TEST_P(ExportRecoveryTest, ShortTermsWithoutRoundsRemoveAnExpiredLease) {
  CheckErasureDuringCrashes(/*abandons_lease=*/true, /*publishes_snapshots=*/false);
}

TEST_P(ExportRecoveryTest, ShortTermsDoNotStopErasure) {
  CheckErasureDuringCrashes(/*abandons_lease=*/false, /*publishes_snapshots=*/false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExportRecoveryTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::export_recovery_test
