#include "engine/partition_steps.h"

#include <numeric>

namespace snapknn::engine {
namespace {

const partition::RegionMap& GetRegionMap(const StepContext& context, const Shard& shard) {
  return context.region_maps.at(context.topology.GetPlan(shard.index).id());
}

// Sends the selected rows to the member that holds the partition (region, shard).
template <typename Type>
void SendToOwner(StepContext& context, const Shard& shard, uint32_t region,
                 const Rows<typename Type::Attribute>& rows, std::span<const uint32_t> selected_rows) {
  context.outbox.SendRows<Type>(SelectRows(rows.GetSpan(), selected_rows).GetSpan(),
                                context.topology.GetOwner(region, shard.index),
                                {context.topology.GetPlan(shard.index).id(), region});
}

// Returns the mask of the regions that each ball crosses.
std::vector<uint32_t> SendBalls(StepContext& context, const Shard& shard, std::span<const Slot> slots,
                                std::span<const uint32_t> regions) {
  std::vector<uint32_t> masks(slots.size());
  VisitChunks(context.runner, slots, [&](std::span<const Slot> chunk, size_t first) {
    const BallRows balls = shard.ReadBalls(chunk);
    const auto rows_by_region =
        GetRegionMap(context, shard).FindCrossingBalls(ViewBalls(balls), context.runner);
    for (const uint32_t region : regions)
      SendToOwner<Balls>(context, shard, region, balls, rows_by_region[region]);
    for (uint32_t region = 0; region < rows_by_region.size(); ++region) {
      for (const uint32_t row : rows_by_region[region]) masks[first + row] |= RegionHints::GetMask(region);
    }
  });
  return masks;
}

Rows<index::ItemVersion> ReadItems(const ItemShard& shard, std::span<const store::RowId> rows) {
  Rows<index::ItemVersion> items{.vectors = shard.ReadVectors(rows)};
  for (const store::RowId row : rows)
    items.AddRow(shard.GetItem(row).id, {}, index::ItemVersion{shard.GetItem(row).version});
  return items;
}

// Returns the mask of each item's region.
std::vector<uint32_t> SendItems(StepContext& context, const Shard& shard, std::span<const store::RowId> rows,
                                std::span<const uint32_t> regions) {
  const partition::RegionMap& region_map = GetRegionMap(context, shard);
  std::vector<uint32_t> masks(rows.size());
  VisitChunks(context.runner, rows, [&](std::span<const store::RowId> chunk, size_t first) {
    const Rows<index::ItemVersion> items = ReadItems(*shard.items, chunk);
    std::vector<std::vector<uint32_t>> rows_by_region(region_map.GetRegionCount());
    for (uint32_t row = 0; const uint32_t region : region_map.LocateItems(items.vectors, context.runner)) {
      masks[first + row] = RegionHints::GetMask(region);
      rows_by_region[region].push_back(row++);
    }
    for (const uint32_t region : regions)
      SendToOwner<ResidentItems>(context, shard, region, items, rows_by_region[region]);
  });
  return masks;
}

void SendShardPartitions(StepContext& context, Shard& shard, std::span<const uint32_t> regions) {
  const uint64_t plan_id = context.topology.GetPlan(shard.index).id();
  uint32_t mask = 0;
  for (const uint32_t region : regions) mask |= RegionHints::GetMask(region);

  std::vector<Slot> slots = shard.users->FindReadySlots();
  std::erase_if(slots, [&](Slot slot) { return !shard.ball_regions.MayBeInRegions(plan_id, slot, mask); });
  shard.ball_regions.SetMasks(plan_id, slots, SendBalls(context, shard, slots, regions));

  std::vector<store::RowId> rows =
      shard.items->FindRows([](const ItemShard::Item& item) { return !item.is_hot; });
  std::erase_if(rows,
                [&](store::RowId row) { return !shard.item_regions.MayBeInRegions(plan_id, row, mask); });
  shard.item_regions.SetMasks(plan_id, rows, SendItems(context, shard, rows, regions));
}

}  // namespace

std::vector<uint32_t> SendBallChanges(StepContext& context, const Shard& shard, UserShard::Changes& changes) {
  std::vector<uint32_t> regions(GetRegionMap(context, shard).GetRegionCount());
  std::iota(regions.begin(), regions.end(), 0);
  if (!changes.removed_ball_ids.empty()) {
    std::vector<rpc::NodeId> owners;
    for (const uint32_t region : regions) owners.push_back(context.topology.GetOwner(region, shard.index));
    SortAndDeduplicate(owners);
    SortAndDeduplicate(changes.removed_ball_ids);
    context.outbox.SendRows<RemovedBalls>({changes.removed_ball_ids}, owners);
  }
  SortAndDeduplicate(changes.new_ball_slots);
  std::erase_if(changes.new_ball_slots,
                [&](Slot slot) { return shard.users->GetUsers()[slot].state != UserState::kReady; });
  return SendBalls(context, shard, changes.new_ball_slots, regions);
}

void SendPartitions(StepContext& context, const pb::StepRequest::SendPartitions& request) {
  const std::vector<rpc::NodeId> hot_item_destinations(request.hot_item_destinations().begin(),
                                                       request.hot_item_destinations().end());
  context.VisitPrimaries([&](Shard& shard) {
    if (!hot_item_destinations.empty()) {
      const auto hot_rows = shard.items->FindRows([](const ItemShard::Item& item) { return item.is_hot; });
      context.outbox.SendRows<ResidentHotItems>(ReadItems(*shard.items, hot_rows).GetSpan(),
                                                hot_item_destinations);
    }
    const auto partitions = std::ranges::find(request.partitions(), shard.index, &pb::Partitions::shard);
    if (partitions == request.partitions().end() || context.stop.stop_requested()) return;
    const std::span<const uint32_t> regions(partitions->regions().data(), partitions->regions().size());
    SendShardPartitions(context, shard, regions);
  });
}

void SampleShards(StepContext& context, const pb::StepRequest::Sample& request) {
  // The shard depends on the high bits of the hash, so the low bits are independent of it.
  const auto is_sampled = [](uint64_t id, double share) {
    return static_cast<uint32_t>(MixBits(id)) < share * 0x1p32;
  };
  for (const Shard* shard : context.primaries) {
    const std::vector<store::RowId> rows = shard->items->FindRows([&](const ItemShard::Item& item) {
      return item.is_live && !item.is_hot && is_sampled(item.id, request.item_share());
    });
    context.reply.mutable_item_sample()->mutable_vectors()->append(
        ViewBytes(shard->items->ReadVectors(rows)));

    std::vector<Slot> slots = shard->users->FindReadySlots();
    std::erase_if(slots, [&](Slot slot) {
      return !is_sampled(shard->users->GetUsers()[slot].id, request.ball_share());
    });
    const BallRows balls = shard->ReadBalls(slots);
    pb::RowSample& sample = *context.reply.mutable_ball_sample();
    sample.mutable_ids()->append(ViewBytes(balls.ids));
    sample.mutable_vectors()->append(ViewBytes(balls.vectors));
    sample.mutable_attributes()->append(ViewBytes(balls.attributes));
  }
}

}  // namespace snapknn::engine
