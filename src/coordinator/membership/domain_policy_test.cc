#include "coordinator/membership/domain_policy.h"

#include <gmock/gmock.h>

#include "coordinator/placement/placement.h"

namespace snapknn::coordinator::domain_policy_test {
namespace {

// Each node has 1 GB of memory and 10 GB of disk space. A character of a string is the domain of one node.
class DomainPolicyTest : public testing::Test {
 protected:
  // Returns the domains that are in effect in the next placement.
  std::string ReportDomains(std::string_view domains) {
    std::vector<pb::Member> members;
    for (size_t node = 0; node < domains.size(); ++node) {
      Membership::NodeRecord& record = records_[std::to_string(node)];
      record.has_heartbeat = true;
      record.member.set_name(std::to_string(node));
      record.member.set_incarnation(1);
      record.member.set_failure_domain(std::string(1, domains[node]));
      record.usage.set_memory_limit_bytes(1'000'000'000);
      record.usage.set_disk_limit_bytes(10'000'000'000);
      members.push_back(record.member);
    }
    SetLiveMembers(placement_, members);
    policy_.AssignDomains(placement_);
    AssignShards(placement_, policy_.DoesSeparateAllCopies());
    if (!placement_.has_plan()) placement_.mutable_plan()->add_groups()->add_nodes(0);
    state_.topology = std::make_shared<rpc::Topology>(placement_);
    EXPECT_FALSE(IsPlacementOutdated());
    std::string assigned_domains;
    for (const pb::Member& member : placement_.members()) assigned_domains += member.failure_domain();
    return assigned_domains;
  }

  bool IsPlacementOutdated() { return policy_.IsPlacementOutdated(time_ += 1s); }

  // One copy of 3.2 million users needs about two disks.
  void SetUserCount(uint64_t count) { state_.head.mutable_totals()->set_user_count(count); }

  const ClusterConfig config_{.node_count = 8};
  ClusterState state_;
  Backlog backlog_;
  Capacity capacity_{config_, state_};
  DomainPolicy::NodeRecords records_;
  DomainPolicy policy_{config_, state_, backlog_, capacity_, records_};
  pb::Placement placement_ = CreatePlacement(config_);
  Duration time_{};
};

TEST_F(DomainPolicyTest, ThirdDomainOfNewNodesWaitsUntilItHasRoom) {
  ReportDomains("aaaabbbb");
  SetUserCount(3'200'000);
  EXPECT_EQ(ReportDomains("aaaabbbbc"), "aaaabbbbb");
  EXPECT_EQ(ReportDomains("aaaabbbbcac"), "aaaabbbbbab");
  EXPECT_EQ(ReportDomains("aaaabbbbcacc"), "aaaabbbbcacc");
  EXPECT_EQ(ReportDomains("aaaabbbbcaccd"), "aaaabbbbcaccd");
}

TEST_F(DomainPolicyTest, RemovalsLetDomainsTakeEffect) {
  ReportDomains("aaaaaaaa");
  backlog_.user_count = 3'200'000;
  EXPECT_EQ(ReportDomains("bcaaaaaa"), "aaaaaaaa");
  backlog_.user_count = 1000;
  EXPECT_TRUE(IsPlacementOutdated());
  EXPECT_EQ(ReportDomains("bcaaaaaa"), "bcaaaaaa");
}

TEST_F(DomainPolicyTest, RollingChangeSkipsTheStatesWithoutRoom) {
  ReportDomains("01234567");
  SetUserCount(3'200'000);
  EXPECT_EQ(ReportDomains("aaa34567"), "aaa34567");
  EXPECT_EQ(ReportDomains("aaaabbb7"), "aaa34567");
  EXPECT_EQ(ReportDomains("aaaabbbb"), "aaaabbbb");
}

TEST_F(DomainPolicyTest, FullClusterAcceptsDomainsThatCostNoCapacity) {
  ReportDomains("aaaaaa");
  SetUserCount(10'000'000);
  EXPECT_EQ(ReportDomains("aabbcc"), "aabbcc");
}

TEST_F(DomainPolicyTest, CopiesAreSeparateWhileTheSmallerDomainHasRoom) {
  ReportDomains("aaaaaaab");
  EXPECT_TRUE(policy_.DoesSeparateAllCopies());
  SetUserCount(500'000);
  EXPECT_TRUE(IsPlacementOutdated());
  ReportDomains("aaaaaaab");
  EXPECT_FALSE(policy_.DoesSeparateAllCopies());
  pb::ClusterStatus status;
  policy_.DescribeDomains(status);
  EXPECT_THAT(status.problems(), testing::ElementsAre(testing::HasSubstr("both memory copies")));
  ReportDomains("aaaaaaabbbb");
  EXPECT_TRUE(policy_.DoesSeparateAllCopies());
}

}  // namespace
}  // namespace snapknn::coordinator::domain_policy_test
