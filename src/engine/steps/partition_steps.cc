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

enum class OwnerRole : uint8_t { kCurrent, kIncoming, kStandby };

// Sends rows of one shard to the partitions of one plan. The methods are thread-safe.
class PartitionSender {
 public:
  // The rows go to the owners that have `role`. No region is selected yet.
  PartitionSender(StepContext& context, const Shard& shard, OwnerRole role, uint16_t page_tag = 0)
      : context_(context),
        shard_(shard),
        role_(role),
        page_tag_(page_tag),
        plan_id_((role == OwnerRole::kIncoming ? context.topology.GetPlacement().next_plan()
                                               : context.topology.GetPlan(shard.index))
                     .id()),
        region_map_(context.region_maps.at(plan_id_)) {}

  uint64_t GetPlanId() const { return plan_id_; }
  uint32_t GetRegionMask() const { return region_mask_; }
  const std::map<uint32_t, rpc::NodeId>& GetOwners() const { return owners_; }

  // These two methods select the regions that get rows. They ignore a partition that has no such owner.
  void AddRegion(uint32_t region) {
    const rpc::Topology& topology = context_.topology;
    const rpc::NodeId owner = role_ == OwnerRole::kCurrent ? topology.GetOwner(region, shard_.index)
                              : role_ == OwnerRole::kIncoming
                                  ? topology.GetIncomingOwner(region, shard_.index)
                                  : topology.GetStandbyOwner(region, shard_.index);
    if (owner == rpc::kNoNode) return;
    owners_.emplace(region, owner);
    region_mask_ |= RegionHints::GetMask(region);
  }
  void AddAllRegions() {
    for (uint32_t region = 0; region < region_map_.GetRegionCount(); ++region) AddRegion(region);
  }

  // Returns the mask of the regions that each ball crosses. `standby_sender` sends the same balls, which are
  // then read and located only once.
  std::vector<uint32_t> SendBalls(std::span<const Slot> slots, PageMeter* meter = nullptr,
                                  const PartitionSender* standby_sender = nullptr) const {
    std::vector<uint32_t> masks(slots.size());
    VisitChunks(context_.runner, slots, [&](std::span<const Slot> chunk, size_t first) {
      const BallRows balls = shard_.ReadBalls(chunk);
      const auto rows_by_region = region_map_.FindCrossingBalls(ViewBalls(balls), context_.runner);
      for (const PartitionSender* sender : {this, standby_sender}) {
        if (sender == nullptr) continue;
        sender->SendRows<Balls, StandbyBalls>(balls, rows_by_region, std::span(masks).subspan(first), meter);
      }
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
    SendRows<ResidentItems, StandbyItems>(items, rows_by_region, masks, meter);
  }

 private:
  template <typename Type, typename StandbyType>
  void SendRows(const Rows<typename Type::Attribute>& rows,
                std::span<const std::vector<uint32_t>> rows_by_region, std::span<uint32_t> masks,
                PageMeter* meter) const {
    for (uint32_t region = 0; region < rows_by_region.size(); ++region) {
      for (const uint32_t row : rows_by_region[region]) masks[row] |= RegionHints::GetMask(region);
    }
    for (const auto& [region, owner] : owners_) {
      if (rows_by_region[region].empty()) continue;
      const auto selected = SelectRows(rows.GetSpan(), rows_by_region[region]);
      const BatchTarget target{plan_id_, region, page_tag_};
      role_ == OwnerRole::kStandby ? context_.outbox.SendRows<StandbyType>(selected.GetSpan(), owner, target)
                                   : context_.outbox.SendRows<Type>(selected.GetSpan(), owner, target);
      if (meter != nullptr) meter->AddDelivery(owner, CountPlainRows(selected));
    }
  }

  StepContext& context_;
  const Shard& shard_;
  const OwnerRole role_;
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
  const OwnerRole role = request.is_standby() ? OwnerRole::kStandby
                         : request.is_move()  ? OwnerRole::kIncoming
                                              : OwnerRole::kCurrent;
  PartitionSender sender(context, shard, role, request.page_tag());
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

// `masks` has the hints of the first items. A renewed item is included, because it may have left a row that
// no page has sent yet.
void SendNewItems(const PartitionSender& sender, const Rows<ItemState>& items,
                  std::span<const uint32_t> masks) {
  constexpr size_t kBatchItemCount = 8192;
  for (size_t row = 0; row < items.GetSize();) {
    Rows<index::ItemVersion> batch;
    std::vector<uint32_t> batch_masks;
    for (; row < items.GetSize() && batch.GetSize() < kBatchItemCount; ++row) {
      if (items.attributes[row].is_hot) continue;
      batch.AddRow(items.ids[row], items.GetVector(row), index::ItemVersion::kUnpublished);
      batch.SetLastTag(items.GetTag(row));
      batch_masks.push_back(row < masks.size() ? masks[row] : UINT32_MAX);
    }
    sender.SendItems(batch, batch_masks);
  }
}

}  // namespace

std::vector<uint32_t> SendPartitionChanges(StepContext& context, const Shard& shard, const ItemChanges& items,
                                           std::span<const uint32_t> item_masks,
                                           UserShard::Changes& changes) {
  if (items.inserted.IsEmpty() && changes.removed_ball_ids.empty() && changes.new_ball_slots.empty())
    return {};
  std::map<OwnerRole, PartitionSender> senders;
  const auto add_sender = [&](OwnerRole role) {
    senders.try_emplace(role, context, shard, role).first->second.AddAllRegions();
  };
  const auto find_sender = [&](OwnerRole role) {
    return senders.contains(role) && !senders.at(role).GetOwners().empty() ? &senders.at(role) : nullptr;
  };
  add_sender(OwnerRole::kCurrent);
  if (context.topology.HasMovingPartitions(shard.index)) add_sender(OwnerRole::kIncoming);
  if (context.topology.HasStandbyOwners()) add_sender(OwnerRole::kStandby);

  if (!changes.removed_ball_ids.empty()) {
    std::vector<rpc::NodeId> owners;
    for (const auto& [role, sender] : senders) {
      for (const auto& [region, owner] : sender.GetOwners()) owners.push_back(owner);
    }
    SortAndDeduplicate(owners);
    SortAndDeduplicate(changes.removed_ball_ids);
    context.outbox.SendRows<RemovedBalls>({changes.removed_ball_ids}, owners);
  }
  SortAndDeduplicate(changes.new_ball_slots);
  std::erase_if(changes.new_ball_slots,
                [&](Slot slot) { return shard.users->GetUsers()[slot].state != UserState::kReady; });

  if (const PartitionSender* sender = find_sender(OwnerRole::kIncoming)) {
    if (!changes.new_ball_slots.empty()) CountProbe("ball_change_during_move");
    sender->SendBalls(changes.new_ball_slots);
    if (!std::ranges::all_of(items.inserted.attributes, &ItemState::is_hot))
      CountProbe("item_change_during_move");
    SendNewItems(*sender, items.inserted, {});
  }
  const PartitionSender* standby_sender = find_sender(OwnerRole::kStandby);
  if (standby_sender != nullptr) SendNewItems(*standby_sender, items.inserted, item_masks);
  return senders.at(OwnerRole::kCurrent).SendBalls(changes.new_ball_slots, nullptr, standby_sender);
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
