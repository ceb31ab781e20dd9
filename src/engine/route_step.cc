#include "engine/route_step.h"

#include <absl/container/flat_hash_set.h>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// Sends each item to all members of its region's group, or only to the one that stores it. Returns the
// mask of each item's region under the plan of its shard.
template <typename Type>
std::vector<uint32_t> SendToRegions(StepContext& context, const ItemRows& items, bool only_to_owner) {
  if (items.IsEmpty()) return {};
  std::vector<uint32_t> masks(items.GetSize());
  const rpc::Topology& topology = context.topology;
  for (const pb::Plan* plan : topology.GetPlans()) {
    const std::vector<uint32_t> regions =
        context.region_maps.at(plan->id()).LocateItems(items.vectors, context.runner);
    // The key is a region and one of its members, or kNoNode for all of them.
    std::map<std::pair<uint32_t, rpc::NodeId>, std::vector<uint32_t>> batches;
    for (uint32_t row = 0; row < regions.size(); ++row) {
      const uint32_t shard = topology.GetShard(items.ids[row]);
      if (&topology.GetPlan(shard) == plan) {
        masks[row] = RegionHints::GetMask(regions[row]);
      } else if (only_to_owner) {
        continue;
      }
      batches[{regions[row], only_to_owner ? topology.GetOwner(regions[row], shard) : rpc::kNoNode}]
          .push_back(row);
    }
    for (const auto& [key, rows] : batches) {
      const auto& [region, member] = key;
      context.outbox.SendRows<Type>(
          SelectRows(items.GetSpan(), rows).GetSpan(),
          only_to_owner ? std::span(&member, 1) : std::span(topology.GetGroup(plan->id(), region)),
          {plan->id(), region});
    }
  }
  return masks;
}

}  // namespace

void RouteChanges(StepContext& context, RoundChanges& changes, const pb::JoinMode& mode) {
  ItemRows removed;
  ItemRows hot_items;
  ItemRows ordinary_items;
  size_t value_count = 0;
  for (const auto& [shard, shard_changes] : changes)
    value_count += shard_changes.items.inserted.vectors.size();
  ordinary_items.vectors.reserve(value_count);
  for (const auto& [shard, shard_changes] : changes) {
    const Rows<ItemState>& inserted = shard_changes.items.inserted;
    removed.CopyRows({shard_changes.items.removed_ids});
    for (size_t row = 0; row < inserted.GetSize(); ++row)
      (inserted.attributes[row].is_hot ? hot_items : ordinary_items)
          .AddRow(inserted.ids[row], inserted.GetVector(row));
  }
  context.outbox.BroadcastRows<RemovedItems>(removed.GetSpan());
  context.outbox.BroadcastRows<NewHotItems>(hot_items.GetSpan());
  const std::vector<uint32_t> masks =
      SendToRegions<NewItems>(context, ordinary_items, mode.is_full_recompute());
  if (mode.groups_match_hot_items()) SendToRegions<HotItemsToMatch>(context, hot_items, false);

  for (auto mask = masks.begin(); auto& [shard, shard_changes] : changes) {
    for (const ItemState& state : shard_changes.items.inserted.attributes)
      shard_changes.item_region_masks.push_back(state.is_hot ? 0 : *mask++);
  }
}

void AnswerScoreRequests(StepContext& context, const RoundChanges& changes) {
  const Rows<uint64_t> requests = context.inbox.TakeRows<ScoreRequests>();
  if (requests.IsEmpty()) return;
  std::vector<std::vector<uint32_t>> requests_by_shard(context.topology.GetShardCount());
  for (uint32_t request = 0; request < requests.GetSize(); ++request)
    requests_by_shard[context.topology.GetShard(requests.ids[request])].push_back(request);

  context.VisitPrimaries([&](const Shard& shard) {
    std::vector<uint32_t>& live_requests = requests_by_shard[shard.index];
    if (live_requests.empty()) return;
    const std::vector<uint64_t>& removed_ids = changes.at(shard.index).items.removed_ids;
    const absl::flat_hash_set<uint64_t> removed(removed_ids.begin(), removed_ids.end());
    std::erase_if(live_requests, [&](uint32_t request) {
      return !shard.items->FindLiveRow(requests.ids[request]) || removed.contains(requests.ids[request]);
    });
    std::vector<store::RowId> rows;
    for (const uint32_t request : live_requests)
      rows.push_back(*shard.items->FindLiveRow(requests.ids[request]));
    const std::vector<float> vectors = shard.items->ReadVectors(rows);

    PrimarySender<Hits> hits(context);
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t request = live_requests[index];
      const uint64_t user_id = requests.attributes[request];
      const double distance = ComputeDistance(context.space, requests.GetVector(request).data(),
                                              &vectors[index * context.space.dimension]);
      hits.GetRows(user_id).AddRow(user_id, {}, {distance, requests.ids[request]});
    }
    hits.SendRows();
    if (!rows.empty()) CountProbe("dropped_exclusion_scored");
  });
}

}  // namespace snapknn::engine
