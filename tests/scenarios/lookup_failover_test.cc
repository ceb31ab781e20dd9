// Checks that default lookups continue through the failure of the coordinator, and that their snapshots never
// go backward. The clocks differ in rate by almost the tolerated 10%.
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::lookup_failover_test {
namespace {

class LookupFailoverTest : public ClusterFixture {
 protected:
  struct ReaderResult {
    size_t answer_count = 0;
    size_t error_count = 0;
    Duration longest_latency{};
  };

  void SetUp() override {
    StartCluster();
    KillAllNodes();
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetConditions(machine).clock_rate = scheduler_.GetRandom().DrawOneOf({0.955, 1.045});
    StartAllNodes();
    ASSERT_LT(MeasureVisibilitySeconds(0), 10);
    AdvanceTime(scheduler_.GetRandom().DrawDuration(1s, 2s));
    while (simulation::GetNodeName(coordinator_) != ReadHead().coordinator_name()) ++coordinator_;
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      SpawnTask(cluster_->GetClient(), [this, machine] { return RunReader(machine); });
    cluster_->GetClient().ResumeProcess();
  }

  pb::Head ReadHead() { return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()); }

  // The lookups have no users, so that a node answers them without reaching any other.
  Task<> RunReader(size_t machine) {
    for (ReaderResult& result = results_[machine];;) {
      const uint64_t min_snapshot = newest_snapshot_;
      const Duration start_time = scheduler_.GetTime();
      auto reply = co_await cluster_->CallWithCallback<LookupReply>(
          machine,
          [](Node& node, Callback<LookupReply> callback) { node.StartLookup({}, std::move(callback)); });
      result.longest_latency = std::max(result.longest_latency, scheduler_.GetTime() - start_time);
      if (reply.result.IsOk()) {
        ++result.answer_count;
        EXPECT_GE(reply.result.GetValue().snapshot, min_snapshot) << "on node " << machine;
        newest_snapshot_ = std::max(newest_snapshot_, reply.result.GetValue().snapshot);
      } else {
        ++result.error_count;
      }
      co_await SleepFor(cluster_->GetClient(), scheduler_.GetRandom().DrawDuration(100us, 5ms));
    }
  }

  void RequestSnapshot(size_t machine) {
    SpawnTask(cluster_->GetClient(), [this, machine]() -> Task<> {
      co_await cluster_->CallNode<pb::SnapshotRecord>(machine,
                                                      [](Node& node) { return node.TakeSnapshot({}, {}); });
    });
  }

  // Runs a snapshot's round until `is_reached` holds.
  void RunSnapshotUntil(const std::function<bool()>& is_reached) {
    RequestSnapshot(GetPeer(0));
    while (!is_reached()) scheduler_.RunNextEvent();
  }

  // Returns once the other nodes have prepared a snapshot, for whose own step the coordinator waits.
  void PrepareSnapshot() {
    cluster_->GetConditions(coordinator_).min_job_duration = 40ms;
    RequestSnapshot(GetPeer(0));
    while (GetStatus(coordinator_).GetValue().phase() != "prepare") AdvanceTime(1ms);
    AdvanceTime(20ms);
    cluster_->GetConditions(coordinator_).min_job_duration = 1us;
  }

  void ChangeCutCounts(size_t machine, int change) {
    for (size_t other = 0; other < kNodeCount; ++other) {
      cluster_->GetNetwork().ChangeCutCount(machine, other, change);
      cluster_->GetNetwork().ChangeCutCount(other, machine, change);
    }
  }

  void FailCoordinator() {
    GetParam() % 2 == 0 ? cluster_->KillProcess(coordinator_) : cluster_->SetPaused(coordinator_, true);
  }

  // Takes a snapshot with the next coordinator, and lets a paused one resume.
  void CompleteFailover(Duration max_latency) {
    const uint64_t snapshot = ReadHead().published_snapshot();
    EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 10);
    cluster_->SetPaused(coordinator_, false);
    AdvanceTime(5s);
    EXPECT_GT(newest_snapshot_, snapshot);
    for (size_t index = 0; index < kNodeCount - 1; ++index) {
      EXPECT_EQ(results_[GetPeer(index)].error_count, 0);
      EXPECT_LT(results_[GetPeer(index)].longest_latency / 1.0s, max_latency / 1.0s);
    }
  }

  std::array<ReaderResult, kNodeCount> results_;
  uint64_t newest_snapshot_ = 0;
};

TEST_P(LookupFailoverTest, ContinuesWhenTheCoordinatorFailsBetweenSnapshots) {
  FailCoordinator();
  CompleteFailover(200ms);
}

TEST_P(LookupFailoverTest, ContinuesWhenTheCoordinatorFailsBetweenPrepareAndPublish) {
  const uint64_t read_count = GetProbeCounts()["prepared_snapshot_found_unpublished"];
  PrepareSnapshot();
  FailCoordinator();
  CompleteFailover(300ms);
  EXPECT_GT(GetProbeCounts()["prepared_snapshot_found_unpublished"], read_count);
}

TEST_P(LookupFailoverTest, WaitsForTheNextCoordinatorIfTheCommitWasTheLastAct) {
  const uint64_t snapshot = ReadHead().published_snapshot();
  RunSnapshotUntil([&] { return ReadHead().published_snapshot() > snapshot; });
  FailCoordinator();
  AdvanceTime(1s);
  EXPECT_EQ(newest_snapshot_, snapshot);
  CompleteFailover(3500ms);
}

TEST_P(LookupFailoverTest, StaysMonotonicIfOnlySomeNodesHaveReportedTheSnapshot) {
  const uint64_t snapshot = ReadHead().published_snapshot();
  RunSnapshotUntil([&] { return ReadHead().published_snapshot() > snapshot; });
  cluster_->GetNetwork().ChangeCutCount(coordinator_, GetPeer(1), 1);
  while (newest_snapshot_ == snapshot) scheduler_.RunNextEvent();
  FailCoordinator();
  // An ordinary read could now miss the commit. Such reads also postpone the election.
  cluster_->GetMetadata().GetConditions().stale_read_probability = 0.9;
  AdvanceTime(500ms);
  cluster_->GetMetadata().GetConditions().stale_read_probability = 0;
  CompleteFailover(500ms + 3500ms);
}

TEST_P(LookupFailoverTest, ACutOffNodeAnswersOnlyUntilTheOthersPublish) {
  const size_t machine = GetParam() % 2 == 0 ? coordinator_ : GetPeer(1);
  ChangeCutCounts(machine, 1);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 15);
  AdvanceTime(100ms);
  const ReaderResult previous = results_[machine];
  AdvanceTime(5s);
  EXPECT_EQ(results_[machine].answer_count, previous.answer_count);
  EXPECT_GT(results_[machine].error_count, previous.error_count + 100);
}

TEST_P(LookupFailoverTest, FailsAtOnceAfterTheStoreHasFailedToo) {
  cluster_->GetMetadata().GetConditions().outage_count = 1;
  FailCoordinator();
  AdvanceTime(5500ms);
  const size_t error_count = results_[GetPeer(0)].error_count;
  AdvanceTime(400ms);
  EXPECT_GT(results_[GetPeer(0)].error_count, error_count + 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LookupFailoverTest, testing::Range(0, 8));

}  // namespace
}  // namespace snapknn::node::lookup_failover_test
