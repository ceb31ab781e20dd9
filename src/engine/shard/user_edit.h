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
  // The new encoded filter, which needs `vector`. Without it, a present user keeps its filter.
  std::optional<std::string_view> filter = {};

  size_t GetRemovedCount() const { return removed_indices.size() / sizeof(uint16_t); }
  size_t GetAddedCount() const { return added_entries.size() / sizeof(Neighbor); }

  void AppendTo(std::string& delta) const;

  // Decodes the edit at `input`, which must be intact, and advances `input` past it. The views point into the
  // input or into `arena`.
  static UserEdit DecodeEdit(const char*& input, uint32_t dimension,
                             std::pmr::monotonic_buffer_resource& arena);
};

// The removed_indices and the added_entries of an edit.
struct ListDifference {
  // `old_list` is a NeighborList or a ListView of `old_size` entries. It is not read if `entries` is empty.
  template <typename List>
  ListDifference(const List& old_list, uint16_t old_size, std::span<const Neighbor> entries) {
    removed_indices.reserve(old_size);
    added_entries.reserve(entries.size());
    auto next = entries.begin();
    for (uint16_t index = 0; index < old_size; ++index) {
      while (next != entries.end() && *next < old_list.GetEntry(index)) added_entries.push_back(*next++);
      if (next != entries.end() && *next == old_list.GetEntry(index)) {
        ++next;
      } else {
        removed_indices.push_back(index);
      }
    }
    added_entries.insert(added_entries.end(), next, entries.end());
  }

  std::vector<uint16_t> removed_indices;
  std::vector<Neighbor> added_entries;
};

// Returns the bytes of list.ball and list.hot_bound.
std::string_view ViewBounds(const NeighborList& list);

}  // namespace snapknn::engine
