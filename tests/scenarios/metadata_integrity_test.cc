// Checks that nodes use neither stale rows nor rolled-back metadata, and resume on the right metadata.
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::metadata_integrity_test {
namespace {

using testing::HasSubstr;

class MetadataIntegrityTest : public ClusterFixture {
 protected:
  size_t GetVersion() { return cluster_->GetMetadata().GetVersion(); }
  std::vector<metadata::KeyValue> GetRows() { return cluster_->GetMetadata().GetEntries(GetVersion()); }

  metadata::KeyValue GetTermHistory() {
    const std::vector<metadata::KeyValue> rows = GetRows();
    return *std::ranges::find(rows, "lineage/0000000000000000", &metadata::KeyValue::key);
  }

  // Puts `rows` without a change of the head, or with `initial_head` if there is none. Returns the head.
  Task<simulation::Reply<std::string>> PutRows(std::vector<metadata::KeyValue> rows,
                                               std::string initial_head = "") {
    simulation::SimulatedMetadataStore store(cluster_->GetMetadata(), kNodeCount, cluster_->GetClient());
    for (const metadata::KeyValue& row : rows) {
      const std::string head = co_await store.ReadHead();
      const metadata::MetadataTransaction transaction{head, head.empty() ? initial_head : head, {row}};
      EXPECT_TRUE(co_await store.TryCommit(transaction));
    }
    co_return simulation::Reply<std::string>{co_await store.ReadHead()};
  }

  // Null `contents` remove the file.
  void ReplaceRevisionFile(size_t machine, const SharedBytes& contents) {
    simulation::Disk::Image image = cluster_->GetDisk(machine).GetImage();
    ASSERT_EQ(image.erase("revision"), 1);
    if (contents) image["revision"] = contents;
    cluster_->GetDisk(machine).RestoreImage(std::move(image));
  }
};

TEST_P(MetadataIntegrityTest, RefusesAnEarlierVersionOfARow) {
  const metadata::KeyValue earlier = GetTermHistory();
  KillAllNodes();
  StartAllNodes();
  ASSERT_LT(MeasureVisibilitySeconds(0), 60);
  KillAllNodes();
  AdvanceTime(1s);
  ASSERT_NE(GetTermHistory().value, earlier.value);
  RunCall(PutRows({earlier}));
  const size_t version = GetVersion();
  StartAllNodes();
  AdvanceTime(15s);
  EXPECT_GT(GetVersion(), version);                  // Nodes have won elections,
  EXPECT_EQ(GetTermHistory().value, earlier.value);  // but have started no term.
}

TEST_P(MetadataIntegrityTest, DamagedRevisionFilesDoNotHideARollback) {
  const size_t version = GetVersion();
  const uint64_t item_count = last_id_;
  ASSERT_TRUE(WriteRows(0).IsOk());
  KillAllNodes();
  cluster_->GetMetadata().RollBackTo(version);
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    ReplaceRevisionFile(machine, ShareBytes("damaged"));
  StartAllNodes();
  AdvanceTime(15s);
  EXPECT_THAT(DescribeResult(TakeSnapshot(0)), HasSubstr("the file 'revision'"));

  for (size_t machine = 0; machine < kNodeCount; ++machine) ReplaceRevisionFile(machine, nullptr);
  AdvanceTime(15s);
  EXPECT_EQ(TakeSnapshot(0).GetValue().item_count(), item_count);
}

TEST_P(MetadataIntegrityTest, UnwritableRevisionFileDoesNotHideARollback) {
  const size_t version = GetVersion();
  cluster_->GetDisk(coordinator_).GetConditions().is_full = true;
  ASSERT_TRUE(WriteRows(GetPeer(0)).IsOk());
  KillAllNodes();
  cluster_->GetDisk(coordinator_).GetConditions().is_full = false;
  cluster_->GetMetadata().RollBackTo(version);
  StartAllNodes();
  AdvanceTime(15s);
  EXPECT_THAT(DescribeResult(TakeSnapshot(0)), HasSubstr("the metadata was rolled back"));
}

TEST_P(MetadataIntegrityTest, PublishesNoSnapshotUntilADiskHasTheRevisionOfItsCutoff) {
  const uint64_t snapshot = TakeSnapshot(0).GetValue().snapshot();
  for (size_t machine = 0; machine < kNodeCount; ++machine)
    cluster_->GetDisk(machine).GetConditions().is_full = true;
  EXPECT_THAT(DescribeResult(TakeSnapshot(0)), HasSubstr("to store the revision of the cutoff"));
  EXPECT_EQ(ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()).published_snapshot(), snapshot);

  cluster_->GetDisk(GetPeer(kNodeCount - 2)).GetConditions().is_full = false;
  EXPECT_GT(TakeSnapshot(0).GetValue().snapshot(), snapshot);
}

TEST_P(MetadataIntegrityTest, AcknowledgesNoWriteUntilADiskHasItsRevision) {
  const auto get_last_position = [&] {
    return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()).last_position();
  };
  const uint64_t position = get_last_position();
  // The disks fail between the sync of the segment and the reply.
  SpawnTask(cluster_->GetClient(), [&]() -> Task<> {
    while (get_last_position() == position) co_await SleepFor(cluster_->GetClient(), 10us);
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetDisk(machine).GetConditions().is_full = true;
  });
  EXPECT_THAT(DescribeResult(WriteRows(0)), HasSubstr("no node has stored transaction"));
}

TEST_P(MetadataIntegrityTest, OneIntactRevisionFileRepairsTheOthers) {
  KillAllNodes();
  for (size_t machine = 1; machine < kNodeCount; ++machine)
    ReplaceRevisionFile(machine, ShareBytes("damaged"));
  StartAllNodes();
  EXPECT_LT(MeasureVisibilitySeconds(1), 60);
  AdvanceTime(3s);
  KillAllNodes();
  for (size_t machine = 1; machine < kNodeCount; ++machine) cluster_->StartProcess(machine);
  EXPECT_LT(MeasureVisibilitySeconds(1), 60);
}

TEST_P(MetadataIntegrityTest, ResumesAfterATermHasStartedOnRolledBackMetadata) {
  const size_t stale_machine = GetPeer(0);
  cluster_->KillProcess(stale_machine);
  AdvanceTime(10s);
  ASSERT_LT(MeasureVisibilitySeconds(coordinator_), 60);
  const size_t version = GetVersion();
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(WriteRows(coordinator_).IsOk());
  AdvanceTime(2s);
  const std::string newest_head = RunCall(PutRows({})).GetValue();
  const std::vector<metadata::KeyValue> newest_rows = GetRows();
  cluster_->GetMetadata().RollBackTo(version);
  AdvanceTime(4s);
  cluster_->StartProcess(stale_machine);
  AdvanceTime(30s);  // Several terms.
  ASSERT_GT(GetVersion(), version);

  KillAllNodes();
  AdvanceTime(1s);
  cluster_->GetMetadata().RollBackTo(0);
  RunCall(PutRows(newest_rows, newest_head));
  StartAllNodes();
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 60);
  AdvanceTime(30s);
  EXPECT_LT(MeasureVisibilitySeconds(stale_machine), 60);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MetadataIntegrityTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::metadata_integrity_test
