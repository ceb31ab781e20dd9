#include "engine/steps/shard_digests.h"

#include <bit>

namespace snapknn::engine {
namespace {

using RowVisitor = absl::FunctionRef<void(uint32_t row, uint32_t region)>;

// Calls `visit` for each of `rows` and each of its regions in `region_mask`, if its hint determines them.
// Returns the other rows that may be in these regions.
std::vector<uint32_t> VisitHintedRows(const RegionHints& hints, uint64_t plan_id, uint32_t region_count,
                                      uint32_t region_mask, std::span<const uint32_t> rows,
                                      RowVisitor visit) {
  const std::vector<uint32_t> masks = hints.GetMasks(plan_id, rows);
  std::vector<uint32_t> unknown_rows;
  for (size_t index = 0; index < rows.size(); ++index) {
    CountIterationAndYield();
    uint32_t mask = masks[index] & region_mask;
    if (mask != 0 && (masks[index] == UINT32_MAX || region_count > RegionHints::kMaskBitCount)) {
      unknown_rows.push_back(rows[index]);
      continue;
    }
    for (; mask != 0; mask &= mask - 1) visit(rows[index], std::countr_zero(mask));
  }
  return unknown_rows;
}

void AddItem(RowDigest& digest, const ItemShard::Item& item) {
  digest.AddItem(item.id, static_cast<index::ViewSet>(item.version), item.checksum);
}

}  // namespace

std::map<uint32_t, RowDigest> ComputePartitionDigests(const StepContext& context, const Shard& shard,
                                                      uint64_t plan_id, std::span<const uint32_t> regions) {
  if (regions.empty()) return {};
  const partition::RegionMap& region_map = context.region_maps.at(plan_id);
  uint32_t region_mask = 0;
  for (const uint32_t region : regions) region_mask |= RegionHints::GetMask(region);
  std::vector<RowDigest> digests(region_map.GetRegionCount());
  const auto add_item = [&](row_store::RowId row, uint32_t region) {
    AddItem(digests[region], shard.items->GetItem(row));
  };
  const auto add_ball = [&](Slot slot, uint32_t region) {
    digests[region].AddBall(shard.users->GetUsers()[slot].id, shard.users->GetBallChecksum(slot));
  };
  const std::vector<row_store::RowId> unknown_rows = VisitHintedRows(
      shard.item_regions, plan_id, digests.size(), region_mask,
      shard.items->FindRows([](const ItemShard::Item& item) { return !item.is_hot; }), add_item);
  const std::vector<Slot> unknown_slots = VisitHintedRows(
      shard.ball_regions, plan_id, digests.size(), region_mask, shard.users->FindReadySlots(), add_ball);

  Mutex mutex;
  const size_t task_size = context.GetTaskRowCount(sizeof(float) * context.space.dimension);
  context.runner.VisitRanges(unknown_rows.size(), task_size, [&](size_t first, size_t end) {
    const auto rows = std::span(unknown_rows).subspan(first, end - first);
    const std::vector<uint32_t> item_regions =
        region_map.LocateItems(shard.items->ReadVectors(rows), context.runner);
    const MutexLock lock(mutex);
    for (size_t index = 0; index < rows.size(); ++index) add_item(rows[index], item_regions[index]);
  });
  context.runner.VisitRanges(unknown_slots.size(), task_size, [&](size_t first, size_t end) {
    const auto slots = std::span(unknown_slots).subspan(first, end - first);
    const auto indices_by_region =
        region_map.FindCrossingBalls(ViewBalls(shard.ReadBalls(slots)), context.runner);
    const MutexLock lock(mutex);
    for (const uint32_t region : regions) {
      for (const uint32_t index : indices_by_region[region]) add_ball(slots[index], region);
    }
  });

  std::map<uint32_t, RowDigest> selected_digests;
  for (const uint32_t region : regions) {
    if (digests[region].row_count > 0) selected_digests.emplace(region, digests[region]);
  }
  return selected_digests;
}

RowDigest ComputeHotItemDigest(const ItemShard& items) {
  RowDigest digest;
  for (const row_store::RowId row : items.FindRows([](const ItemShard::Item& item) { return item.is_hot; }))
    AddItem(digest, items.GetItem(row));
  return digest;
}

}  // namespace snapknn::engine
