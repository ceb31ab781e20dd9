#include "engine/group_member.h"

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// A task sends about this many hits, or more.
constexpr size_t kMinTaskHitCount = 65'536;
constexpr size_t kMaxQueriesPerThread = 65'536;

// Sends hits to the primaries of their users. A user with `limit` hits also gets a row of `LimitType`. The
// caller must end with SendRows.
template <typename LimitType>
class HitSender {
 public:
  HitSender(StepContext& context, uint32_t limit) : hits_(context), limits_(context), limit_(limit) {}

  // The elements of `hits` are in ascending order, and `get_neighbor` gives the Neighbor of each.
  void AddHits(uint64_t user_id, const auto& hits, auto get_neighbor) {
    if (hits.empty()) return;
    CountIterationAndYield();
    Rows<Neighbor>& rows = hits_.GetRows(user_id);
    rows.ids.resize(rows.GetSize() + hits.size(), user_id);
    rows.attributes.resize(rows.GetSize());
    std::ranges::transform(hits, rows.attributes.end() - hits.size(), get_neighbor);
    if (hits.size() == limit_) limits_.GetRows(user_id).AddRow(user_id, {}, rows.attributes.back());
  }

  void SendRows() {
    hits_.SendRows();
    limits_.SendRows();
  }

 private:
  PrimarySender<Hits> hits_;
  PrimarySender<LimitType> limits_;
  uint32_t limit_;
};

// Sends the hits of each query, and frees them.
void SendSearchHits(StepContext& context, std::span<const uint64_t> user_ids,
                    std::vector<std::vector<Neighbor>> hits, uint32_t limit) {
  const size_t task_size =
      std::max(kMinTaskHitCount / limit, hits.size() / context.runner.GetThreadCount()) + 1;
  context.runner.VisitRanges(hits.size(), task_size, [&](size_t first, size_t end) {
    HitSender<HitLimits> sender(context, limit);
    for (size_t query = first; query < end; ++query)
      sender.AddHits(user_ids[query], std::exchange(hits[query], {}), std::identity());
    sender.SendRows();
  });
}

template <typename LimitType>
void SendHits(StepContext& context, std::span<const index::Hit> hits, uint32_t limit) {
  const size_t task_count =
      std::min(context.runner.GetThreadCount(), (hits.size() + kMinTaskHitCount - 1) / kMinTaskHitCount);
  const auto find_user_start = [&](size_t index) {
    while (index > 0 && index < hits.size() && hits[index].user_id == hits[index - 1].user_id) ++index;
    return index;
  };
  context.runner.RunTasks(task_count, [&](size_t task) {
    HitSender<LimitType> sender(context, limit);
    const size_t task_end = (task + 1) * hits.size() / task_count;
    for (size_t first = find_user_start(task * hits.size() / task_count), end = 0; first < task_end;
         first = end) {
      end = find_user_start(first + 1);
      sender.AddHits(hits[first].user_id, hits.subspan(first, end - first), &index::Hit::neighbor);
    }
    sender.SendRows();
  });
}

template <typename LimitType>
void MatchAndSendHits(StepContext& context, const index::BallIndex& balls, const ItemRows& items,
                      uint32_t limit) {
  const auto send_hits = [&](std::span<const index::Hit> hits) { SendHits<LimitType>(context, hits, limit); };
  send_hits(context
                .CountPairs(balls.MatchItems(ViewItems(items), context.GetJoinOptions(limit),
                                             context.GetTaskBytes(), send_hits))
                .hits);
}

// Calls `append_items` once for each target of `batches`.
void VisitItemEntries(std::span<const RowBatch<index::ItemVersion>> batches,
                      absl::FunctionRef<void(BatchTarget, std::span<const index::NewEntry>)> append_items) {
  std::map<BatchTarget, std::vector<index::NewEntry>> entries_by_target;
  for (const auto& batch : batches) {
    std::vector<index::NewEntry>& entries = entries_by_target[batch.target];
    for (size_t row = 0; row < batch.GetSize(); ++row)
      entries.push_back(
          index::CreateItemEntry(batch.ids[row], batch.GetVector(row).data(), batch.attributes[row]));
  }
  for (const auto& [target, entries] : entries_by_target) append_items(target, entries);
}

}  // namespace

void GroupMember::IndexPartitions(ParallelRunner& runner) {
  hot_items_.IndexItems(runner);
  for (auto& [key, region] : regions_) {
    region.items.IndexItems(runner);
    region.balls.IndexBalls(runner);
  }
}

void GroupMember::ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, ParallelRunner& runner,
                                pb::StepReply& reply) {
  const uint32_t shard_count = topology.GetShardCount();
  std::map<BatchTarget, std::vector<bool>> owned_shards;
  for (const pb::Plan* plan : topology.GetPlans()) {
    for (uint32_t region = 0; region < static_cast<uint32_t>(plan->groups_size()); ++region) {
      if (std::ranges::count(topology.GetGroup(plan->id(), region), self) == 0) continue;
      if (std::ranges::count(plan->groups(static_cast<int>(region)).nodes(), self) == 0)
        CountProbe("temporary_owner");
      std::vector<bool>& is_owned = owned_shards[{plan->id(), region}];
      for (uint32_t shard = 0; shard < shard_count; ++shard)
        is_owned.push_back(&topology.GetPlan(shard) == plan && topology.GetOwner(region, shard) == self);
    }
  }
  std::erase_if(regions_, [&](const auto& entry) { return !owned_shards.contains(entry.first); });
  // The previous epoch may have ended before its last install step.
  IndexPartitions(runner);

  for (auto& [key, is_owned] : owned_shards) {
    Region& region = regions_.try_emplace(key, space_, cache_, tuning_).first->second;
    region.is_owned = std::move(is_owned);
    region.is_installed.resize(shard_count);
    bool has_lost_shard = false;
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      if (region.is_owned[shard] && !region.is_installed[shard]) {
        pb::Partitions* missing = reply.add_missing_partitions();
        missing->set_shard(shard);
        missing->add_regions(key.region);
      } else if (!region.is_owned[shard] && region.is_installed[shard]) {
        region.is_installed[shard] = false;
        has_lost_shard = true;
      }
    }
    if (!has_lost_shard) continue;
    const auto is_foreign = [&](uint64_t id) { return !region.is_owned[topology.GetShard(id)]; };
    region.items.RemoveItemsIf(is_foreign);
    region.balls.RemoveBallsIf(is_foreign);
  }
  reply.set_is_missing_hot_items(!has_hot_items_);
  is_complete_ = has_hot_items_ && reply.missing_partitions().empty();
}

void GroupMember::AppendBalls(std::span<const RowBatch<Neighbor>> batches, ParallelRunner& runner) {
  std::map<BatchTarget, std::vector<index::BallSpan>> balls_by_region;
  for (const RowBatch<Neighbor>& batch : batches) balls_by_region[batch.target].push_back(ViewBalls(batch));
  for (const auto& [key, balls] : balls_by_region) regions_.at(key).balls.AppendBalls(balls, runner);
}

void GroupMember::InstallPartitions(StepContext& context, const pb::StepRequest::InstallPartitions& request) {
  VisitItemEntries(context.inbox.TakeBatches<ResidentItems>(), [&](BatchTarget target, auto entries) {
    regions_.at(target).items.AppendItems(entries, context.runner);
  });
  VisitItemEntries(context.inbox.TakeBatches<ResidentHotItems>(),
                   [&](BatchTarget, auto entries) { hot_items_.AppendItems(entries, context.runner); });
  AppendBalls(context.inbox.TakeBatches<Balls>(), context.runner);
  for (auto& [key, region] : regions_) {
    for (const uint32_t shard : request.shards()) region.is_installed[shard] = region.is_owned[shard];
  }
  has_hot_items_ |= request.has_hot_items();
  if (!request.is_last()) return;
  IndexPartitions(context.runner);
  is_complete_ = true;
}

void GroupMember::MatchItems(StepContext& context, std::span<const uint64_t> removed_ids,
                             const ItemRows& new_hot_items, const pb::JoinMode& mode) {
  if (hot_items_.GetSize() > 0) hot_items_.RemoveItems(removed_ids);
  hot_items_.InsertItems(ViewItems(new_hot_items), context.runner);

  std::vector<RowBatch<NoAttribute>> batches = context.inbox.TakeBatches<NewItems>();
  for (auto& [key, region] : regions_) {
    const auto is_owned = [&](uint64_t id) -> bool { return region.is_owned[context.topology.GetShard(id)]; };
    std::vector<uint64_t> owned_ids;
    std::ranges::copy_if(removed_ids, std::back_inserter(owned_ids), is_owned);
    region.items.RemoveItems(owned_ids);

    std::vector<index::NewEntry> entries;
    for (const auto& batch : batches) {
      for (size_t row = 0; batch.target == key && row < batch.GetSize(); ++row) {
        if (!is_owned(batch.ids[row])) continue;
        entries.push_back(
            index::CreateItemEntry(batch.ids[row], batch.GetVector(row).data(), index::ItemVersion::kStaged));
      }
    }
    region.items.AppendItems(entries, context.runner);
    region.items.IndexItems(context.runner);
  }
  // Each item was then sent only to its owner, and no hot item to a group.
  if (mode.is_full_recompute()) return;

  std::map<BatchTarget, ItemRows> new_items = ConcatenateBatches(std::move(batches));
  std::map<BatchTarget, ItemRows> hot_items = context.inbox.TakeRowsByTarget<HotItemsToMatch>();
  for (auto& [key, region] : regions_) {
    // A user with this many hits gets a smaller ball, or a smaller hot bound, anyway.
    const uint32_t limit = context.policy.GetMaxLength() + 1;
    const uint32_t hot_limit = context.policy.GetMaxHotLength();
    MatchAndSendHits<HitLimits>(context, region.balls, new_items[key], limit);
    MatchAndSendHits<HotHitLimits>(context, region.balls, hot_items[key], hot_limit);
  }
}

void GroupMember::AnswerQueries(StepContext& context) const {
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> excluded_ids_by_user;
  for (const auto& batch : context.inbox.TakeBatches<QueryExclusions>()) {
    for (size_t row = 0; row < batch.GetSize(); ++row)
      excluded_ids_by_user[batch.ids[row]].push_back(batch.attributes[row]);
  }
  for (auto& [user_id, item_ids] : excluded_ids_by_user) SortAndDeduplicate(item_ids);

  // The queries point into the messages.
  const std::vector<RowBatch<Neighbor>> batches = context.inbox.TakeBatches<Queries>();
  struct Search {
    std::vector<uint64_t> user_ids;
    std::vector<index::ItemQuery> queries;
  };
  std::map<BatchTarget, Search> searches;
  for (const RowBatch<Neighbor>& batch : batches) {
    auto& [user_ids, queries] = searches[batch.target];
    user_ids.insert(user_ids.end(), batch.ids.begin(), batch.ids.end());
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      queries.push_back({batch.GetVector(row).data(), batch.target.limit, batch.attributes[row]});
      if (const auto found = excluded_ids_by_user.find(batch.ids[row]); found != excluded_ids_by_user.end())
        queries.back().excluded_ids = found->second;
    }
  }
  // A search needs several times the memory of its queries, which may come from all nodes.
  const size_t max_query_count = kMaxQueriesPerThread * context.runner.GetThreadCount();
  for (const auto& [target, search] : searches) {
    const index::VersionedItemIndex& items = regions_.at({target.plan, target.region}).items;
    for (size_t first = 0; first < search.queries.size(); first += max_query_count) {
      const size_t count = std::min(max_query_count, search.queries.size() - first);
      index::SearchResult result = context.CountPairs(
          items.SearchCurrent(std::span(search.queries).subspan(first, count), context.runner, context.stop));
      SendSearchHits(context, std::span(search.user_ids).subspan(first, count), std::move(result.hits),
                     target.limit);
    }
  }
}

uint64_t GroupMember::CountBallsAfter(const BallChanges& changes) const {
  uint64_t ball_count = 0;
  for (const auto& [key, region] : regions_) {
    ball_count += region.balls.GetSize();
    for (const uint64_t id : changes.removed_ids) ball_count -= region.balls.ContainsBall(id);
  }
  for (const BatchPage<Balls>& page : changes.new_balls) {
    for (const RowBatch<Neighbor>& balls : page.ReadBatches()) ball_count += balls.GetSize();
  }
  return ball_count;
}

void GroupMember::CommitRound(BallChanges changes, bool publishes, ParallelRunner& runner) {
  const auto commit_items = [&](index::VersionedItemIndex& items) {
    items.CommitRound();
    if (publishes) items.PublishItems(runner);
  };
  commit_items(hot_items_);
  for (auto& [key, region] : regions_) {
    commit_items(region.items);
    region.balls.RemoveBalls(changes.removed_ids);
  }
  for (BatchPage<Balls>& page : changes.new_balls) AppendBalls(page.TakeBatches(), runner);
  for (auto& [key, region] : regions_) region.balls.IndexBalls(runner);
}

void GroupMember::AbortRound() {
  hot_items_.AbortRound();
  for (auto& [key, region] : regions_) region.items.AbortRound();
}

pb::SearchItemsReply GroupMember::SearchPublishedItems(const pb::SearchItemsRequest& request,
                                                       bool includes_hot_items, ParallelRunner& runner,
                                                       const std::stop_token& stop) const {
  const size_t query_count = request.queries_size();
  std::vector<std::vector<float>> vectors(query_count);
  std::vector<std::vector<uint64_t>> excluded_ids(query_count);
  std::vector<index::ItemQuery> queries(query_count);
  for (size_t index = 0; index < query_count; ++index) {
    const pb::SearchItemsRequest::Query& query = request.queries(static_cast<int>(index));
    vectors[index] = CopyArray<float>(query.vector());
    SortAndDeduplicate(excluded_ids[index] = CopyArray<uint64_t>(query.excluded_ids()));
    queries[index] = {
        .vector = vectors[index].data(), .limit = query.limit(), .excluded_ids = excluded_ids[index]};
    if (!query.after().empty()) queries[index].after = LoadValue<Neighbor>(query.after());
    if (!query.bound().empty()) queries[index].bound = LoadValue<Neighbor>(query.bound());
  }

  std::vector<std::vector<Neighbor>> results(query_count);
  const auto search_items = [&](const index::VersionedItemIndex& items) {
    const std::vector<std::vector<Neighbor>> hits = items.SearchPublished(queries, runner, stop);
    for (size_t index = 0; index < query_count; ++index) {
      std::vector<Neighbor>& result = results[index];
      const auto first_hit = result.insert(result.end(), hits[index].begin(), hits[index].end());
      std::inplace_merge(result.begin(), first_hit, result.end());
      if (result.size() < queries[index].limit) continue;
      result.resize(queries[index].limit);
      queries[index].bound = result.back();
    }
  };
  for (const auto& [key, region] : regions_) search_items(region.items);
  if (includes_hot_items) search_items(hot_items_);

  pb::SearchItemsReply reply;
  for (const std::vector<Neighbor>& result : results) reply.add_neighbors()->assign(ViewBytes(result));
  return reply;
}

}  // namespace snapknn::engine
