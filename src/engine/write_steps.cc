#include "engine/write_steps.h"

#include <absl/container/flat_hash_map.h>

#include "index/ball_index.h"
#include "protocol/write_request.h"

namespace snapknn::engine {
namespace {

struct Operation {
  uint64_t position;
  int64_t expire_time_ms;  // Of an item write.
};

// Calls visit(id, row) once per ID of `shard` with its last operation: a row of `writes`, or none for a
// removal.
template <typename Visitor>
void VisitLastOperations(const Shard& shard, const ShardedRows<Operation>& writes,
                         const ShardedRows<Operation>& removals, Visitor visit) {
  absl::flat_hash_map<uint64_t, uint64_t> last_positions;
  last_positions.reserve(writes.GetRowIndices(shard).size() + removals.GetRowIndices(shard).size());
  for (const ShardedRows<Operation>* operations : {&writes, &removals}) {
    for (const uint32_t row : operations->GetRowIndices(shard)) {
      uint64_t& position = last_positions[operations->GetRows().ids[row]];
      position = std::max(position, operations->GetRows().attributes[row].position);
    }
  }
  for (const ShardedRows<Operation>* operations : {&writes, &removals}) {
    for (const uint32_t row : operations->GetRowIndices(shard)) {
      const uint64_t id = operations->GetRows().ids[row];
      if (operations->GetRows().attributes[row].position != last_positions[id]) continue;
      visit(id, operations == &writes ? std::optional(row) : std::nullopt);
    }
  }
}

void CountChanges(StepContext& context, const Shard& shard) {
  const ItemChanges& changes = shard.item_changes;
  uint64_t removed_hot_count = 0;
  uint64_t removed_published_count = 0;
  for (const uint64_t id : changes.removed_ids) {
    const ItemState& state = *shard.items->FindItem(id);
    removed_hot_count += state.is_hot;
    removed_published_count += state.is_published;
  }
  pb::Counters counters;
  pb::SnapshotRecord& record = *counters.mutable_record();
  record.set_user_count(shard.users->CountUsers(UserState::kPending) +
                        shard.users->CountUsers(UserState::kReady));
  record.set_item_count(shard.items->GetItems().GetSize() + changes.inserted.GetSize() -
                        changes.removed_ids.size());
  record.set_hot_item_count(shard.items->GetHotCount() - removed_hot_count);
  record.set_removed_item_count(removed_published_count);
  // Removing an unpublished item cancels an insertion of an earlier round. The sum is taken modulo 2^64.
  record.set_inserted_item_count(changes.inserted.GetSize() -
                                 (changes.removed_ids.size() - removed_published_count));
  counters.set_new_item_count(changes.inserted.GetSize());
  counters.set_item_change_count(changes.inserted.GetSize() + changes.removed_ids.size());
  context.AddCounters(counters);
}

// Returns evenly spaced users of the primary shards, which hashing has made a random sample of all users.
BallRows SampleBoundedBalls(const StepContext& context, size_t sample_size) {
  BallRows balls;
  for (const Shard* shard : context.primaries) {
    const std::vector<User>& users = shard->users->GetUsers();
    const size_t stride = std::max<size_t>(1, users.size() * context.primaries.size() / sample_size);
    for (size_t slot = shard->index % stride; slot < users.size(); slot += stride) {
      if (users[slot].state != UserState::kReady || users[slot].list.GetBall() == kUnbounded) continue;
      balls.AddRow(users[slot].id, shard->users->GetVector(slot), users[slot].list.GetBall());
    }
  }
  return balls;
}

}  // namespace

void ScatterWrites(StepContext& context, const pb::LogEntry& entry, std::string_view write_batch) {
  const auto batch = ParseMessage<pb::WriteBatch>(write_batch);
  SNAPKNN_CHECK(static_cast<uint64_t>(batch.requests_size()) == entry.request_count());
  const int64_t default_expire_time =
      context.topology.GetPlacement().schema().window_ms() > 0 ? kWindowNotStarted : kNeverExpires;

  const auto scatter = [&](pb::Parcel::Kind kind, auto get_ids, auto get_vectors) {
    PrimarySender<Operation> sender(context, kind);
    for (int index = 0; index < batch.requests_size(); ++index) {
      if (std::ranges::binary_search(entry.duplicate_indices(), static_cast<uint32_t>(index))) continue;
      const pb::WriteRequest& request = batch.requests(index);
      const std::string_view ids = std::invoke(get_ids, request);
      const std::string_view vectors = std::invoke(get_vectors, request);
      const size_t row_bytes = vectors.empty() ? 0 : context.space.dimension * sizeof(float);
      const bool has_times = kind == pb::Parcel::ITEM_WRITES && request.has_expire_times();
      for (size_t row = 0; row < ids.size() / sizeof(uint64_t); ++row) {
        const auto id = LoadValue<uint64_t>(ids, row);
        Rows<Operation>& rows = sender.GetRows(id);
        rows.AddRow(id, {},
                    {entry.first_position() + index,
                     has_times ? LoadValue<int64_t>(request.expire_times(), row) : default_expire_time});
        AppendArray(rows.vectors, vectors.substr(row * row_bytes, row_bytes));
      }
    }
    sender.SendRows();
  };
  const auto get_nothing = [](const pb::WriteRequest&) { return std::string_view(); };
  scatter(pb::Parcel::ITEM_WRITES, &pb::WriteRequest::item_ids, &pb::WriteRequest::item_vectors);
  scatter(pb::Parcel::ITEM_EXPIRIES, &pb::WriteRequest::expired_item_ids, get_nothing);
  scatter(pb::Parcel::USER_WRITES, &pb::WriteRequest::user_ids, &pb::WriteRequest::user_vectors);
  scatter(pb::Parcel::USER_DELETIONS, &pb::WriteRequest::deleted_user_ids, get_nothing);
}

void ResolveWrites(StepContext& context, const pb::StepRequest::Resolve& request) {
  const ShardedRows<Operation> item_writes(context, pb::Parcel::ITEM_WRITES);
  const ShardedRows<Operation> item_expiries(context, pb::Parcel::ITEM_EXPIRIES);
  const ShardedRows<Operation> user_writes(context, pb::Parcel::USER_WRITES);
  const ShardedRows<Operation> user_deletions(context, pb::Parcel::USER_DELETIONS);
  const int64_t time_ms =
      request.has_cutoff_time_ms() ? request.cutoff_time_ms() : request.previous_cutoff_time_ms();

  context.VisitPrimaries([&](Shard& shard) {
    ItemChanges& changes = shard.item_changes;
    if (request.has_cutoff_time_ms()) changes.removed_ids = shard.items->FindExpiredItems(time_ms);
    VisitLastOperations(shard, item_writes, item_expiries, [&](uint64_t id, std::optional<uint32_t> row) {
      const ItemState* old_state = shard.items->FindItem(id);
      if (old_state != nullptr &&
          !(request.has_cutoff_time_ms() && IsExpired(old_state->expire_time_ms, time_ms))) {
        changes.removed_ids.push_back(id);
      }
      if (!row) return;
      const int64_t expire_time_ms = item_writes.GetRows().attributes[*row].expire_time_ms;
      if (IsExpired(expire_time_ms, time_ms)) return;
      changes.inserted.AddRow(id, item_writes.GetRows().GetVector(*row), {expire_time_ms});
    });
    VisitLastOperations(shard, user_writes, user_deletions, [&](uint64_t id, std::optional<uint32_t> row) {
      row ? shard.users->PutUser(id, user_writes.GetRows().GetVector(*row)) : shard.users->DeleteUser(id);
    });
    CountChanges(context, shard);
  });
}

void FindHotCandidates(StepContext& context, uint64_t item_count, double hot_item_factor) {
  constexpr size_t kSampleSize = 1024;
  // The first pass takes out the items that are inside many balls, which bounds the hits of the second.
  constexpr size_t kFirstPassSize = 128;
  constexpr double kMinHitCount = 4;
  // Bounds the memory for hits if many items are inside many balls.
  constexpr size_t kBatchItemCount = 4096;

  // A row's ID is its index in `states`.
  ItemRows undecided;
  std::vector<ItemState*> states;
  for (Shard* shard : context.primaries) {
    Rows<ItemState>& inserted = shard->item_changes.inserted;
    for (size_t row = 0; row < inserted.GetSize(); ++row) {
      undecided.AddRow(states.size(), inserted.GetVector(row));
      states.push_back(&inserted.attributes[row]);
    }
  }
  if (states.empty()) return;
  const BallRows sample = SampleBoundedBalls(context, kSampleSize);
  const double expected_hit_count =
      static_cast<double>(sample.GetSize()) * context.policy.target_length / item_count;
  const double min_hit_count = std::max(kMinHitCount, hot_item_factor * expected_hit_count);
  if (min_hit_count > static_cast<double>(sample.GetSize())) return;

  std::vector<uint32_t> hit_counts(states.size());
  size_t sample_row = 0;
  for (const size_t end_row : {std::min(kFirstPassSize, sample.GetSize()), sample.GetSize()}) {
    if (sample_row == end_row || undecided.IsEmpty()) break;
    BallRows balls;
    while (sample_row < end_row) balls.CopyRow(sample, sample_row++);
    index::BallIndex index(context.space);
    index.InsertBalls(ViewBalls(balls), context.runner);
    const size_t dimension = context.space.dimension;
    for (size_t first = 0; first < undecided.GetSize(); first += kBatchItemCount) {
      const size_t count = std::min(kBatchItemCount, undecided.GetSize() - first);
      const index::ItemSpan batch{std::span(undecided.ids).subspan(first, count),
                                  std::span(undecided.vectors).subspan(first * dimension, count * dimension)};
      const index::JoinResult result =
          context.CountPairs(index.MatchItems(batch, context.GetJoinOptions(count)));
      for (const index::Hit& hit : result.hits) {
        states[hit.neighbor.item_id]->is_hot = ++hit_counts[hit.neighbor.item_id] >= min_hit_count;
      }
    }
    if (std::ranges::none_of(undecided.ids, [&](uint64_t id) { return states[id]->is_hot; })) continue;
    ItemRows remaining;
    for (size_t row = 0; row < undecided.GetSize(); ++row) {
      if (!states[undecided.ids[row]]->is_hot) remaining.CopyRow(undecided, row);
    }
    undecided = std::move(remaining);
  }
  context.reply.mutable_counters()->set_hot_candidate_count(states.size() - undecided.GetSize());
}

void RouteChanges(StepContext& context, const pb::StepRequest::Route& request) {
  ItemRows removed;
  ItemRows hot_items;
  ItemRows ordinary_items;
  for (Shard* shard : context.primaries) {
    ItemChanges& changes = shard->item_changes;
    removed.ids.insert(removed.ids.end(), changes.removed_ids.begin(), changes.removed_ids.end());
    for (size_t row = 0; row < changes.inserted.GetSize(); ++row) {
      const bool is_hot = changes.inserted.attributes[row].is_hot &= request.are_candidates_hot();
      (is_hot ? hot_items : ordinary_items)
          .AddRow(changes.inserted.ids[row], changes.inserted.GetVector(row));
    }
  }
  if (!removed.IsEmpty()) context.outbox.BroadcastParcel(removed.ToParcel(pb::Parcel::REMOVED_ITEMS));
  if (!hot_items.IsEmpty()) context.outbox.BroadcastParcel(hot_items.ToParcel(pb::Parcel::NEW_HOT_ITEMS));

  for (const pb::Plan* plan : context.topology.GetPlans()) {
    const std::vector<uint32_t> regions =
        context.region_maps.at(plan->id()).LocateItems(ordinary_items.vectors, context.runner);
    // The key is a region and one of its members, or kNoNode for all of them.
    std::map<std::pair<uint32_t, rpc::NodeId>, ItemRows> batches;
    for (size_t row = 0; row < regions.size(); ++row) {
      const uint32_t shard = context.topology.GetShard(ordinary_items.ids[row]);
      if (request.is_rejoin() && &context.topology.GetPlan(shard) != plan) continue;
      const rpc::NodeId member =
          request.is_rejoin() ? context.topology.GetOwner(regions[row], shard) : rpc::kNoNode;
      batches[{regions[row], member}].CopyRow(ordinary_items, row);
    }
    for (const auto& [key, items] : batches) {
      const auto& [region, member] = key;
      context.outbox.SendParcel(items.ToParcel(pb::Parcel::NEW_ITEMS, plan->id(), region),
                                member == rpc::kNoNode
                                    ? std::span(context.topology.GetGroup(plan->id(), region))
                                    : std::span(&member, 1));
    }
  }
}

}  // namespace snapknn::engine
