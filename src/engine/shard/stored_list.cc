#include "engine/shard/stored_list.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::engine {

NeighborList ListView::CopyList() const {
  NeighborList list{std::vector<Neighbor>(size_), GetBall(), GetHotBound()};
  for (size_t rank = 0; rank < size_; ++rank) list.entries[rank] = GetEntry(rank);
  return list;
}

bool ListView::HasSamePrefix(const ListView& other, size_t count) const {
  size_t rank = 0;
  while (rank < std::min({count, size_, other.size_}) && GetEntry(rank) == other.GetEntry(rank)) ++rank;
  return rank == std::min(count, std::max(size_, other.size_));
}

// The casts in this class are safe because its constructor takes a mutable row.
void ListEditor::SetBounds(Neighbor ball, Neighbor hot_bound) {
  std::ranges::copy(std::array{ball, hot_bound}, const_cast<Neighbor*>(bounds_));
}

void ListEditor::SetEntry(size_t rank, Neighbor entry) {
  const_cast<uint64_t&>(GetIds()[rank]) = entry.item_id;
  const_cast<double&>(GetDistances()[rank]) = entry.distance;
}

void ListEditor::MoveEntries(size_t first, size_t end, size_t target) {
  if (first == end) return;
  const auto move_column = [&]<typename T>(const T* column) {
    std::memmove(const_cast<T*>(column) + target, column + first, (end - first) * sizeof(T));
  };
  move_column(GetIds().data());
  move_column(GetDistances().data());
}

// Returns how many of the first `end` entries are at most `entry`. The binary search has no branch to
// mispredict.
size_t ListEditor::FindRank(Neighbor entry, size_t end) const {
  size_t rank = 0;
  for (size_t count = end; count > 1; count -= count / 2)
    rank += count / 2 * static_cast<size_t>(GetDistances()[rank + count / 2] < entry.distance);
  while (rank < end && GetEntry(rank) <= entry) ++rank;
  return rank;
}

void ListEditor::CopyEntries(const ListView& source, std::string_view skipped_indices) {
  for (size_t rank = 0; rank < source.GetSize(); ++rank) {
    if (!skipped_indices.empty() && LoadValue<uint16_t>(skipped_indices) == rank) {
      skipped_indices.remove_prefix(sizeof(uint16_t));
      continue;
    }
    SNAPKNN_CHECK(size_ < capacity_);
    SetEntry(size_++, source.GetEntry(rank));
  }
  SNAPKNN_CHECK(skipped_indices.empty());
}

void ListEditor::RemoveEntries(std::string_view indices) {
  const size_t count = indices.size() / sizeof(uint16_t);
  for (size_t rank = 0; rank < count; ++rank) {
    const size_t index = LoadValue<uint16_t>(indices, rank);
    const size_t end = rank + 1 < count ? LoadValue<uint16_t>(indices, rank + 1) : size_;
    SNAPKNN_CHECK(index < end && end <= size_);
    MoveEntries(index + 1, end, index - rank);
  }
  size_ -= count;
}

void ListEditor::InsertEntries(std::string_view entries, std::string_view indices) {
  const size_t count = entries.size() / sizeof(Neighbor);
  SNAPKNN_CHECK(size_ + count <= capacity_);
  size_t end = std::exchange(size_, size_ + count);
  for (size_t rank = count; rank-- > 0;) {
    const size_t first = LoadValue<uint16_t>(indices, rank) - rank;
    SNAPKNN_CHECK(first <= end);
    MoveEntries(first, end, first + rank + 1);
    end = first;
    SetEntry(first + rank, LoadValue<Neighbor>(entries, rank));
  }
}

void ListEditor::AddEntries(std::string_view entries, std::span<uint16_t> indices) {
  const size_t count = entries.size() / sizeof(Neighbor);
  SNAPKNN_CHECK(size_ + count <= capacity_);
  size_t end = std::exchange(size_, size_ + count);
  for (size_t rank = count; rank-- > 0;) {
    const auto entry = LoadValue<Neighbor>(entries, rank);
    const size_t first = FindRank(entry, end);
    MoveEntries(first, end, first + rank + 1);
    end = first;
    SetEntry(first + rank, entry);
    if (!indices.empty()) indices[rank] = static_cast<uint16_t>(first + rank);
  }
}

}  // namespace snapknn::engine
