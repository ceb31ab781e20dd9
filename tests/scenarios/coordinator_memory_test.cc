// The bounds on what the coordinator holds for requests and for the change feed.
#include <fmt/format.h>

#include "coordinator/state/cluster_state.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::coordinator_memory_test {
namespace {

using testing::StartsWith;

class CoordinatorMemoryTest : public ClusterFixture {
 protected:
  CoordinatorMemoryTest() {
    scenario_.tuning.token_run_size = 4;
    scenario_.tuning.token_memory_bytes = 900;
    scenario_.tuning.backlog_request_count = 40;
  }

  Result<uint64_t> WriteWithToken(size_t token_index) {
    pb::WriteRequest request;
    request.set_token(fmt::format("token-{}", token_index));
    AppendValue(*request.mutable_expired_item_ids(), uint64_t{1000});
    return RunCall(SendWrite(0, request));
  }
};

TEST_P(CoordinatorMemoryTest, NewTokensWaitForMemoryWhileRetriesAndOtherWritesSucceed) {
  std::vector<uint64_t> positions;
  for (Result<uint64_t> result = WriteWithToken(0); result.IsOk();
       result = WriteWithToken(positions.size())) {
    positions.push_back(result.GetValue());
    ASSERT_LE(positions.size(), scenario_.tuning.token_memory_bytes / 5);
    AdvanceTime(100ms);
  }
  EXPECT_GT(positions.size(), 5 * scenario_.tuning.token_run_size);
  EXPECT_THAT(DescribeResult(WriteWithToken(positions.size())),
              StartsWith(fmt::format("BUSY {} request tokens", positions.size())));
  for (size_t index = 0; index < positions.size(); ++index)
    EXPECT_EQ(WriteWithToken(index).GetValue(), positions[index]);
  EXPECT_TRUE(WriteRows(0).IsOk());

  AdvanceTime(coordinator::kRetentionPeriod + 20s);
  EXPECT_EQ(DescribeResult(WriteWithToken(positions.size())), "OK");
}

// The last two tokens stay in the metadata, and the others move into runs.
TEST_P(CoordinatorMemoryTest, TokensWithRoomLastAnHour) {
  std::vector<uint64_t> positions;
  for (size_t index = 0; index < 10; ++index, AdvanceTime(2s))
    positions.push_back(WriteWithToken(index).GetValue());
  AdvanceTime(1h - 20s);
  for (size_t index = 0; index < positions.size(); ++index)
    EXPECT_EQ(WriteWithToken(index).GetValue(), positions[index]);
  AdvanceTime(2min);
  const simulation::MetadataServer& metadata = cluster_->GetMetadata();
  for (const auto& [key, value] : metadata.GetEntries(metadata.GetVersion()))
    EXPECT_THAT(key, testing::Not(StartsWith("token")));
}

// The writes are less than a second apart, so without the limit no round would start for a minute.
TEST_P(CoordinatorMemoryTest, RequestCountStartsARound) {
  AdvanceTime(2s);
  uint64_t max_backlog_bytes = 0;
  ASSERT_TRUE(WriteRows(0).IsOk());
  const uint64_t request_bytes = GetStatus(0).GetValue().backlog_bytes();
  for (size_t index = 0; index < 2 * scenario_.tuning.backlog_request_count; ++index) {
    ASSERT_TRUE(WriteRows(0).IsOk());
    max_backlog_bytes = std::max(max_backlog_bytes, GetStatus(0).GetValue().backlog_bytes());
  }
  EXPECT_LE(max_backlog_bytes, scenario_.tuning.backlog_request_count * request_bytes);
}

TEST_P(CoordinatorMemoryTest, FewChangesOfAllNodesShareOneSegment) {
  const simulation::MetadataServer& metadata = cluster_->GetMetadata();
  std::vector<pb::ChangeRecord> records;
  for (const auto& [key, value] : metadata.GetEntries(metadata.GetVersion())) {
    if (key.starts_with("changes/")) records.push_back(ParseMessage<pb::ChangeRecord>(value));
  }
  ASSERT_EQ(records.size(), 1);
  ASSERT_EQ(records[0].segments().deltas_size(), 1);
  EXPECT_GT(records[0].segments().deltas(0).shards_size(), 4 * kNodeCount);
}

class ChangeRecordMemoryTest : public ClusterFixture {
 protected:
  ChangeRecordMemoryTest() { scenario_.tuning.change_record_memory_bytes = 100'000; }
};

// A record without changes takes 200 bytes.
TEST_P(ChangeRecordMemoryTest, SnapshotsSlowDownSoThatTheirRecordsFit) {
  const Duration end_time = scheduler_.GetTime() + coordinator::kRetentionPeriod - 1min;
  for (uint64_t snapshot_count = 0; scheduler_.GetTime() < end_time; ++snapshot_count) {
    ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
    ASSERT_LE(200 * snapshot_count, scenario_.tuning.change_record_memory_bytes);
  }
  EXPECT_EQ(DescribeResult(WriteRows(0)), "OK");
  EXPECT_EQ(DescribeResult(RunCall(
                cluster_->CallNode<std::string>(0, [](Node& node) { return node.GetChanges(1, 0); }))),
            "OK");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangeRecordMemoryTest, testing::Values(0));
INSTANTIATE_TEST_SUITE_P(Seeds, CoordinatorMemoryTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::coordinator_memory_test
