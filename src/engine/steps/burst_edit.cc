#include "engine/steps/burst_edit.h"

#include "base/bytes.h"
#include "base/probe.h"

namespace snapknn::engine {
namespace {

// Removes the first of the ascending `indices` and returns true if it equals `index`.
bool TakeIndex(std::span<const uint16_t>& indices, size_t index) {
  if (indices.empty() || indices.front() != index) return false;
  indices = indices.subspan(1);
  return true;
}

// Equals `left < right`, with one comparison unless the distances are equal.
bool IsBefore(const Neighbor& left, const Neighbor& right) {
  return left.distance != right.distance ? left.distance < right.distance : left.item_id < right.item_id;
}

}  // namespace

void HotIdSet::FindMembers(std::span<const uint64_t> ids, std::vector<uint16_t>& indices) {
  // An ID takes about as long to enter the filter as this many lookups in the index.
  constexpr size_t kLookupsPerFilterId = 4;
  indices.clear();
  if (hot_items_.GetSize() == 0) return;
  if (tested_count_.load(std::memory_order_relaxed) < kLookupsPerFilterId * hot_items_.GetSize()) {
    tested_count_ += ids.size();
    for (const uint64_t id : ids) hot_items_.PrefetchItem(id);
    for (size_t index = 0; index < ids.size(); ++index) {
      if (hot_items_.ContainsItem(ids[index])) indices.push_back(index);
    }
    return;
  }
  std::call_once(filter_flag_, [&] {
    CountProbe("hot_id_filter");
    std::vector<uint64_t> hot_ids;
    hot_ids.reserve(hot_items_.GetSize());
    hot_items_.VisitEntries([&](uint64_t id, index::ViewSet views, index::RowChecksum) {
      if ((views & index::GetViewBit(index::kCurrentView)) != 0) hot_ids.push_back(id);
    });
    filter_.emplace(std::move(hot_ids));
  });
  filter_->FindMembers(ids, indices);
}

void BurstEdit::MergeHits(const ListPolicy& policy, const ListView& list,
                          std::span<const uint16_t> hot_indices,
                          std::optional<std::span<const uint16_t>> removed_indices,
                          std::span<const Neighbor> hits) {
  const size_t limit = policy.GetMaxHotLength();
  Neighbor hot_bound = removed_indices ? kUnbounded : list.GetHotBound();
  if (hits.size() == limit) hot_bound = std::min(hot_bound, hits.back());
  removed_indices_.resize(list.GetSize());
  added_entries_.resize(hits.size());
  added_indices_.resize(hits.size());
  size_t removed_count = 0;
  size_t added_count = 0;
  size_t size = 0;
  size_t hot_count = 0;
  Neighbor last_hot_entry = kUnbounded;
  Neighbor last_lookup_entry = kUnbounded;
  // These two must see the entries in ascending order.
  const auto keep_entry = [&](const Neighbor& entry) {
    if (++size == policy.k) last_lookup_entry = entry;
  };
  const auto try_keep_hot_entry = [&](const Neighbor& entry) __attribute__((always_inline)) {
    if (hot_count == limit) hot_bound = std::min(hot_bound, last_hot_entry);
    if (IsBefore(hot_bound, entry)) return false;
    ++hot_count;
    keep_entry(last_hot_entry = entry);
    return true;
  };
  auto hit = hits.begin();
  const auto add_hits_before = [&](const Neighbor& end) __attribute__((always_inline)) {
    for (; hit != hits.end() && IsBefore(*hit, end); ++hit) {
      if (!try_keep_hot_entry(*hit)) continue;
      added_entries_[added_count] = *hit;
      added_indices_[added_count++] = size - 1;
    }
  };
  std::span<const uint16_t> dropped_indices = removed_indices.value_or(std::span<const uint16_t>());
  for (size_t rank = 0; rank < list.GetSize(); ++rank) {
    const Neighbor entry = list.GetEntry(rank);
    add_hits_before(entry);
    if (hit == hits.end() && hot_indices.empty() && dropped_indices.empty() && size >= policy.k) break;
    const bool is_hit = hit != hits.end() && *hit == entry;
    if (is_hit) ++hit;
    const bool is_hot = TakeIndex(hot_indices, rank);
    // A removed item may have returned with the same score.
    const bool is_dropped = TakeIndex(dropped_indices, rank) && !is_hit;
    if (is_dropped || (is_hot && !try_keep_hot_entry(entry))) {
      removed_indices_[removed_count++] = rank;
    } else if (!is_hot) {
      keep_entry(entry);
    }
  }
  add_hits_before(kUnbounded);
  removed_indices_.resize(removed_count);
  added_entries_.resize(added_count);
  added_indices_.resize(added_count);

  hot_bound_ = hot_bound >= list.GetBall() ? kUnbounded : hot_bound;
  changes_hot_bound_ = hot_bound_ != list.GetHotBound();
  is_proven_ = size >= policy.k ? last_lookup_entry <= hot_bound_
                                : list.GetBall() == kUnbounded && hot_bound_ == kUnbounded;
}

UserEdit BurstEdit::GetEdit(uint64_t user_id) const {
  // Fewer entries are edited in their list's row.
  constexpr size_t kMinPackedEntryCount = 9;
  UserEdit edit{.user_id = user_id,
                .removed_indices = ViewBytes(removed_indices_),
                .added_entries = ViewBytes(added_entries_)};
  const bool is_packed = added_entries_.size() >= kMinPackedEntryCount;
  if (changes_hot_bound_ || is_packed) edit.hot_bound = ViewBytes(std::span(&hot_bound_, 1));
  if (is_packed) edit.added_indices = ViewBytes(added_indices_);
  return edit;
}

}  // namespace snapknn::engine
