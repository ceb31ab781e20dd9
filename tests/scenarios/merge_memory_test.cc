// Checks that the merge of a standby image takes no memory capacity, and yields its memory to the rows.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::merge_memory_test {
namespace {

class MergeMemoryTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kRequiredBytes = 40'000'000;

  MergeMemoryTest() {
    scenario_.tuning.min_image_row_count = 1;
    scenario_.tuning.min_image_lifetime = 0s;
  }

  // The merges of the first peer then take 20 s per job.
  void SetUp() override {
    ClusterFixture::SetUp();
    for (const size_t machine : cluster_->GetMachines()) {
      cluster_->GetConditions(machine).memory_limit_bytes = 100'000'000;
      cluster_->GetConditions(machine).required_memory_bytes = kRequiredBytes;
      cluster_->GetDisk(machine).GetConditions().limit_bytes = 1'000'000'000;
    }
    AdvanceTime(20s);
    cluster_->GetConditions(GetPeer(0)).background_job_delay = 20s;
    for (size_t index = 0; index < 40; ++index) ASSERT_TRUE(WriteRows(coordinator_).IsOk());
    ASSERT_TRUE(TakeSnapshot(coordinator_).IsOk());
    AdvanceTime(5s);
  }

  uint64_t MeasureReportedBytes(uint64_t required_bytes) {
    cluster_->GetConditions(GetPeer(0)).required_memory_bytes = required_bytes;
    AdvanceTime(1s);
    return GetStatus(coordinator_).GetValue().nodes(static_cast<int>(GetPeer(0))).required_memory_bytes();
  }
};

TEST_P(MergeMemoryTest, OnlyGrowthBeyondTheImageIsRequiredMemory) {
  EXPECT_EQ(MeasureReportedBytes(kRequiredBytes + 70), kRequiredBytes);
  EXPECT_NEAR(MeasureReportedBytes(2 * kRequiredBytes), 2 * kRequiredBytes, 100'000);
}

TEST_P(MergeMemoryTest, MergeEndsOnceTheRowsNeedItsMemory) {
  const uint64_t initial_count = GetProbeCounts()["standby_merge_postponed"];
  MeasureReportedBytes(86'000'000);
  AdvanceTime(1min);
  EXPECT_EQ(GetProbeCounts()["standby_merge_postponed"], initial_count + 1);
  EXPECT_EQ(MeasureReportedBytes(86'000'000), 86'000'000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MergeMemoryTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::merge_memory_test
