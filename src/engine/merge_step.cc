#include "engine/merge_step.h"

#include "base/probe.h"
#include "engine/shard_merger.h"

namespace snapknn::engine {
namespace {

// Returns the rows of one page, indexed by shard. Each message is freed as soon as it is read.
template <typename Type>
std::vector<std::vector<UserHit>> TakeHits(StepContext& context, std::vector<BatchPage<Type>>& pages,
                                           size_t page) {
  std::vector<RowBatch<Neighbor>> batches;
  if (page < pages.size()) batches = pages[page].TakeBatches();
  std::vector<size_t> hit_counts(context.topology.GetShardCount());
  for (const RowBatch<Neighbor>& batch : batches) {
    for (const uint64_t id : batch.ids) ++hit_counts[context.topology.GetShard(id)];
  }
  std::vector<std::vector<UserHit>> hits(hit_counts.size());
  for (const Shard* shard : context.primaries) hits[shard->index].reserve(hit_counts[shard->index]);
  for (; !batches.empty(); batches.pop_back()) {
    const RowBatch<Neighbor>& batch = batches.back();
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      CountIterationAndYield();
      hits[context.topology.GetShard(batch.ids[row])].push_back({batch.ids[row], batch.attributes[row]});
    }
  }
  return hits;
}

// Completes the lists of the mergers that have burst users.
void MatchBurst(StepContext& context, const MergeInput& input, std::map<uint32_t, ShardMerger>& all_mergers) {
  std::vector<ShardMerger*> mergers;
  size_t user_count = 0;
  for (auto& [shard, merger] : all_mergers) {
    const size_t shard_user_count = merger.CountBurstUsers();
    if (shard_user_count > 0) mergers.push_back(&merger);
    user_count += shard_user_count;
  }
  if (mergers.empty()) return;
  // An index of the burst alone has no older items and no spilled vectors. It pays once the searches read
  // more vectors than it has.
  const bool has_own_index = user_count * context.policy.GetMaxHotLength() > input.new_hot_items.GetSize();
  index::VersionedItemIndex burst(context.space);
  if (has_own_index) burst.InsertItems(ViewItems(input.new_hot_items), context.runner);
  context.runner.RunTasks(mergers.size(), [&](size_t index) {
    mergers[index]->MatchBurst(has_own_index ? burst : input.hot_items);
    mergers[index]->RepairLists();
  });
}

PrimarySlots ChooseSearches(StepContext& context, size_t limit) {
  PrimarySlots slots;
  size_t search_count = 0;
  size_t pending_count = 0;
  for (const Shard* shard : context.primaries) pending_count += shard->users->CountUsers(UserState::kPending);
  // Each shard gets its share of the limit, since the shards store their new lists in parallel.
  for (size_t seen_count = 0, assigned_count = 0; const Shard* shard : context.primaries) {
    seen_count += shard->users->CountUsers(UserState::kPending);
    const size_t share = seen_count * limit / std::max<size_t>(pending_count, 1) - assigned_count;
    assigned_count += share;
    std::vector<Slot>& shard_slots = slots.emplace_back(shard->users->FindPendingSlots(share));
    shard_slots.resize(shard->CountSearchableSlots(shard_slots, share));
    search_count += shard_slots.size();
  }

  pb::Counters counters;
  counters.set_pending_search_count(pending_count - search_count);
  counters.set_started_search_count(search_count);
  counters.mutable_record()->set_search_count(search_count);
  context.AddCounters(counters);
  return slots;
}

}  // namespace

PrimarySlots MergeChanges(StepContext& context, const pb::StepRequest::Merge& request, MergeInput input) {
  const IdFilter removed(std::move(input.removed_ids));

  // Hits and limits may apply in any order, so each pass takes one page. The first one applies the removals.
  auto hit_pages = context.inbox.TakePages<Hits>(context.buffers.GetPageBytes());
  auto limit_pages = context.inbox.TakePages<HitLimits>(context.buffers.GetPageBytes());
  const size_t page_count = std::max(hit_pages.size(), limit_pages.size());
  if (page_count > 1) CountProbe("hits_merged_in_pages");
  std::map<uint32_t, ShardMerger> mergers;
  for (Shard* shard : context.primaries) mergers.try_emplace(shard->index, context, *shard, input.hot_items);
  const IdFilter no_items({});
  for (size_t page = 0; page < page_count; ++page) {
    std::vector<std::vector<UserHit>> hits = TakeHits(context, hit_pages, page);
    std::vector<std::vector<UserHit>> limits = TakeHits(context, limit_pages, page);
    context.VisitPrimaries([&](Shard& shard) {
      if (context.stop.stop_requested()) return;
      if (request.mode().is_full_recompute()) return shard.users->ResetReadyUsers();
      ShardMerger& merger = mergers.at(shard.index);
      std::span<const Posting> excluded_entries;
      if (page == 0) excluded_entries = input.changes.at(shard.index).excluded_entries;
      merger.ApplyRemovalsAndHits(page == 0 ? removed : no_items, excluded_entries,
                                  std::move(hits[shard.index]));
      merger.ApplyLimits(std::move(limits[shard.index]));
      if (page + 1 == page_count && merger.CountBurstUsers() == 0) merger.RepairLists();
    });
  }
  MatchBurst(context, input, mergers);
  return ChooseSearches(context, request.search_limit());
}

}  // namespace snapknn::engine
