// Checks that standby copies are built beside the rounds, and that the loss of a node then loads no shard.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::standby_test {
namespace {

class StandbyTest : public ClusterFixture {
 protected:
  void SetBackgroundJobDelay(Duration delay) {
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetConditions(machine).background_job_delay = delay;
  }

  pb::ClusterStatus RequireStatus() { return GetStatus(coordinator_).GetValue(); }

  // Is like MeasureVisibilitySeconds, but repeats a failed write, so that the IDs have no gap.
  double PublishRows(size_t machine) {
    return MeasureTimeUntil([&, previous_id = last_id_] {
             last_id_ = previous_id;
             return WriteRows(machine).IsOk() && TakeSnapshot(machine).IsOk();
           }) /
           1.0s;
  }

  // Publishes new rows meanwhile, and none of them late.
  void WaitForStandbys() {
    ASSERT_LT(MeasureTimeUntil([&] {
                EXPECT_LT(PublishRows(coordinator_), 1);
                AdvanceTime(300ms);
                const pb::ClusterStatus status = RequireStatus();
                return status.phase() == "idle" && status.missing_backup_count() == 0;
              }),
              1min);
    EXPECT_EQ(RequireStatus().missing_standby_count(), 0);
    EXPECT_LT(PublishRows(coordinator_), 1);
  }

  // Kills `machine`, and publishes a snapshot without any background job. CountNewProbes then covers this.
  void LoseNode(size_t machine, bool resumes_background_jobs = true) {
    SetBackgroundJobDelay(Duration::max());
    initial_counts_ = GetProbeCounts();
    cluster_->KillProcess(machine);
    EXPECT_LT(PublishRows(coordinator_), 5);
    ExpectExactSearches();
    if (resumes_background_jobs) SetBackgroundJobDelay(0s);
  }

  // Item i has the vector (i). User i is moved next to it, and searched again.
  void ExpectExactSearches() {
    const float offset = 0.25F / ++move_count_;
    LookupRequest lookup{.user_ids = std::vector<uint64_t>(last_id_ - 1)};
    std::iota(lookup.user_ids.begin(), lookup.user_ids.end(), 1);
    pb::WriteRequest write;
    write.mutable_user_ids()->assign(ViewBytes(lookup.user_ids));
    for (const uint64_t id : lookup.user_ids) AppendValue(*write.mutable_user_vectors(), id + offset);
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, write))), "OK");
    ASSERT_EQ(DescribeResult(TakeSnapshot(coordinator_)), "OK");
    Result<LookupReply> reply = RunCall(cluster_->CallWithCallback<LookupReply>(
        coordinator_,
        [&](Node& node, Callback<LookupReply> callback) { node.StartLookup(lookup, std::move(callback)); }));
    ASSERT_EQ(DescribeResult(reply), "OK");
    for (uint64_t id = 1; const LookupEntry& entry : reply.GetValue().entries) {
      EXPECT_THAT(CopyArray<uint64_t>(entry.ids), testing::ElementsAre(id, id + 1));
      ++id;
    }
  }

  void ExpectPromotionWithoutLoad() {
    EXPECT_GT(CountNewProbes("standby_shard_promoted"), 0);
    EXPECT_GT(CountNewProbes("standby_owner_promoted"), 0);
    EXPECT_EQ(CountNewProbes("shard_loaded"), 0);
  }

  uint64_t CountNewProbes(const std::string& name) { return GetProbeCounts()[name] - initial_counts_[name]; }

  decltype(GetProbeCounts()) initial_counts_ = GetProbeCounts();
  int move_count_ = 0;
};

TEST_P(StandbyTest, PromotesStandbysAndReplacesThem) {
  for (const size_t machine : {GetPeer(0), GetPeer(1)}) {
    WaitForStandbys();
    LoseNode(machine);
    ExpectPromotionWithoutLoad();
  }
}

TEST_P(StandbyTest, RestoresTheStandbysAfterARestartOfAllNodes) {
  KillAllNodes();
  StartAllNodes();
  EXPECT_LT(PublishRows(0), 10);
  for (coordinator_ = 0; simulation::GetNodeName(coordinator_) != RequireStatus().coordinator();)
    ++coordinator_;
  WaitForStandbys();
  LoseNode(GetPeer(0));
  ExpectPromotionWithoutLoad();
}

TEST_P(StandbyTest, BuildsTheStandbysBesideTheRounds) {
  WaitForStandbys();
  LoseNode(GetPeer(0), /*resumes_background_jobs=*/false);
  for (int snapshot = 0; snapshot < 5; ++snapshot, AdvanceTime(300ms))
    EXPECT_LT(PublishRows(coordinator_), 1);
  const pb::ClusterStatus status = RequireStatus();
  EXPECT_GT(status.missing_standby_count(), 0);
  EXPECT_EQ(status.phase(), "replan");

  SetBackgroundJobDelay(0s);
  WaitForStandbys();
  EXPECT_GT(CountNewProbes("standby_shard_loaded"), 0);
  LoseNode(GetPeer(1));
  ExpectPromotionWithoutLoad();
}

TEST_P(StandbyTest, LoadsTheShardsWhoseStandbysAreNotReady) {
  WaitForStandbys();
  LoseNode(GetPeer(0), /*resumes_background_jobs=*/false);
  cluster_->KillProcess(GetPeer(1));
  SetBackgroundJobDelay(2s);
  initial_counts_ = GetProbeCounts();
  EXPECT_LT(PublishRows(coordinator_), 10);
  EXPECT_GT(CountNewProbes("shard_loaded"), 0);
  ExpectExactSearches();
}

TEST_P(StandbyTest, BuildsTheReverseTablesBeforeTheTimeoutWhileAStepWaits) {
  const uint64_t epoch = RequireStatus().epoch();
  // The round of this write starts after a second, and its steps send rows to the paused node.
  ASSERT_TRUE(WriteRows(coordinator_).IsOk());
  AdvanceTime(900ms);
  cluster_->SetPaused(GetPeer(0), true);
  AdvanceTime(2s);
  ASSERT_EQ(RequireStatus().epoch(), epoch);
  EXPECT_NE(RequireStatus().phase(), "idle");
  EXPECT_EQ(CountNewProbes("reverse_table_built_early"),
            RequireStatus().nodes(static_cast<int>(GetPeer(0))).primary_shard_count());
  AdvanceTime(3s);
  EXPECT_GT(CountNewProbes("standby_shard_promoted"), 0);
  EXPECT_GT(RequireStatus().epoch(), epoch);
}

TEST_P(StandbyTest, DropsTheReverseTablesOnceAFlappingNodeHasRecovered) {
  const uint64_t epoch = RequireStatus().epoch();
  std::optional<uint64_t> table_count;
  for (int pause = 0; pause < 3; ++pause) {
    cluster_->SetPaused(GetPeer(0), true);
    AdvanceTime(1800ms);
    cluster_->SetPaused(GetPeer(0), false);
    AdvanceTime(1s);
    if (!table_count) table_count = CountNewProbes("reverse_table_built_from_lists");
  }
  EXPECT_GT(table_count, 0);
  EXPECT_EQ(CountNewProbes("reverse_table_built_from_lists"), table_count);
  EXPECT_EQ(CountNewProbes("suspicion_ended"), 0);
  AdvanceTime(7s);
  EXPECT_GE(CountNewProbes("suspicion_ended"), kNodeCount - 1);
  EXPECT_EQ(RequireStatus().epoch(), epoch);
  ExpectExactSearches();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::standby_test
