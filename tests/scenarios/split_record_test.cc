// Checks writes that take several rounds.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::split_record_test {
namespace {

class SplitRecordTest : public ClusterFixture {
 protected:
  SplitRecordTest() { scenario_.tuning.max_round_load_bytes = 1000; }
};

TEST_P(SplitRecordTest, SnapshotHasWholeWritesAlthoughARestartInterruptsThem) {
  constexpr uint64_t kRequestRowCount = 300;
  const uint64_t old_row_count = last_id_;
  size_t acknowledged_count = 0;
  // Concurrent writes share log records.
  for (size_t machine = 0; machine < kNodeCount; ++machine) {
    pb::WriteRequest request;
    for (uint64_t row = 0; row < kRequestRowCount; ++row) {
      AppendValue(*request.mutable_item_ids(), ++last_id_);
      AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
    }
    request.set_user_ids(request.item_ids());
    request.set_user_vectors(request.item_vectors());
    SpawnTask(cluster_->GetClient(), [&, machine, request]() -> Task<> {
      if ((co_await SendWrite(machine, request)).result.IsOk()) ++acknowledged_count;
    });
  }
  cluster_->GetClient().ResumeProcess();
  const uint64_t split_count = GetProbeCounts()["log_entry_split"];
  ASSERT_LT(MeasureTimeUntil([&] { return GetProbeCounts()["log_entry_split"] > split_count + 50; }), 1min);
  ASSERT_EQ(acknowledged_count, kNodeCount);
  ASSERT_GT(GetStatus(coordinator_).GetValue().backlog_bytes(), 0);
  KillAllNodes();
  StartAllNodes();

  Result<pb::SnapshotRecord> record = pb::SnapshotRecord();
  ASSERT_LT(MeasureTimeUntil([&] { return (record = TakeSnapshot(0)).IsOk(); }), 1min);
  EXPECT_EQ(record.GetValue().item_count(), last_id_);
  EXPECT_EQ(record.GetValue().user_count(), last_id_);
  EXPECT_EQ(record.GetValue().inserted_item_count(), last_id_ - old_row_count);
  EXPECT_EQ(GetStatus(0).GetValue().backlog_bytes(), 0);
}

TEST_P(SplitRecordTest, InspectionShowsNoPartOfARequest) {
  const uint64_t first_id = last_id_ + 1;
  pb::WriteRequest write;
  for (int row = 0; row < 1000; ++row) {
    AppendValue(*write.mutable_item_ids(), ++last_id_);
    AppendValue(*write.mutable_item_vectors(), static_cast<float>(last_id_));
  }
  ASSERT_TRUE(RunCall(SendWrite(0, write)).IsOk());
  const auto is_present = [&](uint64_t item_id) {
    pb::InspectRequest request;
    request.set_item_id(item_id);
    Result<pb::InspectReply> reply = RunCall(
        cluster_->CallNode<pb::InspectReply>(0, [request](Node& node) { return node.InspectId(request); }));
    return reply.IsOk() && reply.GetValue().is_present();
  };
  ASSERT_LT(MeasureTimeUntil([&] { return is_present(first_id); }), 1min);
  EXPECT_TRUE(is_present(last_id_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitRecordTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::split_record_test
