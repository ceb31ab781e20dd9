// Checks that wrong clocks, directories and metadata lose nothing, and that the replies name them.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::misconfiguration_test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

using MisconfigurationTest = ClusterFixture;

TEST_P(MisconfigurationTest, ExpiresNothingWhenTheWrongClocksStartFirst) {
  KillAllNodes();
  for (const size_t machine : {0, 1}) cluster_->GetConditions(machine).wall_clock_error_ms = 8 * 24h / 1ms;
  for (const size_t machine : {0, 1, 2}) cluster_->StartProcess(machine);
  TakeSnapshot(0);  // The cutoff is taken, whether or not three nodes can publish it.
  StartAllNodes();
  AdvanceTime(5s);
  const pb::SnapshotRecord record = TakeSnapshot(0).GetValue();
  EXPECT_EQ(record.snapshot(), 3);
  EXPECT_EQ(record.item_count(), last_id_);
  EXPECT_THAT(GetStatus(0).GetValue().problems(),
              testing::ElementsAre(ContainsRegex("clock of node-0 .* ahead"),
                                   ContainsRegex("clock of node-1 .* ahead")));
}

// The cutoff time is the last one before the outage, or that of the wrong clocks, until the others start.
TEST_P(MisconfigurationTest, KeepsNewItemsForTheWholeWindowWhileTheCutoffTimeIsBehind) {
  for (const Duration error : {30 * 24h, 8 * 24h}) {
    KillAllNodes();
    // A slow monotonic clock would start below zero after so long an outage.
    for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->GetConditions(machine).clock_rate = 1;
    AdvanceTime(10 * 24h);
    for (const size_t machine : {0, 1}) cluster_->GetConditions(machine).wall_clock_error_ms = -error / 1ms;
    for (const size_t machine : {0, 1, 2}) cluster_->StartProcess(machine);
    const int64_t write_time_ms = scheduler_.GetUnixTimeMs();
    ASSERT_LT(MeasureVisibilitySeconds(0), 60);
    const pb::SnapshotRecord early = TakeSnapshot(0).GetValue();
    ASSERT_LT(early.cutoff_time_ms(), write_time_ms - 7 * 24h / 1ms);
    EXPECT_NEAR(early.window_start_ms(), scheduler_.GetUnixTimeMs(), 1000);

    StartAllNodes();
    AdvanceTime(5s);
    const pb::SnapshotRecord record = TakeSnapshot(0).GetValue();
    EXPECT_GE(record.cutoff_time_ms(), write_time_ms);
    EXPECT_EQ(record.window_start_ms(), record.cutoff_time_ms());
    EXPECT_EQ(record.item_count(), 1);  // The older items have left their window during the outage.
  }
}

TEST_P(MisconfigurationTest, RefusesWritesOnEmptyDirectoriesUntilTheRightOnesReturn) {
  const uint64_t item_count = last_id_;
  KillAllNodes();
  for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->GetDisk(machine).DetachDirectory({});
  StartAllNodes();
  for (int attempt = 0; attempt < 100; ++attempt, AdvanceTime(50ms)) ASSERT_FALSE(WriteRows(0).IsOk());
  EXPECT_THAT(DescribeResult(WriteRows(0)), ContainsRegex("^BUSY .* segments that no live node holds"));
  const pb::ClusterStatus status = GetStatus(0).GetValue();
  EXPECT_THAT(status.waiting_for(), HasSubstr("segments that no live node holds"));
  EXPECT_GT(status.unavailable_segment_count(), 0);

  KillAllNodes();
  for (size_t machine = 0; machine < kNodeCount; ++machine) cluster_->GetDisk(machine).ReattachDirectory();
  StartAllNodes();
  EXPECT_EQ(TakeSnapshot(0).GetValue().item_count(), item_count);
  EXPECT_EQ(DescribeResult(WriteRows(0)), "OK");
}

TEST_P(MisconfigurationTest, NamesFullDisksAsLongAsRoundsFail) {
  ASSERT_TRUE(WriteRows(0).IsOk());
  for (size_t index = 0; index < 3; ++index) cluster_->GetDisk(GetPeer(index)).GetConditions().is_full = true;
  EXPECT_THAT(DescribeResult(TakeSnapshot(0)), HasSubstr("no space left"));
  for (int sample = 0; sample < 20; ++sample, AdvanceTime(70ms)) {
    const std::string reason = GetStatus(0).GetValue().waiting_for();
    EXPECT_THAT(reason, testing::AllOf(HasSubstr("no space left"), testing::Not(HasSubstr("heartbeats"))));
  }
  for (size_t index = 0; index < 3; ++index)
    cluster_->GetDisk(GetPeer(index)).GetConditions().is_full = false;
  ASSERT_TRUE(TakeSnapshot(0).IsOk());
  // The round's failure is cleared at once, and the result of a disk test by the next one.
  EXPECT_THAT(GetStatus(0).GetValue().problems(), testing::Each(testing::StartsWith("the disk of node-")));
  AdvanceTime(2s);
  EXPECT_THAT(GetStatus(0).GetValue().problems(), testing::IsEmpty());
}

TEST_P(MisconfigurationTest, NamesRolledBackMetadata) {
  KillAllNodes();
  cluster_->GetMetadata().RollBackTo(cluster_->GetMetadata().GetVersion() / 2);
  StartAllNodes();
  AdvanceTime(1s);
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    EXPECT_THAT(DescribeResult(GetStatus(machine)), HasSubstr("the metadata was rolled back"));
    EXPECT_THAT(DescribeResult(WriteRows(machine)), ContainsRegex("^BUSY .*the metadata was rolled back"));
    EXPECT_THAT(DescribeResult(LookUpUsers(machine)), HasSubstr("the metadata was rolled back"));
  }
}

TEST_P(MisconfigurationTest, LeavesTheDirectoryOfAnotherClusterUnchanged) {
  simulation::Disk& disk = cluster_->GetDisk(GetPeer(0));
  simulation::Disk::Image image = disk.GetImage();
  std::erase_if(image, [](const auto& file) { return !file.first.ends_with(".segment"); });
  image["cluster-00000000000000ff"] = ShareBytes("");
  cluster_->KillProcess(GetPeer(0));
  disk.DetachDirectory(image);
  for (int attempt = 0; attempt < 10; ++attempt) {
    cluster_->StartProcess(GetPeer(0));
    EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 10);
  }
  EXPECT_TRUE(disk.GetImage() == image);
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(0)), "down");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MisconfigurationTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::misconfiguration_test
