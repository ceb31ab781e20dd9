// Checks the size, the retention and the erasure of change records that are bitmaps over ID tables.
#include <numeric>

#include "protocol/metadata.pb.h"
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::change_record_test {
namespace {

class ChangeRecordTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kFirstUserId = 0x1234'5678'9abc'0000;
  static constexpr uint64_t kUserCount = 2000;

  ChangeRecordTest() { shard_count_ = 2; }

  void SetUp() override {
    ClusterFixture::SetUp();
    for (uint64_t id = 1; id <= last_id_; ++id) user_ids_.insert(id);
    pb::WriteRequest request;
    for (uint64_t id = kFirstUserId; id < kFirstUserId + kUserCount; ++id) {
      AppendValue(*request.mutable_user_ids(), *user_ids_.insert(id).first);
      AppendValue(*request.mutable_user_vectors(), -1.0F);
    }
    for (uint64_t id = 2; id <= last_id_; ++id) AppendValue(*request.mutable_expired_item_ids(), id);
    ChangeAllUsers(request);
  }

  // Moves the only item, and returns the snapshot.
  uint64_t ChangeAllUsers(pb::WriteRequest request = {}) {
    AppendValue(*request.mutable_item_ids(), uint64_t{1});
    AppendValue(*request.mutable_item_vectors(), ++item_coordinate_);
    EXPECT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    return TakeSnapshot(0).GetValue().snapshot();
  }

  Result<std::string> GetChanges(uint64_t snapshot, uint32_t shard) {
    return RunCall(
        cluster_->CallNode<std::string>(0, [=](Node& node) { return node.GetChanges(snapshot, shard); }));
  }

  void ExpectAllUsersChanged(uint64_t snapshot) {
    std::vector<uint64_t> ids;
    for (uint32_t shard = 0; shard < shard_count_; ++shard)
      AppendArray(ids, GetChanges(snapshot, shard).GetValue());
    std::ranges::sort(ids);
    EXPECT_TRUE(std::ranges::equal(ids, user_ids_)) << "snapshot " << snapshot;
  }

  // Returns the bytes of one copy, by record.
  std::vector<uint64_t> ListRecordBytes() {
    std::vector<uint64_t> byte_counts;
    for (const auto& [key, value] :
         cluster_->GetMetadata().GetEntries(cluster_->GetMetadata().GetVersion())) {
      if (!key.starts_with("changes/")) continue;
      const auto record = ParseMessage<pb::ChangeRecord>(value);
      uint64_t& byte_count = byte_counts.emplace_back();
      for (const auto& changes : record.segments().deltas()) byte_count += changes.segment().size();
    }
    return byte_counts;
  }

  // Deletes a user that an ID table lists, and then changes all users once per minute.
  void ExpectErasureWithin(Duration timeout) {
    for (int count = 0; count < 3; ++count) ChangeAllUsers();
    pb::WriteRequest deletion;
    AppendValue(*deletion.mutable_deleted_user_ids(), kFirstUserId + 7);
    ExpectAllUsersChanged(ChangeAllUsers(deletion));
    user_ids_.erase(kFirstUserId + 7);
    for (Duration elapsed{}; elapsed < timeout; elapsed += 1min) {
      ExpectAllUsersChanged(ChangeAllUsers());
      AdvanceTime(1min);
    }
    EXPECT_THAT(cluster_->FindBytes(deletion.deleted_user_ids()), testing::IsEmpty());
  }

  std::set<uint64_t> user_ids_;
  float item_coordinate_ = 100;
};

TEST_P(ChangeRecordTest, RecordsOfAllUsersAreSmallAndSurviveARestart) {
  std::vector<uint64_t> snapshots(64);
  for (uint64_t& snapshot : snapshots) snapshot = ChangeAllUsers();
  const std::vector<uint64_t> byte_counts = ListRecordBytes();
  // Arrays would take 520 bytes per user.
  EXPECT_LT(std::reduce(byte_counts.begin(), byte_counts.end()), 32 * user_ids_.size());
  KillAllNodes();
  StartAllNodes();
  ASSERT_LT(MeasureTimeUntil([&] { return LookUpUsers(0).IsOk(); }), 1min);
  AdvanceTime(5s);
  for (int count = 0; count < 3; ++count) snapshots.push_back(ChangeAllUsers());
  for (const uint64_t snapshot : snapshots) ExpectAllUsersChanged(snapshot);
}

TEST_P(ChangeRecordTest, KeepsAnIdTableUntilItsLastBitmapExpires) {
  ChangeAllUsers();
  const uint64_t early_snapshot = ChangeAllUsers();
  AdvanceTime(9min);
  const uint64_t late_snapshot = ChangeAllUsers();
  AdvanceTime(10min);
  EXPECT_THAT(DescribeResult(GetChanges(early_snapshot, 0)), testing::StartsWith("GONE"));
  ExpectAllUsersChanged(late_snapshot);
  EXPECT_THAT(ListRecordBytes(), testing::ElementsAre(testing::Gt(8 * kUserCount), testing::Lt(kUserCount)));
  AdvanceTime(3min);
  EXPECT_THAT(ListRecordBytes(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangeRecordTest, testing::Values(0));

// The parameter is also the erase timeout in minutes. From 44 on, a table stays in use after a deletion.
class ChangeRecordErasureTest : public ChangeRecordTest {
 protected:
  ChangeRecordErasureTest() { erase_timeout_ = GetParam() * 1min; }
};

// The deletion's own record keeps the ID for 11 minutes.
TEST_P(ChangeRecordErasureTest, ErasesAUserFromTheIdTables) {
  ExpectErasureWithin(std::max<Duration>(erase_timeout_, 12min));
}

INSTANTIATE_TEST_SUITE_P(Timeouts, ChangeRecordErasureTest, testing::Values(2, 44));

}  // namespace
}  // namespace snapknn::node::change_record_test
