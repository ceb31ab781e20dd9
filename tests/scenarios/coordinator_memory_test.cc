// The bounds on what the coordinator holds for requests and for the change feed.
#include <fmt/format.h>

#include "coordinator/state/cluster_state.h"
#include "node/call_limiter.h"
#include "protocol/records.h"
#include "protocol/row_counts.h"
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
  AdvanceTime(30min);
  KillAllNodes();
  StartAllNodes();
  AdvanceTime(30min - 20s);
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

class PacedWriteMemoryTest : public ClusterFixture {
 protected:
  static constexpr size_t kWriteCount = 300;

  // The rounds stall behind a large write, so the pacer admits no further users.
  void SetUp() override {
    ClusterFixture::SetUp();
    pb::AdminRequest request;
    request.set_snapshot_interval_ms(30'000);
    const auto set_interval = [request](Node& node) -> Task<bool> {
      co_await node.RunAdminAction(request);
      co_return true;
    };
    ASSERT_TRUE(RunCall(cluster_->CallNode<bool>(coordinator_, set_interval)).IsOk());
    for (const size_t machine : cluster_->GetMachines())
      cluster_->GetConditions(machine).min_busy_job_duration = 1min;
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, CreateUsers(60'000)))), "OK");
    AdvanceTime(2s);
  }

  pb::WriteRequest CreateUsers(size_t count) {
    pb::WriteRequest request;
    for (size_t row = 0; row < count; ++row) {
      AppendValue(*request.mutable_user_ids(), ++last_id_);
      AppendValue(*request.mutable_user_vectors(), static_cast<float>(last_id_));
    }
    return request;
  }

  // Each write has a connection of its own.
  void StartWrites() {
    const auto start_writes = [this](Node& node) -> Task<bool> {
      for (uint64_t connection_id = 1; connection_id <= kWriteCount; ++connection_id) {
        node.StartWrite(
            CreateUsers(3000),
            [this](const Result<uint64_t>& result) { results_.push_back(DescribeResult(result)); },
            {.connection_id = connection_id, .may_be_abandoned = [this] { return are_clients_gone_; }});
      }
      co_return true;
    };
    ASSERT_TRUE(RunCall(cluster_->CallNode<bool>(GetPeer(0), start_writes)).IsOk());
  }

  std::vector<std::string> results_;
  bool are_clients_gone_ = false;
};

TEST_P(PacedWriteMemoryTest, WritesWaitOnTheirNodeUntilTheirClientsLeave) {
  constexpr size_t kCallCount = CallLimiter::kClusterCallCount / kNodeCount;
  const uint64_t initial_count = GetProbeCounts()["write_paced"];
  StartWrites();
  AdvanceTime(2s);
  EXPECT_EQ(GetProbeCounts()["write_paced"] - initial_count, kCallCount);
  EXPECT_THAT(results_, testing::IsEmpty());
  are_clients_gone_ = true;
  AdvanceTime(2s);
  EXPECT_THAT(results_, testing::AllOf(testing::SizeIs(kWriteCount - kCallCount),
                                       testing::Each(StartsWith("BUSY while the request waited"))));
}

TEST_P(PacedWriteMemoryTest, BothWaitsShareOneTimeout) {
  StartWrites();
  AdvanceTime(kMaxAdmissionWait - 1s);
  EXPECT_THAT(results_, testing::IsEmpty());
  AdvanceTime(2s);
  EXPECT_THAT(results_, testing::AllOf(testing::SizeIs(kWriteCount),
                                       testing::Each(StartsWith("BUSY the write waited 20 s"))));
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

INSTANTIATE_TEST_SUITE_P(Seeds, PacedWriteMemoryTest, testing::Values(0));
INSTANTIATE_TEST_SUITE_P(Seeds, ChangeRecordMemoryTest, testing::Values(0));
INSTANTIATE_TEST_SUITE_P(Seeds, CoordinatorMemoryTest, testing::Values(0));

}  // namespace
}  // namespace snapknn::node::coordinator_memory_test
