// A change to one user. The same encoding serves replication, deltas and checkpoints.
#pragma once

#include <cstdint>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>

#include "engine/shard/neighbor_list.h"

namespace snapknn::engine {

// The values are part of the stored format.
enum class UserState : uint8_t {
  kAbsent = 0,
  kPending = 1,  // Awaits a search; the list is empty. No published snapshot holds such a user.
  kReady = 2,
};

// The views are packed arrays of any alignment.
struct UserEdit {
  uint64_t user_id = 0;
  UserState state = UserState::kReady;
  std::string_view bounds;           // The new ball and hot bound, or empty.
  std::string_view vector;           // The new vector, or empty.
  std::string_view removed_indices;  // Ascending uint16 indices into the old list.
  std::string_view added_entries;    // Ascending Neighbor values.
  std::string_view hot_bound;      // In place of `bounds`: the new hot bound of a ball that stays, or empty.
  std::string_view added_indices;  // The uint16 index of each added entry in the new list, or empty.
  // The new encoded filter, which needs `vector`. Without it, a present user keeps its filter.
  std::optional<std::string_view> filter = {};

  size_t GetRemovedCount() const { return removed_indices.size() / sizeof(uint16_t); }
  size_t GetAddedCount() const { return added_entries.size() / sizeof(Neighbor); }

  // Returns whether the edit changes the hot bound and names the index of every entry that it changes. No
  // such edit adds an entry that it removes.
  bool IsHotEdit() const { return !hot_bound.empty() && added_indices.empty() == added_entries.empty(); }

  // Omits added_indices, so that the edit needs no ID table.
  void AppendTo(std::string& delta) const;
};

// Collects the edits of one delta. An edit with added_indices is *packed*: it names its items by their index
// in the delta's ID table, which the fans of a burst share, and its distances by their differences.
class UserDeltaWriter {
 public:
  size_t GetSize() const { return edits_.size() + item_ids_.size() * sizeof(uint64_t); }
  void AddEdit(const UserEdit& edit);
  // Returns the delta and starts a new one. Deltas may be concatenated.
  std::string TakeDelta();

 private:
  void AppendItemIndices(std::string_view entries);
  // Moves the ID table to its position in edits_, before the first edit that uses it.
  void CloseTable();

  std::string edits_;
  size_t table_offset_ = 0;
  std::vector<uint64_t> item_ids_;
  // A hash table with linear probing. An element is 1 plus an index into item_ids_, or 0 if it is empty.
  std::vector<uint16_t> item_numbers_;
};

// Decodes the edits of an intact delta. A copy continues from the same edit.
class UserDeltaReader {
 public:
  UserDeltaReader(std::string_view delta, uint32_t dimension) : input_(delta), dimension_(dimension) {}

  bool HasEdit() const { return !input_.empty(); }
  // The views of the result point into the delta or into `arena`.
  UserEdit ReadEdit(std::pmr::monotonic_buffer_resource& arena);

 private:
  std::string_view TakeBytes(size_t size);
  std::string_view ReadPackedEntries(size_t count, std::pmr::memory_resource& arena);

  std::string_view input_;
  std::string_view item_ids_;
  uint32_t dimension_;
};

// The removed_indices, the added_entries and the added_indices of an edit.
struct ListDifference {
  // `old_list` is a NeighborList or a ListView of `old_size` entries. It is not read if `entries` is empty.
  template <typename List>
  ListDifference(const List& old_list, uint16_t old_size, std::span<const Neighbor> entries) {
    removed_indices.reserve(old_size);
    added_entries.reserve(entries.size());
    added_indices.reserve(entries.size());
    auto next = entries.begin();
    const auto add_entry = [&] {
      added_indices.push_back(next - entries.begin());
      added_entries.push_back(*next++);
    };
    for (uint16_t index = 0; index < old_size; ++index) {
      while (next != entries.end() && *next < old_list.GetEntry(index)) add_entry();
      if (next != entries.end() && *next == old_list.GetEntry(index)) {
        ++next;
      } else {
        removed_indices.push_back(index);
      }
    }
    while (next != entries.end()) add_entry();
  }

  std::vector<uint16_t> removed_indices;
  std::vector<Neighbor> added_entries;
  std::vector<uint16_t> added_indices;
};

// Returns the bytes of list.ball and list.hot_bound.
std::string_view ViewBounds(const NeighborList& list);

}  // namespace snapknn::engine
