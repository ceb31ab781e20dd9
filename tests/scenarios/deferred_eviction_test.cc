// Checks that a faulty node stays while its eviction would cost more than its fault, or would fail lookups.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::deferred_eviction_test {
namespace {

using testing::Contains;
using testing::ContainsRegex;

class DeferredEvictionTest : public ClusterFixture {
 protected:
  pb::ClusterStatus RequireStatus() { return GetStatus(GetPeer(2)).GetValue(); }
  bool IsQuarantined(size_t machine) { return GetNodeState(GetPeer(2), machine) == "quarantined"; }

  // Returns once a round of over 40 s has run for 20 s.
  void StartLongRound() {
    ASSERT_EQ(DescribeResult(WriteRows(coordinator_)), "OK");
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).min_busy_job_duration = 3s;
      cluster_->GetConditions(machine).cpu_share = 1;
    }
    SpawnTask(cluster_->GetClient(), [this]() -> Task<> {
      co_await cluster_->CallNode<pb::SnapshotRecord>(
          coordinator_, [](Node& node) { return node.TakeSnapshot(pb::SnapshotRequest(), {}); });
    });
    cluster_->GetClient().ResumeProcess();
    AdvanceTime(20s);
  }

  void SetBackgroundJobDelay(Duration delay) {
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetConditions(machine).background_job_delay = delay;
  }

  // Looks up every user, once per 100 ms, until `is_done` holds or `max_duration` has passed.
  void ExpectLookupsUntil(Duration max_duration, const std::function<bool()>& is_done) {
    LookupRequest request{.user_ids = std::vector<uint64_t>(8 * kNodeCount)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 1);
    const auto start = [&](Node& node, Callback<LookupReply> callback) {
      node.StartLookup(request, std::move(callback));
    };
    for (const Duration end_time = scheduler_.GetTime() + max_duration;
         scheduler_.GetTime() < end_time && !is_done(); AdvanceTime(100ms))
      ASSERT_EQ(DescribeResult(RunCall(cluster_->CallWithCallback<LookupReply>(GetPeer(2), start))), "OK");
  }

  // Leaves shards with only a copy on GetPeer(1), whose `delay` then hangs, and later lets their backups
  // load.
  void ExpectEvictionOnlyAfterTheLoads(Duration simulation::MachineConditions::* delay) {
    SetBackgroundJobDelay(Duration::max());
    cluster_->KillProcess(GetPeer(0));
    AdvanceTime(6s);
    ASSERT_GT(RequireStatus().missing_backup_count(), 0);
    ASSERT_EQ(DescribeResult(WriteRows(coordinator_)), "OK");
    cluster_->GetConditions(GetPeer(1)).*delay = Duration::max();
    ExpectLookupsUntil(1min, [] { return false; });
    EXPECT_THAT(
        RequireStatus().problems(),
        Contains(ContainsRegex(fmt::format(
            "^node-{} is faulty but is kept until its shards have other copies, because", GetPeer(1)))));

    SetBackgroundJobDelay(0s);
    ExpectLookupsUntil(1min, [&] { return IsQuarantined(GetPeer(1)); });
    EXPECT_TRUE(IsQuarantined(GetPeer(1)));
    ExpectLookupsUntil(5s, [] { return false; });
    EXPECT_LT(MeasureVisibilitySeconds(GetPeer(2)), 1);
  }
};

TEST_P(DeferredEvictionTest, AShortDiskStallDoesNotDiscardALongRound) {
  const pb::ClusterStatus first_status = RequireStatus();
  StartLongRound();
  cluster_->GetConditions(GetPeer(0)).storage_job_delay = Duration::max();
  AdvanceTime(6s);
  EXPECT_THAT(RequireStatus().problems(),
              Contains(ContainsRegex(fmt::format(
                  "^node-{} is faulty but is kept for another [0-9]+ s, .* because its disk", GetPeer(0)))));
  EXPECT_THAT(DescribeResult(WriteRows(GetPeer(0))), ContainsRegex("^BUSY .*its disk is hung"));
  cluster_->GetConditions(GetPeer(0)).storage_job_delay = 0s;
  EXPECT_LT(MeasureTimeUntil(
                [&] { return RequireStatus().snapshot().snapshot() > first_status.snapshot().snapshot(); }),
            2min);
  EXPECT_EQ(RequireStatus().epoch(), first_status.epoch());
}

TEST_P(DeferredEvictionTest, AHungDiskIsEvictedOnceItHasCostAsMuchAsTheRound) {
  StartLongRound();
  cluster_->GetConditions(GetPeer(0)).storage_job_delay = Duration::max();
  // The fault time starts with the next disk test and heartbeat, up to 1.1 s later, and the round has then
  // aged as much.
  EXPECT_NEAR(MeasureTimeUntil([&] { return IsQuarantined(GetPeer(0)); }) / 1.0s, 21, 1.5);
}

TEST_P(DeferredEvictionTest, TheOnlyCopyOnAHungDiskServesUntilItIsReplaced) {
  ExpectEvictionOnlyAfterTheLoads(&simulation::MachineConditions::storage_job_delay);
}

// No step ends on this node, so no epoch would switch the loaded backups in by itself.
TEST_P(DeferredEvictionTest, TheOnlyCopyOnANodeThatBlocksTheRoundServesUntilItIsReplaced) {
  ExpectEvictionOnlyAfterTheLoads(&simulation::MachineConditions::compute_job_delay);
}

// Each of the two nodes is the target of some shards that only the other one holds.
TEST_P(DeferredEvictionTest, TwoHungNodesDoNotWaitForEachOther) {
  SetBackgroundJobDelay(Duration::max());
  cluster_->KillProcess(GetPeer(0));
  AdvanceTime(6s);
  cluster_->StartProcess(GetPeer(0));
  AdvanceTime(6s);
  ASSERT_GT(RequireStatus().missing_backup_count(), 0);
  ASSERT_EQ(DescribeResult(WriteRows(coordinator_)), "OK");
  for (const size_t machine : {GetPeer(1), GetPeer(3)}) {
    cluster_->GetConditions(machine).storage_job_delay = Duration::max();
    cluster_->GetConditions(machine).compute_job_delay = Duration::max();
  }
  ExpectLookupsUntil(20s, [] { return false; });

  for (const size_t machine : {coordinator_, GetPeer(0), GetPeer(2)})
    cluster_->GetConditions(machine).background_job_delay = 0s;
  EXPECT_LT(MeasureTimeUntil([&] { return IsQuarantined(GetPeer(1)) && IsQuarantined(GetPeer(3)); }), 40s);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(2)), 10);
  ExpectLookupsUntil(1s, [] { return false; });
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeferredEvictionTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::deferred_eviction_test
