// Checks what AssignShards moves over long random histories of membership.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "coordinator/placement/partition_owners.h"
#include "coordinator/placement/placement.h"

namespace snapknn::coordinator::placement_history_test {
namespace {

using rpc::NodeId;

class PlacementHistoryTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Four racks, or one machine per failure domain in the smallest cluster.
  void AddNode() {
    const int node = placement_.members_size();
    std::map<std::string, int> node_counts{{"a", 0}, {"b", 0}, {"c", 0}, {"d", 0}};
    for (const pb::Member& member : placement_.members()) {
      if (member.incarnation() != 0) ++node_counts[member.failure_domain()];
    }
    pb::Member& member = *placement_.add_members();
    member.set_incarnation(1);
    member.set_failure_domain(GetParam() == 4
                                  ? std::to_string(node)
                                  : std::ranges::min_element(node_counts, {}, [](const auto& entry) {
                                      return entry.second;
                                    })->first);
  }

  void ExpectBalancedAndSeparate() const {
    const std::vector<NodeId> nodes = ListEligibleNodes(placement_);
    std::vector<int> primary_counts(placement_.members_size());
    std::vector<int> backup_counts(placement_.members_size());
    for (int shard = 0; shard < placement_.primaries_size(); ++shard) {
      ++primary_counts[placement_.primaries(shard)];
      ++backup_counts[placement_.backups(shard)];
      ASSERT_NE(placement_.members(placement_.primaries(shard)).failure_domain(),
                placement_.members(placement_.backups(shard)).failure_domain());
    }
    const double mean_count = 1.0 * placement_.primaries_size() / nodes.size();
    int total_count = 0;
    for (const NodeId node : nodes) {
      ASSERT_NEAR(primary_counts[node], mean_count, 2);
      ASSERT_NEAR(backup_counts[node], mean_count, 2);
      total_count += primary_counts[node] + backup_counts[node];
    }
    EXPECT_EQ(total_count, 2 * placement_.primaries_size());
  }

  pb::Placement placement_ = CreatePlacement({.node_count = GetParam()});
};

TEST_P(PlacementHistoryTest, LoadsAboutOneNodesCopiesPerChange) {
  for (uint32_t node = 0; node < GetParam(); ++node) AddNode();
  AssignShards(placement_);
  std::mt19937 random(GetParam());
  for (int change = 0; change < 60; ++change) {
    SCOPED_TRACE(change);
    const pb::Placement before = placement_;
    const std::vector<NodeId> nodes = ListEligibleNodes(before);
    if (nodes.size() < GetParam() || (nodes.size() == GetParam() && random() % 2 == 0)) {
      AddNode();
    } else if (pb::Member& member = *placement_.mutable_members(nodes[random() % nodes.size()]);
               random() % 2 == 0) {
      member.clear_incarnation();
    } else {
      member.set_is_draining(true);
    }
    AssignShards(placement_);
    ExpectBalancedAndSeparate();

    // Both copies hold the users, and the primary alone holds the items.
    int user_load_count = 0;
    int item_load_count = 0;
    for (int shard = 0; shard < placement_.primaries_size(); ++shard) {
      for (const NodeId node : {placement_.primaries(shard), placement_.backups(shard)})
        user_load_count += node != before.primaries(shard) && node != before.backups(shard);
      item_load_count += placement_.primaries(shard) != before.primaries(shard);
    }
    const double shards_per_node = 1.0 * placement_.primaries_size() / nodes.size();
    EXPECT_LE(user_load_count, 1.5 * 2 * shards_per_node);
    EXPECT_LE(item_load_count, 1.5 * shards_per_node);
    for (pb::Member& member : *placement_.mutable_members()) {
      if (member.is_draining()) member.clear_incarnation();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, PlacementHistoryTest, testing::Values(4, 12, 38, 384));

}  // namespace
}  // namespace snapknn::coordinator::placement_history_test
