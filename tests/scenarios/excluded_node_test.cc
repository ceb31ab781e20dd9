// Checks that a node outside the placement still serves clients, and still erases deleted users.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::excluded_node_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Every row is spilled.
class ExcludedNodeTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kUserCount = 50;

  ExcludedNodeTest() {
    erase_timeout_ = 30s;
    scenario_.max_cache_bytes = 0;
    for (uint64_t index = 0; index < kUserCount; ++index) {
      AppendValue(*users_.mutable_user_ids(), 1000 + index);
      AppendValue(*users_.mutable_user_vectors(), 0.7310586F + 0.0013717F * index);
    }
  }

  void Publish(const pb::WriteRequest& request) {
    const auto publish = [&] {
      return RunCall(SendWrite(GetPeer(1), request)).IsOk() && TakeSnapshot(GetPeer(1)).IsOk();
    };
    ASSERT_LT(MeasureTimeUntil(publish), 1min);
  }

  void DeleteUsersAndAwaitTimeout() {
    pb::WriteRequest deletion;
    deletion.set_deleted_user_ids(users_.user_ids());
    // After the second snapshot, no readable one contains the users.
    for (int count = 0; count < 2; ++count) Publish(deletion);
    AdvanceTime(erase_timeout_);
  }

  std::set<std::string> ListFilesWithUsers() {
    std::set<std::string> paths;
    for (uint64_t index = 0; index < kUserCount; ++index) {
      const std::string bytes = users_.user_vectors().substr(index * sizeof(float), sizeof(float));
      for (std::string& path : cluster_->FindBytes(bytes)) paths.insert(std::move(path));
    }
    return paths;
  }

  void QuarantineFirstPeer() {
    cluster_->GetNetwork().BlockCalls(GetPeer(0), 1ms);
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(1)), 30);
    ASSERT_EQ(GetNodeState(GetPeer(1), GetPeer(0)), "quarantined");
  }

  void RestartNode(size_t machine) {
    cluster_->KillProcess(machine);
    cluster_->StartProcess(machine);
    AdvanceTime(15s);
  }

  Result<LookupReply> SearchItems(size_t machine) {
    SearchRequest request;
    AppendValue(request.vector, 1.0F);
    return RunCall(cluster_->CallWithCallback<LookupReply>(
        machine, [request](Node& node, Callback<LookupReply> callback) {
          node.StartSearch(request, std::move(callback));
        }));
  }

  void ExpectServiceInQuarantine() {
    ASSERT_LT(MeasureVisibilitySeconds(GetPeer(1)), 30);
    ASSERT_EQ(GetNodeState(GetPeer(1), GetPeer(0)), "quarantined");
    EXPECT_EQ(DescribeResult(LookUpUsers(GetPeer(0))), "OK");
    EXPECT_EQ(DescribeResult(SearchItems(GetPeer(0))), "OK");
    EXPECT_EQ(DescribeResult(WriteRows(GetPeer(0))), "OK");
    EXPECT_EQ(GetRoutingTable(GetPeer(0)).epoch(), GetRoutingTable(GetPeer(1)).epoch());
  }

  pb::WriteRequest users_;
};

TEST_P(ExcludedNodeTest, ServesClientsWithoutHavingJoined) {
  QuarantineFirstPeer();
  RestartNode(GetPeer(0));
  ExpectServiceInQuarantine();
}

TEST_P(ExcludedNodeTest, ServesClientsAfterTheOtherNodesRestart) {
  QuarantineFirstPeer();
  for (size_t index = 1; index < kNodeCount; ++index) RestartNode(GetPeer(index));
  ExpectServiceInQuarantine();
}

TEST_P(ExcludedNodeTest, ErasesSegmentsAndSpilledRowsUnderANewCoordinator) {
  Publish(users_);
  const std::string name = simulation::GetNodeName(GetPeer(0));
  ASSERT_THAT(ListFilesWithUsers(), Contains(name + "/scratch"));
  ASSERT_THAT(ListFilesWithUsers(), Contains(testing::MatchesRegex(name + "/.*segment")));
  QuarantineFirstPeer();
  RestartNode(coordinator_);
  DeleteUsersAndAwaitTimeout();
  ASSERT_EQ(GetNodeState(GetPeer(1), GetPeer(0)), "quarantined");
  EXPECT_THAT(ListFilesWithUsers(), testing::IsEmpty());
}

TEST_P(ExcludedNodeTest, StatusReportsANodeThatCannotErase) {
  const auto is_overdue = Contains(HasSubstr("overdue: " + simulation::GetNodeName(GetPeer(0))));
  Publish(users_);
  cluster_->GetDisk(GetPeer(0)).GetConditions().failure_probability = 1;
  DeleteUsersAndAwaitTimeout();
  ASSERT_THAT(ListFilesWithUsers(), testing::Not(testing::IsEmpty()));
  EXPECT_THAT(GetStatus(GetPeer(1)).GetValue().problems(), is_overdue);
  cluster_->GetDisk(GetPeer(0)).GetConditions().failure_probability = 0;
  AdvanceTime(5s);
  EXPECT_THAT(ListFilesWithUsers(), testing::IsEmpty());
  EXPECT_THAT(GetStatus(GetPeer(1)).GetValue().problems(), testing::Not(is_overdue));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExcludedNodeTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::excluded_node_test
