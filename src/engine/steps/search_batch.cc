#include "engine/steps/search_batch.h"

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cmath>
#include <numeric>

#include "base/probe.h"
#include "engine/steps/hot_items.h"

namespace snapknn::engine {
namespace {

constexpr uint32_t kNoRegion = UINT32_MAX;
constexpr uint32_t kAllRegions = UINT32_MAX - 1;
// One task handles this many queries or their lists.
constexpr size_t kTaskQueryCount = 64;
// One task finds the remote regions of this many queries.
constexpr size_t kRoutedQueryCount = 8192;
// All nodes may send exclusions to one member at once, so a batch has at most 256 KiB.
constexpr size_t kMaxBatchExclusionCount = 16'384;

// Adjacent hits of one user, in ascending order.
struct HitRun {
  uint32_t row;
  std::span<const Neighbor> hits;
};

std::vector<HitRun> FindHitRuns(RowSpan<Neighbor> hits,
                                const absl::flat_hash_map<uint64_t, uint32_t>& rows_by_id) {
  std::vector<HitRun> runs;
  for (size_t first = 0, end = 0; first < hits.GetSize(); first = end) {
    CountIterationAndYield();
    for (++end; end < hits.GetSize() && hits.ids[end] == hits.ids[first]; ++end) {
      if (hits.attributes[end] < hits.attributes[end - 1]) break;
    }
    runs.push_back({rows_by_id.at(hits.ids[first]), hits.attributes.subspan(first, end - first)});
  }
  return runs;
}

// Keeps the best `target_length` of the candidates and the sorted `runs` within `bound`, and lowers the bound
// to the last one if there are that many.
void MergeRuns(std::span<const std::span<const Neighbor>> runs, size_t target_length,
               std::vector<Neighbor>& candidates, Neighbor& bound) {
  const auto cut_at_bound = [&](std::span<const Neighbor> run) {
    return run.first(std::ranges::upper_bound(run, bound) - run.begin());
  };
  candidates.resize(cut_at_bound(candidates).size());
  thread_local std::vector<Neighbor> merged;
  for (std::span<const Neighbor> run : runs) {
    if ((run = cut_at_bound(run)).empty()) continue;
    merged.resize(candidates.size() + run.size());
    std::ranges::merge(candidates, run, merged.begin());
    candidates.reserve(target_length);
    candidates.assign(merged.begin(), merged.begin() + std::min(merged.size(), target_length));
    if (candidates.size() == target_length) bound = candidates.back();
  }
}

// The users of a batch that have one vector and one filter.
struct VectorGroup {
  // Returns whether one longer search costs less than a search for each user.
  bool IsSharedBy(size_t extra_length, size_t target_length) const {
    constexpr size_t kMaxExtraLength = 16'384;  // The length of a query has 16 bits.
    return extra_length <= std::min((user_count - 1) * target_length, kMaxExtraLength);
  }

  size_t user_count = 0;
  std::optional<uint32_t> shared_row;
};

// Turns the results of the queries into lists.
class ListBuilder {
 public:
  ListBuilder(const StepContext& context, const index::VersionedItemIndex& hot_items)
      : policy_(context.policy), hot_items_(hot_items), reserve_counter_(context.space, hot_items) {}

  // `candidates` are all ordinary items up to `bound`, and `hot_hits` are the result of a search with
  // `hot_limit`. `excluded_ids` is ascending.
  NeighborList BuildList(std::span<const Neighbor> candidates, Neighbor bound,
                         std::span<const Neighbor> hot_hits, uint32_t hot_limit,
                         std::span<const uint64_t> excluded_ids, const ListPolicy& policy) const {
    const auto is_excluded = [&](const Neighbor& entry) {
      return std::ranges::binary_search(excluded_ids, entry.item_id);
    };
    NeighborList list{.ball = bound};
    list.entries.reserve(policy.GetSearchLength());
    for (const Neighbor& candidate : candidates) {
      if (!is_excluded(candidate)) list.entries.push_back(candidate);
      if (list.entries.size() < policy.GetSearchLength()) continue;
      list.ball = candidate;
      break;
    }
    if (hot_hits.empty()) return list;
    AddHotEntries(list, hot_hits, hot_limit);
    std::erase_if(list.entries, is_excluded);
    // So many hot items that the search has cut them off are a burst, however much they differ.
    if (list.hot_bound == kUnbounded)
      list.ball = std::min(list.ball, reserve_counter_.FindBound(list.entries, policy.GetSearchLength()));
    policy.TrimList(list, [&](uint64_t id) { return hot_items_.ContainsItem(id); });
    return list;
  }

  // Like BuildList, but the list has the bounds of `old_list`, as far as the search has reached them. It may
  // be unproven.
  NeighborList RebuildList(const ListView& old_list, std::span<const Neighbor> candidates, Neighbor bound,
                           std::span<const Neighbor> hot_hits, uint32_t hot_limit,
                           std::span<const uint64_t> excluded_ids) const {
    NeighborList list{
        {candidates.begin(), candidates.end()}, std::min(bound, old_list.GetBall()), old_list.GetHotBound()};
    AddHotEntries(list, hot_hits, hot_limit);
    std::erase_if(list.entries, [&](const Neighbor& entry) {
      return std::ranges::binary_search(excluded_ids, entry.item_id);
    });
    policy_.TrimList(list, [&](uint64_t id) { return hot_items_.ContainsItem(id); });
    return list;
  }

 private:
  const ListPolicy policy_;
  const index::VersionedItemIndex& hot_items_;
  const ReserveCounter reserve_counter_;
};

}  // namespace

// Each member holds a random part of its region, so it rarely has more of the best `target_length` items than
// its share plus three standard deviations.
uint32_t GetHomeLimit(uint32_t target_length, size_t member_count) {
  const double share = static_cast<double>(target_length) / member_count;
  return std::min(target_length, static_cast<uint32_t>(share + 3 * std::sqrt(share) + 2));
}

void SearchBatch::CreateQueries(StepContext& context, bool may_verify) {
  const size_t dimension = context.space.dimension;
  std::vector<std::vector<float>> vectors(slots_.size());
  context.runner.RunTasks(slots_.size(), [&](size_t index) {
    vectors[index] = context.primaries[index]->users->ReadVectors(slots_[index]);
  });
  size_t slot_count = 0;
  for (const std::vector<Slot>& slots : slots_) slot_count += slots.size();
  queries_.vectors.reserve(slot_count * dimension);
  rows_by_id_.reserve(slot_count);
  absl::flat_hash_map<std::pair<std::string_view, index::TagView>, size_t> group_indices(slot_count);
  std::vector<VectorGroup> groups(slot_count);
  const auto get_vector = [&](size_t index, size_t rank) {
    return std::span(vectors[index]).subspan(rank * dimension, dimension);
  };
  std::vector<VectorGroup*> user_groups;
  for (size_t index = 0; index < slots_.size(); ++index) {
    for (size_t rank = 0; rank < slots_[index].size(); ++rank) {
      const std::pair key(ViewBytes(get_vector(index, rank)),
                          context.primaries[index]->users->GetFilter(slots_[index][rank]));
      const size_t group = group_indices.emplace(key, group_indices.size()).first->second;
      ++user_groups.emplace_back(&groups[group])->user_count;
    }
  }
  slot_rows_.resize(slots_.size());
  for (size_t index = 0, user = 0; index < slots_.size(); ++index) {
    const Shard& shard = *context.primaries[index];
    if (!may_verify) reserves_.emplace_back(context.policy, shard);
    for (size_t rank = 0; rank < slots_[index].size(); ++rank) {
      const uint64_t id = shard.users->GetUsers()[slots_[index][rank]].id;
      const bool is_ready = shard.users->GetUsers()[slots_[index][rank]].state == UserState::kReady;
      verifies_lists_ |= is_ready && may_verify;
      const ListPolicy policy = GetPolicy(context, index, slots_[index][rank]);
      const size_t extra_length = shard.exclusions->GetVersion(id).id_count + policy.extra_length;
      VectorGroup& group = *user_groups[user++];
      const bool is_shared = group.IsSharedBy(extra_length, context.policy.target_length);
      const uint32_t row = is_shared ? group.shared_row.value_or(queries_.GetSize()) : queries_.GetSize();
      slot_rows_[index].push_back(row);
      if (row == queries_.GetSize()) {
        queries_.AddRow(id, get_vector(index, rank), kUnbounded);
        queries_.SetLastTag(shard.users->GetFilter(slots_[index][rank]));
        rows_by_id_.emplace(id, row);
        excluded_ids_.push_back(is_shared ? std::vector<uint64_t>() : shard.exclusions->ReadSortedIds(id));
        extra_lengths_.push_back(0);
        lengths_.push_back(is_shared ? policy.target_length : policy.GetSearchLength());
        starts_.emplace_back();
        if (is_ready && !may_verify && !is_shared) {
          CountProbe("list_extended");
          lengths_.back() = GetExtensionLength(policy.GetReserve());
          starts_.back() = shard.users->ReadList(slots_[index][rank]).GetBall();
        }
      }
      if (!is_shared) continue;
      group.shared_row = row;
      // A member searches the queries of each length apart, so there are few different lengths.
      if (extra_length > extra_lengths_[row]) extra_lengths_[row] = std::bit_ceil(extra_length);
    }
  }
  candidates_.resize(queries_.GetSize());
}

void SearchBatch::SendQueries(StepContext& context, const RowsByRegion& rows_by_region,
                              absl::FunctionRef<uint16_t(BatchTarget)> get_limit) const {
  std::vector<const RowsByRegion::value_type*> entries;
  for (const auto& entry : rows_by_region) entries.push_back(&entry);
  context.runner.RunTasks(entries.size(), [&](size_t index) {
    const auto& [region, rows] = *entries[index];
    const BatchTarget target{.plan = region.plan, .region = region.region, .limit = get_limit(region)};
    const std::vector<rpc::NodeId>& group = context.topology.GetGroup(target.plan, target.region);
    VisitChunks(context.runner, rows, [&](std::span<const uint32_t> chunk, size_t) {
      context.outbox.SendRows<Queries>(SelectRows(queries_.GetSpan(), chunk).GetSpan(), group, target);
    });
    Rows<uint64_t> exclusions;
    Rows<Neighbor> starts;
    for (const uint32_t row : rows) {
      if (starts_[row]) {
        starts.AddRow(queries_.ids[row], {}, *starts_[row]);
        continue;
      }
      for (const uint64_t item_id : excluded_ids_[row]) {
        if (exclusions.GetSize() == kMaxBatchExclusionCount)
          context.outbox.SendRows<QueryExclusions>(std::exchange(exclusions, {}).GetSpan(), group, target);
        exclusions.AddRow(queries_.ids[row], {}, item_id);
      }
    }
    context.outbox.SendRows<QueryExclusions>(exclusions.GetSpan(), group, target);
    context.outbox.SendRows<QueryStarts>(starts.GetSpan(), group, target);
  });
}

SearchBatch::RowsByRegion SearchBatch::FindUnsearchedRegions(StepContext& context,
                                                             std::span<const uint32_t> rows) const {
  const BallRows balls = SelectRows(queries_.GetSpan(), rows);
  RowsByRegion rows_by_region;
  for (const pb::Plan* plan : context.topology.GetPlans()) {
    const bool is_home_plan = plan == context.topology.GetPlans().front();
    const auto crossing_balls =
        context.region_maps.at(plan->id()).FindCrossingBalls(ViewBalls(balls), context.runner);
    for (uint32_t region = 0; region < crossing_balls.size(); ++region) {
      for (const uint32_t ball : crossing_balls[region]) {
        const uint32_t row = rows[ball];
        if (!is_home_plan || searched_regions_[row] != region)
          rows_by_region[{.plan = plan->id(), .region = region, .limit = GetLength(context, row)}].push_back(
              row);
      }
    }
  }
  return rows_by_region;
}

size_t SearchBatch::GetSearchWeight(const StepContext& context, size_t index, size_t rank) const {
  const Shard& shard = *context.primaries[index];
  const Slot slot = slots_[index][rank];
  const bool is_extension = !verifies_lists_ && shard.users->GetUsers()[slot].state == UserState::kReady;
  return is_extension ? 1 : shard.GetSearchWeight(slot);
}

// Each user of a shared query counts, because its ball goes to the same regions.
void SearchBatch::EnforceRegionQuota(StepContext& context, std::span<RowsByRegion> parts) {
  if (region_quota_ == 0) return;
  std::vector<uint32_t> weights(queries_.GetSize());
  for (size_t index = 0; index < slots_.size(); ++index) {
    for (size_t rank = 0; rank < slots_[index].size(); ++rank)
      weights[slot_rows_[index][rank]] += GetSearchWeight(context, index, rank);
  }
  for (const RowsByRegion& part : parts) {
    for (const auto& [region, rows] : part) {
      size_t& weight = region_weights_[{region.plan, region.region}];
      for (const uint32_t row : rows) weight += weights[row];
      max_region_weight_ = std::max(max_region_weight_, weight);
    }
  }
  if (max_region_weight_ <= region_quota_) return;
  DeferUsers(context);
  for (RowsByRegion& part : parts) {
    for (auto& [region, rows] : part)
      std::erase_if(rows, [&](uint32_t row) { return row >= queries_.GetSize(); });
  }
}

// The queries are in the order of their first users, so the leading users have the leading queries.
void SearchBatch::DeferUsers(StepContext& context) {
  size_t weight = 0;
  size_t row_count = 0;
  uint64_t deferred_count = 0;
  for (size_t index = 0; index < slots_.size(); ++index) {
    size_t count = 0;
    for (; count < slots_[index].size() && weight < region_quota_; ++count) {
      weight += GetSearchWeight(context, index, count);
      row_count = std::max<size_t>(row_count, slot_rows_[index][count] + 1);
    }
    deferred_count += slots_[index].size() - count;
    slots_[index].resize(count);
  }
  if (deferred_count > 0) CountProbe("searches_deferred");
  pb::Counters counters;  // All sums are taken modulo 2^64.
  counters.set_pending_search_count(deferred_count);
  counters.set_started_search_count(-deferred_count);
  counters.set_distinct_search_count(row_count - queries_.GetSize());
  counters.mutable_record()->set_search_count(-deferred_count);
  context.AddCounters(counters);

  std::vector<uint32_t> rows(row_count);
  std::iota(rows.begin(), rows.end(), 0);
  queries_ = SelectRows(queries_.GetSpan(), rows);
  candidates_.resize(row_count);
}

void SearchBatch::SendHomeQueries(StepContext& context, const PrimarySlots& slots, const BoundSeeds& seeds,
                                  size_t region_quota, bool may_verify) {
  slots_ = slots;
  region_quota_ = region_quota;
  CreateQueries(context, may_verify);
  pb::Counters counters;
  counters.set_distinct_search_count(queries_.GetSize());
  context.AddCounters(counters);
  const rpc::Topology& topology = context.topology;
  const uint64_t home_plan_id = topology.GetPlans().front()->id();
  searched_regions_ = context.region_maps.at(home_plan_id).FindHomeRegions(queries_.vectors, context.runner);
  std::vector<uint32_t> seeded_rows;
  for (uint32_t row = 0; row < queries_.GetSize(); ++row) {
    const auto seed = seeds.find(queries_.ids[row]);
    if (seed == seeds.end() || extra_lengths_[row] > 0 || lengths_[row] != context.policy.target_length)
      continue;
    seeded_rows.push_back(row);
    queries_.attributes[row] = seed->second;
    searched_regions_[row] = kAllRegions;
  }
  if (!seeded_rows.empty()) CountProbe("seeded_search");
  RowsByRegion rows_by_region = FindUnsearchedRegions(context, seeded_rows);
  for (uint32_t row = 0; row < queries_.GetSize(); ++row) {
    if (searched_regions_[row] == kAllRegions) continue;
    rows_by_region[{.plan = home_plan_id, .region = searched_regions_[row], .limit = GetLength(context, row)}]
        .push_back(row);
  }
  EnforceRegionQuota(context, {&rows_by_region, 1});
  SendQueries(context, rows_by_region, [&](BatchTarget target) {
    return GetHomeLimit(target.limit, topology.GetEffectiveGroupSize(target.plan, target.region));
  });
}

void SearchBatch::CollectHits(StepContext& context) {
  const size_t page_bytes = context.buffers.GetPageBytes();
  for (auto& page : context.inbox.TakePages<HitLimits>(page_bytes)) {
    for (const RowBatch<Neighbor>& limits : page.TakeBatches()) {
      for (size_t row = 0; row < limits.GetSize(); ++row) {
        Neighbor& bound = queries_.attributes[rows_by_id_.at(limits.ids[row])];
        bound = std::min(bound, limits.attributes[row]);
      }
    }
  }
  for (auto& page : context.inbox.TakePages<Hits>(page_bytes)) {
    const std::vector<RowBatch<Neighbor>> batches = page.TakeBatches();
    std::vector<std::vector<HitRun>> batch_runs(batches.size());
    context.runner.RunTasks(
        batches.size(), [&](size_t index) { batch_runs[index] = FindHitRuns(batches[index], rows_by_id_); });
    std::vector<absl::InlinedVector<std::span<const Neighbor>, 2>> query_runs(queries_.GetSize());
    for (const std::vector<HitRun>& runs : batch_runs) {
      CountIterationAndYield();
      for (const HitRun& run : runs) query_runs[run.row].push_back(run.hits);
    }
    context.runner.VisitRanges(candidates_.size(), kTaskQueryCount, [&](size_t first, size_t end) {
      for (size_t row = first; row < end; ++row)
        MergeRuns(query_runs[row], GetLength(context, row), candidates_[row], queries_.attributes[row]);
    });
  }
}

void SearchBatch::SendRemoteQueries(StepContext& context) {
  CollectHits(context);
  const ListPolicy& policy = context.policy;
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < queries_.GetSize(); ++row) {
    // A seed may be too small, and one member may hold so many of the best items that its limit cuts the list
    // short. A seeded list that has little reserve would soon need another search.
    const bool is_seeded = searched_regions_[row] == kAllRegions;
    const size_t min_length =
        is_seeded ? (policy.k + policy.target_length) / 2 : policy.k + extra_lengths_[row];
    if (!starts_[row] && candidates_[row].size() < min_length && queries_.attributes[row] != kUnbounded) {
      CountProbe(is_seeded ? "seeded_search_repeated" : "home_search_repeated");
      candidates_[row].clear();
      queries_.attributes[row] = kUnbounded;
      searched_regions_[row] = kNoRegion;
    }
    if (searched_regions_[row] != kAllRegions) rows.push_back(row);
  }
  std::vector<RowsByRegion> parts((rows.size() + kRoutedQueryCount - 1) / kRoutedQueryCount);
  context.runner.VisitRanges(rows.size(), kRoutedQueryCount, [&](size_t first, size_t end) {
    parts[first / kRoutedQueryCount] =
        FindUnsearchedRegions(context, std::span(rows).subspan(first, end - first));
  });
  EnforceRegionQuota(context, parts);
  context.runner.RunTasks(parts.size(),
                          [&](size_t index) { SendQueries(context, parts[index], &BatchTarget::limit); });
  pb::Counters counters;
  counters.set_max_region_query_count(max_region_weight_);
  context.AddCounters(counters);
}

void SearchBatch::StoreLists(StepContext& context, const index::VersionedItemIndex& hot_items) {
  if (queries_.IsEmpty()) return;
  CollectHits(context);
  std::vector<index::ItemQuery> hot_queries;
  for (size_t row = 0; row < queries_.GetSize(); ++row) {
    hot_queries.push_back({.vector = queries_.GetVector(row).data(),
                           .limit = context.policy.target_length + GetLength(context, row),
                           .bound = queries_.attributes[row],
                           .excluded_ids = excluded_ids_[row],
                           .filter = queries_.GetTag(row)});
  }
  std::vector<std::vector<Neighbor>> hot_hits;
  for (std::span queries(hot_queries); !queries.empty();) {
    const size_t count = context.CountSearchableQueries(queries);
    std::ranges::move(
        context.CountPairs(hot_items.SearchCurrent(queries.first(count), context.runner, context.stop)).hits,
        std::back_inserter(hot_hits));
    queries = queries.subspan(count);
  }
  if (context.stop.stop_requested()) return;

  const ListBuilder builder(context, hot_items);
  const auto build_list = [&](size_t row, std::span<const uint64_t> excluded_ids, const ListPolicy& policy) {
    return builder.BuildList(candidates_[row], queries_.attributes[row], hot_hits[row],
                             hot_queries[row].limit, excluded_ids, policy);
  };
  const auto prepend_ordinary_entries = [&](const ListView& list, std::vector<Neighbor>& candidates) {
    std::vector<Neighbor> entries = list.CopyList().entries;
    std::erase_if(entries, [&](const Neighbor& entry) { return hot_items.ContainsItem(entry.item_id); });
    candidates.insert(candidates.begin(), entries.begin(), entries.end());
  };
  // Returns false if the user needs a new list.
  const auto try_verify_list = [&](UserShard& users, Slot slot, size_t row,
                                   std::span<const uint64_t> excluded_ids) {
    const PinnedList old_list = users.ReadList(slot);
    const NeighborList list = builder.RebuildList(old_list, candidates_[row], queries_.attributes[row],
                                                  hot_hits[row], hot_queries[row].limit, excluded_ids);
    const bool is_proven = context.policy.IsProven(list);
    if (is_proven) users.SetList(slot, list, &old_list);
    return is_proven;
  };
  // The users of a query have one list, unless they must drop their own exclusions.
  std::vector<NeighborList> lists(queries_.GetSize());
  context.runner.VisitRanges(lists.size(), kTaskQueryCount, [&](size_t first, size_t end) {
    for (size_t row = first; row < end; ++row) {
      CountIterationAndYield();
      if (HasExclusions(row)) continue;
      lists[row] = build_list(row, {}, context.policy);
      if (!verifies_lists_) candidates_[row] = std::vector<Neighbor>();
    }
  });
  context.runner.RunTasks(slots_.size(), [&](size_t index) {
    const Shard& shard = *context.primaries[index];
    NeighborList own_list;
    for (size_t rank = 0; rank < slots_[index].size(); ++rank) {
      CountIterationAndYield();
      const Slot slot = slots_[index][rank];
      const User& user = shard.users->GetUsers()[slot];
      const uint32_t row = slot_rows_[index][rank];
      std::vector<uint64_t> excluded_ids = excluded_ids_[row];
      if (extra_lengths_[row] > 0) excluded_ids = shard.exclusions->ReadSortedIds(user.id);
      if (verifies_lists_ && user.state == UserState::kReady &&
          try_verify_list(*shard.users, slot, row, excluded_ids))
        continue;
      if (starts_[row]) prepend_ordinary_entries(shard.users->ReadList(slot), candidates_[row]);
      if (HasExclusions(row)) own_list = build_list(row, excluded_ids, GetPolicy(context, index, slot));
      const NeighborList& list = HasExclusions(row) ? own_list : lists[row];
      SNAPKNN_CHECK(context.policy.IsProven(list));
      shard.users->SetList(slot, list);
    }
  });
  if (std::ranges::max(extra_lengths_) > 0) CountProbe("search_shared_despite_exclusions");
}

}  // namespace snapknn::engine
