#include "engine/steps/resolve_step.h"

#include <tuple>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// A user that stops excluding more items than this in one round is searched, instead of scoring each item.
constexpr size_t kMaxScoreRequestCount = 256;

// Each request for a score carries a vector.
size_t GetRequestBytes(const StepContext& context) {
  return sizeof(uint64_t) + sizeof(float) * context.space.dimension + sizeof(OldEntry);
}

// Returns how many requests of one kind a shard may send in a round.
size_t GetRequestBudget(const StepContext& context) {
  return 1 + context.buffers.GetBudgetBytes() / GetRequestBytes(context) / context.primaries.size();
}

struct Operation {
  // The operations of one request on one ID apply in this order.
  enum class Kind : uint8_t { kPut, kUpdate, kRemove, kSetTag, kExclude };

  auto GetSortKey() const { return std::tie(id, position, kind, pair_index); }

  uint64_t id;
  uint64_t position;
  Kind kind;
  uint32_t pair_index = 0;
  const float* vector = nullptr;
  index::TagView tag = {};
  int64_t expire_time_ms = 0;
  uint64_t excluded_item_id = 0;
};

using OperationVisitor = absl::FunctionRef<void(uint64_t id, std::span<const Operation>)>;

// Holds the operations that have arrived for either the users or the items, and the messages and the
// tags that they refer to.
class OperationTable {
 public:
  explicit OperationTable(StepContext& context) : context_(context) {}

  template <typename Type>
  void TakeOperations(Operation::Kind kind) {
    constexpr size_t kMinTaskRowCount = 16'384;
    const auto batches = context_.inbox.TakeBatches<Type>();
    if (batches.empty()) return;
    size_t row_count = 0;
    for (const auto& batch : batches) {
      messages_.push_back(batch.message);
      tags_.push_back(batch.tag_storage);
      row_count += batch.GetSize();
    }
    const size_t task_count = std::min(context_.runner.GetThreadCount(), row_count / kMinTaskRowCount + 1);
    const size_t first_part = parts_.size();
    parts_.resize(first_part + task_count);
    context_.runner.RunTasks(task_count, [&](size_t task) {
      OperationsByShard& part = parts_[first_part + task];
      part.resize(context_.topology.GetShardCount());
      for (size_t index = task; index < batches.size(); index += task_count)
        AddOperations(batches[index], kind, part);
    });
  }

  // Calls `visit` once for each ID of `shard`, with its operations in order. Shards may run concurrently.
  void VisitIds(const Shard& shard, OperationVisitor visit) {
    std::vector<Operation> operations;
    for (OperationsByShard& part : parts_)
      std::ranges::copy(std::exchange(part[shard.index], {}), std::back_inserter(operations));
    std::ranges::sort(operations, {}, &Operation::GetSortKey);
    for (auto first = operations.begin(), end = first; first != operations.end(); first = end) {
      CountIterationAndYield();
      while (end != operations.end() && end->id == first->id) ++end;
      visit(first->id, {first, end});
    }
  }

 private:
  using OperationsByShard = std::vector<std::vector<Operation>>;

  template <typename Attribute>
  void AddOperations(const RowBatch<Attribute>& batch, Operation::Kind kind, OperationsByShard& part) const {
    for (size_t row = 0; row < batch.GetSize(); ++row) {
      CountIterationAndYield();
      const Attribute& attribute = batch.attributes[row];
      Operation operation{batch.ids[row],   attribute.position, kind, 0, batch.GetVector(row).data(),
                          batch.GetTag(row)};
      if constexpr (std::is_same_v<Attribute, ItemInsert>)
        operation.expire_time_ms = attribute.expire_time_ms;
      if constexpr (std::is_same_v<Attribute, Exclusion>) {
        operation.pair_index = attribute.pair_index;
        operation.excluded_item_id = attribute.item_id;
      }
      part[context_.topology.GetShard(operation.id)].push_back(operation);
    }
  }

  StepContext& context_;
  std::vector<OperationsByShard> parts_;  // Each task of TakeOperations fills one part.
  std::vector<SharedBytes> messages_;
  std::vector<std::shared_ptr<const std::vector<index::Tag>>> tags_;
};

bool IsSameVector(const StepContext& context, const float* vector, std::span<const float> rows, size_t row) {
  const size_t dimension = context.space.dimension;
  return std::memcmp(vector, &rows[row * dimension], dimension * sizeof(float)) == 0;
}

// A round never spans a cutoff, so every stored item was live at the last cutoff before each operation.
void ResolveItems(StepContext& context, const pb::StepRequest::Resolve& request, Shard& shard,
                  OperationTable& operations, ShardChanges& changes) {
  struct Replacement {
    const float* vector;  // It is null if only the labels were written.
    index::TagView labels;
    int64_t expire_time_ms;
  };
  std::vector<Replacement> replacements;
  std::vector<row_store::RowId> replaced_rows;
  const ItemShard& items = *shard.items;
  const size_t dimension = context.space.dimension;
  const int64_t time_ms =
      request.has_cutoff_time_ms() ? request.cutoff_time_ms() : request.previous_cutoff_time_ms();
  std::vector<uint64_t> expired_ids;
  if (request.has_cutoff_time_ms()) {
    changes.items.removed_ids = expired_ids = shard.items->FindExpiredItems(time_ms, request.expiry_limit());
    pb::Counters counters;
    counters.set_expiring_shard_count(expired_ids.size() == request.expiry_limit() ? 1 : 0);
    context.AddCounters(counters);
  }

  operations.VisitIds(shard, [&](uint64_t id, std::span<const Operation> item_operations) {
    const std::optional<row_store::RowId> row = items.FindLiveRow(id);
    int64_t expire_time_ms = row ? items.GetItem(*row).expire_time_ms : 0;
    const bool was_live = row && !std::ranges::binary_search(expired_ids, id);
    bool is_live = was_live && !IsExpired(expire_time_ms, time_ms);
    const float* vector = nullptr;
    index::TagView labels = row ? items.GetLabels(*row) : index::TagView();
    for (const Operation& operation : item_operations) {
      if (operation.kind != Operation::Kind::kSetTag) vector = operation.vector;
      if (operation.kind != Operation::Kind::kUpdate) labels = operation.tag;
      if (operation.kind == Operation::Kind::kUpdate || operation.kind == Operation::Kind::kSetTag) continue;
      expire_time_ms = operation.expire_time_ms;
      is_live = operation.kind == Operation::Kind::kPut && !IsExpired(expire_time_ms, time_ms);
    }
    if (was_live && is_live) {
      replacements.push_back({vector, labels, expire_time_ms});
      replaced_rows.push_back(*row);
    } else if (was_live) {
      changes.items.removed_ids.push_back(id);
    } else if (is_live) {
      changes.items.inserted.AddRow(id, {vector, dimension}, {expire_time_ms});
      changes.items.inserted.SetLastTag(labels);
    }
  });

  const std::vector<float> old_vectors = items.ReadVectors(replaced_rows);
  for (size_t index = 0; index < replacements.size(); ++index) {
    const auto [new_vector, labels, expire_time_ms] = replacements[index];
    const float* vector = new_vector != nullptr ? new_vector : &old_vectors[index * dimension];
    const ItemShard::Item& item = items.GetItem(replaced_rows[index]);
    const bool has_same_vector = IsSameVector(context, vector, old_vectors, index);
    const bool is_renewed = has_same_vector && labels == items.GetLabels(replaced_rows[index]);
    if (has_same_vector && !is_renewed) CountProbe("item_relabeled");
    ItemChanges& target = is_renewed ? changes.renewed_items : changes.items;
    target.removed_ids.push_back(uint64_t{item.id});
    target.inserted.AddRow(item.id, {vector, dimension}, {expire_time_ms, is_renewed && item.is_hot});
    target.inserted.SetLastTag(labels);
  }
  if (!changes.renewed_items.removed_ids.empty()) CountProbe("item_renewed");
  pb::Counters counters;
  counters.set_replaced_item_count(replacements.size() - changes.renewed_items.removed_ids.size());
  context.AddCounters(counters);
}

// The net effect of a round's operations on one user.
struct UserChange {
  uint64_t id;
  std::optional<Slot> old_slot;  // This slot is set if the user was present before the round.
  bool is_present;
  const float* vector = nullptr;
  std::optional<index::TagView> filter = {};  // It is set if it differs from the stored one.
  bool clears_exclusions = false;
  std::vector<uint64_t> excluded_item_ids;
};

UserChange ReduceOperations(const UserShard& users, uint64_t id, std::span<const Operation> operations) {
  std::optional<Slot> slot = users.FindSlot(id);
  if (slot && users.GetUsers()[*slot].state == UserState::kAbsent) slot.reset();
  UserChange change{id, slot, slot.has_value()};
  for (const Operation& operation : operations) {
    if (operation.kind == Operation::Kind::kPut) {
      change.is_present = true;
      change.vector = operation.vector;
    } else if (operation.kind == Operation::Kind::kRemove) {
      change = {.id = id,
                .old_slot = slot,
                .is_present = false,
                .filter = index::TagView(),
                .clears_exclusions = true};
    } else if (change.is_present && operation.kind == Operation::Kind::kSetTag) {
      change.filter = operation.tag;
    } else if (change.is_present) {
      change.excluded_item_ids.push_back(operation.excluded_item_id);
    }
  }
  if (!change.is_present || change.filter == (slot ? users.GetFilter(*slot) : index::TagView()))
    change.filter.reset();
  return change;
}

// An item that is no longer excluded may belong in the list again. Its primary has its vector and scores it.
// Once the budget for that is spent, the remaining users are searched, which may take several rounds.
void ResolveExclusions(StepContext& context, Shard& shard, std::span<const UserChange> user_changes,
                       ShardChanges& changes) {
  UserShard& users = *shard.users;
  std::vector<Slot> scored_slots;
  std::vector<std::vector<uint64_t>> scored_ids;
  const size_t request_budget = GetRequestBudget(context);
  size_t request_count = 0;
  for (const UserChange& change : user_changes) {
    auto [added_ids, dropped_ids] =
        shard.exclusions->ExcludeItems(change.id, change.clears_exclusions, change.excluded_item_ids);
    if (!change.old_slot || users.GetUsers()[*change.old_slot].state != UserState::kReady) continue;
    for (const uint64_t item_id : added_ids) changes.excluded_entries.push_back({*change.old_slot, item_id});
    if (dropped_ids.empty()) continue;
    if (dropped_ids.size() > kMaxScoreRequestCount || request_count >= request_budget) {
      users.ResetUser(*change.old_slot, UserState::kPending);
    } else {
      // The filter travels once to each node.
      const size_t filter_bytes = users.GetFilter(*change.old_slot).GetBytes().size() *
                                  std::min(dropped_ids.size(), context.topology.GetLiveNodes().size());
      request_count += dropped_ids.size() + filter_bytes / GetRequestBytes(context);
      scored_slots.push_back(*change.old_slot);
      scored_ids.push_back(std::move(dropped_ids));
    }
  }
  if (scored_slots.empty()) return;
  const BallRows balls = shard.ReadBalls(scored_slots);
  PrimarySender<ScoreRequests> sender(context);
  for (size_t row = 0; row < balls.GetSize(); ++row) {
    for (const uint64_t item_id : scored_ids[row]) {
      Rows<uint64_t>& requests = sender.GetRows(item_id);
      requests.AddRow(item_id, balls.GetVector(row), balls.ids[row]);
      requests.SetLastTag(balls.GetTag(row));
    }
  }
  sender.SendRows();
}

void ApplyUserChanges(UserShard& users, std::span<const UserChange> user_changes, uint32_t dimension) {
  const auto apply_change = [&](const UserChange& change) {
    if (change.vector != nullptr) {
      users.PutUser(change.id, {change.vector, dimension},
                    change.filter ? std::optional(change.filter->GetBytes()) : std::nullopt);
    }
    if (change.old_slot && !change.is_present) users.ResetUser(*change.old_slot, UserState::kAbsent);
  };
  // The reverse table needs the entries of each discarded list, so the reads of those lists overlap.
  std::vector<Slot> reset_slots;
  std::vector<const UserChange*> resets;
  for (const UserChange& change : user_changes) {
    if (!change.old_slot) {
      apply_change(change);
    } else if (change.vector != nullptr || !change.is_present) {
      reset_slots.push_back(*change.old_slot);
      resets.push_back(&change);
    }
  }
  users.VisitSlots(reset_slots, [&](size_t index) { apply_change(*resets[index]); });
}

void ResolveUsers(StepContext& context, const pb::StepRequest::Resolve& request, HotPredicate is_hot,
                  Shard& shard, OperationTable& operations, ShardChanges& changes) {
  UserShard& users = *shard.users;
  std::vector<UserChange> user_changes;
  std::vector<Slot> rewritten_slots;
  operations.VisitIds(shard, [&](uint64_t id, std::span<const Operation> user_operations) {
    const UserChange& change = user_changes.emplace_back(ReduceOperations(users, id, user_operations));
    if (change.old_slot && (change.vector != nullptr || change.filter))
      rewritten_slots.push_back(*change.old_slot);
  });

  // A user that is written again with the same vector and filter keeps its list. The old list predicts the
  // ball only under the same filter.
  const std::vector<float> old_vectors = users.ReadVectors(rewritten_slots);
  std::vector<MovedUser> seeded_users;
  const size_t seed_limit = std::min(request.seed_limit(), 1 + GetRequestBudget(context) / kSeedSampleSize);
  for (size_t rewritten_count = 0; UserChange & change : user_changes) {
    if ((change.vector == nullptr && !change.filter) || !change.old_slot) continue;
    const size_t row = rewritten_count++;
    if (change.filter) {
      CountProbe("filter_changed");
      if (change.vector == nullptr) change.vector = &old_vectors[row * context.space.dimension];
    } else if (IsSameVector(context, change.vector, old_vectors, row)) {
      change.vector = nullptr;
    } else if (seeded_users.size() < seed_limit) {
      seeded_users.push_back({*change.old_slot, {change.vector, context.space.dimension}});
    }
  }
  changes.old_balls = RequestDistanceChanges(context, users, seeded_users, is_hot);
  ApplyUserChanges(users, user_changes, context.space.dimension);
  ResolveExclusions(context, shard, user_changes, changes);
}

void CountChanges(StepContext& context, const Shard& shard, const ShardChanges& changes) {
  const ItemShard& items = *shard.items;
  uint64_t removed_hot_count = 0;
  uint64_t removed_published_count = 0;
  uint64_t new_label_bytes = 0;
  uint64_t max_label_bytes = items.GetMaxLabelBytes();
  for (const index::Tag& labels : changes.items.inserted.tags) {
    new_label_bytes += labels.GetBytes().size();
    max_label_bytes = std::max<uint64_t>(max_label_bytes, labels.GetBytes().size());
  }
  uint64_t label_bytes = items.GetLabelBytes() + new_label_bytes;
  for (const uint64_t id : changes.items.removed_ids) {
    const row_store::RowId row = *items.FindLiveRow(id);
    label_bytes -= items.GetLabels(row).GetBytes().size();
    const ItemState state = items.GetItem(row).GetState();
    removed_hot_count += state.is_hot;
    removed_published_count += state.is_published;
  }
  for (const uint64_t id : changes.renewed_items.removed_ids)
    removed_published_count += items.GetItem(*items.FindLiveRow(id)).GetState().is_published;

  // This difference may be negative. All sums are taken modulo 2^64.
  const uint64_t growth = changes.items.inserted.GetSize() - changes.items.removed_ids.size();
  pb::Counters counters;
  pb::SnapshotRecord& record = *counters.mutable_record();
  record.set_user_count(shard.users->CountUsers(UserState::kPending) +
                        shard.users->CountUsers(UserState::kReady));
  record.set_item_count(items.GetItemCount() + growth);
  record.set_hot_item_count(items.GetHotCount() - removed_hot_count);
  record.set_exclusion_count(shard.exclusions->GetExclusionCount());
  record.set_label_bytes(label_bytes);
  const FilterGauges& filters = shard.users->GetFilterGauges();
  record.set_filter_bytes(filters.byte_count);
  record.set_removed_item_count(removed_published_count);
  // Removing an unpublished item cancels an insertion of an earlier round.
  record.set_inserted_item_count(growth + removed_published_count);
  counters.set_held_label_bytes(items.GetHeldLabelBytes() + new_label_bytes +
                                shard.users->GetHeldFilterBytes());
  counters.set_max_label_bytes(max_label_bytes);
  counters.set_max_filter_bytes(filters.max_bytes);
  counters.set_category_copy_count(filters.category_copy_count);
  counters.set_new_item_count(changes.items.inserted.GetSize());
  counters.set_item_change_count(changes.items.inserted.GetSize() + changes.items.removed_ids.size());
  context.AddCounters(counters);
}

}  // namespace

RoundChanges ResolveWrites(StepContext& context, const pb::StepRequest::Resolve& request,
                           HotPredicate is_hot) {
  OperationTable item_operations(context);
  item_operations.TakeOperations<ItemInserts>(Operation::Kind::kPut);
  item_operations.TakeOperations<ItemUpdates>(Operation::Kind::kUpdate);
  item_operations.TakeOperations<ItemExpiries>(Operation::Kind::kRemove);
  item_operations.TakeOperations<ItemRelabels>(Operation::Kind::kSetTag);
  OperationTable user_operations(context);
  user_operations.TakeOperations<UserWrites>(Operation::Kind::kPut);
  user_operations.TakeOperations<UserDeletions>(Operation::Kind::kRemove);
  user_operations.TakeOperations<FilterWrites>(Operation::Kind::kSetTag);
  user_operations.TakeOperations<Exclusions>(Operation::Kind::kExclude);

  RoundChanges round_changes;
  for (const Shard* shard : context.primaries) round_changes.try_emplace(shard->index);
  context.VisitPrimaries([&](Shard& shard) {
    ShardChanges& changes = round_changes.at(shard.index);
    changes.plan_id = context.topology.GetPlan(shard.index).id();
    ResolveItems(context, request, shard, item_operations, changes);
    ResolveUsers(context, request, is_hot, shard, user_operations, changes);
    CountChanges(context, shard, changes);
  });
  return round_changes;
}

}  // namespace snapknn::engine
