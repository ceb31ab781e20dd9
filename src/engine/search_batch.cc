#include "engine/search_batch.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

constexpr uint32_t kNoRegion = UINT32_MAX;

// Each member holds a random part of its region, so it rarely has more of the best `target_length` items than
// its share plus three standard deviations.
uint32_t GetHomeLimit(uint32_t target_length, size_t member_count) {
  const double share = static_cast<double>(target_length) / member_count;
  return std::min(target_length, static_cast<uint32_t>(share + 3 * std::sqrt(share) + 2));
}

void SendQueries(StepContext& context, const BallRows& queries, uint64_t plan_id, uint32_t region,
                 uint32_t limit) {
  if (queries.IsEmpty()) return;
  pb::Parcel parcel = queries.ToParcel(pb::Parcel::QUERIES, plan_id, region);
  parcel.set_limit(limit);
  context.outbox.SendParcel(std::move(parcel), context.topology.GetGroup(plan_id, region));
}

}  // namespace

void SearchBatch::SendHomeQueries(StepContext& context, BallRows queries) {
  queries_ = std::move(queries);
  candidates_.resize(queries_.GetSize());
  const uint64_t plan_id = context.topology.GetPlans().front()->id();
  home_regions_ = context.region_maps.at(plan_id).FindHomeRegions(queries_.vectors, context.runner);
  std::map<uint32_t, BallRows> region_queries;
  for (uint32_t row = 0; row < queries_.GetSize(); ++row) {
    rows_.emplace(queries_.ids[row], row);
    region_queries[home_regions_[row]].CopyRow(queries_, row);
  }
  for (const auto& [region, batch] : region_queries) {
    // Substitutes share only the partitions of lost members, so they do not reduce the largest share.
    const size_t member_count =
        std::min<size_t>(context.topology.GetGroup(plan_id, region).size(),
                         context.topology.GetPlans().front()->groups(static_cast<int>(region)).nodes_size());
    SendQueries(context, batch, plan_id, region, GetHomeLimit(context.policy.target_length, member_count));
  }
}

void SearchBatch::CollectHits(StepContext& context) {
  for (pb::Parcel& parcel : context.inbox.TakeParcels(pb::Parcel::HITS)) {
    HitRows hits;
    hits.AddParcel(std::exchange(parcel, {}));
    for (size_t first = 0, end = 0; first < hits.GetSize(); first = end) {
      while (end < hits.GetSize() && hits.ids[end] == hits.ids[first]) ++end;
      std::vector<Neighbor>& candidates = candidates_[rows_.at(hits.ids[first])];
      candidates.insert(candidates.end(), hits.attributes.begin() + first, hits.attributes.begin() + end);
    }
  }
  const HitRows limits = context.TakeRows<Neighbor>(pb::Parcel::HIT_LIMITS);
  for (size_t row = 0; row < limits.GetSize(); ++row) {
    Neighbor& bound = queries_.attributes[rows_.at(limits.ids[row])];
    bound = std::min(bound, limits.attributes[row]);
  }
  const size_t target_length = context.policy.target_length;
  context.runner.RunTasks(candidates_.size(), [&](size_t row) {
    std::vector<Neighbor>& candidates = candidates_[row];
    Neighbor& bound = queries_.attributes[row];
    if (candidates.size() >= target_length) {
      std::nth_element(candidates.begin(), candidates.begin() + target_length - 1, candidates.end());
      bound = std::min(bound, candidates[target_length - 1]);
    }
    std::erase_if(candidates, [&](const Neighbor& candidate) { return candidate > bound; });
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
  for (const pb::Plan* plan : context.topology.GetPlans()) {
    const bool is_home_plan = plan == context.topology.GetPlans().front();
    const auto crossing_rows =
        context.region_maps.at(plan->id()).FindCrossingBalls(ViewBalls(queries_), context.runner);
    for (uint32_t region = 0; region < crossing_rows.size(); ++region) {
      BallRows batch;
      for (const uint32_t row : crossing_rows[region]) {
        if (!is_home_plan || home_regions_[row] != region) batch.CopyRow(queries_, row);
      }
      SendQueries(context, batch, plan->id(), region, context.policy.target_length);
    }
  }
}

void SearchBatch::StoreLists(StepContext& context, const index::ItemIndex& hot_items) {
  if (queries_.IsEmpty()) return;
  CollectHits(context);
  const ListPolicy& policy = context.policy;
  std::vector<NeighborList> lists(queries_.GetSize());
  context.runner.RunTasks(lists.size(), [&](size_t row) {
    std::ranges::sort(candidates_[row]);
    lists[row] = {std::move(candidates_[row]), queries_.attributes[row]};
  });

  const uint32_t hot_limit = 2 * policy.target_length;
  const index::JoinResult hot_hits =
      context.CountPairs(hot_items.SearchBalls(ViewBalls(queries_), context.GetJoinOptions(hot_limit)));
  VisitUsers(hot_hits, [&](uint64_t user_id, std::span<const Neighbor> hits) {
    NeighborList& list = lists[rows_.at(user_id)];
    AddHotEntries(list, hits, hot_limit);
    // A few hot items are hubs rather than a burst, and count toward the reserve. Otherwise balls would grow
    // around the hubs, and the items beyond them would turn hot in turn.
    if (hits.size() < hot_limit && list.entries.size() >= policy.target_length) {
      list.ball = list.entries[policy.target_length - 1];
    }
    policy.TrimList(list, [&](uint64_t id) { return hot_items.FindVector(id) != nullptr; });
  });
  if (context.stop.stop_requested()) return;

  std::vector<std::vector<uint32_t>> shard_rows(context.topology.GetShardCount());
  for (uint32_t row = 0; row < lists.size(); ++row)
    shard_rows[context.topology.GetShard(queries_.ids[row])].push_back(row);
  context.VisitPrimaries([&](Shard& shard) {
    for (const uint32_t row : shard_rows[shard.index]) {
      SNAPKNN_CHECK(policy.IsProven(lists[row]));
      shard.users->SetList(*shard.users->FindSlot(queries_.ids[row]), UserState::kReady, lists[row]);
    }
  });
}

}  // namespace snapknn::engine
