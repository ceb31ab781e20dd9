#include "engine/search_batch.h"

#include <cmath>

#include "base/probe.h"
#include "engine/hot_items.h"

namespace snapknn::engine {
namespace {

constexpr uint32_t kNoRegion = UINT32_MAX;

}  // namespace

// Each member holds a random part of its region, so it rarely has more of the best `target_length` items than
// its share plus three standard deviations.
uint16_t GetHomeLimit(uint32_t target_length, size_t member_count) {
  const double share = static_cast<double>(target_length) / member_count;
  return std::min(target_length, static_cast<uint32_t>(share + 3 * std::sqrt(share) + 2));
}

void SearchBatch::CreateQueries(StepContext& context) {
  const size_t dimension = context.space.dimension;
  std::vector<std::vector<float>> vectors(slots_.size());
  context.runner.RunTasks(slots_.size(), [&](size_t index) {
    vectors[index] = context.primaries[index]->users->ReadVectors(slots_[index]);
  });
  absl::flat_hash_map<std::string_view, uint32_t> rows_by_vector;
  slot_rows_.resize(slots_.size());
  for (size_t index = 0; index < slots_.size(); ++index) {
    const Shard& shard = *context.primaries[index];
    for (size_t rank = 0; rank < slots_[index].size(); ++rank) {
      const uint64_t id = shard.users->GetUsers()[slots_[index][rank]].id;
      const auto vector = std::span(vectors[index]).subspan(rank * dimension, dimension);
      std::vector<uint64_t> excluded_ids = shard.exclusions->ReadSortedIds(id);
      uint32_t row = queries_.GetSize();
      if (excluded_ids.empty()) row = rows_by_vector.emplace(ViewBytes(vector), row).first->second;
      slot_rows_[index].push_back(row);
      if (row < queries_.GetSize()) continue;
      queries_.AddRow(id, vector, kUnbounded);
      rows_by_id_.emplace(id, row);
      excluded_ids_.push_back(std::move(excluded_ids));
    }
  }
  candidates_.resize(queries_.GetSize());
}

void SearchBatch::SendQueries(StepContext& context, std::span<const uint32_t> rows,
                              BatchTarget target) const {
  const std::vector<rpc::NodeId>& group = context.topology.GetGroup(target.plan, target.region);
  context.outbox.SendRows<Queries>(SelectRows(queries_.GetSpan(), rows).GetSpan(), group, target);
  Rows<uint64_t> exclusions;
  for (const uint32_t row : rows) {
    for (const uint64_t item_id : excluded_ids_[row]) exclusions.AddRow(queries_.ids[row], {}, item_id);
  }
  context.outbox.SendRows<QueryExclusions>(exclusions.GetSpan(), group, target);
}

void SearchBatch::SendHomeQueries(StepContext& context, const PrimarySlots& slots) {
  slots_ = slots;
  CreateQueries(context);
  const pb::Plan& plan = *context.topology.GetPlans().front();
  home_regions_ = context.region_maps.at(plan.id()).FindHomeRegions(queries_.vectors, context.runner);
  std::map<uint32_t, std::vector<uint32_t>> rows_by_region;
  for (uint32_t row = 0; row < queries_.GetSize(); ++row) rows_by_region[home_regions_[row]].push_back(row);
  for (const auto& [region, rows] : rows_by_region) {
    // Temporary owners share only the partitions of lost members, so they do not reduce the largest share.
    const size_t member_count = std::min<size_t>(context.topology.GetGroup(plan.id(), region).size(),
                                                 plan.groups(static_cast<int>(region)).nodes_size());
    SendQueries(context, rows,
                {.plan = plan.id(),
                 .region = region,
                 .limit = GetHomeLimit(context.policy.target_length, member_count)});
  }
}

void SearchBatch::CollectHits(StepContext& context) {
  const std::vector<RowBatch<Neighbor>> batches = context.inbox.TakeBatches<Hits>();
  std::vector<std::vector<std::span<const Neighbor>>> sorted_runs(queries_.GetSize());
  for (const RowBatch<Neighbor>& hits : batches) {
    for (size_t first = 0, end = 0; first < hits.GetSize(); first = end) {
      CountIterationAndYield();
      for (++end; end < hits.GetSize() && hits.ids[end] == hits.ids[first]; ++end) {
        if (hits.attributes[end] < hits.attributes[end - 1]) break;
      }
      sorted_runs[rows_by_id_.at(hits.ids[first])].push_back(hits.attributes.subspan(first, end - first));
    }
  }
  for (const RowBatch<Neighbor>& limits : context.inbox.TakeBatches<HitLimits>()) {
    for (size_t row = 0; row < limits.GetSize(); ++row) {
      Neighbor& bound = queries_.attributes[rows_by_id_.at(limits.ids[row])];
      bound = std::min(bound, limits.attributes[row]);
    }
  }
  const size_t target_length = context.policy.target_length;
  context.runner.RunTasks(candidates_.size(), [&](size_t row) {
    std::vector<Neighbor>& candidates = candidates_[row];
    Neighbor& bound = queries_.attributes[row];
    const auto cut_at_bound = [&](std::span<const Neighbor> run) {
      return run.first(std::ranges::upper_bound(run, bound) - run.begin());
    };
    candidates.resize(cut_at_bound(candidates).size());
    thread_local std::vector<Neighbor> merged;
    for (std::span<const Neighbor> run : sorted_runs[row]) {
      if ((run = cut_at_bound(run)).empty()) continue;
      merged.resize(candidates.size() + run.size());
      std::ranges::merge(candidates, run, merged.begin());
      candidates.reserve(target_length);
      candidates.assign(merged.begin(), merged.begin() + std::min(merged.size(), target_length));
      if (candidates.size() == target_length) bound = candidates.back();
    }
  });
}

void SearchBatch::SendRemoteQueries(StepContext& context) {
  CollectHits(context);
  for (size_t row = 0; row < queries_.GetSize(); ++row) {
    if (candidates_[row].size() >= context.policy.k || queries_.attributes[row] == kUnbounded) continue;
    // One member held so many of the best items that its limit cut the list short of k.
    CountProbe("home_search_repeated");
    candidates_[row].clear();
    queries_.attributes[row] = kUnbounded;
    home_regions_[row] = kNoRegion;
  }
  const auto limit = static_cast<uint16_t>(context.policy.target_length);
  for (const pb::Plan* plan : context.topology.GetPlans()) {
    const bool is_home_plan = plan == context.topology.GetPlans().front();
    auto crossing_rows =
        context.region_maps.at(plan->id()).FindCrossingBalls(ViewBalls(queries_), context.runner);
    context.runner.RunTasks(crossing_rows.size(), [&](uint32_t region) {
      std::erase_if(crossing_rows[region],
                    [&](uint32_t row) { return is_home_plan && home_regions_[row] == region; });
      SendQueries(context, crossing_rows[region], {.plan = plan->id(), .region = region, .limit = limit});
    });
  }
}

void SearchBatch::AddHotItems(StepContext& context, const index::VersionedItemIndex& hot_items,
                              std::span<NeighborList> lists) const {
  const ListPolicy& policy = context.policy;
  const uint32_t limit = 2 * policy.target_length;
  const index::JoinResult result = context.SearchItems(hot_items, queries_, limit, excluded_ids_);
  std::vector<uint32_t> rows;
  VisitUsers(result, [&](uint64_t id, std::span<const Neighbor> hits) {
    AddHotEntries(lists[rows.emplace_back(rows_by_id_.at(id))], hits, limit);
  });
  const ReserveCounter reserve_counter(context.space, hot_items, result.hits);
  context.runner.RunTasks(rows.size(), [&](size_t index) {
    NeighborList& list = lists[rows[index]];
    // So many hot items that the search has cut them off are a burst, however much they differ.
    if (list.hot_bound == kUnbounded)
      list.ball = std::min(list.ball, reserve_counter.FindBound(list.entries, policy.target_length));
    policy.TrimList(list, [&](uint64_t id) { return hot_items.ContainsItem(id); });
  });
}

void SearchBatch::StoreLists(StepContext& context, const index::VersionedItemIndex& hot_items) {
  if (queries_.IsEmpty()) return;
  CollectHits(context);
  std::vector<NeighborList> lists(queries_.GetSize());
  for (size_t row = 0; row < lists.size(); ++row)
    lists[row] = {std::move(candidates_[row]), queries_.attributes[row]};
  if (hot_items.GetSize() > 0) AddHotItems(context, hot_items, lists);
  if (context.stop.stop_requested()) return;

  context.runner.RunTasks(slots_.size(), [&](size_t index) {
    for (size_t rank = 0; rank < slots_[index].size(); ++rank) {
      CountIterationAndYield();
      const NeighborList& list = lists[slot_rows_[index][rank]];
      SNAPKNN_CHECK(context.policy.IsProven(list));
      context.primaries[index]->users->SetList(slots_[index][rank], list);
    }
  });
}

}  // namespace snapknn::engine
