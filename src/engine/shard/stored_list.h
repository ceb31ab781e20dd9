// The layout of a user's list in a row: the ball, the hot bound, all IDs, and then all distances. The IDs lie
// apart from the distances because most reads need only the IDs.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "engine/shard/neighbor_list.h"

namespace snapknn::engine {

constexpr size_t kListBoundsBytes = 2 * sizeof(Neighbor);

// Returns the smallest row size for a list of `entry_count` entries.
constexpr size_t GetListBytes(size_t entry_count) {
  return kListBoundsBytes + entry_count * sizeof(Neighbor);
}

// Reads a list from a row that it does not own.
class ListView {
 public:
  // The default list is empty and unbounded. It needs no row.
  ListView() = default;
  ListView(std::span<const std::byte> row, size_t size)
      : bounds_(reinterpret_cast<const Neighbor*>(row.data())),
        capacity_((row.size() - kListBoundsBytes) / sizeof(Neighbor)),
        size_(size) {}

  size_t GetSize() const { return size_; }
  std::span<const uint64_t> GetIds() const { return {reinterpret_cast<const uint64_t*>(bounds_ + 2), size_}; }
  std::span<const double> GetDistances() const {
    return {reinterpret_cast<const double*>(bounds_ + 2) + capacity_, size_};
  }
  Neighbor GetEntry(size_t rank) const { return {GetDistances()[rank], GetIds()[rank]}; }
  Neighbor GetBall() const { return bounds_[0]; }
  Neighbor GetHotBound() const { return bounds_[1]; }
  NeighborList CopyList() const;
  // Returns whether both lists have the same first `count` entries, or are shorter and equal.
  bool HasSamePrefix(const ListView& other, size_t count) const;

 protected:
  static constexpr std::array kNoBounds{kUnbounded, kUnbounded};

  const Neighbor* bounds_ = kNoBounds.data();
  size_t capacity_ = 0;
  size_t size_ = 0;
};

// Changes a list in its row, which must be large enough for the result. An `indices` argument is a packed
// array of ascending uint16 values, and an `entries` argument is one of ascending Neighbor values.
class ListEditor : public ListView {
 public:
  ListEditor(std::span<std::byte> row, size_t size) : ListView(row, size) {}

  void SetBounds(Neighbor ball, Neighbor hot_bound);
  // Appends the entries of `source` other than those at `skipped_indices`.
  void CopyEntries(const ListView& source, std::string_view skipped_indices);
  void RemoveEntries(std::string_view indices);
  // Writes the index that each entry gets to `indices`, unless that is empty.
  void AddEntries(std::string_view entries, std::span<uint16_t> indices = {});
  // Adds entries whose indices in the resulting list are known.
  void InsertEntries(std::string_view entries, std::string_view indices);

 private:
  void SetEntry(size_t rank, Neighbor entry);
  void MoveEntries(size_t first, size_t end, size_t target);
  size_t FindRank(Neighbor entry, size_t end) const;
};

}  // namespace snapknn::engine
