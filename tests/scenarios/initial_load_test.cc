// Checks which writes with INITIALLOAD pause the schedule, and that the pause outlasts faults.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::initial_load_test {
namespace {

class InitialLoadTest : public ClusterFixture {
 protected:
  // The cluster is empty, and takes a snapshot every second.
  void SetUp() override {
    scenario_.tuning.backlog_request_count = 8;
    StartCluster();
    AdvanceTime(2s);
    SetInterval(1000);
    while (simulation::GetNodeName(coordinator_) != GetStatus(0).GetValue().coordinator()) ++coordinator_;
  }

  void SetInterval(uint64_t interval_ms) {
    pb::AdminRequest request;
    request.set_snapshot_interval_ms(interval_ms);
    ASSERT_TRUE(RunCall(cluster_->CallNode<bool>(GetPeer(0), [request](Node& node) -> Task<bool> {
                  co_await node.RunAdminAction(request);
                  co_return true;
                })).IsOk());
  }

  // Sends an item every 500 ms, and returns how many were refused.
  int LoadItems(Duration duration, pb::WriteRequest request = {}) {
    request.set_is_initial_load(true);
    int refusal_count = 0;
    for (const Duration end = scheduler_.GetTime() + duration; scheduler_.GetTime() < end;
         AdvanceTime(500ms)) {
      request.set_item_ids(std::string(ViewBytes(std::array{++last_id_})));
      request.set_item_vectors(std::string(ViewBytes(std::array{static_cast<float>(last_id_)})));
      refusal_count += RunCall(SendWrite(GetPeer(0), request)).IsOk() ? 0 : 1;
    }
    return refusal_count;
  }

  pb::SnapshotRecord GetNewestRecord() { return GetStatus(GetPeer(0)).GetValue().snapshot(); }

  void ExpectPublicationOnlyAfterTheLoad(Duration timeout) {
    EXPECT_EQ(GetNewestRecord().item_count(), 0);
    EXPECT_LT(MeasureTimeUntil([&] { return GetNewestRecord().item_count() > 0; }), timeout);
  }
};

TEST_P(InitialLoadTest, OutlastsAChangeOfTheCoordinator) {
  EXPECT_EQ(LoadItems(5s), 0);
  cluster_->KillProcess(coordinator_);
  AdvanceTime(7s);
  EXPECT_EQ(LoadItems(15s), 0);
  ExpectPublicationOnlyAfterTheLoad(11s);
}

TEST_P(InitialLoadTest, EndsUnderTheNextCoordinator) {
  EXPECT_EQ(LoadItems(5s), 0);
  cluster_->KillProcess(coordinator_);
  AdvanceTime(7s);
  ExpectPublicationOnlyAfterTheLoad(11s);
}

TEST_P(InitialLoadTest, OutlastsAChangeOfTheInterval) {
  EXPECT_EQ(LoadItems(2s), 0);
  SetInterval(100);
  AdvanceTime(2s);
  ExpectPublicationOnlyAfterTheLoad(9s);
}

TEST_P(InitialLoadTest, OutlastsAFullBacklog) {
  const auto set_job_duration = [&](Duration duration) {
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).min_busy_job_duration = duration;
      cluster_->GetConditions(machine).cpu_share = duration > 0s ? 1 : 0;
    }
  };
  set_job_duration(10s);
  EXPECT_GE(LoadItems(25s), 8);  // Each refusal takes 2 s.
  set_job_duration(0s);
  LoadItems(20s);
  ExpectPublicationOnlyAfterTheLoad(11s);
}

TEST_P(InitialLoadTest, RefusedWritesDoNotPauseTheSchedule) {
  EXPECT_EQ(LoadItems(2s), 0);
  pb::WriteRequest conflicting_request;
  conflicting_request.mutable_source()->set_name("source");
  conflicting_request.mutable_source()->set_expected_offset(1);
  conflicting_request.mutable_source()->set_next_offset(2);
  EXPECT_GT(LoadItems(12s, conflicting_request), 20);
  EXPECT_EQ(GetNewestRecord().item_count(), 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InitialLoadTest, testing::Range(0, 2));

}  // namespace
}  // namespace snapknn::node::initial_load_test
