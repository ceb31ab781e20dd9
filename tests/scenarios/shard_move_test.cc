// Checks that no round waits for a copy of a shard that it does not need, and that such a copy ends up exact.
#include <numeric>

#include "base/probe.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::shard_move_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

class ShardMoveTest : public ClusterFixture {
 protected:
  void SetBackgroundJobDelay(Duration delay) {
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetConditions(machine).background_job_delay = delay;
  }

  pb::ClusterStatus RequireStatus() { return GetStatus(coordinator_).GetValue(); }

  // Returns the number of primaries and backups that `machine` holds.
  size_t CountCopies(size_t machine) {
    const pb::RoutingTable table = GetRoutingTable(coordinator_);
    const std::string endpoint = RequireStatus().nodes(static_cast<int>(machine)).endpoint();
    return std::ranges::count_if(table.shards(), [&](const pb::RoutingTable::Shard& shard) {
      return std::ranges::any_of(shard.endpoint_indices(),
                                 [&](int index) { return table.endpoints(index) == endpoint; });
    });
  }

  void WaitUntilSettled() {
    const auto is_settled = [&] {
      const pb::ClusterStatus status = RequireStatus();
      // The status describes a new placement before the nodes have applied it.
      return status.phase() == "idle" &&
             std::ranges::count(status.nodes(), "joining", &pb::NodeStatus::state) == 0 &&
             std::ranges::none_of(status.problems(),
                                  [](const std::string& text) { return text.find("backup") != text.npos; });
    };
    ASSERT_LT(MeasureTimeUntil(is_settled), 1min);
  }

  // User i and item i have the vector (i), so the user's nearest item is i. The next is i - 1, by its ID.
  void ExpectExactLists() {
    LookupRequest request{.user_ids = std::vector<uint64_t>(last_id_ - 1)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 2);
    for (const size_t machine : cluster_->GetMachines()) {
      if (!cluster_->IsRunning(machine)) continue;
      Result<LookupReply> reply = RunCall(
          cluster_->CallWithCallback<LookupReply>(machine, [&](Node& node, Callback<LookupReply> callback) {
            node.StartLookup(request, std::move(callback));
          }));
      ASSERT_EQ(DescribeResult(reply), "OK");
      for (uint64_t id = 2; const LookupEntry& entry : reply.GetValue().entries) {
        EXPECT_THAT(CopyArray<uint64_t>(entry.ids), testing::ElementsAre(id, id - 1));
        ++id;
      }
    }
  }

  void ExpectPromptSnapshots() {
    for (int snapshot = 0; snapshot < 5; ++snapshot, AdvanceTime(300ms))
      EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 1);
  }

  uint64_t CountNewProbes(const std::string& name) { return GetProbeCounts()[name] - initial_counts_[name]; }

  decltype(GetProbeCounts()) initial_counts_ = GetProbeCounts();
};

TEST_P(ShardMoveTest, PublishesWhileTheBackupsOfALostNodeLoad) {
  SetBackgroundJobDelay(Duration::max());
  cluster_->KillProcess(GetPeer(0));
  AdvanceTime(5s);
  ExpectPromptSnapshots();
  EXPECT_THAT(RequireStatus().problems(), Contains(HasSubstr("no backup")));

  SetBackgroundJobDelay(0s);
  WaitUntilSettled();
  EXPECT_GT(CountNewProbes("shard_load_caught_up"), 0);
  EXPECT_GT(CountNewProbes("loaded_shard_switched_in"), 0);
  // Some users now have only the new backup.
  cluster_->KillProcess(GetPeer(1));
  ExpectExactLists();
}

TEST_P(ShardMoveTest, ReturningNodeTakesItsShareOnlyOnceItHasLoadedIt) {
  const size_t machine = GetPeer(0);
  const size_t old_copy_count = CountCopies(machine);
  cluster_->KillProcess(machine);
  cluster_->GetConditions(machine).background_job_delay = Duration::max();
  cluster_->StartProcess(machine);
  AdvanceTime(5s);
  ExpectPromptSnapshots();
  EXPECT_EQ(GetNodeState(coordinator_, machine), "joining");
  EXPECT_EQ(CountCopies(machine), 0);
  EXPECT_FALSE(RunCall(cluster_->CallNode<Readiness>(machine, [](Node& node) { return node.GetReadiness(); }))
                   .GetValue()
                   .is_ready);

  SetBackgroundJobDelay(100ms);
  while (GetNodeState(coordinator_, machine) == "joining" && last_id_ < 1000) ExpectPromptSnapshots();
  EXPECT_NEAR(CountCopies(machine), old_copy_count, 4);
  EXPECT_GT(CountNewProbes("primary_moved"), 0);
  ExpectPromptSnapshots();
  ExpectExactLists();
}

TEST_P(ShardMoveTest, LoadsOutlastTheCoordinatorAndALostHolder) {
  // With this delay, the loads outlast the latest time of the kill.
  SetBackgroundJobDelay(200ms);
  cluster_->KillProcess(GetPeer(0));
  cluster_->StartProcess(GetPeer(0));
  AdvanceTime(scheduler_.GetRandom().DrawDuration(1s, 4s));
  ASSERT_EQ(GetNodeState(coordinator_, GetPeer(0)), "joining");
  cluster_->KillProcess(std::exchange(coordinator_, GetPeer(1)));
  AdvanceTime(8s);
  ExpectPromptSnapshots();
  SetBackgroundJobDelay(0s);
  WaitUntilSettled();
  ExpectPromptSnapshots();
  ExpectExactLists();
}

TEST_P(ShardMoveTest, RestartOfAllNodesWaitsOnlyForThePrimaries) {
  KillAllNodes();
  SetBackgroundJobDelay(Duration::max());
  StartAllNodes();
  AdvanceTime(10s);
  ExpectPromptSnapshots();
  ExpectExactLists();
  EXPECT_EQ(CountNewProbes("shard_loaded"), RequireStatus().shard_count());
  SetBackgroundJobDelay(0s);
  WaitUntilSettled();
  EXPECT_EQ(CountNewProbes("shard_loaded"), 2 * RequireStatus().shard_count());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardMoveTest, testing::Range(0, 3));

class CheckpointedShardMoveTest : public ShardMoveTest {
 protected:
  CheckpointedShardMoveTest() { scenario_.tuning.max_checkpoint_age = 1; }
};

TEST_P(CheckpointedShardMoveTest, KeepsTheSegmentsOfARunningLoad) {
  SetBackgroundJobDelay(Duration::max());
  cluster_->KillProcess(GetPeer(0));
  AdvanceTime(5s);
  const uint64_t checkpoint_count = CountNewProbes("checkpoint");
  for (int batch = 0; batch < 4; ++batch) ExpectPromptSnapshots();
  ASSERT_GT(CountNewProbes("checkpoint"), checkpoint_count);
  SetBackgroundJobDelay(0s);
  WaitUntilSettled();
  EXPECT_EQ(CountNewProbes("background_shard_load_failed") + CountNewProbes("shard_load_overtaken"), 0);
  ExpectExactLists();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointedShardMoveTest, testing::Range(0, 2));

class LostRowTest : public ShardMoveTest {
 protected:
  LostRowTest() { scenario_.max_cache_bytes = 0; }

  // Makes one access to the scratch file of `machine` fail, during a lookup or else during a round.
  void LoseRow(size_t machine, bool is_lookup) {
    simulation::DiskConditions& disk = cluster_->GetDisk(machine).GetConditions();
    disk.failing_scratch_read_count = 1;
    ASSERT_LT(MeasureTimeUntil([&] {
                is_lookup ? ExpectExactLists() : static_cast<void>(MeasureVisibilitySeconds(coordinator_));
                return disk.failing_scratch_read_count == 0;
              }),
              1min);
    AdvanceTime(3s);
  }
};

TEST_P(LostRowTest, ReloadsOnlyTheShardOrThePartitionsOfTheRow) {
  LoseRow(GetPeer(0), GetParam() % 2 == 0);
  WaitUntilSettled();
  EXPECT_EQ(CountNewProbes("shard_lost") + CountNewProbes("partitions_lost"), 1);
  // A backup that is promoted loads the items, and the node loads its copy again.
  EXPECT_LE(CountNewProbes("shard_loaded"), 2);
  EXPECT_EQ(CountNewProbes("node_quarantined"), 0);
  ExpectPromptSnapshots();
  ExpectExactLists();
}

TEST_P(LostRowTest, QuarantinesANodeThatKeepsLosingRows) {
  for (int loss_count = 0; loss_count < 3; ++loss_count) {
    EXPECT_EQ(CountNewProbes("node_quarantined"), 0);
    ExpectPromptSnapshots();
    LoseRow(GetPeer(0), GetParam() % 2 == 0);
  }
  EXPECT_EQ(CountNewProbes("node_quarantined"), 1);
  ExpectExactLists();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostRowTest, testing::Range(0, 6));

// The only shard gets a checkpoint of many batches every few snapshots.
class LostRowInCheckpointTest : public LostRowTest {
 protected:
  LostRowInCheckpointTest() {
    shard_count_ = 1;
    erase_timeout_ = 60s;
    scenario_.tuning.max_checkpoint_age = 16;
    scenario_.tuning.delta_bytes = 100;
  }

  // Returns whether a checkpoint follows the snapshot. Nothing else adds files after a publication.
  bool TakeSnapshotAndDetectCheckpoint() {
    AdvanceTime(2s);
    EXPECT_TRUE(TakeSnapshot(coordinator_).IsOk());
    const size_t file_count = cluster_->FindBytes("").size();
    AdvanceTime(30ms);
    return cluster_->FindBytes("").size() > file_count + 2 * kNodeCount;
  }

  // A search reads only the indexes. With some seeds, the checkpoint gets the failing read instead.
  void LoseIndexRow(size_t machine) {
    cluster_->GetDisk(machine).GetConditions().failing_scratch_read_count = 1;
    RunCall(cluster_->CallWithCallback<LookupReply>(machine, [](Node& node, Callback<LookupReply> callback) {
      node.StartSearch({.count = 100, .vector = std::string(sizeof(float), 0)}, std::move(callback));
    }));
    AdvanceTime(5s);
  }
};

TEST_P(LostRowInCheckpointTest, AbandonedCheckpointKeepsNoDeletedUser) {
  pb::WriteRequest insertion;
  AppendValue(*insertion.mutable_user_ids(), uint64_t{1000});
  AppendValue(*insertion.mutable_user_vectors(), 1234.567F);
  ASSERT_TRUE(RunCall(SendWrite(coordinator_, insertion)).IsOk());
  const pb::RoutingTable table = GetRoutingTable(coordinator_);
  size_t primary = 0;
  while (RequireStatus().nodes(static_cast<int>(primary)).endpoint() !=
         table.endpoints(table.shards(0).endpoint_indices(0)))
    ++primary;
  ASSERT_LT(MeasureTimeUntil([&] { return TakeSnapshotAndDetectCheckpoint(); }), 2min);
  initial_counts_ = GetProbeCounts();
  LoseIndexRow(primary);
  ASSERT_EQ(CountNewProbes("shard_lost") + CountNewProbes("partitions_lost"), 1);
  // The running checkpoint fails, unless the next epoch drops the lost rows before its next batch.
  ASSERT_EQ(CountNewProbes("checkpoint_abandoned") + CountNewProbes("checkpoint"), 1);

  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(insertion.user_ids());
  ASSERT_TRUE(RunCall(SendWrite(coordinator_, deletion)).IsOk());
  for (int snapshot = 0; snapshot < 3; ++snapshot) ASSERT_FALSE(TakeSnapshotAndDetectCheckpoint());
  AdvanceTime(erase_timeout_);
  EXPECT_THAT(cluster_->FindBytes(insertion.user_vectors()), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostRowInCheckpointTest, testing::Range(0, 4));

class ErasingShardMoveTest : public ShardMoveTest {
 protected:
  ErasingShardMoveTest() {
    erase_timeout_ = 10s;
    shard_count_ = kNodeCount;
  }
};

// Each pass of the erasure replaces the segments that the load has started from.
TEST_P(ErasingShardMoveTest, LoadEndsAlthoughEachAttemptOutlastsItsSegments) {
  const size_t machine = GetPeer(0);
  cluster_->KillProcess(machine);
  cluster_->GetConditions(machine).background_job_delay = 12s;
  cluster_->StartProcess(machine);
  for (int second = 0; second < 120; ++second, AdvanceTime(1s)) {
    pb::WriteRequest request;
    AppendValue(*request.mutable_deleted_user_ids(), ++last_id_ - 1);
    RunCall(SendWrite(coordinator_, request));
    MeasureVisibilitySeconds(coordinator_);
    if (second > 5 && GetNodeState(coordinator_, machine) == "live") break;
  }
  EXPECT_GT(CountNewProbes("shard_load_overtaken") + CountNewProbes("background_shard_load_failed"), 0);
  EXPECT_EQ(GetNodeState(coordinator_, machine), "live");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasingShardMoveTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::shard_move_test
