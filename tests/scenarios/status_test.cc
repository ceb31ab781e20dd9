#include <fmt/format.h>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::status_test {
namespace {

class StatusTest : public ClusterFixture {
 protected:
  StatusTest() { scenario_.tuning.searches_per_round = 1; }
};

TEST_P(StatusTest, PredictsTheEndOfAJoin) {
  constexpr uint64_t kUserCount = 1000;
  pb::WriteRequest request;
  for (uint64_t id = 1000; id < 1000 + kUserCount; ++id) {
    AppendValue(*request.mutable_user_ids(), id);
    AppendValue(*request.mutable_user_vectors(), static_cast<float>(id));
  }
  RunCall(SendWrite(0, request)).GetValue();
  pb::SnapshotRequest cutoff;
  cutoff.set_timeout_ms(1);
  RunCall(
      cluster_->CallNode<pb::SnapshotRecord>(0, [&](Node& node) { return node.TakeSnapshot(cutoff, {}); }));

  pb::ClusterStatus status;
  MeasureTimeUntil([&] {
    status = GetStatus(0).GetValue();
    return status.progress_size() == 1 && status.progress(0).task() == "join" &&
           status.progress(0).completed_count() > kUserCount / 3;
  });
  ASSERT_EQ(status.progress_size(), 1);
  const double remaining_ms =
      MeasureTimeUntil([&] { return GetStatus(0).GetValue().progress().empty(); }) / 1.0ms;
  EXPECT_NEAR(status.progress(0).remaining_ms(), remaining_ms, 0.3 * remaining_ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StatusTest, testing::Values(0));

class ErasureStatusTest : public ClusterFixture {
 protected:
  ErasureStatusTest() { erase_timeout_ = 1min; }

  void DeleteUser() {
    pb::WriteRequest request;
    AppendValue(*request.mutable_deleted_user_ids(), last_id_);
    RunCall(SendWrite(coordinator_, request)).GetValue();
    for (int index = 0; index < 2; ++index) TakeSnapshot(coordinator_).GetValue();
  }

  void SetDisksFull(bool is_full) {
    for (size_t index = 0; index + 1 < kNodeCount; ++index)
      cluster_->GetDisk(GetPeer(index)).GetConditions().is_full = is_full;
  }

  std::string GetProblems() {
    return fmt::to_string(fmt::join(GetStatus(coordinator_).GetValue().problems(), "; "));
  }
};

TEST_P(ErasureStatusTest, NamesNoProblemWhilePassesAreOnTime) {
  DeleteUser();
  for (int second = 0; second < 180; ++second, AdvanceTime(1s)) ASSERT_EQ(GetProblems(), "");
}

TEST_P(ErasureStatusTest, NamesAnOverdueErasureAndItsCauseUntilItIsComplete) {
  DeleteUser();
  SetDisksFull(true);
  AdvanceTime(erase_timeout_ + 2s);
  EXPECT_THAT(GetProblems(),
              testing::ContainsRegex("erasure of deleted users is overdue: .* nodes synced the data"));
  SetDisksFull(false);
  AdvanceTime(erase_timeout_ / 4);
  EXPECT_EQ(GetProblems(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasureStatusTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::status_test
