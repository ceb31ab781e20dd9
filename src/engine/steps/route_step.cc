#include "engine/steps/route_step.h"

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

// Scores each requested item that is live, passes the request's filter and is not replaced in the round,
// against the request's vector. send_reply(sender, the request's attribute, the item's key) answers the
// user's primary.
template <typename Request, typename Reply>
void AnswerRequests(StepContext& context, BatchPage<Request>& page, const RoundChanges& changes,
                    std::string_view probe, const auto& send_reply) {
  const auto batches = page.TakeBatches();
  if (batches.empty()) return;
  struct RequestRow {
    uint64_t item_id;
    const float* vector;
    typename Request::Attribute attribute;
    index::TagView filter;
  };
  std::vector<std::vector<RequestRow>> requests_by_shard(context.topology.GetShardCount());
  for (const auto& batch : batches) {
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      requests_by_shard[context.topology.GetShard(batch.ids[row])].push_back(
          {batch.ids[row], batch.GetVector(row).data(), batch.attributes[row], batch.GetTag(row)});
    }
  }

  context.VisitPrimaries([&](const Shard& shard) {
    std::vector<RequestRow>& requests = requests_by_shard[shard.index];
    if (requests.empty()) return;
    const std::vector<uint64_t>& removed_ids = changes.at(shard.index).items.removed_ids;
    const absl::flat_hash_set<uint64_t> removed(removed_ids.begin(), removed_ids.end());
    std::vector<row_store::RowId> rows;
    for (const RequestRow& request : requests) {
      CountIterationAndYield();
      const std::optional<row_store::RowId> row = shard.items->FindLiveRow(request.item_id);
      if (!row || removed.contains(request.item_id)) continue;
      if (!request.filter.AcceptsLabels(shard.items->GetLabels(*row))) {
        CountProbe("dropped_exclusion_fails_filter");
        continue;
      }
      requests[rows.size()] = request;
      rows.push_back(*row);
    }
    const std::vector<float> vectors = shard.items->ReadVectors(rows);
    PrimarySender<Reply> sender(context);
    for (size_t index = 0; index < rows.size(); ++index) {
      const auto& [item_id, vector, attribute, filter] = requests[index];
      const double distance =
          ComputeDistance(context.space, vector, &vectors[index * context.space.dimension]);
      send_reply(sender, attribute, Neighbor{distance, item_id});
    }
    sender.SendRows();
    if (!rows.empty()) CountProbe(probe);
  });
}

}  // namespace

void RouteChanges(StepContext& context, RoundChanges& changes, const pb::JoinMode& mode) {
  ItemRows removed;
  ItemRows hot_items;
  std::vector<std::pair<ShardChanges*, size_t>> ordinary_rows;
  for (auto& [shard, shard_changes] : changes) {
    const Rows<ItemState>& inserted = shard_changes.items.inserted;
    removed.CopyRows({shard_changes.items.removed_ids});
    shard_changes.item_region_masks.resize(inserted.GetSize());
    for (size_t row = 0; row < inserted.GetSize(); ++row) {
      if (inserted.attributes[row].is_hot) {
        hot_items.CopyRow(DropAttributes(inserted), row);
      } else {
        ordinary_rows.emplace_back(&shard_changes, row);
      }
    }
  }
  context.outbox.BroadcastRows<RemovedItems>(removed.GetSpan());
  context.outbox.BroadcastRows<NewHotItems>(hot_items.GetSpan());
  if (!mode.is_full_recompute()) SendToRegions<HotItemsToMatch>(context, hot_items, false);

  constexpr size_t kTaskItemCount = 8192;
  context.runner.VisitRanges(ordinary_rows.size(), kTaskItemCount, [&](size_t first, size_t end) {
    const std::span rows = std::span(ordinary_rows).subspan(first, end - first);
    ItemRows items;
    items.vectors.reserve(rows.size() * context.space.dimension);
    for (const auto& [source, row] : rows) items.CopyRow(DropAttributes(source->items.inserted), row);
    const std::vector<uint32_t> masks = SendToRegions<NewItems>(context, items, mode.is_full_recompute());
    for (auto mask = masks.begin(); const auto& [source, row] : rows)
      source->item_region_masks[row] = *mask++;
  });
}

void AnswerScoreRequests(StepContext& context, const RoundChanges& changes) {
  const size_t page_bytes = context.buffers.GetPageBytes();
  for (auto& page : context.inbox.TakePages<ScoreRequests>(page_bytes)) {
    AnswerRequests<ScoreRequests, Hits>(context, page, changes, "dropped_exclusion_scored",
                                        [](auto& sender, uint64_t user_id, Neighbor key) {
                                          sender.GetRows(user_id).AddRow(user_id, {}, key);
                                        });
  }
  for (auto& page : context.inbox.TakePages<RescoreRequests>(page_bytes)) {
    AnswerRequests<RescoreRequests, DistanceChanges>(
        context, page, changes, "old_entry_rescored", [](auto& sender, OldEntry entry, Neighbor key) {
          sender.GetRows(entry.user_id).AddRow(entry.user_id, {}, key.distance - entry.distance);
        });
  }
}

}  // namespace snapknn::engine
