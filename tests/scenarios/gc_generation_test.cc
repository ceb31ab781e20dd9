// Checks that slow jobs of the coordinator keep their segments while the GC generation advances quickly.
#include "protocol/metadata.pb.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::gc_generation_test {
namespace {

class GcGenerationTest : public ClusterFixture {
 protected:
  GcGenerationTest() {
    erase_timeout_ = 8s;
    shard_count_ = 16;
    scenario_.tuning.max_checkpoint_age = 1;
  }

  void RestartNodes() {
    KillAllNodes();
    StartAllNodes();
    ASSERT_LT(MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); }), 1min);
    AdvanceTime(5s);
  }

  uint64_t GetGcGeneration() {
    return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()).gc_generation();
  }

  void SetDelay(Duration simulation::MachineConditions::* delay, Duration duration) {
    for (const size_t machine : cluster_->GetMachines()) cluster_->GetConditions(machine).*delay = duration;
  }
};

TEST_P(GcGenerationTest, AdoptsAPlanWhoseRegionMapIsStoredSlowly) {
  scenario_.config.region_count = 2;
  scenario_.tuning.collection_interval = 200ms;
  RestartNodes();
  ASSERT_EQ(TakeSnapshot(0).GetValue().region_count(), 1);
  const uint64_t refusal_count = GetProbeCounts()["stale_segment_refused"];
  SetDelay(&simulation::MachineConditions::storage_job_delay, 1200ms);
  RunCall(cluster_->CallNode<bool>(0, [](Node& node) -> Task<bool> {
    pb::AdminRequest request;
    request.set_replan(true);
    co_await node.RunAdminAction(request);
    co_return true;
  }));
  AdvanceTime(4s);
  SetDelay(&simulation::MachineConditions::storage_job_delay, 0s);
  const uint64_t generation = GetGcGeneration();
  AdvanceTime(10s);
  EXPECT_EQ(GetProbeCounts()["stale_segment_refused"], refusal_count);
  EXPECT_GT(GetGcGeneration(), generation + 2);
  // The restart reads the region map from the disks.
  RestartNodes();
  EXPECT_EQ(TakeSnapshot(0).GetValue().region_count(), 2);
}

// Every round makes all checkpoints due, and every erasure pass compacts all shards. The coordinator checks
// that the two never overlap.
TEST_P(GcGenerationTest, AlternatesCheckpointsWithSlowCompactions) {
  SetDelay(&simulation::MachineConditions::background_job_delay, 30ms);
  cluster_->GetNetwork().GetConditions().max_latency = 20ms;
  std::map probe_counts = GetProbeCounts();
  constexpr uint64_t kDeletionCount = 60;
  for (uint64_t count = 0; count < kDeletionCount; ++count) {
    ASSERT_EQ(DescribeResult(WriteRows(0)), "OK");
    pb::WriteRequest deletion;
    AppendValue(*deletion.mutable_deleted_user_ids(), last_id_ - 10);
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, deletion))), "OK");
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }
  EXPECT_GT(GetProbeCounts()["checkpoint"], probe_counts["checkpoint"] + shard_count_);
  EXPECT_GT(GetProbeCounts()["shard_compacted"], probe_counts["shard_compacted"] + shard_count_);
  EXPECT_EQ(GetProbeCounts()["checkpoint_abandoned"], probe_counts["checkpoint_abandoned"]);
  RestartNodes();
  const pb::SnapshotRecord record = TakeSnapshot(0).GetValue();
  EXPECT_EQ(record.user_count(), last_id_ - kDeletionCount);
  EXPECT_EQ(record.item_count(), last_id_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GcGenerationTest, testing::Range(0, 4));

}  // namespace
}  // namespace snapknn::node::gc_generation_test
