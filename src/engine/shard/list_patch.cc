#include "engine/shard/list_patch.h"

#include <algorithm>
#include <utility>

namespace snapknn::engine {

bool ListPatch::TryAddEdit(const UserEdit& edit) {
  const size_t byte_count = 1 + edit.removed_indices.size() + edit.added_entries.size();
  if (edit.GetRemovedCount() > 15 || used_bytes_ + byte_count > edits_.size()) return false;
  char* output = &edits_[used_bytes_];
  *output++ = static_cast<char>(edit.GetAddedCount() << 4 | edit.GetRemovedCount());
  std::ranges::copy(edit.added_entries, std::ranges::copy(edit.removed_indices, output).out);
  used_bytes_ += byte_count;
  return true;
}

ListView ListPatch::ApplyEdits(std::span<const std::byte> base_row, std::vector<std::byte>& buffer) const {
  const ListView base(base_row, base_size_);
  buffer.resize(GetListBytes(base_size_ + kBytes / sizeof(Neighbor)));
  ListEditor list(buffer, 0);
  list.SetBounds(base.GetBall(), base.GetHotBound());
  list.CopyEntries(base, {});
  std::string_view edits(edits_.data(), used_bytes_);
  const auto take_bytes = [&](size_t size) {
    return std::exchange(edits, edits.substr(size)).substr(0, size);
  };
  while (!edits.empty()) {
    const auto counts = static_cast<uint8_t>(take_bytes(1)[0]);
    list.RemoveEntries(take_bytes((counts & 15) * sizeof(uint16_t)));
    list.AddEntries(take_bytes((counts >> 4) * sizeof(Neighbor)));
  }
  return list;
}

}  // namespace snapknn::engine
