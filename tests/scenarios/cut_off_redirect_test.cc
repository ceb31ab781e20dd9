// Checks that a Redis Cluster client can leave a node that it reaches, but that its peers do not.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::cut_off_redirect_test {
namespace {

using Mode = LookupRequest::Mode;

class CutOffRedirectTest : public ClusterFixture {
 protected:
  static std::string GetEndpoint(size_t machine) { return fmt::format("endpoint:{}", machine); }

  std::string FindRedirect(size_t machine, uint64_t user_id, Mode mode = Mode::kLatest) {
    const auto find_redirect = [=](Node& node, const Callback<std::string>& callback) {
      callback(std::string(node.FindRedirect({.mode = mode, .user_ids = {user_id}})));
    };
    return RunCall(cluster_->CallWithCallback<std::string>(machine, find_redirect)).GetValue();
  }

  // Returns a user whose primary is `machine`.
  uint64_t FindUser(size_t machine) {
    uint64_t user_id = 0;
    while (FindRedirect((machine + 1) % kNodeCount, user_id) != GetEndpoint(machine)) ++user_id;
    return user_id;
  }

  // Returns the first node without a redirect, or kNodeCount for a loop.
  size_t FollowRedirects(size_t machine, uint64_t user_id) {
    for (size_t count = 0; count < kNodeCount; ++count) {
      const std::string endpoint = FindRedirect(machine, user_id);
      if (endpoint.empty()) return machine;
      machine = std::stoul(endpoint.substr(endpoint.find(':') + 1));
    }
    return kNodeCount;
  }

  void ChangeCutCounts(size_t machine, int change) {
    for (size_t other = 0; other < kNodeCount; ++other) {
      if (other == machine) continue;
      cluster_->GetNetwork().ChangeCutCount(machine, other, change);
      cluster_->GetNetwork().ChangeCutCount(other, machine, change);
    }
  }
};

TEST_P(CutOffRedirectTest, DefaultLookupsLeaveAPrimaryThatIsCutOff) {
  const size_t machine = GetPeer(0);
  const uint64_t user_id = FindUser(machine);
  ChangeCutCounts(machine, 1);
  EXPECT_EQ(FindRedirect(machine, user_id), "");
  AdvanceTime(2 * scenario_.config.failure_timeout + 1s);
  const size_t owner = FollowRedirects(machine, user_id);
  ASSERT_LT(owner, kNodeCount);
  EXPECT_NE(owner, machine);
  const auto start_lookup = [=](Node& node, Callback<LookupReply> callback) {
    node.StartLookup({.user_ids = {user_id}}, std::move(callback));
  };
  EXPECT_EQ(DescribeResult(RunCall(cluster_->CallWithCallback<LookupReply>(owner, start_lookup))), "OK");
  EXPECT_EQ(FindRedirect(machine, user_id, Mode::kMinSnapshot), "");
}

TEST_P(CutOffRedirectTest, NodesThatAreAllCutOffFormNoLoop) {
  for (size_t machine = 0; machine < kNodeCount; ++machine) ChangeCutCounts(machine, 1);
  AdvanceTime(3 * scenario_.config.failure_timeout);
  for (uint64_t user_id = 0; user_id < 100; ++user_id)
    EXPECT_LT(FollowRedirects(user_id % kNodeCount, user_id), kNodeCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOffRedirectTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::cut_off_redirect_test
