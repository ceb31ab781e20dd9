// Checks, with lowered thresholds, that a cluster's stored history stays bounded as it ages.
#include "base/hash.h"
#include "base/probe.h"
#include "protocol/metadata.pb.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"
#include "simulation/client.h"

namespace snapknn::node::old_cluster_test {
namespace {

class OldClusterTest : public ClusterFixture {
 protected:
  // The nodes take scenario_.tuning when they start.
  void RestartNodes() {
    KillAllNodes();
    StartAllNodes();
    ASSERT_LT(MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); }), 1min);
    AdvanceTime(2s);
  }

  // Without a snapshot, no checkpoint can replace the deltas of these rounds.
  void RunUnpublishedRounds(size_t round_count) {
    for (size_t round = 0; round < round_count; ++round) {
      ASSERT_EQ(DescribeResult(WriteRows(round % kNodeCount)), "OK");
      AdvanceTime(1200ms);
    }
  }

  size_t CountRows(std::string_view prefix) {
    const simulation::MetadataServer& metadata = cluster_->GetMetadata();
    return std::ranges::count_if(
        metadata.GetEntries(metadata.GetVersion()),
        [&](const metadata::KeyValue& pair) { return pair.key.starts_with(prefix); });
  }
};

TEST_P(OldClusterTest, PacksTheDeltasOfAnExistingClusterAndOfLaterRounds) {
  constexpr size_t kMaxRoundCount = 4;
  RunUnpublishedRounds(30);
  ASSERT_GE(CountRows("round/"), 30);
  scenario_.tuning.max_unpacked_segment_count = 8 * kMaxRoundCount;
  RestartNodes();
  for (int count = 0; count < 30; ++count) {
    RunUnpublishedRounds(1);
    // A round's trim deletes what was packed after the round before.
    ASSERT_LE(CountRows("round/"), count == 0 ? SIZE_MAX : kMaxRoundCount + 1);
  }
  EXPECT_GT(CountRows("delta_run/"), 0);

  RestartNodes();
  const pb::SnapshotRecord record = TakeSnapshot(0).GetValue();
  EXPECT_EQ(record.user_count(), last_id_);
  EXPECT_EQ(record.item_count(), last_id_);
}

TEST_P(OldClusterTest, ShardHasOneRunWhileItsDeltasAreSmall) {
  scenario_.tuning.max_unpacked_segment_count = 1;
  RestartNodes();
  const uint64_t first_id = last_id_;
  for (int count = 0; count < 10; ++count) {
    pb::WriteRequest request;
    AppendValue(*request.mutable_item_ids(), first_id);
    AppendValue(*request.mutable_item_vectors(), 1000.0F + count);
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    AdvanceTime(2s);
  }
  // The next GC generation brings another trim.
  AdvanceTime(1min);
  std::multiset<uint32_t> shards;
  const simulation::MetadataServer& metadata = cluster_->GetMetadata();
  for (const metadata::KeyValue& pair : metadata.GetEntries(metadata.GetVersion())) {
    if (pair.key.starts_with("delta_run/")) shards.insert(ParseMessage<pb::DeltaRun>(pair.value).shard());
  }
  EXPECT_EQ(shards.count(simulation::CreateShardMap(GetStatus(0).GetValue()).GetShard(first_id)), 1);
}

TEST_P(OldClusterTest, CheckpointsSurviveTheEpochsOfAReplan) {
  scenario_.tuning.max_checkpoint_age = 1;
  scenario_.tuning.delta_bytes = 1;
  RestartNodes();
  pb::AdminRequest replan;
  replan.set_replan(true);
  std::map probe_counts = GetProbeCounts();
  for (int count = 0; count < 5; ++count) {
    for (int write = 0; write < 20; ++write) ASSERT_EQ(DescribeResult(WriteRows(0)), "OK");
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
    RunCall(cluster_->CallNode<bool>(0, [&](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(replan);
      co_return true;
    }));
    AdvanceTime(2s);
  }
  EXPECT_GT(GetProbeCounts()["checkpoint_across_epochs"], probe_counts["checkpoint_across_epochs"]);
  EXPECT_EQ(GetProbeCounts()["checkpoint_abandoned"], probe_counts["checkpoint_abandoned"]);
  RestartNodes();
  EXPECT_EQ(TakeSnapshot(0).GetValue().user_count(), last_id_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldClusterTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::old_cluster_test
