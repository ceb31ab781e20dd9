#include "engine/node_state.h"

#include <gtest/gtest.h>

namespace snapknn::engine {
namespace {

constexpr Space kSpace{4, Metric::kL2};
constexpr size_t kDeltaBytes = 1000;
constexpr size_t kSlackBytes = 100;  // One edit or row, and the framing.
constexpr uint64_t kRowCount = 500;

// Node 0 is the primary of the only shard, and node 1 its backup.
pb::Placement CreatePlacement() {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(1);
  for (int node = 0; node < 2; ++node) placement.add_members()->set_incarnation(1);
  placement.add_primaries(0);
  placement.add_backups(1);
  placement.mutable_plan()->add_groups()->add_nodes(0);
  return placement;
}

Shard CreateShard() {
  return {0, std::make_unique<UserShard>(kSpace.dimension, 0), std::make_unique<ItemShard>()};
}

void ExpectFinalUsers(const UserShard& users) {
  ASSERT_EQ(users.CountUsers(UserState::kPending), kRowCount);
  for (uint64_t id = 0; id < kRowCount; ++id) ASSERT_EQ(users.GetVector(*users.FindSlot(id))[0], 2) << id;
}

TEST(NodeStateTest, SplitsAShardsChangesIntoBoundedParcelsAndSections) {
  const rpc::Topology topology(CreatePlacement());
  RegionMaps region_maps;
  region_maps.emplace(0, partition::RegionMap(kSpace));
  ParallelRunner runner;
  Inbox inbox;
  Outbox outbox(topology, 1, false);  // Keeps the backup's parcels local.
  pb::StepReply reply;
  const auto run_step = [&](NodeState& state, const pb::StepRequest& request) {
    Shard* const shard = &state.GetShards().at(0);
    StepContext context{topology, region_maps, kSpace, {5, 21}, {&shard, 1},
                        runner,   {},          inbox,  outbox,  reply};
    return state.RunStep(context, request, {});
  };
  NodeState primary(kSpace, {.delta_bytes = kDeltaBytes});
  NodeState backup(kSpace, {});
  Shard& shard = primary.GetShards()[0] = CreateShard();
  backup.GetShards()[0] = CreateShard();
  pb::StepRequest request;
  request.mutable_resolve();
  run_step(primary, request);

  // Every user is written twice and every item is replaced, so the order of the deltas matters.
  Shard restored = CreateShard();
  for (const float coordinate : {1.0F, 2.0F}) {
    const std::vector<float> vector(kSpace.dimension, coordinate);
    restored.items->ApplyChanges(shard.item_changes);
    shard.item_changes = {.removed_ids = shard.item_changes.inserted.ids};
    for (uint64_t id = 0; id < kRowCount; ++id) {
      shard.users->PutUser(id, vector);
      shard.item_changes.inserted.AddRow(id, vector, {kWindowNotStarted});
    }
  }
  request.mutable_finish()->set_window_end_ms(7);
  for (const DeltaBundle& bundle : run_step(primary, request)) {
    EXPECT_EQ(bundle.shards, std::vector{0U});
    for (const storage::Section& section : bundle.sections) {
      EXPECT_LT(section.contents.size(), kDeltaBytes + kSlackBytes);
      section.key == GetUserSection(0)
          ? restored.users->ApplyDelta(section.contents)
          : restored.items->ApplyChanges(ItemChanges::DecodeDelta(section.contents));
    }
  }
  ExpectFinalUsers(*restored.users);
  EXPECT_EQ(restored.items->GetItems().vectors, shard.item_changes.inserted.vectors);
  for (const ItemState& state : restored.items->GetItems().attributes) ASSERT_EQ(state.expire_time_ms, 7);

  for (pb::Parcel& parcel : outbox.TakeLocalParcels()) {
    EXPECT_LT(parcel.ByteSizeLong(), kDeltaBytes + kSlackBytes);
    inbox.AddParcel(std::move(parcel));
  }
  request.mutable_prepare();
  run_step(backup, request);
  ExpectFinalUsers(*backup.GetShards().at(0).users);
}

}  // namespace
}  // namespace snapknn::engine
