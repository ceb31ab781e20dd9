// Checks that an export outlasts the retention of the snapshot records.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::long_export_test {
namespace {

class LongExportTest : public ClusterFixture {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    scenario_.config = {.space = {.dimension = 1}, .k = 2, .node_count = 1, .snapshot_interval = 0s};
    scenario_.config.shard_count = 1;
    scenario_.tuning.speed_test_hash_count = 1;
    scenario_.failure_domain_count = 1;
    scenario_.max_network_latency = scenario_.max_job_duration = 1ms;
    cluster_.emplace(scheduler_, scenario_);
    AdvanceTime(2s);
  }

  std::string PinFirstSnapshot(bool releases = false) {
    pb::PinRequest request;
    request.set_snapshot(1);
    request.set_lease("lease");
    request.set_releases(releases);
    return DescribeResult(RunCall(cluster_->CallNode<bool>(0, [request](Node& node) -> Task<bool> {
      co_await node.PinSnapshot(request);
      co_return true;
    })));
  }

  std::string GetRecord(uint64_t snapshot) {
    pb::RecordRequest request;
    request.set_snapshot(snapshot);
    return DescribeResult(RunCall(cluster_->CallNode<pb::SnapshotRecord>(
        0, [request](Node& node) { return node.GetRecord(request, {}); })));
  }
};

TEST_P(LongExportTest, KeepsItsRecordUntilTheLeaseEnds) {
  ASSERT_TRUE(WriteRows(0).IsOk());
  for (int count = 0; count <= 11'100; ++count) {
    ASSERT_TRUE(TakeSnapshot(0).IsOk());
    if (count % 50 == 0) ASSERT_EQ(PinFirstSnapshot(), "OK");
  }
  ASSERT_EQ(PinFirstSnapshot(/*releases=*/true), "OK");
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(TakeSnapshot(0).IsOk());
  EXPECT_THAT(GetRecord(100), testing::StartsWith("GONE"));
  EXPECT_EQ(GetRecord(1100), "OK");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongExportTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::long_export_test
