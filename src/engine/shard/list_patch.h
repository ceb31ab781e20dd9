// The small edits that a spilled list has received since its row was written.
#pragma once

#include <array>
#include <vector>

#include "engine/shard/stored_list.h"
#include "engine/shard/user_edit.h"

namespace snapknn::engine {

// A backup's lists are mostly on the disk. A patch stays in memory and absorbs about ten typical edits, so
// only every tenth edit must read the list.
class ListPatch {
 public:
  static constexpr size_t kBytes = 128;

  // The list has `base_size` entries in its row.
  explicit ListPatch(uint16_t base_size) : base_size_(base_size) {}

  // Appends an edit that changes only entries. Returns false, and changes nothing, if there is no room.
  bool TryAddEdit(const UserEdit& edit);

  // Writes the list that results from `base_row` and all edits to `buffer`.
  ListView ApplyEdits(std::span<const std::byte> base_row, std::vector<std::byte>& buffer) const;

 private:
  uint16_t base_size_;
  uint8_t used_bytes_ = 0;
  // An edit is a byte with two 4-bit counts, the removed indices, and the added entries.
  std::array<char, kBytes - 3> edits_{};
};
static_assert(sizeof(ListPatch) == ListPatch::kBytes);

}  // namespace snapknn::engine
