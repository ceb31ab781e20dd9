#include "engine/group_member.h"

#include <algorithm>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

void SendHits(StepContext& context, const index::JoinResult& result, uint32_t limit) {
  PrimarySender<Neighbor> hits(context, pb::Parcel::HITS);
  PrimarySender<Neighbor> limits(context, pb::Parcel::HIT_LIMITS);
  VisitUsers(result, [&](uint64_t user_id, std::span<const Neighbor> neighbors) {
    HitRows& rows = hits.GetRows(user_id);
    for (const Neighbor& neighbor : neighbors) rows.AddRow(user_id, {}, neighbor);
    if (neighbors.size() == limit) limits.GetRows(user_id).AddRow(user_id, {}, neighbors.back());
  });
  hits.SendRows();
  limits.SendRows();
}

}  // namespace

template <typename Attribute>
std::map<GroupMember::RegionKey, Rows<Attribute>> GroupMember::TakeRowsByRegion(StepContext& context,
                                                                                pb::Parcel::Kind kind) {
  std::map<RegionKey, Rows<Attribute>> rows;
  for (pb::Parcel& parcel : context.inbox.TakeParcels(kind)) {
    rows[{parcel.plan(), parcel.region()}].AddParcel(std::exchange(parcel, {}));
  }
  return rows;
}

void GroupMember::IndexPartitions(ParallelRunner& runner) {
  for (auto& [key, region] : regions_) {
    region.items.GetCommittedIndex().IndexItems(runner);
    region.balls.IndexBalls(runner);
  }
}

void GroupMember::ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, ParallelRunner& runner,
                                pb::StepReply& reply) {
  const uint32_t shard_count = topology.GetShardCount();
  std::map<RegionKey, std::vector<bool>> owned_shards;
  for (const pb::Plan* plan : topology.GetPlans()) {
    for (uint32_t region = 0; region < static_cast<uint32_t>(plan->groups_size()); ++region) {
      if (std::ranges::count(topology.GetGroup(plan->id(), region), self) == 0) continue;
      if (std::ranges::count(plan->groups(static_cast<int>(region)).nodes(), self) == 0)
        CountProbe("substitute");
      std::vector<bool>& is_owned = owned_shards[{plan->id(), region}];
      for (uint32_t shard = 0; shard < shard_count; ++shard) {
        is_owned.push_back(&topology.GetPlan(shard) == plan && topology.GetOwner(region, shard) == self);
      }
    }
  }
  std::erase_if(regions_, [&](const auto& entry) { return !owned_shards.contains(entry.first); });
  // The previous epoch may have ended before its last install step.
  IndexPartitions(runner);

  for (auto& [key, is_owned] : owned_shards) {
    Region& region = regions_.try_emplace(key, space_).first->second;
    region.is_owned = std::move(is_owned);
    region.is_installed.resize(shard_count);
    bool has_lost_shard = false;
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      if (region.is_owned[shard] && !region.is_installed[shard]) {
        pb::Partitions* missing = reply.add_missing_partitions();
        missing->set_shard(shard);
        missing->add_regions(key.second);
      } else if (!region.is_owned[shard] && region.is_installed[shard]) {
        region.is_installed[shard] = false;
        has_lost_shard = true;
      }
    }
    if (!has_lost_shard) continue;
    const auto is_foreign = [&](uint64_t id) { return !region.is_owned[topology.GetShard(id)]; };
    region.items.GetCommittedIndex().RemoveItemsIf(is_foreign);
    region.balls.RemoveBallsIf(is_foreign);
  }
  reply.set_is_missing_hot_items(!has_hot_items_);
}

void GroupMember::InstallPartitions(StepContext& context, const pb::StepRequest::InstallPartitions& request) {
  for (const auto& [key, items] : TakeRowsByRegion<NoAttribute>(context, pb::Parcel::RESIDENT_ITEMS)) {
    regions_.at(key).items.GetCommittedIndex().AppendItems(ViewItems(items));
  }
  for (const auto& [key, balls] : TakeRowsByRegion<Neighbor>(context, pb::Parcel::BALLS)) {
    regions_.at(key).balls.AppendBalls(ViewBalls(balls));
  }
  if (request.is_last()) IndexPartitions(context.runner);
  for (auto& [key, region] : regions_) {
    for (const uint32_t shard : request.shards()) region.is_installed[shard] = region.is_owned[shard];
  }
  const ItemRows hot_items = context.TakeRows<NoAttribute>(pb::Parcel::RESIDENT_HOT_ITEMS);
  hot_items_.GetCommittedIndex().InsertItems(ViewItems(hot_items), context.runner);
  has_hot_items_ |= request.has_hot_items();
}

void GroupMember::MatchItems(StepContext& context, std::span<const uint64_t> removed_ids,
                             const ItemRows& new_hot_items, bool is_rejoin) {
  if (GetHotItems().GetSize() > 0) hot_items_.RemoveItems(removed_ids);
  hot_items_.InsertItems(new_hot_items, context.runner);

  std::map<RegionKey, ItemRows> new_items = TakeRowsByRegion<NoAttribute>(context, pb::Parcel::NEW_ITEMS);
  for (auto& [key, region] : regions_) {
    const auto is_owned = [&](uint64_t id) -> bool { return region.is_owned[context.topology.GetShard(id)]; };
    std::vector<uint64_t> owned_ids;
    std::ranges::copy_if(removed_ids, std::back_inserter(owned_ids), is_owned);
    region.items.RemoveItems(owned_ids);

    const ItemRows& items = new_items[key];
    if (items.IsEmpty()) continue;
    ItemRows owned_items;
    for (size_t row = 0; row < items.GetSize(); ++row) {
      if (is_owned(items.ids[row])) owned_items.CopyRow(items, row);
    }
    region.items.InsertItems(owned_items, context.runner);
    if (is_rejoin) continue;
    // A user with this many hits gets a smaller ball anyway.
    const uint32_t limit = context.policy.GetMaxLength() + 1;
    SendHits(context,
             context.CountPairs(region.balls.MatchItems(ViewItems(items), context.GetJoinOptions(limit))),
             limit);
  }
}

void GroupMember::AnswerQueries(StepContext& context) const {
  std::map<std::pair<RegionKey, uint32_t>, BallRows> batches;
  for (const pb::Parcel& parcel : context.inbox.TakeParcels(pb::Parcel::QUERIES)) {
    batches[{{parcel.plan(), parcel.region()}, parcel.limit()}].AddParcel(parcel);
  }
  for (const auto& [key, queries] : batches) {
    const auto& [region_key, limit] = key;
    const index::ItemIndex& index = regions_.at(region_key).items.GetIndex();
    SendHits(context,
             context.CountPairs(index.SearchBalls(ViewBalls(queries), context.GetJoinOptions(limit))), limit);
  }
}

uint64_t GroupMember::StageBalls(StepContext& context) {
  const ItemRows removed = context.TakeRows<NoAttribute>(pb::Parcel::REMOVED_BALLS);
  std::map<RegionKey, BallRows> new_balls = TakeRowsByRegion<Neighbor>(context, pb::Parcel::BALLS);
  uint64_t ball_count = 0;
  for (auto& [key, region] : regions_) {
    std::ranges::copy_if(removed.ids, std::back_inserter(region.removed_ball_ids),
                         [&](uint64_t id) { return region.balls.ContainsBall(id); });
    region.new_balls = std::move(new_balls[key]);
    ball_count += region.balls.GetSize() - region.removed_ball_ids.size() + region.new_balls.GetSize();
  }
  return ball_count;
}

void GroupMember::CommitRound(ParallelRunner& runner) {
  hot_items_.CommitChanges();
  for (auto& [key, region] : regions_) {
    region.items.CommitChanges();
    region.balls.RemoveBalls(std::exchange(region.removed_ball_ids, {}));
    region.balls.InsertBalls(ViewBalls(std::exchange(region.new_balls, {})), runner);
  }
}

void GroupMember::AbortRound(ParallelRunner& runner) {
  hot_items_.RevertChanges(runner);
  for (auto& [key, region] : regions_) {
    region.items.RevertChanges(runner);
    region.removed_ball_ids.clear();
    region.new_balls = {};
  }
}

}  // namespace snapknn::engine
