#include "engine/stored_list.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::engine {

NeighborList StoredList::CopyList() const {
  NeighborList list{std::vector<Neighbor>(size_), ball_, hot_bound_};
  for (size_t rank = 0; rank < size_; ++rank) list.entries[rank] = GetEntry(rank);
  return list;
}

// Lists dominate a node's memory, so their capacity moves in small steps instead of doubling.
void StoredList::FitCapacity(size_t size) {
  constexpr size_t kStep = 16;
  if (size <= GetCapacity() && GetCapacity() < size + 3 * kStep) return;
  const size_t capacity = (size + kStep - 1) / kStep * kStep;
  std::vector<uint64_t> words(2 * capacity);
  std::copy_n(words_.data(), size_, words.data());
  std::copy_n(words_.data() + GetCapacity(), size_, words.data() + capacity);
  words_ = std::move(words);
}

void StoredList::MoveEntries(size_t first, size_t end, size_t target) {
  if (first == end) return;
  for (uint64_t* column : {words_.data(), words_.data() + GetCapacity()})
    std::memmove(column + target, column + first, (end - first) * sizeof(uint64_t));
}

// Returns how many of the first `end` entries are at most `entry`. The binary search has no branch to
// mispredict.
size_t StoredList::FindRank(Neighbor entry, size_t end) const {
  size_t rank = 0;
  for (size_t count = end; count > 1; count -= count / 2)
    rank += count / 2 * static_cast<size_t>(GetDistance(rank + count / 2) < entry.distance);
  while (rank < end && GetEntry(rank) <= entry) ++rank;
  return rank;
}

void StoredList::RemoveEntries(std::string_view indices, std::vector<Neighbor>& removed) {
  const size_t count = indices.size() / sizeof(uint16_t);
  removed.clear();
  for (size_t rank = 0; rank < count; ++rank) {
    const size_t index = LoadValue<uint16_t>(indices, rank);
    const size_t end = rank + 1 < count ? LoadValue<uint16_t>(indices, rank + 1) : size_;
    SNAPKNN_CHECK(index < end && end <= size_);
    removed.push_back(GetEntry(index));
    MoveEntries(index + 1, end, index - rank);
  }
  size_ -= count;
}

void StoredList::AddEntries(std::string_view added, std::vector<uint16_t>& indices) {
  const size_t count = added.size() / sizeof(Neighbor);
  indices.resize(count);
  FitCapacity(size_ + count);
  size_t end = std::exchange(size_, size_ + count);
  for (size_t rank = count; rank-- > 0;) {
    const auto entry = LoadValue<Neighbor>(added, rank);
    const size_t first = FindRank(entry, end);
    MoveEntries(first, std::exchange(end, first), first + rank + 1);
    words_[first + rank] = entry.item_id;
    words_[GetCapacity() + first + rank] = std::bit_cast<uint64_t>(entry.distance);
    indices[rank] = static_cast<uint16_t>(first + rank);
  }
}

void StoredList::PrefetchEdit(const UserEdit& edit) const {
  const bool only_removes = edit.added_entries.empty() && !edit.removed_indices.empty();
  const size_t first = only_removes ? LoadValue<uint16_t>(edit.removed_indices) : 0;
  PrefetchWords(GetCapacity(), first, size_);
  PrefetchWords(0, first, size_);
}

void StoredList::ApplyEdit(const UserEdit& edit, DisplacedEntries& displaced) {
  if (!edit.bounds.empty()) {
    ball_ = LoadValue<Neighbor>(edit.bounds, 0);
    hot_bound_ = LoadValue<Neighbor>(edit.bounds, 1);
  }
  RemoveEntries(edit.removed_indices, displaced.removed_entries);
  AddEntries(edit.added_entries, displaced.added_indices);
}

}  // namespace snapknn::engine
