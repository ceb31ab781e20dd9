#include "engine/shard/neighbor_list.h"

#include <algorithm>

namespace snapknn::engine {

uint32_t ListPolicy::GetMeanExtraLength() const {
  const uint32_t length = extra_entry_budget == 0 ? kMaxConsumerReserve : extra_entry_budget;
  return entry_budget == 0 ? length : std::min(length, entry_budget - std::min(entry_budget, target_length));
}

uint32_t ListPolicy::FindLargestReserve(absl::FunctionRef<bool(uint32_t reserve)> fits) const {
  // A group member searches the queries of each length apart, so there are few different reserves.
  constexpr uint32_t kReserveStep = 32;
  for (uint32_t reserve = kMaxConsumerReserve; reserve > GetReserve();
       reserve -= std::min(kReserveStep, (reserve + 1) / 2)) {
    if (fits(reserve)) return reserve;
  }
  return GetReserve();
}

void ListPolicy::TrimList(NeighborList& list, HotPredicate is_hot) const {
  size_t kept_count = 0;
  uint32_t hot_count = 0;
  uint32_t ordinary_count = 0;
  Neighbor last_hot_entry = kUnbounded;
  Neighbor target_entry = kUnbounded;
  for (const Neighbor entry : list.entries) {
    if (entry > list.ball) break;
    if (!is_hot(entry.item_id)) {
      if (++ordinary_count == GetSearchLength()) target_entry = entry;
    } else if (entry > list.hot_bound) {
      continue;
    } else if (++hot_count > GetMaxHotLength()) {
      list.hot_bound = last_hot_entry;
      continue;
    } else {
      last_hot_entry = entry;
    }
    list.entries[kept_count++] = entry;
  }
  list.entries.resize(kept_count);
  if (ordinary_count > GetMaxLength()) {
    list.ball = target_entry;
    list.entries.erase(std::upper_bound(list.entries.begin(), list.entries.end(), list.ball),
                       list.entries.end());
  }
  if (list.hot_bound >= list.ball) list.hot_bound = kUnbounded;
}

void TruncateList(NeighborList& list, size_t length) {
  if (list.entries.size() <= length) return;
  list.entries.resize(length);
  list.ball = list.entries.back();
  if (list.hot_bound >= list.ball) list.hot_bound = kUnbounded;
}

void AddHotEntries(NeighborList& list, std::span<const Neighbor> hits, uint32_t limit) {
  if (hits.size() == limit) list.hot_bound = std::min(list.hot_bound, hits.back());
  std::vector<Neighbor> entries;
  entries.reserve(list.entries.size() + hits.size());
  std::set_union(list.entries.begin(), list.entries.end(), hits.begin(), hits.end(),
                 std::back_inserter(entries));
  list.entries = std::move(entries);
}

}  // namespace snapknn::engine
