#include "engine/steps/merge_step.h"

#include <absl/container/btree_set.h>

#include <bit>

#include "base/probe.h"
#include "engine/steps/consumer_reserves.h"
#include "engine/steps/shard_merger.h"
#include "index/burst_index.h"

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
  std::optional<index::BurstIndex> burst;
  const size_t item_count = input.new_hot_items.GetSize();
  if (item_count < std::min(user_count * context.policy.GetMaxHotLength(), index::BurstIndex::kMaxUsefulSize))
    burst.emplace(context.space, ViewItems(input.new_hot_items));
  const auto search_burst = [&](std::span<const index::ItemQuery> queries) {
    return burst ? burst->SearchItems(queries, context.stop)
                 : input.hot_items.SearchCurrent(queries, context.runner, context.stop);
  };
  context.runner.RunTasks(mergers.size(), [&](size_t index) {
    mergers[index]->MatchBurst(search_burst);
    mergers[index]->RepairLists();
  });
}

// Returns how many searched lists fit into the rest of the shard's delta quota, rounded up. So a round
// without other edits searches at least one user of each shard.
size_t GetSearchQuota(const StepContext& context, const Shard& shard) {
  const size_t quota_bytes = shard.GetRemainingQuotaBytes(context.policy);
  return quota_bytes == 0 ? 0 : (quota_bytes - 1) / context.policy.GetMaxEditBytes() + 1;
}

// Adds the ready users with the lowest IDs from `first_id` on to `slots`, up to the search weight `limit`.
// Returns their number.
size_t ChooseUnverifiedUsers(StepContext& context, uint64_t first_id, size_t limit, PrimarySlots& slots) {
  // An element has a user's ID, the index of its shard in `slots`, and its slot.
  absl::btree_set<std::tuple<uint64_t, uint32_t, Slot>> lowest_users;
  size_t unverified_count = 0;
  for (uint32_t index = 0; index < slots.size(); ++index) {
    const UserShard& users = *context.primaries[index]->users;
    for (const Slot slot : users.FindReadySlots()) {
      CountIterationAndYield();
      const uint64_t id = users.GetUsers()[slot].id;
      if (id < first_id) continue;
      ++unverified_count;
      if (lowest_users.size() > limit) {
        if (id > std::get<uint64_t>(*lowest_users.rbegin())) continue;
        lowest_users.erase(std::prev(lowest_users.end()));
      }
      lowest_users.emplace(id, index, slot);
    }
  }
  size_t count = 0;
  uint64_t last_id = 0;
  for (size_t weight = 0; const auto& [id, index, slot] : lowest_users) {
    if (weight >= limit || slots[index].size() >= GetSearchQuota(context, *context.primaries[index])) {
      CountProbe("list_verification_split");
      // The metadata stores this bound and is never erased, so it omits the low bits of the ID.
      context.reply.set_next_unverified_user_id(count == 0 ? first_id : id & -std::bit_floor(id ^ last_id));
      break;
    }
    weight += context.primaries[index]->GetSearchWeight(slot);
    slots[index].push_back(slot);
    ++count;
    last_id = id;
  }
  pb::Counters counters;
  counters.set_unverified_user_count(unverified_count - count);
  context.AddCounters(counters);
  return count;
}

PrimarySlots ChooseSearches(StepContext& context, const pb::StepRequest::Merge& request,
                            const MergeInput& input) {
  const size_t limit = request.search_limit();
  size_t weight = 0;
  PrimarySlots slots;
  std::vector<size_t> quota_bytes;
  size_t search_count = 0;
  size_t pending_count = 0;
  for (const Shard* shard : context.primaries) pending_count += shard->users->CountUsers(UserState::kPending);
  // Each shard gets its share of the limit, since the shards store their new lists in parallel.
  for (size_t seen_count = 0, assigned_count = 0; const Shard* shard : context.primaries) {
    seen_count += shard->users->CountUsers(UserState::kPending);
    // The last user of a shard may have exceeded its share, which leaves less for the next shards.
    const size_t used_count = std::max(assigned_count, weight);
    assigned_count = seen_count * limit / std::max<size_t>(pending_count, 1);
    const size_t share = assigned_count - std::min(assigned_count, used_count);
    std::vector<Slot>& shard_slots = slots.emplace_back(shard->users->FindPendingSlots(share));
    quota_bytes.push_back(shard->GetRemainingQuotaBytes(context.policy));
    const ConsumerReserves reserves(context.policy, *shard);
    size_t count = 0;
    for (const size_t end_weight = weight + share; count < shard_slots.size() && weight < end_weight;
         ++count) {
      const Slot slot = shard_slots[count];
      if (!reserves.TryChargeEdit(slot, quota_bytes.back())) {
        CountProbe("searches_limited_by_delta_quota");
        break;
      }
      weight += shard->GetSearchWeight(slot) + reserves.GetExtraSearchWeight(slot);
    }
    shard_slots.resize(count);
    search_count += count;
  }

  pb::Counters counters;
  counters.set_pending_search_count(pending_count - search_count);
  if (request.has_first_unverified_user_id()) {
    search_count += ChooseUnverifiedUsers(context, request.first_unverified_user_id(),
                                          limit - std::min(limit, weight), slots);
  } else {
    const size_t max_weight =
        request.region_query_quota() == 0 ? limit : std::min<size_t>(limit, request.region_query_quota());
    const size_t count =
        ChooseListExtensions(context, input, max_weight - std::min(max_weight, weight), quota_bytes, slots);
    counters.mutable_record()->set_refill_count(count);
    search_count += count;
  }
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
  HotIdSet hot_ids(input.hot_items);
  std::map<uint32_t, ShardMerger> mergers;
  for (Shard* shard : context.primaries)
    mergers.try_emplace(shard->index, context, *shard, input.hot_items, hot_ids);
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
      merger.ApplyRemovalsAndHits(page == 0 ? removed : no_items, page == 0 && input.removes_hot_items,
                                  excluded_entries, std::move(hits[shard.index]),
                                  /*is_last_pass=*/page + 1 == page_count);
      merger.ApplyLimits(std::move(limits[shard.index]));
      if (page + 1 == page_count && merger.CountBurstUsers() == 0) merger.RepairLists();
    });
  }
  MatchBurst(context, input, mergers);
  return ChooseSearches(context, request, input);
}

}  // namespace snapknn::engine
