#include "node/cluster_fixture_test.h"

namespace snapknn::node {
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
  RunCall(cluster_->CallWithCallback<uint64_t>(0, [&](Node& node, Callback<uint64_t> callback) {
    node.StartWrite(request, std::move(callback));
  })).GetValue();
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

}  // namespace
}  // namespace snapknn::node
