#include "engine/merge_step.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/id_filter.h"
#include "engine/radix_sort.h"
#include "engine/slot_set.h"

namespace snapknn::engine {
namespace {

using Slot = UserShard::Slot;

// At most one user in this many is topped up per round.
constexpr size_t kUsersPerEarlySearch = 4096;

struct UserHit {
  uint64_t user;  // The ID on arrival, and then the slot.
  Neighbor neighbor;
};

// Returns the hits that have arrived, indexed by shard. Each parcel is freed as soon as it is read.
std::vector<std::vector<UserHit>> TakeHits(StepContext& context, pb::Parcel::Kind kind) {
  std::vector<pb::Parcel> parcels = context.inbox.TakeParcels(kind);
  std::vector<size_t> hit_counts(context.topology.GetShardCount());
  for (const pb::Parcel& parcel : parcels) {
    for (size_t row = 0; row < parcel.ids().size() / sizeof(uint64_t); ++row)
      ++hit_counts[context.topology.GetShard(LoadValue<uint64_t>(parcel.ids(), row))];
  }
  std::vector<std::vector<UserHit>> hits(hit_counts.size());
  for (const Shard* shard : context.primaries) hits[shard->index].reserve(hit_counts[shard->index]);
  for (; !parcels.empty(); parcels.pop_back()) {
    const pb::Parcel& parcel = parcels.back();
    for (size_t row = 0; row < parcel.ids().size() / sizeof(uint64_t); ++row) {
      CountIterationAndYield();
      const auto id = LoadValue<uint64_t>(parcel.ids(), row);
      hits[context.topology.GetShard(id)].push_back({id, LoadValue<Neighbor>(parcel.attributes(), row)});
    }
  }
  return hits;
}

// Removes and returns the leading elements that belong to `slot`.
template <typename Element, typename SlotGetter>
std::span<const Element> TakePrefix(std::span<const Element>& elements, Slot slot, SlotGetter get_slot) {
  size_t count = 0;
  while (count < elements.size() && std::invoke(get_slot, elements[count]) == slot) ++count;
  return std::exchange(elements, elements.subspan(count)).first(count);
}

// Replaces `indices` with the ascending indices in `ids` of the holders' items.
void FindIndices(std::span<const uint64_t> ids, std::span<const ItemHolder> holders,
                 std::vector<uint16_t>& indices) {
  indices.clear();
  for (const ItemHolder& holder : holders) {
    const auto found = std::ranges::find(ids, holder.item_id);
    if (found != ids.end()) indices.push_back(static_cast<uint16_t>(found - ids.begin()));
  }
  if (indices.size() < 2) return;
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
}

class ShardMerger {
 public:
  ShardMerger(StepContext& context, Shard& shard, const index::ItemIndex& hot_items)
      : context_(context), users_(*shard.users), hot_items_(hot_items) {}

  // One pass over the lists that have hits or may hold a removed item.
  void ApplyRemovalsAndHits(const IdFilter& removed, std::vector<UserHit> hits) {
    constexpr size_t kPrefetchDistance = 4;
    SortHits(hits);
    const std::vector<ItemHolder> holders = users_.FindHolders(removed);
    SlotSet slot_set;
    for (const UserHit& hit : hits) slot_set.AddSlot(hit.user);
    for (const ItemHolder& holder : holders) slot_set.AddSlot(holder.slot);
    const std::vector<Slot> slots = slot_set.ListSlots();

    const std::vector<User>& users = users_.GetUsers();
    std::vector<uint16_t> removed_indices;
    std::vector<Neighbor> added_entries;
    std::span<const UserHit> next_hits = hits;
    std::span<const ItemHolder> next_holders = holders;
    for (size_t index = 0; index < slots.size(); ++index) {
      const Slot slot = slots[index];
      PrefetchUserFields(users[slots[std::min(index + 2 * kPrefetchDistance, slots.size() - 1)]]);
      const StoredList& next_list = users[slots[std::min(index + kPrefetchDistance, slots.size() - 1)]].list;
      next_list.PrefetchIds();
      next_list.PrefetchDistances();
      const StoredList& list = users[slot].list;
      FindIndices(list.GetIds(), TakePrefix(next_holders, slot, &ItemHolder::slot), removed_indices);
      added_entries.clear();
      for (const UserHit& hit : TakePrefix(next_hits, slot, &UserHit::user))
        added_entries.push_back(hit.neighbor);
      if (added_entries.size() > 1) std::ranges::sort(added_entries);
      // The ball shrinks below any further hit, and the hits of all regions could overflow an edit's count.
      added_entries.resize(std::min<size_t>(added_entries.size(), context_.policy.GetMaxLength() + 1));
      // A user that this round changed or deleted drops its hits.
      if (users[slot].state != UserState::kReady || (removed_indices.empty() && added_entries.empty()))
        continue;
      users_.EditUser(slot, {.user_id = users[slot].id,
                             .removed_indices = ViewBytes(removed_indices),
                             .added_entries = ViewBytes(added_entries)});
      shortened_list_count_ += !removed_indices.empty();
      if (list.GetSize() > context_.policy.GetMaxLength()) StoreList(slot, list.CopyList());
      if (!context_.policy.IsProven(list) || list.GetSize() < context_.policy.GetLowLength()) {
        short_slots_.push_back(slot);
      }
    }
  }

  // A member that cut off a user's hits has shown nothing about the items beyond the last one.
  void ApplyLimits(std::vector<UserHit> limits) {
    SortHits(limits);
    for (const UserHit& limit : limits) {
      const User& user = users_.GetUsers()[limit.user];
      if (user.state != UserState::kReady) continue;
      NeighborList list = user.list.CopyList();
      list.ball = std::min(list.ball, limit.neighbor);
      StoreList(limit.user, std::move(list));
    }
  }

  void MatchHotItems(const index::ItemIndex& new_hot_items) {
    BallRows balls;
    balls.vectors.reserve(users_.GetUsers().size() * context_.space.dimension);
    for (Slot slot = 0; slot < users_.GetUsers().size(); ++slot) {
      const User& user = users_.GetUsers()[slot];
      if (user.state != UserState::kReady) continue;
      balls.AddRow(slot, users_.GetVector(slot), std::min(user.list.GetBall(), user.list.GetHotBound()));
    }
    const uint32_t limit = context_.policy.GetMaxHotLength();
    VisitUsers(SearchHotItems(new_hot_items, balls), [&](uint64_t slot, std::span<const Neighbor> hits) {
      NeighborList list = users_.GetUsers()[slot].list.CopyList();
      AddHotEntries(list, hits, limit);
      StoreList(slot, std::move(list));
    });
  }

  // Completes unproven lists from the hot items where that is enough, and marks the other users as pending.
  // Returns the slots of the proven lists that are low.
  std::vector<Slot> RepairLists() {
    const ListPolicy& policy = context_.policy;
    BallRows balls;
    for (const Slot slot : short_slots_) {
      const StoredList& list = users_.GetUsers()[slot].list;
      if (!policy.IsProven(list) && list.GetHotBound() != kUnbounded)
        balls.AddRow(slot, users_.GetVector(slot), list.GetBall());
    }
    absl::flat_hash_map<uint64_t, std::vector<Neighbor>> hot_hits;
    VisitUsers(SearchHotItems(hot_items_, balls), [&](uint64_t slot, std::span<const Neighbor> hits) {
      hot_hits[slot].assign(hits.begin(), hits.end());
    });
    for (const uint64_t slot : balls.ids) {
      NeighborList list = users_.GetUsers()[slot].list.CopyList();
      list.hot_bound = kUnbounded;
      AddHotEntries(list, hot_hits[slot], policy.GetMaxHotLength());
      StoreList(slot, std::move(list));
    }

    std::vector<Slot> low_slots;
    uint64_t refill_count = 0;
    for (const Slot slot : short_slots_) {
      const StoredList& list = users_.GetUsers()[slot].list;
      if (!policy.IsProven(list)) {
        users_.SetList(slot, UserState::kPending, {});
        ++refill_count;
      } else if (list.GetSize() < policy.GetLowLength() && list.GetBall() != kUnbounded) {
        low_slots.push_back(slot);
      }
    }
    pb::Counters counters;
    counters.mutable_record()->set_repair_count(balls.GetSize());
    counters.mutable_record()->set_refill_count(refill_count);
    counters.mutable_record()->set_shortened_list_count(shortened_list_count_);
    context_.AddCounters(counters);
    if (!balls.IsEmpty()) CountProbe("hot_repair");
    if (refill_count > 0) CountProbe("refill");
    return low_slots;
  }

 private:
  // Replaces each user ID with its slot, and sorts by that.
  void SortHits(std::vector<UserHit>& hits) const {
    constexpr size_t kPrefetchDistance = 16;
    for (size_t index = 0; index < hits.size(); ++index) {
      CountIterationAndYield();
      users_.PrefetchSlot(hits[std::min(index + kPrefetchDistance, hits.size() - 1)].user);
      const std::optional<Slot> slot = users_.FindSlot(hits[index].user);
      SNAPKNN_CHECK(slot.has_value());
      hits[index].user = *slot;
    }
    SortByKey(hits, users_.GetUsers().size(), &UserHit::user);
  }

  index::JoinResult SearchHotItems(const index::ItemIndex& index, const BallRows& balls) {
    if (balls.IsEmpty()) return {};
    return context_.CountPairs(
        index.SearchBalls(ViewBalls(balls), context_.GetJoinOptions(context_.policy.GetMaxHotLength())));
  }

  void StoreList(Slot slot, NeighborList list) {
    context_.policy.TrimList(list, [&](uint64_t id) { return hot_items_.FindVector(id) != nullptr; });
    users_.SetList(slot, UserState::kReady, list);
  }

  StepContext& context_;
  UserShard& users_;
  const index::ItemIndex& hot_items_;
  std::vector<Slot> short_slots_;
  uint64_t shortened_list_count_ = 0;
};

void MarkAllPending(UserShard& users) {
  for (Slot slot = 0; slot < users.GetUsers().size(); ++slot) {
    if (users.GetUsers()[slot].state == UserState::kReady) users.SetList(slot, UserState::kPending, {});
  }
}

BallRows ChooseQueries(StepContext& context, size_t limit, const std::vector<std::vector<Slot>>& low_slots) {
  BallRows queries;
  size_t pending_count = 0;
  size_t ready_count = 0;
  for (const Shard* shard : context.primaries) {
    const UserShard& users = *shard->users;
    pending_count += users.CountUsers(UserState::kPending);
    ready_count += users.CountUsers(UserState::kReady);
    for (const Slot slot : users.FindPendingSlots(limit - queries.GetSize())) {
      queries.AddRow(users.GetUsers()[slot].id, users.GetVector(slot), kUnbounded);
    }
  }
  const size_t required_count = queries.GetSize();
  limit = std::min(limit, required_count + 1 + ready_count / kUsersPerEarlySearch);
  for (size_t index = 0; index < low_slots.size(); ++index) {
    const UserShard& users = *context.primaries[index]->users;
    for (const Slot slot : low_slots[index]) {
      if (queries.GetSize() < limit)
        queries.AddRow(users.GetUsers()[slot].id, users.GetVector(slot), kUnbounded);
    }
  }
  if (queries.GetSize() > required_count) CountProbe("top_up");
  pb::Counters counters;
  counters.set_pending_search_count(pending_count - required_count);
  counters.mutable_record()->set_search_count(queries.GetSize());
  counters.mutable_record()->set_refill_count(queries.GetSize() - required_count);
  context.AddCounters(counters);
  return queries;
}

}  // namespace

BallRows MergeChanges(StepContext& context, const pb::StepRequest::Merge& request, const MergeInput& input) {
  std::vector<std::vector<UserHit>> hits = TakeHits(context, pb::Parcel::HITS);
  std::vector<std::vector<UserHit>> limits = TakeHits(context, pb::Parcel::HIT_LIMITS);
  const IdFilter removed(input.removed_ids);
  // If every hot item is new, the index of all hot items serves as the index of the new ones.
  index::ItemIndex new_hot_items(context.space);
  const bool are_all_new = input.new_hot_items.GetSize() == input.hot_items.GetSize();
  if (!are_all_new) new_hot_items.InsertItems(ViewItems(input.new_hot_items), context.runner);

  std::vector<std::vector<Slot>> low_slots(context.primaries.size());
  context.runner.RunTasks(context.primaries.size(), [&](size_t index) {
    Shard& shard = *context.primaries[index];
    if (context.stop.stop_requested()) return;
    if (request.is_rejoin()) return MarkAllPending(*shard.users);
    ShardMerger merger(context, shard, input.hot_items);
    merger.ApplyRemovalsAndHits(removed, std::move(hits[shard.index]));
    merger.ApplyLimits(std::move(limits[shard.index]));
    if (!input.new_hot_items.IsEmpty()) merger.MatchHotItems(are_all_new ? input.hot_items : new_hot_items);
    low_slots[index] = merger.RepairLists();
  });
  return ChooseQueries(context, request.search_limit(), low_slots);
}

}  // namespace snapknn::engine
