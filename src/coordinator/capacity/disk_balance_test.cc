#include "coordinator/capacity/disk_balance.h"

#include <gmock/gmock.h>

#include <random>

namespace snapknn::coordinator::disk_balance_test {
namespace {

using rpc::NodeId;
using testing::ElementsAre;

constexpr uint64_t kSegmentBytes = 1000;

// Segments of equal size with three copies, on nodes whose failure domain is their index modulo a count.
class DiskBalanceTest : public testing::Test {
 protected:
  void AddNode(uint32_t domain_count, uint64_t limit_bytes = 10'000'000) {
    const int node = placement_.members_size();
    pb::Member& member = *placement_.add_members();
    member.set_name(std::to_string(node));
    member.set_incarnation(1);
    member.set_failure_domain(std::to_string(node % domain_count));
    usages_.emplace_back().set_name(member.name());
    usages_.back().set_disk_limit_bytes(limit_bytes);
  }

  void CreateCluster(uint32_t node_count, uint32_t domain_count) {
    for (uint32_t node = 0; node < node_count; ++node) AddNode(domain_count);
    segments_.resize(100 * size_t{node_count});
    for (size_t index = 0; index < segments_.size(); ++index) {
      for (size_t copy = 0; copy < 3; ++copy) AddCopy(segments_[index], (index + copy) % node_count);
    }
  }

  void AddBytes(NodeId node, int64_t byte_count) {
    usages_[node].set_disk_bytes(usages_[node].disk_bytes() + byte_count);
  }

  void AddCopy(std::vector<NodeId>& holders, NodeId node) {
    EXPECT_THAT(holders, testing::Not(testing::Contains(node)));
    holders.push_back(node);
    AddBytes(node, kSegmentBytes);
  }

  DiskBalance CreateBalance(uint64_t min_excess_bytes = 0) {
    placement_.mutable_schema()->set_shard_count(1);
    return {topology_.emplace(placement_), usages_, min_excess_bytes};
  }

  // Returns the number of moved copies.
  size_t MoveCopies() {
    DiskBalance balance = CreateBalance();
    size_t move_count = 0;
    for (std::vector<NodeId>& holders : segments_) {
      const std::optional<DiskBalance::Move> move = balance.ChooseMove(holders, kSegmentBytes);
      if (!move) continue;
      AddCopy(holders, move->target);
      EXPECT_EQ(std::erase(holders, move->source), 1);
      AddBytes(move->source, -static_cast<int64_t>(kSegmentBytes));
      ++move_count;
    }
    return move_count;
  }

  double GetSkew() const {
    double total = 0;
    double maximum = 0;
    for (const NodeId node : topology_->GetLiveNodes()) {
      total += usages_[node].disk_bytes();
      maximum = std::max<double>(maximum, usages_[node].disk_bytes());
    }
    return maximum * topology_->GetLiveNodes().size() / total;
  }

  void ExpectSeparateDomains() const {
    for (const std::vector<NodeId>& holders : segments_) {
      std::set<std::string> domains;
      for (const NodeId node : holders) domains.insert(topology_->GetMember(node).failure_domain());
      ASSERT_EQ(domains.size(), 3);
    }
  }

  pb::Placement placement_;
  std::optional<rpc::Topology> topology_;
  std::vector<pb::NodeStatus> usages_;
  std::vector<std::vector<NodeId>> segments_;
};

TEST_F(DiskBalanceTest, ListsTheNodesAboveTheMeanFill) {
  CreateCluster(12, 12);
  AddBytes(3, 30'000);
  AddBytes(5, 10'000);
  usages_[7].set_disk_limit_bytes(5'000'000);
  EXPECT_THAT(CreateBalance().ListFullNodes(), ElementsAre(7));
  usages_[7].set_disk_limit_bytes(10'000'000);
  EXPECT_THAT(CreateBalance().ListFullNodes(), ElementsAre(3));
  EXPECT_THAT(CreateBalance(30'000).ListFullNodes(), ElementsAre());
}

TEST_F(DiskBalanceTest, RepairsOntoTheEmptiestDisksOfOtherDomains) {
  CreateCluster(12, 4);
  AddBytes(5, 40'000);
  placement_.mutable_members(0)->clear_incarnation();
  DiskBalance balance = CreateBalance();
  const uint64_t full_bytes = usages_[5].disk_bytes();
  for (std::vector<NodeId>& holders : segments_) {
    if (std::ranges::count(holders, 0) == 0) continue;
    AddCopy(holders, balance.ChooseTarget(holders, kSegmentBytes));
    std::erase(holders, 0);
  }
  EXPECT_EQ(usages_[5].disk_bytes(), full_bytes);
  EXPECT_LE(GetSkew(), 1.1);
  ExpectSeparateDomains();
}

TEST_F(DiskBalanceTest, ChoosesNoDrainingNodeAndNoHolder) {
  CreateCluster(4, 2);
  placement_.mutable_members(3)->set_is_draining(true);
  EXPECT_EQ(CreateBalance().ChooseTarget(std::vector<NodeId>{0, 1, 3}, 1), 2);
  EXPECT_EQ(CreateBalance().ChooseTarget(std::vector<NodeId>{0, 1, 2}, 1), rpc::kNoNode);
}

TEST_F(DiskBalanceTest, RepairLeavesRoomOnTheTargetDisk) {
  for (int count = 0; count < 4; ++count) AddNode(2, 1000);
  AddBytes(1, 700);
  AddBytes(3, 900);
  const std::vector<NodeId> holders = {0, 2};
  EXPECT_EQ(CreateBalance().ChooseTarget(holders, 200), 1);
  EXPECT_EQ(CreateBalance().ChooseTarget(holders, 201), rpc::kNoNode);
  EXPECT_EQ(CreateBalance().ChooseTargetInNewDomain(holders, 100), 1);
  EXPECT_EQ(CreateBalance().ChooseTargetInNewDomain(holders, 101), rpc::kNoNode);
}

TEST_F(DiskBalanceTest, RemovesTheSurplusCopyOfTheFullestDiskThatSharesADomain) {
  CreateCluster(6, 3);
  placement_.mutable_schema()->set_copy_count(3);
  AddBytes(1, 20'000);
  AddBytes(3, 10'000);
  EXPECT_EQ(CreateBalance().ChooseSurplusHolder(std::vector<NodeId>{0, 1, 2, 3}, 1), 3);
  EXPECT_EQ(CreateBalance().ChooseSurplusHolder(std::vector<NodeId>{0, 1, 3}, 1), rpc::kNoNode);
}

TEST_F(DiskBalanceTest, MovesLessThanAShareToANodeThatJoinsASmallCluster) {
  CreateCluster(4, 5);
  EXPECT_FALSE(CreateBalance().NeedsMoves());
  AddNode(5);
  EXPECT_TRUE(CreateBalance().NeedsMoves());
  EXPECT_LE(MoveCopies(), 3 * segments_.size() / 5);
  EXPECT_LE(GetSkew(), 1.1);
  EXPECT_EQ(MoveCopies(), 0);
}

TEST_F(DiskBalanceTest, MakesRoomForSpilledRowsWithinTheFailureDomains) {
  CreateCluster(39, 3);
  std::mt19937 random(1);
  for (NodeId node = 0; node < 39; ++node) AddBytes(node, static_cast<int64_t>(random() % 300'000));
  EXPECT_TRUE(CreateBalance().NeedsMoves());
  EXPECT_GT(GetSkew(), 1.25);
  MoveCopies();
  EXPECT_LE(GetSkew(), 1.15);
  ExpectSeparateDomains();
}

TEST_F(DiskBalanceTest, KeepsTheOnlyNodeOfADomainFull) {
  CreateCluster(3, 3);
  for (int count = 0; count < 2; ++count) AddNode(2);
  MoveCopies();
  EXPECT_EQ(usages_[2].disk_bytes(), segments_.size() * kSegmentBytes);
  EXPECT_LT(usages_[0].disk_bytes(), usages_[2].disk_bytes());
  ExpectSeparateDomains();
}

}  // namespace
}  // namespace snapknn::coordinator::disk_balance_test
