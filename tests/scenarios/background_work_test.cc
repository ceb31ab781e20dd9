// Checks that the coordinator's background work delays a due round by at most one transaction or page.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::background_work_test {
namespace {

class BackgroundWorkTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kShardCount = 1024;

  void SetUp() override {}

  void LoadCluster(uint32_t node_count, uint32_t shard_count, uint64_t row_count) {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1}, .k = 2, .node_count = node_count, .snapshot_interval = 0s};
    scenario_.config.shard_count = shard_count;
    scenario_.config.erase_timeout = erase_timeout_;
    scenario_.failure_domain_count = node_count;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.tuning.min_replan_count = 1'000'000;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    AdvanceTime(2s);
    WriteItemsAndUsers(row_count);
  }

  void WriteItemsAndUsers(uint64_t row_count) {
    pb::WriteRequest request;
    while (row_count-- > 0) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }

  void PinSnapshot(uint64_t snapshot, bool releases) {
    const auto pin_snapshot = [snapshot, releases](Node& node) -> Task<bool> {
      pb::PinRequest request;
      request.set_snapshot(snapshot);
      request.set_lease("export");
      request.set_releases(releases);
      co_await node.PinSnapshot(request);
      co_return true;
    };
    ASSERT_EQ(DescribeResult(RunCall(cluster_->CallNode<bool>(0, pin_snapshot))), "OK");
  }

  // Returns a pinned snapshot that keeps an obsolete checkpoint of each shard.
  uint64_t PinObsoleteCheckpoints() {
    scenario_.tuning.max_checkpoint_age = 1;
    LoadCluster(3, kShardCount, 8000);
    const auto publish_until = [&](size_t checkpoint_count) {
      for (int count = 0; count < 40 && CountRows("checkpoint/") < checkpoint_count; ++count) {
        ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
        AdvanceTime(1s);
      }
      ASSERT_GE(CountRows("checkpoint/"), checkpoint_count);
    };
    publish_until(kShardCount - 10);
    // The pin keeps the first checkpoint of each shard beside its second one.
    const uint64_t snapshot = TakeSnapshot(0).GetValue().snapshot();
    PinSnapshot(snapshot, /*releases=*/false);
    WriteItemsAndUsers(8000);
    publish_until(2 * kShardCount - 20);
    for (int count = 0; count < 2; ++count) EXPECT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
    AdvanceTime(1s);
    return snapshot;
  }

  size_t CountRows(std::string_view prefix) {
    const simulation::MetadataServer& server = cluster_->GetMetadata();
    return std::ranges::count_if(server.GetEntries(server.GetVersion()),
                                 [&](const metadata::KeyValue& row) { return row.key.starts_with(prefix); });
  }

  // Counts the later transactions that put or delete a checkpoint in checkpoint_transaction_count_.
  void SlowDownMetadata() {
    cluster_->GetMetadata().GetConditions().max_latency = 100ms;
    cluster_->GetMetadata().AddCommitObserver([this](const metadata::MetadataTransaction& transaction) {
      const auto is_checkpoint = [](const std::string& key) { return key.starts_with("checkpoint/"); };
      checkpoint_transaction_count_ +=
          std::ranges::any_of(transaction.puts, is_checkpoint, &metadata::KeyValue::key) ||
          std::ranges::any_of(std::views::keys(transaction.deleted_ranges), is_checkpoint);
    });
  }

  size_t checkpoint_transaction_count_ = 0;
};

TEST_P(BackgroundWorkTest, SnapshotDoesNotWaitForALongTrim) {
  PinSnapshot(PinObsoleteCheckpoints(), /*releases=*/true);

  SlowDownMetadata();
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  // Each of the cutoff, the commit and the first trim transaction waits for at most one.
  EXPECT_LE(checkpoint_transaction_count_, 6);
  AdvanceTime(10s);
  EXPECT_GE(checkpoint_transaction_count_, 15);
  EXPECT_LE(CountRows("checkpoint/"), kShardCount);
}

// A prepared round may use the ID table of a record that expires before its commit.
TEST_P(BackgroundWorkTest, TrimBesideTheRoundsDeletesNoChangeRecord) {
  scenario_.tuning.collection_interval = 1h;
  const uint64_t snapshot = PinObsoleteCheckpoints();
  // The records are a second apart, and expire after 11 minutes.
  for (; scheduler_.GetTime() < 11min + 20s; AdvanceTime(5s)) PinSnapshot(snapshot, /*releases=*/false);
  PinSnapshot(snapshot, /*releases=*/true);
  SlowDownMetadata();
  cluster_->GetMetadata().GetConditions().max_latency = 300ms;
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  ASSERT_LT(MeasureTimeUntil([&] { return checkpoint_transaction_count_ >= 2; }), 1min);
  const size_t record_count = CountRows("changes/");
  AdvanceTime(10s);
  EXPECT_GE(checkpoint_transaction_count_, 15);
  EXPECT_EQ(CountRows("changes/"), record_count);
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  AdvanceTime(1s);
  EXPECT_LT(CountRows("changes/"), record_count);
}

TEST_P(BackgroundWorkTest, CutoffDoesNotWaitForTheTransactionsOfABatchOfCompactions) {
  erase_timeout_ = 60s;
  LoadCluster(16, 192, 1000);
  pb::WriteRequest deletion;
  AppendValue(*deletion.mutable_deleted_user_ids(), last_id_);
  ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, deletion))), "OK");
  for (int count = 0; count < 3; ++count) ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  // The erasure pass is then overdue, so all primaries compact their shards at once.
  for (const size_t machine : cluster_->GetMachines()) cluster_->KillProcess(machine);
  AdvanceTime(erase_timeout_);
  SlowDownMetadata();
  for (const size_t machine : cluster_->GetMachines()) cluster_->StartProcess(machine);
  ASSERT_LT(MeasureTimeUntil([&] { return checkpoint_transaction_count_ >= 16; }), 1min);

  // The first snapshot of a term waits for the read leases of the previous one.
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  const size_t initial_count = checkpoint_transaction_count_;
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  EXPECT_LE(checkpoint_transaction_count_ - initial_count, 6);
  EXPECT_LT(checkpoint_transaction_count_, 192);
  EXPECT_LT(MeasureTimeUntil([&] { return checkpoint_transaction_count_ >= 192; }), 1min);
}

TEST_P(BackgroundWorkTest, SnapshotDoesNotWaitForStandbyImagesThatStartLateInAnEpoch) {
  scenario_.tuning.partition_page_bytes = 100;
  scenario_.tuning.min_page_run_count = 1;
  LoadCluster(3, 6, 2000);
  const auto is_idle = [&] { return GetStatus(0).GetValue().phase() == "idle"; };
  const auto set_disk_fill = [&](double fill) {
    for (const size_t machine : cluster_->GetMachines()) {
      simulation::Disk& disk = cluster_->GetDisk(machine);
      disk.GetConditions().limit_bytes = 10'000'000;
      disk.WriteFile("other", std::string(fill * disk.GetConditions().limit_bytes, 'x'));
    }
  };
  AdvanceTime(5s);
  ASSERT_LT(MeasureTimeUntil(is_idle), 1min);
  set_disk_fill(0.81);
  AdvanceTime(2min);
  const auto count_pages = [initial_count = GetProbeCounts()["paged_standby_fill"]] {
    return GetProbeCounts()["paged_standby_fill"] - initial_count;
  };
  set_disk_fill(0);
  ASSERT_LT(MeasureTimeUntil([&] { return count_pages() > 0; }), 1min);

  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  EXPECT_LE(count_pages(), 20);
  EXPECT_LT(MeasureTimeUntil(is_idle), 1min);
  EXPECT_GE(count_pages(), 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackgroundWorkTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::background_work_test
