#include "engine/partition_steps.h"

#include <algorithm>
#include <numeric>

namespace snapknn::engine {
namespace {

template <typename Predicate>
BallRows CollectBalls(const UserShard& users, Predicate is_selected) {
  BallRows balls;
  for (UserShard::Slot slot = 0; slot < users.GetUsers().size(); ++slot) {
    const User& user = users.GetUsers()[slot];
    if (user.state == UserState::kReady && is_selected(user)) {
      balls.AddRow(user.id, users.GetVector(slot), user.list.GetBall());
    }
  }
  return balls;
}

template <typename Predicate>
void CollectItems(const ItemShard& shard, ItemRows& output, Predicate is_selected) {
  const Rows<ItemState>& items = shard.GetItems();
  for (size_t row = 0; row < items.GetSize(); ++row) {
    if (is_selected(items.ids[row], items.attributes[row]))
      output.AddRow(items.ids[row], items.GetVector(row));
  }
}

template <typename Attribute>
void SendToOwner(StepContext& context, pb::Parcel::Kind kind, uint32_t shard, uint32_t region,
                 const Rows<Attribute>& rows) {
  if (rows.IsEmpty()) return;
  context.outbox.SendParcel(rows.ToParcel(kind, context.topology.GetPlan(shard).id(), region),
                            context.topology.GetOwner(region, shard));
}

const partition::RegionMap& GetRegionMap(const StepContext& context, uint32_t shard) {
  return context.region_maps.at(context.topology.GetPlan(shard).id());
}

void SendBalls(StepContext& context, uint32_t shard, const BallRows& balls,
               std::span<const uint32_t> regions) {
  if (balls.IsEmpty()) return;
  const auto rows_by_region =
      GetRegionMap(context, shard).FindCrossingBalls(ViewBalls(balls), context.runner);
  for (const uint32_t region : regions) {
    BallRows selected;
    selected.vectors.reserve(rows_by_region[region].size() * context.space.dimension);
    for (const uint32_t row : rows_by_region[region]) selected.CopyRow(balls, row);
    SendToOwner(context, pb::Parcel::BALLS, shard, region, selected);
  }
}

void SendOrdinaryItems(StepContext& context, const Shard& shard, std::span<const uint32_t> regions) {
  const Rows<ItemState>& items = shard.items->GetItems();
  const partition::RegionMap& region_map = GetRegionMap(context, shard.index);
  std::vector<std::vector<uint32_t>> rows_by_region(region_map.GetRegionCount());
  for (uint32_t row = 0; const uint32_t region : region_map.LocateItems(items.vectors, context.runner)) {
    if (!items.attributes[row].is_hot) rows_by_region[region].push_back(row);
    ++row;
  }
  context.runner.RunTasks(regions.size(), [&](size_t index) {
    const std::vector<uint32_t>& rows = rows_by_region[regions[index]];
    ItemRows selected;
    selected.vectors.reserve(rows.size() * context.space.dimension);
    for (const uint32_t row : rows) selected.AddRow(items.ids[row], items.GetVector(row));
    SendToOwner(context, pb::Parcel::RESIDENT_ITEMS, shard.index, regions[index], selected);
  });
}

template <typename T>
void SortAndDeduplicate(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

void SendBallChanges(StepContext& context, const Shard& shard, UserShard::Changes& changes) {
  std::vector<uint32_t> regions(GetRegionMap(context, shard.index).GetRegionCount());
  std::iota(regions.begin(), regions.end(), 0);
  if (!changes.removed_ball_ids.empty()) {
    std::vector<rpc::NodeId> owners;
    for (const uint32_t region : regions) owners.push_back(context.topology.GetOwner(region, shard.index));
    SortAndDeduplicate(owners);
    SortAndDeduplicate(changes.removed_ball_ids);
    context.outbox.SendParcel(ItemRows{changes.removed_ball_ids}.ToParcel(pb::Parcel::REMOVED_BALLS), owners);
  }
  SortAndDeduplicate(changes.new_ball_slots);
  BallRows balls;
  for (const UserShard::Slot slot : changes.new_ball_slots) {
    const User& user = shard.users->GetUsers()[slot];
    if (user.state == UserState::kReady)
      balls.AddRow(user.id, shard.users->GetVector(slot), user.list.GetBall());
  }
  SendBalls(context, shard.index, balls, regions);
}

void SendPartitions(StepContext& context, const pb::StepRequest::SendPartitions& request) {
  context.VisitPrimaries([&](const Shard& shard) {
    const auto partitions = std::ranges::find(request.partitions(), shard.index, &pb::Partitions::shard);
    if (partitions == request.partitions().end() || context.stop.stop_requested()) return;
    const std::span<const uint32_t> regions(partitions->regions().data(), partitions->regions().size());
    SendBalls(context, shard.index, CollectBalls(*shard.users, [](const User&) { return true; }), regions);
    SendOrdinaryItems(context, shard, regions);
  });

  if (request.hot_item_destinations().empty()) return;
  ItemRows hot_items;
  for (const Shard* shard : context.primaries) {
    CollectItems(*shard->items, hot_items, [](uint64_t, const ItemState& state) { return state.is_hot; });
  }
  if (hot_items.IsEmpty()) return;
  const auto& destinations = request.hot_item_destinations();
  context.outbox.SendParcel(hot_items.ToParcel(pb::Parcel::RESIDENT_HOT_ITEMS),
                            {destinations.data(), static_cast<size_t>(destinations.size())});
}

void SampleShards(StepContext& context, const pb::StepRequest::Sample& request) {
  // The shard depends on the high bits of the hash, so the low bits are independent of it.
  const auto is_sampled = [](uint64_t id, double share) {
    return static_cast<uint32_t>(MixBits(id)) < share * 0x1p32;
  };
  ItemRows items;
  BallRows balls;
  for (const Shard* shard : context.primaries) {
    CollectItems(*shard->items, items, [&](uint64_t id, const ItemState& state) {
      return !state.is_hot && is_sampled(id, request.item_share());
    });
    const BallRows shard_balls = CollectBalls(
        *shard->users, [&](const User& user) { return is_sampled(user.id, request.ball_share()); });
    for (size_t row = 0; row < shard_balls.GetSize(); ++row) balls.CopyRow(shard_balls, row);
  }
  *context.reply.mutable_item_sample() = items.ToParcel(pb::Parcel::RESIDENT_ITEMS);
  *context.reply.mutable_ball_sample() = balls.ToParcel(pb::Parcel::BALLS);
}

}  // namespace snapknn::engine
