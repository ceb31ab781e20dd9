// The form in which a shard keeps a user's list.
#pragma once

#include <bit>

#include "engine/user_edit.h"

namespace snapknn::engine {

// What an edit's inverse needs. Reused between edits.
struct DisplacedEntries {
  std::vector<Neighbor> removed_entries;
  std::vector<uint16_t> added_indices;
};

// A NeighborList whose IDs lie apart from its distances, since most reads need only the IDs.
class StoredList {
 public:
  size_t GetSize() const { return size_; }
  std::span<const uint64_t> GetIds() const { return {words_.data(), size_}; }
  double GetDistance(size_t rank) const { return std::bit_cast<double>(words_[GetCapacity() + rank]); }
  Neighbor GetEntry(size_t rank) const { return {GetDistance(rank), words_[rank]}; }
  Neighbor GetBall() const { return ball_; }
  Neighbor GetHotBound() const { return hot_bound_; }
  NeighborList CopyList() const;

  // Applies the bounds and the entries of `edit`.
  void ApplyEdit(const UserEdit& edit, DisplacedEntries& displaced);

  // Both start to load the first `count` values into the cache.
  void PrefetchIds(size_t count = SIZE_MAX) const { PrefetchWords(0, 0, count); }
  void PrefetchDistances(size_t count = SIZE_MAX) const { PrefetchWords(GetCapacity(), 0, count); }
  // Starts to load the entries that `edit` may move.
  void PrefetchEdit(const UserEdit& edit) const;

 private:
  size_t GetCapacity() const { return words_.size() / 2; }
  void PrefetchWords(size_t column, size_t first, size_t end) const {
    constexpr size_t kLineWords = 64 / sizeof(uint64_t);
    for (size_t rank = first / kLineWords * kLineWords; rank < std::min(size_, end); rank += kLineWords)
      __builtin_prefetch(&words_[column + rank]);
  }
  void FitCapacity(size_t size);
  void MoveEntries(size_t first, size_t end, size_t target);
  size_t FindRank(Neighbor entry, size_t end) const;
  void RemoveEntries(std::string_view indices, std::vector<Neighbor>& removed);
  void AddEntries(std::string_view added, std::vector<uint16_t>& indices);

  std::vector<uint64_t> words_;  // The first half has the IDs, and the second half the distances.
  size_t size_ = 0;
  Neighbor ball_ = kUnbounded;
  Neighbor hot_bound_ = kUnbounded;
};

}  // namespace snapknn::engine
