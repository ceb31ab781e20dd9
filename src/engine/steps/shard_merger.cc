#include "engine/steps/shard_merger.h"

#include <absl/container/inlined_vector.h>

#include "base/probe.h"
#include "engine/rows/radix_sort.h"
#include "index/aligned_vector.h"

namespace snapknn::engine {
namespace {

// Removes and returns the leading elements that belong to `slot`.
template <typename Element, typename SlotGetter>
std::span<const Element> TakePrefix(std::span<const Element>& elements, Slot slot, SlotGetter get_slot) {
  size_t count = 0;
  while (count < elements.size() && std::invoke(get_slot, elements[count]) == slot) ++count;
  return std::exchange(elements, elements.subspan(count)).first(count);
}

// Returns one plus the index of `id` among the distinct `ids`, or 0. The loop has no branch, so that it
// compiles to vector instructions.
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]] uint64_t FindIdNumber(
    const uint64_t* ids, size_t count, uint64_t id) {
  uint64_t number = 0;
  for (size_t index = 0; index < count; ++index) number |= ids[index] == id ? index + 1 : 0;
  return number;
}

}  // namespace

// Replaces each user ID with its slot, and sorts by that.
void ShardMerger::SortHits(std::vector<UserHit>& hits) const {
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

void ShardMerger::ApplyRemovalsAndHits(const IdFilter& removed, bool removes_hot_items,
                                       std::span<const Posting> excluded_entries, std::vector<UserHit> hits,
                                       bool is_last_pass) {
  SortHits(hits);
  std::erase_if(hits, [&](const UserHit& hit) {
    if (hit.neighbor != index::kBurstMarker) return false;
    if (users_.GetUsers()[hit.user].state == UserState::kReady) burst_slots_.AddSlot(hit.user);
    return true;
  });
  // Sorting the postings copies them.
  auto found_postings = users_.FindPostings(removed, context_.GetTaskBytes() / sizeof(Posting) / 2);
  removed_items_ = &removed;
  scanned_slots_ = {};
  if (!found_postings) {
    CountProbe("list_scan");
    for (const Slot slot : users_.FindReadySlots()) scanned_slots_.AddSlot(slot);
  } else if (removes_hot_items) {
    for (const Slot slot : users_.FindHotEntrySlots(removed)) scanned_slots_.AddSlot(slot);
  }
  std::vector<Posting> postings = std::move(found_postings).value_or(std::vector<Posting>());
  if (!excluded_entries.empty()) {
    postings.insert(postings.end(), excluded_entries.begin(), excluded_entries.end());
    SortByKey(postings, users_.GetUsers().size(), &Posting::slot);
  }
  SlotSet slot_set = scanned_slots_;
  for (const UserHit& hit : hits) slot_set.AddSlot(hit.user);
  for (const Posting& posting : postings) slot_set.AddSlot(posting.slot);
  const std::vector<Slot> slots = slot_set.ListSlots();

  std::span<const UserHit> next_hits = hits;
  std::span<const Posting> next_postings = postings;
  users_.VisitSlots(slots, [&](size_t index) {
    const Slot slot = slots[index];
    EditList(slot, TakePrefix(next_postings, slot, &Posting::slot),
             TakePrefix(next_hits, slot, &UserHit::user), is_last_pass);
  });
  RepairQueuedLists();
  users_.CloseFullDelta();
}

void ShardMerger::FindRemovedIndices(Slot slot, const ListView& list, std::span<const Posting> postings) {
  removed_indices_.clear();
  if (scanned_slots_.ContainsSlot(slot)) removed_items_->FindMembers(list.GetIds(), removed_indices_);
  for (const Posting& posting : postings) {
    if (const uint64_t number = FindIdNumber(list.GetIds().data(), list.GetSize(), posting.item_id))
      removed_indices_.push_back(number - 1);
  }
  if (removed_indices_.size() <= 1 || postings.empty()) return;
  // A bitmap sorts a takedown's indices several times faster than comparisons do.
  absl::InlinedVector<uint64_t, 4> words(list.GetSize() / 64 + 1);
  for (const uint16_t index : removed_indices_) words[index / 64] |= uint64_t{1} << index % 64;
  removed_indices_.clear();
  for (size_t word = 0; word < words.size(); ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1)
      removed_indices_.push_back(64 * word + std::countr_zero(bits));
  }
}

void ShardMerger::FindAddedEntries(uint64_t user_id, const ListView& list, std::span<const UserHit> hits) {
  added_entries_.clear();
  for (const auto& [slot, entry] : hits) {
    if (entry <= list.GetBall() && (entry <= list.GetHotBound() || !hot_items_.ContainsItem(entry.item_id)))
      added_entries_.push_back(entry);
  }
  if (added_entries_.empty()) return;
  if (const ExclusionShard::Version version = exclusions_.GetVersion(user_id); version.id_count > 0) {
    const std::vector<uint64_t> excluded_ids = exclusions_.ReadIds(version);
    std::erase_if(added_entries_, [&](const Neighbor& entry) {
      return FindIdNumber(excluded_ids.data(), excluded_ids.size(), entry.item_id) != 0;
    });
  }
  if (added_entries_.size() > 1) std::ranges::sort(added_entries_);
}

void ShardMerger::ResetUser(Slot slot) {
  users_.ResetUser(slot, UserState::kPending);
  if (burst_slots_.ContainsSlot(slot)) burst_slots_.RemoveSlot(slot);
  ++quota_reset_count_;
}

bool ShardMerger::ResetIfBeyondQuota(Slot slot) {
  if (reserves_.CanStartEdit(slot, shard_.GetRemainingQuotaBytes(context_.policy))) return false;
  ResetUser(slot);
  return true;
}

void ShardMerger::EditList(Slot slot, std::span<const Posting> postings, std::span<const UserHit> hits,
                           bool is_last_pass) {
  const User& user = users_.GetUsers()[slot];
  // A user that this round has changed or deleted drops its hits.
  if (user.state != UserState::kReady) return;
  const PinnedList list = users_.ReadList(slot);
  FindRemovedIndices(slot, list, postings);
  FindAddedEntries(user.id, list, hits);
  if ((removed_indices_.empty() && added_entries_.empty()) || ResetIfBeyondQuota(slot)) return;

  const size_t size = list.GetSize() - removed_indices_.size() + added_entries_.size();
  shortened_list_count_ += !removed_indices_.empty();
  lost_entry_count_ += list.GetSize() - size;
  // The hits of a later pass would repeat the entries of a repair.
  const bool may_repair = is_last_pass && list.GetHotBound() != kUnbounded && added_entries_.empty() &&
                          removed_indices_.size() > context_.policy.GetMaxHotLength() - context_.policy.k;
  if (may_repair) {
    size_t last_rank = context_.policy.k - 1;
    for (const uint16_t index : removed_indices_) last_rank += index <= last_rank ? 1 : 0;
    if (size < context_.policy.k || list.GetEntry(last_rank) > list.GetHotBound())
      return QueueRepair(slot, removed_indices_);
  }
  if (size < context_.policy.k || list.GetHotBound() != kUnbounded) unverified_slots_.AddSlot(slot);
  if (size <= context_.policy.GetMaxLength() || added_entries_.empty() ||
      size <= reserves_.GetPolicy(slot).GetMaxLength()) {
    return users_.EditUser(slot,
                           {.user_id = user.id,
                            .removed_indices = ViewBytes(removed_indices_),
                            .added_entries = ViewBytes(added_entries_)},
                           &list);
  }
  NeighborList new_list{.ball = list.GetBall(), .hot_bound = list.GetHotBound()};
  std::vector<Neighbor>& entries = new_list.entries;
  entries.reserve(size);
  for (size_t rank = 0, removed_count = 0; rank < list.GetSize(); ++rank) {
    if (removed_count < removed_indices_.size() && removed_indices_[removed_count] == rank) {
      ++removed_count;
    } else {
      entries.push_back(list.GetEntry(rank));
    }
  }
  const auto first_added = entries.insert(entries.end(), added_entries_.begin(), added_entries_.end());
  std::inplace_merge(entries.begin(), first_added, entries.end());
  // The copy that replaces a demoted item has the same key, so the edit will not name its entry.
  if (scanned_slots_.ContainsSlot(slot) && !removed_indices_.empty()) users_.PostHotEntries(slot);
  StoreList(slot, list, std::move(new_list));
}

void ShardMerger::ApplyLimits(std::vector<UserHit> limits) {
  SortHits(limits);
  for (const auto& [slot, limit] : limits) {
    if (users_.GetUsers()[slot].state != UserState::kReady) continue;
    if (limit == kResetMarker) {
      ResetUser(slot);
      continue;
    }
    const PinnedList old_list = users_.ReadList(slot);
    if (limit >= old_list.GetBall() || ResetIfBeyondQuota(slot)) continue;
    NeighborList list = old_list.CopyList();
    list.ball = limit;
    StoreList(slot, old_list, std::move(list));
    // The user may have excluded the hits up to the limit.
    unverified_slots_.AddSlot(slot);
  }
}

size_t ShardMerger::GetHotBatchSize() const {
  constexpr size_t kMinBatchSize = 48;
  return std::max(kMinBatchSize,
                  context_.GetTaskRowCount(context_.GetQueryBytes(context_.policy.GetMaxHotLength()), 4096));
}

void ShardMerger::MatchBurst(HotSearch search_burst) {
  CountProbe("hot_burst");
  const std::vector<Slot> burst_slots = burst_slots_.ListSlots();
  for (std::span slots(burst_slots); !slots.empty() && !context_.stop.stop_requested();) {
    const size_t count = shard_.CountSearchableSlots(slots, GetHotBatchSize());
    SearchHotItems(search_burst, slots.first(count), {});
    slots = slots.subspan(count);
  }
}

void ShardMerger::QueueRepair(Slot slot, std::span<const uint16_t> removed_indices) {
  queued_slots_.push_back(slot);
  queued_removals_.emplace_back(removed_indices.begin(), removed_indices.end());
  queued_weight_ += shard_.GetSearchWeight(slot);
  // The lists of a smaller batch stay in the CPU's cache.
  constexpr size_t kMaxBatchSize = 512;
  if (queued_weight_ >= std::min(GetHotBatchSize(), kMaxBatchSize)) RepairQueuedLists();
}

void ShardMerger::RepairQueuedLists() {
  const auto search_items = [&](std::span<const index::ItemQuery> queries) {
    return hot_items_.SearchCurrent(queries, context_.runner, context_.stop);
  };
  if (!queued_slots_.empty() && !context_.stop.stop_requested())
    SearchHotItems(search_items, queued_slots_, queued_removals_);
  repair_count_ += queued_slots_.size();
  queued_slots_.clear();
  queued_removals_.clear();
  queued_weight_ = 0;
}

void ShardMerger::SearchHotItems(HotSearch search_items, std::span<const Slot> slots,
                                 std::span<const std::vector<uint16_t>> removed_indices) {
  const bool is_repair = !removed_indices.empty();
  const uint32_t limit = context_.policy.GetMaxHotLength();
  // Only one shard per thread is being edited, so its open delta may take the memory of the others.
  const size_t delta_factor = context_.primaries.size() / context_.runner.GetThreadCount();
  std::vector<std::vector<Neighbor>> hits(slots.size());
  // The users' vectors are usually spilled, and no hot item may remain after a takedown.
  if (hot_items_.GetSize() > 0) {
    const std::vector<float> vectors = users_.ReadVectors(slots);
    std::vector<std::vector<uint64_t>> excluded_ids(slots.size());
    std::vector<index::ItemQuery> queries;
    const auto add_query = [&](size_t index) {
      const PinnedList list = users_.ReadList(slots[index]);
      excluded_ids[index] = exclusions_.ReadSortedIds(users_.GetUsers()[slots[index]].id);
      queries.push_back({.vector = &vectors[index * context_.space.dimension],
                         .limit = limit,
                         .bound = is_repair ? list.GetBall() : std::min(list.GetBall(), list.GetHotBound()),
                         .excluded_ids = excluded_ids[index],
                         .filter = users_.GetFilter(slots[index])});
    };
    users_.VisitSlots(slots, add_query, kListBoundsBytes);
    hits = context_.CountPairs(search_items(queries)).hits;
  }
  users_.VisitSlots(slots, [&](size_t index) {
    const std::span next_hits = hits[std::min(index + 2, slots.size() - 1)];
    index::PrefetchFloats(next_hits.data(), next_hits.size_bytes() / sizeof(float));
    if ((!is_repair && hits[index].empty()) || ResetIfBeyondQuota(slots[index])) return;
    const PinnedList old_list = users_.ReadList(slots[index]);
    hot_ids_.FindMembers(old_list.GetIds(), hot_indices_);
    burst_edit_.MergeHits(context_.policy, old_list, hot_indices_,
                          is_repair ? std::optional(std::span(removed_indices[index])) : std::nullopt,
                          hits[index]);
    if (!burst_edit_.IsEmpty())
      users_.EditHotEntries(slots[index], burst_edit_.GetEdit(users_.GetUsers()[slots[index]].id), old_list,
                            delta_factor);
    if (is_repair && !burst_edit_.IsProven()) unverified_slots_.AddSlot(slots[index]);
  });
}

void ShardMerger::RepairLists() {
  const ListPolicy& policy = context_.policy;
  const std::vector<Slot> slots = unverified_slots_.ListSlots();
  users_.VisitSlots(slots, [&](size_t index) {
    const PinnedList list = users_.ReadList(slots[index]);
    if (!policy.IsProven(list) && list.GetHotBound() != kUnbounded) QueueRepair(slots[index], {});
  });
  RepairQueuedLists();
  users_.CloseFullDelta();

  uint64_t refill_count = 0;
  for (const Slot slot : slots) {
    if (policy.IsProven(users_.ReadList(slot))) continue;
    users_.ResetUser(slot, UserState::kPending);
    ++refill_count;
  }
  pb::Counters counters;
  counters.mutable_record()->set_repair_count(repair_count_);
  counters.mutable_record()->set_refill_count(refill_count + quota_reset_count_);
  counters.set_quota_reset_count(quota_reset_count_);
  counters.mutable_record()->set_shortened_list_count(shortened_list_count_);
  counters.set_lost_entry_count(lost_entry_count_);
  context_.AddCounters(counters);
  if (repair_count_ > 0) CountProbe("hot_repair");
  if (refill_count > 0) CountProbe("refill");
  if (quota_reset_count_ > 0) CountProbe("delta_quota_reached");
}

void ShardMerger::StoreList(Slot slot, const ListView& old_list, NeighborList list) {
  const bool has_hot_items = hot_items_.GetSize() > 0;
  if (has_hot_items) {
    for (const uint64_t id : old_list.GetIds()) hot_items_.PrefetchItem(id);
  }
  reserves_.GetPolicy(slot).TrimList(
      list, [&](uint64_t id) { return has_hot_items && hot_items_.ContainsItem(id); });
  users_.SetList(slot, list, &old_list);
}

}  // namespace snapknn::engine
