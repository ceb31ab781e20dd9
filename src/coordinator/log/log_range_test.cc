#include "coordinator/log/log_range.h"

#include <gtest/gtest.h>

#include "coordinator/placement/placement.h"
#include "engine/rows/row_loads.h"

namespace snapknn::coordinator::log_range_test {
namespace {

constexpr uint32_t kNodeCount = 10;
constexpr uint32_t kShardCount = 100;
constexpr uint64_t kEntryItemCount = 1000;

// A round may send somewhat more than two entries to one node.
class LogRangeTest : public testing::Test {
 protected:
  LogRangeTest() {
    config_.shard_count = kShardCount;
    pb::Placement placement = CreatePlacement(config_);
    pb::Plan::Group* group = placement.mutable_plan()->add_groups();
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      placement.add_members()->set_incarnation(1);
      group->add_nodes(node);
    }
    AssignShards(placement);
    state_.topology = std::make_shared<rpc::Topology>(placement);
    tuning_.max_round_load_bytes =
        2.1 * kEntryItemCount * engine::EstimateRowLoads(config_.space, *state_.topology).item;
  }

  // Replaces the log with 30 entries, which `writer_count` nodes hold in turn.
  LogRange ChooseRange(uint64_t item_count, uint64_t max_shard_item_count, uint32_t writer_count) {
    state_.log.rows.clear();
    for (uint32_t index = 0; index < 30; ++index) {
      pb::LogEntry& entry = *state_.log.rows[1].add_entries();
      entry.set_item_count(item_count);
      entry.set_updated_item_count(updated_item_count_);
      entry.set_max_shard_item_count(max_shard_item_count);
      entry.mutable_segment()->mutable_id()->set_nonce(++segment_count_);
      state_.segments.AddReference(entry.segment());
      state_.segments.AddCopy(segments::SegmentId::FromMessage(entry.segment().id()), index % writer_count);
    }
    return ChooseLogRange(state_, config_, tuning_, 1);
  }

  ClusterConfig config_{.node_count = kNodeCount};
  Tuning tuning_;
  ClusterState state_;
  uint64_t segment_count_ = 0;
  uint64_t updated_item_count_ = 0;
};

TEST_F(LogRangeTest, ItemsOfALoadMayAllReachOneNode) {
  for (const uint64_t max_shard_item_count : {uint64_t{0}, kEntryItemCount / kNodeCount, kEntryItemCount})
    EXPECT_EQ(ChooseRange(kEntryItemCount, max_shard_item_count, kNodeCount).entries.size(), 2);
  EXPECT_TRUE(ChooseRange(3 * kEntryItemCount, 0, kNodeCount).slice);
}

TEST_F(LogRangeTest, ItemsThatSpreadOverTheShardsTakeLargerRoundsUntilUsersExist) {
  // A node gets 150 items of an entry, and the IDs of the other 850.
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, kNodeCount).entries.size(), 12);
  state_.head.mutable_totals()->set_user_count(1);
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, kNodeCount).entries.size(), 2);
}

TEST_F(LogRangeTest, MoveDuringALoadAddsOnlyTheShardsOfTheNextOwner) {
  pb::Placement placement = state_.topology->GetPlacement();
  *placement.mutable_next_plan() = placement.plan();
  state_.topology = std::make_shared<rpc::Topology>(placement);
  // A node gets 150 items of an entry under each plan.
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, kNodeCount).entries.size(), 6);
  placement.mutable_next_plan()->mutable_groups(0)->mutable_nodes()->Truncate(1);
  state_.topology = std::make_shared<rpc::Topology>(placement);
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, kNodeCount).entries.size(), 2);
}

TEST_F(LogRangeTest, ItemsMayBringTheirStoredLabels) {
  state_.head.mutable_totals()->set_item_count(100);
  state_.head.mutable_totals()->set_label_bytes(1'000'000);
  EXPECT_EQ(ChooseRange(kEntryItemCount, 0, kNodeCount).slice.value().mean_label_bytes(), 10'000);
}

TEST_F(LogRangeTest, UpdatedItemsMayBeThoseWithTheLargestLabels) {
  state_.head.mutable_totals()->set_item_count(100'000'000);
  state_.head.mutable_totals()->set_label_bytes(100'000'000);
  state_.head.set_max_label_bytes(10'000);
  EXPECT_FALSE(ChooseRange(kEntryItemCount, 0, kNodeCount).slice);
  updated_item_count_ = kEntryItemCount;
  EXPECT_EQ(ChooseRange(kEntryItemCount, 0, kNodeCount).slice.value().mean_label_bytes(), 10'000);
}

TEST_F(LogRangeTest, SpreadItemsAreLimitedByTheNodesThatScatterThem) {
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, /*writer_count=*/1).entries.size(), 2);
  EXPECT_EQ(ChooseRange(kEntryItemCount, 15, /*writer_count=*/3).entries.size(), 6);
  EXPECT_TRUE(ChooseRange(3 * kEntryItemCount, 45, kNodeCount).slice);
}

}  // namespace
}  // namespace snapknn::coordinator::log_range_test
