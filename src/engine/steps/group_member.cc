#include "engine/steps/group_member.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "base/probe.h"
#include "partition/planner.h"

namespace snapknn::engine {
namespace {

// A task sends about this many hits, or more.
constexpr size_t kMinTaskHitCount = 65'536;
// If a ball may contain more new hot items than this, the user's primary searches them. That costs about as
// much as this many hits, and spreads a burst over all nodes.
constexpr uint32_t kMaxHotHitCount = 16;

// Sends hits to the primaries of their users. A user with `limit` hits also gets a row of HitLimits. The
// caller must end with SendRows.
class HitSender {
 public:
  HitSender(StepContext& context, uint32_t limit) : hits_(context), limits_(context), limit_(limit) {}

  // The elements of `hits` are in ascending order, and `get_neighbor` gives the Neighbor of each. If `region`
  // is given, its hidden items are left to their owners. They exist, so they still count toward the limit.
  void AddHits(uint64_t user_id, const auto& hits, auto get_neighbor,
               const RegionPartitions* region = nullptr) {
    if (hits.empty()) return;
    CountIterationAndYield();
    Rows<Neighbor>& rows = hits_.GetRows(user_id);
    rows.attributes.resize(rows.GetSize() + hits.size());
    const auto first_hit = rows.attributes.end() - hits.size();
    std::ranges::transform(hits, first_hit, get_neighbor);
    if (hits.size() == limit_) limits_.GetRows(user_id).AddRow(user_id, {}, rows.attributes.back());
    if (region != nullptr) {
      const auto is_hidden = [&](const Neighbor& hit) { return !region->IsOwned(hit.item_id); };
      rows.attributes.erase(std::remove_if(first_hit, rows.attributes.end(), is_hidden),
                            rows.attributes.end());
    }
    rows.ids.resize(rows.attributes.size(), user_id);
  }

  // Tells the user's primary to search the new hot items, or else all items.
  void AddMarker(uint64_t user_id, bool is_burst) {
    if (is_burst) return hits_.GetRows(user_id).AddRow(user_id, {}, index::kBurstMarker);
    limits_.GetRows(user_id).AddRow(user_id, {}, kResetMarker);
  }

  void SendRows() {
    hits_.SendRows();
    limits_.SendRows();
  }

 private:
  PrimarySender<Hits> hits_;
  PrimarySender<HitLimits> limits_;
  uint32_t limit_;
};

// Sends the hits of each query, and frees them.
void SendSearchHits(StepContext& context, const RegionPartitions& region, std::span<const uint64_t> user_ids,
                    std::vector<std::vector<Neighbor>> hits, uint32_t limit) {
  const RegionPartitions* filter = region.HasHiddenRows() ? &region : nullptr;
  if (filter != nullptr) CountProbe("search_with_hidden_rows");
  const size_t task_size =
      std::max(kMinTaskHitCount / limit, hits.size() / context.runner.GetThreadCount()) + 1;
  context.runner.VisitRanges(hits.size(), task_size, [&](size_t first, size_t end) {
    HitSender sender(context, limit);
    for (size_t query = first; query < end; ++query)
      sender.AddHits(user_ids[query], std::exchange(hits[query], {}), std::identity(), filter);
    sender.SendRows();
  });
}

// Omits the hits of hidden balls, which their owners send. Once `hit_quota` is used up, a ball gets a marker
// in place of its hits.
void SendHits(StepContext& context, const RegionPartitions& region, std::span<const index::Hit> hits,
              const index::JoinOptions& options, std::atomic<int64_t>& hit_quota) {
  // A match that marks bursts cuts off no hits.
  const uint32_t limit = options.marks_bursts ? UINT32_MAX : options.limit;
  const size_t task_count =
      std::min(context.runner.GetThreadCount(), (hits.size() + kMinTaskHitCount - 1) / kMinTaskHitCount);
  const int64_t allowed_count = hit_quota.fetch_sub(std::ssize(hits));
  if (!hits.empty() && allowed_count < std::ssize(hits)) CountProbe("hit_quota_reached");
  const auto find_user_start = [&](size_t index) {
    while (index > 0 && index < hits.size() && hits[index].user_id == hits[index - 1].user_id) ++index;
    return index;
  };
  context.runner.RunTasks(task_count, [&](size_t task) {
    HitSender sender(context, limit);
    bool has_hidden_ball = false;
    const size_t task_end = (task + 1) * hits.size() / task_count;
    for (size_t first = find_user_start(task * hits.size() / task_count), end = 0; first < task_end;
         first = end) {
      end = find_user_start(first + 1);
      if (!region.IsOwned(hits[first].user_id)) {
        has_hidden_ball = true;
      } else if (std::cmp_less(first, allowed_count)) {
        sender.AddHits(hits[first].user_id, hits.subspan(first, end - first), &index::Hit::neighbor);
      } else {
        sender.AddMarker(hits[first].user_id, options.marks_bursts);
      }
    }
    if (has_hidden_ball) CountProbe("hidden_ball_matched");
    sender.SendRows();
  });
}

void MatchAndSendHits(StepContext& context, const RegionPartitions& region, const ItemRows& items,
                      const index::JoinOptions& options, std::atomic<int64_t>& hit_quota) {
  const auto send_hits = [&](std::span<const index::Hit> hits) {
    SendHits(context, region, hits, options, hit_quota);
  };
  for (const PartitionIndexes& indexes : region.GetIndexes()) {
    const index::CategorizedBallIndex& balls = indexes.GetBalls();
    send_hits(
        context.CountPairs(balls.MatchItems(ViewItems(items), options, context.GetTaskBytes(), send_hits))
            .hits);
  }
}

template <typename Attribute>
std::map<BatchTarget, std::vector<RowBatch<Attribute>>> GroupByRegion(
    std::vector<RowBatch<Attribute>> batches) {
  std::map<BatchTarget, std::vector<RowBatch<Attribute>>> groups;
  for (RowBatch<Attribute>& batch : batches)
    groups[{batch.target.plan, batch.target.region}].push_back(std::move(batch));
  return groups;
}

// Returns the batches of the page with `page_tag`. Those of the next page, which is already arriving, wait in
// `early_batches`.
template <typename Type, typename Batch>
std::vector<Batch> TakePage(Inbox& inbox, uint32_t page_tag, std::vector<Batch>& early_batches) {
  std::vector<Batch> batches = std::exchange(early_batches, {});
  for (Batch& batch : inbox.TakeBatches<Type>())
    (batch.target.shard == page_tag ? batches : early_batches).push_back(std::move(batch));
  return batches;
}

using Role = RegionPartitions::Role;

// Returns the role of `self` for each shard, in every region whose group it belongs to or is joining.
std::map<BatchTarget, std::vector<Role>> FindRoles(const rpc::Topology& topology, rpc::NodeId self) {
  const uint32_t shard_count = topology.GetShardCount();
  std::map<BatchTarget, std::vector<Role>> roles;
  const auto get_roles = [&](const pb::Plan& plan, uint32_t region) -> std::vector<Role>& {
    return roles.try_emplace({plan.id(), region}, shard_count, Role::kNone).first->second;
  };
  for (const pb::Plan* plan : topology.GetPlans()) {
    for (uint32_t region = 0; region < static_cast<uint32_t>(plan->groups_size()); ++region) {
      if (std::ranges::count(topology.GetGroup(plan->id(), region), self) == 0) continue;
      std::vector<Role>& region_roles = get_roles(*plan, region);
      for (uint32_t shard = 0; shard < shard_count; ++shard) {
        if (&topology.GetPlan(shard) == plan && topology.GetOwner(region, shard) == self)
          region_roles[shard] = Role::kOwner;
      }
    }
  }
  const pb::Plan& next_plan = topology.GetPlacement().next_plan();
  for (uint32_t region = 0; region < static_cast<uint32_t>(next_plan.groups_size()); ++region) {
    if (std::ranges::count(next_plan.groups(static_cast<int>(region)).nodes(), self) == 0) continue;
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      if (topology.GetIncomingOwner(region, shard) == self)
        get_roles(next_plan, region)[shard] = Role::kIncoming;
    }
  }
  return roles;
}

// Only a bug or faulty hardware causes a mismatch. The tests fail on this probe and on this log line.
Error ReportMismatch(std::string_view subject, RowDigest actual, RowDigest expected) {
  CountProbe("transfer_mismatch");
  Error error(
      ErrorCode::kTryAgain,
      "transfer mismatch in {}: {} rows with checksum {:016x}, expected {} with {:016x}; the transfer "
      "will be repeated",
      subject, actual.row_count, actual.checksum, expected.row_count, expected.checksum);
  spdlog::error("{}", error.what());
  return error;
}

}  // namespace

void GroupMember::ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, pb::StepReply& reply) {
  const std::map<BatchTarget, std::vector<Role>> roles = FindRoles(topology, self);
  next_page_ = {};
  std::erase_if(regions_, [&](const auto& entry) { return !roles.contains(entry.first); });
  for (const auto& [key, region_roles] : roles)
    regions_.try_emplace(key, space_, topology.GetShardMap(), cache_, tuning_)
        .first->second.SetRoles(region_roles);
  ListMissingPartitions(reply);
}

RegionPartitions* GroupMember::FindRegion(BatchTarget key) {
  const auto region = regions_.find(key);
  return region == regions_.end() ? nullptr : &region->second;
}

void GroupMember::ListMissingPartitions(pb::StepReply& reply) {
  reply.clear_missing_partitions();
  reply.clear_incoming_partitions();
  for (auto& [key, region] : regions_) {
    for (uint32_t shard = 0; shard < region.GetShardCount(); ++shard) {
      const Role role = region.GetRole(shard);
      if (!region.IsMissing(shard, role)) continue;
      *(role == Role::kOwner ? reply.add_missing_partitions() : reply.add_incoming_partitions()) =
          region.GetInstalledPages().DescribePartition(key.region, shard);
    }
  }
  reply.set_is_missing_hot_items(!has_hot_items_);
  reply.set_has_stale_rows(HasStaleRows());
  is_complete_ = has_hot_items_ && reply.missing_partitions().empty();
}

void GroupMember::InstallPage(Inbox& inbox, const pb::StepRequest::TransferPartitions::Install& request,
                              ParallelRunner& runner) {
  // A complete partition must be indexed.
  const double upcoming_ratio = request.completed_shards().empty() ? request.upcoming_ratio() : 0;
  const auto hot_items = TakePage<ResidentHotItems>(inbox, request.page_tag(), next_page_.hot_items);
  hot_items_.IndexPage(upcoming_ratio * AppendMissingItems(hot_items_, hot_items, runner), runner);
  auto items = GroupByRegion(TakePage<ResidentItems>(inbox, request.page_tag(), next_page_.items));
  auto balls = GroupByRegion(TakePage<Balls>(inbox, request.page_tag(), next_page_.balls));
  for (auto& [key, region] : regions_) {
    region.InsertPage(std::exchange(items[key], {}), std::exchange(balls[key], {}), upcoming_ratio, runner);
    region.GetInstalledPages().RecordPage(request, key.region, [&](uint32_t shard) {
      return region.IsMissing(shard, request.is_move() ? Role::kIncoming : Role::kOwner);
    });
  }
  CompletePartitions(request, runner);
  if (!request.completes_rebuild()) return;
  if (!has_hot_items_) CompleteHotItems(RowDigest::DecodeDigest(request.hot_item_digest()), runner);
  is_complete_ = true;
}

void GroupMember::CompletePartitions(const pb::StepRequest::TransferPartitions::Install& request,
                                     ParallelRunner& runner) {
  std::map<std::pair<uint32_t, uint32_t>, RowDigest> expected_digests;
  for (const pb::PartitionDigest& digest : request.partition_digests())
    expected_digests[{digest.region(), digest.shard()}] = RowDigest::DecodeDigest(digest.rows());
  const Role role = request.is_move() ? Role::kIncoming : Role::kOwner;
  std::optional<Error> error;
  for (auto& [key, region] : regions_) {
    std::vector<uint32_t> mismatched_shards;
    for (const uint32_t shard : request.completed_shards()) {
      if (!region.IsMissing(shard, role)) continue;
      if (role == Role::kOwner) CountProbe("partition_rebuilt");
      const RowDigest digest = region.GetDigest(shard);
      const RowDigest expected = expected_digests[{key.region, shard}];
      if (digest == expected) {
        region.MarkComplete(shard);
        continue;
      }
      mismatched_shards.push_back(shard);
      error = ReportMismatch(fmt::format("region {} of shard {}", key.region, shard), digest, expected);
    }
    std::ranges::sort(mismatched_shards);
    if (!mismatched_shards.empty()) region.ClearPartitions(mismatched_shards, runner);
  }
  if (error) throw Error(*error);
}

void GroupMember::CompleteHotItems(RowDigest expected, ParallelRunner& runner) {
  RowDigest digest;
  hot_items_.VisitEntries([&](uint64_t id, index::ViewSet views, index::RowChecksum checksum) {
    digest.AddItem(id, views, checksum);
  });
  has_hot_items_ = digest == expected;
  if (has_hot_items_) return;
  hot_items_.RemoveItemsIf([](uint64_t) { return true; }, runner);
  throw ReportMismatch("the hot items", digest, expected);
}

bool GroupMember::HasStaleRows() const {
  return std::ranges::any_of(regions_, [](const auto& entry) { return entry.second.HasStaleRows(); });
}

bool GroupMember::DropStaleRows(size_t max_count, ParallelRunner& runner) {
  const auto region =
      std::ranges::find_if(regions_, [](const auto& entry) { return entry.second.HasStaleRows(); });
  if (region != regions_.end()) region->second.DropStaleRows(max_count, runner);
  return HasStaleRows();
}

void GroupMember::MatchItems(StepContext& context, std::span<const uint64_t> removed_ids,
                             const ItemRows& new_hot_items, const pb::JoinMode& mode) {
  if (hot_items_.GetSize() > 0) hot_items_.RemoveItems(removed_ids);
  hot_items_.InsertItems(ViewItems(new_hot_items), context.runner);

  std::vector<RowBatch<NoAttribute>> batches = context.inbox.TakeBatches<NewItems>();
  for (auto& [key, region] : regions_) {
    region.RemoveItems(removed_ids);
    std::vector<index::NewEntry> entries;
    for (const auto& batch : batches) {
      for (size_t row = 0; batch.target == key && row < batch.GetSize(); ++row) {
        if (!region.IsOwned(batch.ids[row])) continue;
        entries.push_back(index::CreateItemEntry(batch.ids[row], batch.GetVector(row).data(),
                                                 index::ItemVersion::kStaged, batch.GetTag(row)));
      }
    }
    region.AppendItems(entries, context.runner);
    region.GetItems().IndexItems(context.runner);
  }
  // Each item was then sent only to its owner, and no hot item to a group.
  if (mode.is_full_recompute()) return;

  std::map<BatchTarget, ItemRows> new_items = ConcatenateBatches(std::move(batches));
  std::map<BatchTarget, ItemRows> hot_items = context.inbox.TakeRowsByTarget<HotItemsToMatch>();
  for (auto& [key, region] : regions_) {
    // Each hit becomes an entry in a delta, so the hits get the delta quota too.
    const uint64_t quota_bytes = context.policy.delta_quota_bytes;
    uint64_t ball_count = 0;
    for (const PartitionIndexes& indexes : region.GetIndexes()) ball_count += indexes.GetBalls().GetSize();
    std::atomic<int64_t> hit_quota =
        quota_bytes == 0 ? INT64_MAX : quota_bytes * ball_count / sizeof(Neighbor);
    // A user with this many hits gets a smaller ball anyway.
    MatchAndSendHits(context, region, new_items[key],
                     context.GetJoinOptions(context.policy.GetMaxLength() + 1), hit_quota);
    MatchAndSendHits(context, region, hot_items[key],
                     {kMaxHotHitCount, context.runner, context.stop, /*marks_bursts=*/true}, hit_quota);
  }
}

void GroupMember::AnswerQueries(StepContext& context) const {
  const size_t page_bytes = context.buffers.GetPageBytes();
  const PagedExclusions exclusions(context.inbox.TakePages<QueryExclusions>(page_bytes),
                                   context.buffers.GetBudgetBytes());
  absl::flat_hash_map<uint64_t, Neighbor> starts;
  for (const RowBatch<Neighbor>& batch : context.inbox.TakeBatches<QueryStarts>()) {
    for (size_t row = 0; row < batch.GetSize(); ++row) starts.emplace(batch.ids[row], batch.attributes[row]);
  }
  std::vector<BatchPage<Queries>> pages = context.inbox.TakePages<Queries>(page_bytes);
  for (size_t pass = 0; pass < exclusions.GetPassCount(); ++pass) {
    const PagedExclusions::IdsByQuery excluded_ids = exclusions.ReadSortedIds(pass);
    const bool is_last_pass = pass + 1 == exclusions.GetPassCount();
    for (BatchPage<Queries>& page : pages) {
      if (context.stop.stop_requested()) return;
      AnswerQueryPage(context, is_last_pass ? page.TakeBatches() : page.ReadBatches(), excluded_ids, starts,
                      [&](const QueryKey& key) { return exclusions.GetPass(key) == pass; });
    }
  }
}

// The queries point into the messages.
void GroupMember::AnswerQueryPage(StepContext& context, std::span<const RowBatch<Neighbor>> batches,
                                  const PagedExclusions::IdsByQuery& excluded_ids,
                                  const absl::flat_hash_map<uint64_t, Neighbor>& starts,
                                  absl::FunctionRef<bool(const QueryKey&)> is_selected) const {
  struct Search {
    std::vector<uint64_t> user_ids;
    std::vector<index::ItemQuery> queries;
  };
  std::map<BatchTarget, Search> searches;
  for (const RowBatch<Neighbor>& batch : batches) {
    auto& [user_ids, queries] = searches[batch.target];
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      const QueryKey key = CreateQueryKey(batch.target, batch.ids[row]);
      if (!is_selected(key)) continue;
      user_ids.push_back(batch.ids[row]);
      queries.push_back({batch.GetVector(row).data(), batch.target.limit, batch.attributes[row]});
      queries.back().filter = batch.GetTag(row);
      if (const auto found = excluded_ids.find(key); found != excluded_ids.end())
        queries.back().excluded_ids = found->second;
      if (const auto found = starts.find(batch.ids[row]); found != starts.end())
        queries.back().after = found->second;
    }
  }
  for (const auto& [target, search] : searches) {
    const RegionPartitions& region = regions_.at({target.plan, target.region});
    for (size_t first = 0, count = 0; first < search.queries.size(); first += count) {
      count = context.CountSearchableQueries(std::span(search.queries).subspan(first));
      // Each index answers like another member of the group.
      for (const PartitionIndexes& indexes : region.GetIndexes()) {
        index::SearchResult result = context.CountPairs(indexes.GetItems().SearchCurrent(
            std::span(search.queries).subspan(first, count), context.runner, context.stop));
        SendSearchHits(context, region, std::span(search.user_ids).subspan(first, count),
                       std::move(result.hits), target.limit);
      }
    }
  }
}

RowDigest GroupMember::GetDigest(uint64_t plan, uint32_t region, uint32_t shard) const {
  return regions_.at({plan, region}).GetDigest(shard);
}

uint64_t GroupMember::CountBallsAfter(const PartitionChanges& changes) const {
  uint64_t ball_count = 0;
  for (const auto& [key, region] : regions_) {
    ball_count += region.CountOwnedBalls();
    for (const uint64_t id : changes.removed_ball_ids)
      ball_count -= region.IsOwned(id) && region.ContainsBall(id);
  }
  for (const BatchPage<Balls>& page : changes.new_balls) {
    for (const RowBatch<Neighbor>& balls : page.ReadBatches()) {
      const RegionPartitions& region = regions_.at(balls.target);
      ball_count += std::ranges::count_if(balls.ids, [&](uint64_t id) { return region.IsOwned(id); });
    }
  }
  return ball_count;
}

uint64_t GroupMember::CountCategoryCopies() const {
  uint64_t copy_count = 0;
  for (const auto& [key, region] : regions_) {
    for (const PartitionIndexes& indexes : region.GetIndexes())
      copy_count += indexes.GetBalls().GetExtraCopyCount();
  }
  return copy_count;
}

uint64_t GroupMember::GetLabelBytes() const {
  uint64_t byte_count =
      hot_items_.GetLabelPostings().GetBytes() + CountCategoryCopies() * partition::GetIndexRowBytes(space_);
  for (const auto& [key, region] : regions_) {
    for (const PartitionIndexes& indexes : region.GetIndexes())
      byte_count += indexes.GetItems().GetLabelBytes();
  }
  return byte_count;
}

uint64_t GroupMember::EstimateOwnedItems() const {
  uint64_t item_count = 0;
  for (const auto& [key, region] : regions_) item_count += region.EstimateOwnedItems();
  return item_count;
}

void GroupMember::CommitRound(PartitionChanges changes, bool publishes, ParallelRunner& runner) {
  hot_items_.CommitRound();
  for (auto& [key, region] : regions_) {
    region.CommitRound();
    region.RemoveBalls(changes.removed_ball_ids);
  }
  for (BatchPage<ResidentItems>& page : changes.incoming_items) {
    for (const auto& [key, batches] : GroupByRegion(page.TakeBatches())) {
      RegionPartitions& region = regions_.at(key);
      AppendMissingItems(region, batches, runner);
      region.GetItems().IndexItems(runner);
    }
  }
  for (BatchPage<Balls>& page : changes.new_balls) {
    for (const auto& [key, batches] : GroupByRegion(page.TakeBatches())) {
      std::vector<index::BallSpan> balls;
      for (const RowBatch<Neighbor>& batch : batches) balls.push_back(ViewBalls(batch));
      regions_.at(key).AppendBalls(balls, runner);
    }
  }
  if (publishes) hot_items_.PublishItems(runner);
  for (auto& [key, region] : regions_) {
    if (publishes) region.PublishItems(runner);
    region.IndexBalls(runner);
  }
}

void GroupMember::AbortRound() {
  hot_items_.AbortRound();
  for (auto& [key, region] : regions_) region.AbortRound();
}

pb::SearchItemsReply GroupMember::SearchPublishedItems(const pb::SearchItemsRequest& request,
                                                       bool includes_hot_items, ParallelRunner& runner,
                                                       const std::stop_token& stop) const {
  const size_t query_count = request.queries_size();
  std::vector<std::vector<float>> vectors(query_count);
  std::vector<std::vector<uint64_t>> excluded_ids(query_count);
  std::vector<index::Tag> filters(query_count);
  std::vector<index::ItemQuery> queries(query_count);
  for (size_t index = 0; index < query_count; ++index) {
    const pb::SearchItemsRequest::Query& query = request.queries(static_cast<int>(index));
    vectors[index] = CopyArray<float>(query.vector());
    filters[index] = index::Tag(query.filter());
    SortAndDeduplicate(excluded_ids[index] = CopyArray<uint64_t>(query.excluded_ids()));
    queries[index] = {.vector = vectors[index].data(),
                      .limit = query.limit(),
                      .excluded_ids = excluded_ids[index],
                      .filter = filters[index]};
    if (!query.after().empty()) queries[index].after = LoadValue<Neighbor>(query.after());
    if (!query.bound().empty()) queries[index].bound = LoadValue<Neighbor>(query.bound());
  }

  std::vector<std::vector<Neighbor>> results(query_count);
  const auto search_items = [&](const auto& items) {
    const std::vector<std::vector<Neighbor>> hits = items.SearchPublished(queries, runner, stop);
    for (size_t index = 0; index < query_count; ++index) {
      std::vector<Neighbor>& result = results[index];
      const auto first_hit = result.insert(result.end(), hits[index].begin(), hits[index].end());
      std::inplace_merge(result.begin(), first_hit, result.end());
      // An item that is moving to a new plan may be in two regions.
      result.erase(std::ranges::unique(result).begin(), result.end());
      if (result.size() < queries[index].limit) continue;
      result.resize(queries[index].limit);
      queries[index].bound = result.back();
    }
  };
  for (const auto& [key, region] : regions_) {
    if (!region.HasOwnedPartition()) continue;
    for (const PartitionIndexes& indexes : region.GetIndexes()) search_items(indexes.GetItems());
  }
  if (includes_hot_items) search_items(hot_items_);

  pb::SearchItemsReply reply;
  for (const std::vector<Neighbor>& result : results) reply.add_neighbors()->assign(ViewBytes(result));
  return reply;
}

}  // namespace snapknn::engine
