#include "engine/steps/partition_steps.h"

#include "base/probe.h"
#include "engine/steps/shard_digests.h"

namespace snapknn::engine {
namespace {

// Returns how many rows without tags have the size of `rows`. The coordinator sizes the pages by this count.
template <typename Attribute>
size_t CountPlainRows(const Rows<Attribute>& rows) {
  if (rows.tags.empty()) return rows.GetSize();
  size_t tag_bytes = 0;
  for (const index::Tag& tag : rows.tags) tag_bytes += tag.GetBytes().size();
  return rows.GetSize() + tag_bytes / (sizeof(uint64_t) + rows.GetVector(0).size_bytes());
}

// Sends rows of one shard to the partitions of one plan. The methods are thread-safe.
class PartitionSender {
 public:
  // With `is_move`, the rows go to the members that the partitions are moving to. No region is selected yet.
  PartitionSender(StepContext& context, const Shard& shard, bool is_move, uint16_t page_tag = 0)
      : context_(context),
        shard_(shard),
        is_move_(is_move),
        page_tag_(page_tag),
        plan_id_(
            (is_move ? context.topology.GetPlacement().next_plan() : context.topology.GetPlan(shard.index))
                .id()),
        region_map_(context.region_maps.at(plan_id_)) {}

  uint64_t GetPlanId() const { return plan_id_; }
  uint32_t GetRegionMask() const { return region_mask_; }
  const std::map<uint32_t, rpc::NodeId>& GetOwners() const { return owners_; }

  // These two methods select the regions that get rows. They ignore a partition that does not move.
  void AddRegion(uint32_t region) {
    const rpc::Topology& topology = context_.topology;
    const rpc::NodeId owner =
        is_move_ ? topology.GetIncomingOwner(region, shard_.index) : topology.GetOwner(region, shard_.index);
    if (owner == rpc::kNoNode) return;
    owners_.emplace(region, owner);
    region_mask_ |= RegionHints::GetMask(region);
  }
  void AddAllRegions() {
    for (uint32_t region = 0; region < region_map_.GetRegionCount(); ++region) AddRegion(region);
  }

  // Returns the mask of the regions that each ball crosses.
  std::vector<uint32_t> SendBalls(std::span<const Slot> slots, PageMeter* meter = nullptr) const {
    std::vector<uint32_t> masks(slots.size());
    VisitChunks(context_.runner, slots, [&](std::span<const Slot> chunk, size_t first) {
      const BallRows balls = shard_.ReadBalls(chunk);
      const auto rows_by_region = region_map_.FindCrossingBalls(ViewBalls(balls), context_.runner);
      SendRows<Balls>(balls, rows_by_region, std::span(masks).subspan(first), meter);
    });
    return masks;
  }

  // `masks` has the hint of each item, and gets the mask of its region.
  void SendItems(const Rows<index::ItemVersion>& items, std::span<uint32_t> masks,
                 PageMeter* meter = nullptr) const {
    std::vector<std::vector<uint32_t>> rows_by_region(region_map_.GetRegionCount());
    std::vector<uint32_t> unknown_rows;
    for (uint32_t row = 0; row < masks.size(); ++row) {
      const bool is_known =
          rows_by_region.size() <= RegionHints::kMaskBitCount && std::has_single_bit(masks[row]);
      (is_known ? rows_by_region[std::countr_zero(masks[row])] : unknown_rows).push_back(row);
      masks[row] = 0;
    }
    const std::vector<uint32_t> regions =
        region_map_.LocateItems(SelectRows(items.GetSpan(), unknown_rows).vectors, context_.runner);
    for (size_t index = 0; index < regions.size(); ++index)
      rows_by_region[regions[index]].push_back(unknown_rows[index]);
    SendRows<ResidentItems>(items, rows_by_region, masks, meter);
  }

 private:
  template <typename Type>
  void SendRows(const Rows<typename Type::Attribute>& rows,
                std::span<const std::vector<uint32_t>> rows_by_region, std::span<uint32_t> masks,
                PageMeter* meter) const {
    for (uint32_t region = 0; region < rows_by_region.size(); ++region) {
      for (const uint32_t row : rows_by_region[region]) masks[row] |= RegionHints::GetMask(region);
    }
    for (const auto& [region, owner] : owners_) {
      if (rows_by_region[region].empty()) continue;
      const auto selected = SelectRows(rows.GetSpan(), rows_by_region[region]);
      context_.outbox.SendRows<Type>(selected.GetSpan(), owner, {plan_id_, region, page_tag_});
      if (meter != nullptr) meter->AddDelivery(owner, CountPlainRows(selected));
    }
  }

  StepContext& context_;
  const Shard& shard_;
  const bool is_move_;
  const uint16_t page_tag_;
  const uint64_t plan_id_;
  const partition::RegionMap& region_map_;
  std::map<uint32_t, rpc::NodeId> owners_;  // The key is a selected region.
  uint32_t region_mask_ = 0;
};

Rows<index::ItemVersion> ReadItems(const ItemShard& shard, std::span<const row_store::RowId> rows) {
  Rows<index::ItemVersion> items{.vectors = shard.ReadVectors(rows)};
  for (const row_store::RowId row : rows) {
    items.AddRow(shard.GetItem(row).id, {}, index::ItemVersion{shard.GetItem(row).version});
    items.SetLastTag(shard.GetLabels(row));
  }
  return items;
}

void SendShardPage(StepContext& context, Shard& shard,
                   const pb::StepRequest::TransferPartitions::Send& request, const pb::Partitions& partitions,
                   PageMeter& meter) {
  const PartitionPage page = shard.page_cursor.TakePage(request, partitions);
  PartitionSender sender(context, shard, request.is_move(), request.page_tag());
  for (const uint32_t region : partitions.regions()) sender.AddRegion(region);

  const std::vector<User>& users = shard.users->GetUsers();
  std::vector<Slot> slots = page.ListRows(users.size());
  std::vector<row_store::RowId> rows = page.ListRows(shard.items->GetRowLimit());
  meter.AddTestedRows(slots.size() + rows.size());
  std::erase_if(rows, [&](row_store::RowId row) { return !shard.items->GetItem(row).IsLiveOrPublished(); });
  const auto is_hot = [&](row_store::RowId row) { return shard.items->GetItem(row).is_hot; };
  if (!request.hot_item_destinations().empty()) {
    std::vector<row_store::RowId> hot_rows;
    std::ranges::copy_if(rows, std::back_inserter(hot_rows), is_hot);
    const auto& nodes = request.hot_item_destinations();
    const Rows<index::ItemVersion> hot_items = ReadItems(*shard.items, hot_rows);
    context.outbox.SendRows<ResidentHotItems>(hot_items.GetSpan(), std::span(nodes.data(), nodes.size()),
                                              {.shard = static_cast<uint16_t>(request.page_tag())});
    for (const rpc::NodeId node : nodes) meter.AddDelivery(node, CountPlainRows(hot_items));
  }

  if (!partitions.regions().empty()) {
    shard.ball_regions.FilterRows(sender.GetPlanId(), sender.GetRegionMask(), slots);
    std::erase_if(slots, [&](Slot slot) { return users[slot].state != UserState::kReady; });
    shard.ball_regions.SetMasks(sender.GetPlanId(), slots, sender.SendBalls(slots, &meter));

    std::erase_if(rows, is_hot);
    shard.item_regions.FilterRows(sender.GetPlanId(), sender.GetRegionMask(), rows);
    std::vector<uint32_t> masks = shard.item_regions.GetMasks(sender.GetPlanId(), rows);
    VisitChunks(context.runner, rows, [&](std::span<const row_store::RowId> chunk, size_t first) {
      sender.SendItems(ReadItems(*shard.items, chunk), std::span(masks).subspan(first, chunk.size()), &meter);
    });
    shard.item_regions.SetMasks(sender.GetPlanId(), rows, masks);
    meter.AddReadRows(slots.size() + rows.size());
  }
  if (!page.IsLast()) return;
  const std::span regions(partitions.regions().data(), partitions.regions().size());
  meter.AddCompletedShard(
      shard.index, ComputePartitionDigests(context, shard, sender.GetPlanId(), regions),
      request.hot_item_destinations().empty() ? RowDigest() : ComputeHotItemDigest(*shard.items));
}

}  // namespace

std::vector<uint32_t> SendPartitionChanges(StepContext& context, const Shard& shard, const ItemChanges& items,
                                           UserShard::Changes& changes) {
  std::vector<PartitionSender> senders;
  senders.emplace_back(context, shard, /*is_move=*/false).AddAllRegions();
  if (context.topology.HasMovingPartitions(shard.index))
    senders.emplace_back(context, shard, /*is_move=*/true).AddAllRegions();

  if (!changes.removed_ball_ids.empty()) {
    std::vector<rpc::NodeId> owners;
    for (const PartitionSender& sender : senders) {
      for (const auto& [region, owner] : sender.GetOwners()) owners.push_back(owner);
    }
    SortAndDeduplicate(owners);
    SortAndDeduplicate(changes.removed_ball_ids);
    context.outbox.SendRows<RemovedBalls>({changes.removed_ball_ids}, owners);
  }
  SortAndDeduplicate(changes.new_ball_slots);
  std::erase_if(changes.new_ball_slots,
                [&](Slot slot) { return shard.users->GetUsers()[slot].state != UserState::kReady; });

  if (senders.size() > 1 && !senders.back().GetOwners().empty()) {
    if (!changes.new_ball_slots.empty()) CountProbe("ball_change_during_move");
    senders.back().SendBalls(changes.new_ball_slots);
    // A renewed item is included, because it may have left a row that no page has sent yet.
    Rows<index::ItemVersion> new_items;
    for (size_t row = 0; row < items.inserted.GetSize(); ++row) {
      if (items.inserted.attributes[row].is_hot) continue;
      new_items.AddRow(items.inserted.ids[row], items.inserted.GetVector(row),
                       index::ItemVersion::kUnpublished);
      new_items.SetLastTag(items.inserted.GetTag(row));
    }
    if (!new_items.IsEmpty()) CountProbe("item_change_during_move");
    std::vector<uint32_t> masks(new_items.GetSize(), UINT32_MAX);
    senders.back().SendItems(new_items, masks);
  }
  return senders.front().SendBalls(changes.new_ball_slots);
}

void SendPartitionPage(StepContext& context, const pb::StepRequest::TransferPartitions::Send& request) {
  PageMeter meter;
  context.VisitPrimaries([&](Shard& shard) {
    const auto partitions = std::ranges::find(request.partitions(), shard.index, &pb::Partitions::shard);
    if (partitions != request.partitions().end() && !context.stop.stop_requested())
      SendShardPage(context, shard, request, *partitions, meter);
  });
  *context.reply.mutable_page() = meter.CreateReport();
}

void SampleShards(StepContext& context, const pb::StepRequest::Sample& request) {
  // The shard depends on the high bits of the hash, so the low bits are independent of it.
  const auto is_sampled = [](uint64_t id, double share) {
    return static_cast<uint32_t>(MixBits(id)) < share * 0x1p32;
  };
  std::vector<std::vector<float>> item_vectors(context.primaries.size());
  std::vector<BallRows> balls(context.primaries.size());
  context.runner.RunTasks(context.primaries.size(), [&](size_t index) {
    const Shard& shard = *context.primaries[index];
    item_vectors[index] = shard.items->ReadVectors(shard.items->FindRows([&](const ItemShard::Item& item) {
      return item.is_live && !item.is_hot && is_sampled(item.id, request.item_share());
    }));
    std::vector<Slot> slots = shard.users->FindReadySlots();
    std::erase_if(slots, [&](Slot slot) {
      return !is_sampled(shard.users->GetUsers()[slot].id, request.ball_share());
    });
    balls[index] = shard.ReadBalls(slots);
  });
  for (size_t index = 0; index < balls.size(); ++index) {
    context.reply.mutable_item_sample()->mutable_vectors()->append(ViewBytes(item_vectors[index]));
    pb::RowSample& sample = *context.reply.mutable_ball_sample();
    sample.mutable_ids()->append(ViewBytes(balls[index].ids));
    sample.mutable_vectors()->append(ViewBytes(balls[index].vectors));
    sample.mutable_attributes()->append(ViewBytes(balls[index].attributes));
  }
}

}  // namespace snapknn::engine
