#include "engine/steps/partition_steps.h"

#include <gmock/gmock.h>

#include <numeric>

#include "engine/steps/shard_digests.h"
#include "testing/single_node.h"

namespace snapknn::engine::partition_steps_test {
namespace {

using index::ItemVersion;
using Transfer = pb::StepRequest::TransferPartitions;

constexpr Space kSpace{1, Metric::kL2};
constexpr uint64_t kRowCount = 400;

struct Page {
  Rows<ItemVersion> items;
  Rows<ItemVersion> hot_items;
  BallRows balls;
};

// Row i has the coordinate i / 4, rounded down, so the indexes have shared rows. Every tenth item is hot.
struct TransferNode : SingleNode {
  TransferNode() : SingleNode(kSpace, {1, 2}, 1) {
    ItemChanges items;
    UserShard& users = *shards[0].users;
    users.BeginRound(1, 0);
    for (uint64_t id = 0; id < kRowCount; ++id) {
      const std::vector vector{std::floor(id / 4.0F)};
      items.inserted.AddRow(id, vector, {-1, id % 10 == 0, id % 2 == 0});
      users.PutUser(id, vector);
      users.SetList(*users.FindSlot(id), {.ball = {9, 0}});
    }
    shards[0].items->ApplyChanges(items);
    shards[0].items->ApplyChanges({.removed_ids = {7, 8, 10}});
  }

  // Starts an epoch, and rebuilds what the member lacks in one page, which `edit_page` may change.
  void RebuildMember(const std::function<void(Page&)>& edit_page) {
    reply.Clear();
    member.ApplyTopology(topology, 0, reply);
    Transfer::Send send;
    send.set_width(kPagePositionCount);
    send.set_run_row_count(8);
    *send.add_partitions() =
        reply.missing_partitions().empty() ? pb::Partitions() : reply.missing_partitions(0);
    if (reply.is_missing_hot_items()) send.add_hot_item_destinations(0);
    SendPartitionPage(context, send);
    inbox.AddMessages(outbox.TakeLocalMessages());
    Page page{inbox.TakeRows<ResidentItems>(), inbox.TakeRows<ResidentHotItems>(), inbox.TakeRows<Balls>()};
    edit_page(page);
    DeliverRows<ResidentItems>(page.items);
    DeliverRows<ResidentHotItems>(page.hot_items);
    DeliverRows<Balls>(page.balls);

    Transfer::Install install;
    install.set_completes_rebuild(true);
    *install.mutable_completed_shards() = reply.page().completed_shards();
    *install.mutable_partition_digests() = reply.page().partition_digests();
    *install.mutable_hot_item_digest() = reply.page().hot_item_digest();
    member.InstallPage(inbox, install, runner);
  }

  GroupMember member{kSpace, cache};
};

void RemoveLastRow(auto& rows) {
  rows.ids.pop_back();
  rows.vectors.pop_back();
  rows.attributes.pop_back();
}

TEST(PartitionStepsTest, MemberIsCompleteOnlyAfterATransferOfExactlyTheShardsRows) {
  const std::vector vector{0.5F};
  const std::map<std::string, std::function<void(Page&)>> faults = {
      {"missing item", [](Page& page) { RemoveLastRow(page.items); }},
      {"missing hot item", [](Page& page) { RemoveLastRow(page.hot_items); }},
      {"missing ball", [](Page& page) { RemoveLastRow(page.balls); }},
      {"missing page", [](Page& page) { page = {}; }},
      {"surplus item", [&](Page& page) { page.items.AddRow(kRowCount, vector, ItemVersion::kPublished); }},
      {"surplus hot item",
       [&](Page& page) { page.hot_items.AddRow(kRowCount, vector, ItemVersion::kPublished); }},
      {"other item ID", [](Page& page) { page.items.ids[0] = kRowCount; }},
      {"other user ID", [](Page& page) { page.balls.ids[0] = kRowCount; }},
      {"other item vector", [](Page& page) { page.items.vectors[0] += 1; }},
      {"other hot item vector", [](Page& page) { page.hot_items.vectors[0] += 1; }},
      {"other user vector", [](Page& page) { page.balls.vectors[0] += 1; }},
      {"swapped user vectors", [](Page& page) { std::swap(page.balls.vectors[0], page.balls.vectors[4]); }},
      {"other bound distance", [](Page& page) { page.balls.attributes[0].distance = 8; }},
      {"other bound ID", [](Page& page) { page.balls.attributes[0].item_id = 1; }},
      {"swapped versions",
       [](Page& page) { std::swap(page.items.attributes[0], page.items.attributes[1]); }}};
  for (const auto& [name, edit_page] : faults) {
    SCOPED_TRACE(name);
    TransferNode node;
    ASSERT_THROW(node.RebuildMember(edit_page), Error);
    EXPECT_FALSE(node.member.IsComplete());
    node.RebuildMember([](Page&) {});
    EXPECT_TRUE(node.member.IsComplete());
    EXPECT_EQ(node.member.CountBallsAfter({}), kRowCount);
  }
}

TEST(PartitionStepsTest, DigestsAreTheSameWithAndWithoutHints) {
  for (const uint32_t region_count : {5U, 32U, 50U}) {
    TransferNode node;
    Shard& shard = node.shards[0];
    std::vector<float> centroids(region_count);
    std::iota(centroids.begin(), centroids.end(), 0.0F);
    const partition::RegionMap& region_map = node.region_maps.at(0) = {
        partition::CellSet({kSpace, {0.0F}, 1}, centroids), std::vector<uint32_t>(region_count, 1)};
    const std::vector<uint32_t> regions = {1, region_count - 1};

    std::map<uint32_t, RowDigest> expected;
    const auto rows = shard.items->FindRows([](const ItemShard::Item& item) { return !item.is_hot; });
    std::vector<uint32_t> item_masks;
    for (const uint32_t region : region_map.LocateItems(shard.items->ReadVectors(rows), node.runner)) {
      const ItemShard::Item item = shard.items->GetItem(rows[item_masks.size()]);
      expected[region].AddItem(item.id, static_cast<index::ViewSet>(item.version), item.checksum);
      item_masks.push_back(RegionHints::GetMask(region));
    }
    const std::vector<Slot> slots = shard.users->FindReadySlots();
    const BallRows balls = shard.ReadBalls(slots);
    std::vector<uint32_t> ball_masks(slots.size());
    const auto indices_by_region = region_map.FindCrossingBalls(ViewBalls(balls), node.runner);
    for (uint32_t region = 0; region < region_count; ++region) {
      for (const uint32_t index : indices_by_region[region]) {
        expected[region].AddBall(balls.ids[index], shard.users->GetBallChecksum(slots[index]));
        ball_masks[index] |= RegionHints::GetMask(region);
      }
    }
    std::erase_if(expected, [&](const auto& entry) { return std::ranges::count(regions, entry.first) == 0; });

    ASSERT_EQ(expected.size(), regions.size());
    EXPECT_EQ(ComputePartitionDigests(node.context, shard, 0, regions), expected) << region_count;
    shard.item_regions.SetMasks(0, rows, item_masks);
    shard.ball_regions.SetMasks(0, slots, ball_masks);
    EXPECT_EQ(ComputePartitionDigests(node.context, shard, 0, regions), expected) << region_count;
  }
}

}  // namespace
}  // namespace snapknn::engine::partition_steps_test
