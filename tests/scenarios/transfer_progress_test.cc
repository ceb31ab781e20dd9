// Checks that transfers of many small parts do not wait for a round or for a thread once per part.
#include "base/probe.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"
#include "simulation/client.h"

namespace snapknn::node::transfer_progress_test {
namespace {

class TransferProgressTest : public ClusterFixture {
 protected:
  TransferProgressTest() { scenario_.tuning.partition_page_bytes = 20; }

  void RunAdminAction(const pb::AdminRequest& request) {
    const Result<bool> result = RunCall(cluster_->CallNode<bool>(0, [&](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    }));
    ASSERT_EQ(DescribeResult(result), "OK");
  }

  static uint64_t CountPages() { return GetProbeCounts()["paged_move"] + GetProbeCounts()["paged_drop"]; }
};

TEST_P(TransferProgressTest, DrainMovesSeveralPagesPerRoundIfRoundsNeverPause) {
  for (int count = 0; count < 200; ++count) ASSERT_EQ(DescribeResult(WriteRows(0)), "OK");
  ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  // Pages do not use the disks, so this delay makes rounds far longer than pages.
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).storage_job_delay = 100ms;
  pb::AdminRequest request;
  request.set_snapshot_interval_ms(100);
  RunAdminAction(request);
  const uint64_t first_snapshot = GetStatus(coordinator_).GetValue().snapshot().snapshot();
  const uint64_t first_page_count = CountPages();
  request.set_drain_node(simulation::GetNodeName(GetPeer(0)));
  RunAdminAction(request);
  while (GetStatus(coordinator_).GetValue().nodes_size() == kNodeCount) {
    ASSERT_LT(scheduler_.GetTime(), 3min);
    // The writes overlap, so every round has deltas to store.
    SpawnTask(cluster_->GetClient(), [this]() -> Task<> { co_await StartWrite(coordinator_); });
    cluster_->GetClient().ResumeProcess();
    AdvanceTime(200ms);
  }
  const uint64_t snapshot_count = GetStatus(coordinator_).GetValue().snapshot().snapshot() - first_snapshot;
  EXPECT_GT(CountPages() - first_page_count, 2 * snapshot_count);
}

TEST_P(TransferProgressTest, ExportOfManyDeltasWaitsForFewBackgroundJobs) {
  // Each item then gets a segment of its own.
  scenario_.tuning.delta_bytes = 1;
  KillAllNodes();
  StartAllNodes();
  ASSERT_LT(MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); }), 1min);
  constexpr size_t kItemCount = 300;
  const ShardMap shard_map = simulation::CreateShardMap(GetStatus(0).GetValue());
  pb::WriteRequest write;
  std::vector<uint64_t> item_ids;
  while (item_ids.size() < kItemCount) {
    if (shard_map.GetShard(++last_id_) != 0) continue;
    item_ids.push_back(last_id_);
    AppendValue(*write.mutable_item_vectors(), static_cast<float>(last_id_));
  }
  write.set_item_ids(std::string(ViewBytes(item_ids)));
  ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, write))), "OK");
  pb::ExportRequest request;
  request.set_with_items(true);
  constexpr Duration kJobDelay = 1s;
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).background_job_delay = kJobDelay;
  request.set_snapshot(TakeSnapshot(0).GetValue().snapshot());

  const Duration start_time = scheduler_.GetTime();
  Result<pb::ExportReply> reply =
      RunCall(cluster_->CallNode<pb::ExportReply>(0, [&](Node& node) { return node.ExportShard(request); }));
  ASSERT_EQ(DescribeResult(reply), "OK");
  EXPECT_THAT(CopyArray<uint64_t>(reply.GetValue().item_ids()), testing::IsSupersetOf(item_ids));
  // Two jobs apply the deltas, one finishes the buckets, and one builds the reply.
  EXPECT_LT(scheduler_.GetTime() - start_time, 5 * kJobDelay);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TransferProgressTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::transfer_progress_test
