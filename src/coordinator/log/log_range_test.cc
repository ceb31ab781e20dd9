#include "coordinator/log/log_range.h"

#include <gtest/gtest.h>

#include "coordinator/placement/placement.h"

namespace snapknn::coordinator::log_range_test {
namespace {

TEST(LogRangeTest, ItemsOfALoadMayAllReachOneNode) {
  const auto is_entry_split = [](uint32_t shard_count) {
    ClusterConfig config{.node_count = 10};
    config.shard_count = shard_count;
    pb::Placement placement = CreatePlacement(config);
    pb::Plan::Group* group = placement.mutable_plan()->add_groups();
    for (uint32_t node = 0; node < config.node_count; ++node) {
      placement.add_members()->set_incarnation(1);
      group->add_nodes(node);
    }
    AssignShards(placement);
    ClusterState state;
    state.topology = std::make_shared<rpc::Topology>(placement);
    state.log.rows[1].add_entries()->set_item_count(3000);
    const Tuning tuning{.max_round_load_bytes = 1000 * sizeof(float) * config.space.dimension};
    return ChooseLogRange(state, config, tuning, 1).slice.has_value();
  };
  EXPECT_TRUE(is_entry_split(20));
  EXPECT_TRUE(is_entry_split(40));
  EXPECT_TRUE(is_entry_split(320));
}

}  // namespace
}  // namespace snapknn::coordinator::log_range_test
