#include "engine/shard/user_edit.h"

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::engine {
namespace {

constexpr uint8_t kStateMask = 3;
constexpr uint8_t kHasBounds = 4;
constexpr uint8_t kHasVector = 8;
constexpr uint8_t kHasFilter = 64;  // A uint32 size and the filter follow the vector.
constexpr size_t kBoundsBytes = 2 * sizeof(Neighbor);

struct [[gnu::packed]] EditHeader {
  uint64_t user_id;
  uint8_t flags;
  uint16_t removed_count;  // A run of indices counts as its two values.
  uint16_t added_count;
};

// Writes a run of three or more consecutive indices as its last and its first one, which is the only
// descending pair. Returns the number of written values.
uint16_t AppendIndices(std::string& delta, std::string_view indices) {
  const size_t old_size = delta.size();
  const size_t count = indices.size() / sizeof(uint16_t);
  const auto get_index = [&](size_t rank) { return LoadValue<uint16_t>(indices, rank); };
  for (size_t first = 0, end = 0; first < count; first = end) {
    for (++end; end < count && get_index(end) == get_index(end - 1) + 1;) ++end;
    if (end - first > 2) AppendValue(delta, get_index(end - 1));
    AppendValue(delta, get_index(first));
    if (end - first == 2) AppendValue(delta, get_index(end - 1));
  }
  return (delta.size() - old_size) / sizeof(uint16_t);
}

// Reverses AppendIndices.
std::string_view DecodeIndices(std::string_view values, std::pmr::memory_resource& arena) {
  const size_t value_count = values.size() / sizeof(uint16_t);
  const auto visit_runs = [&](auto visit) {
    for (size_t rank = 0; rank < value_count; ++rank) {
      const auto last = LoadValue<uint16_t>(values, rank);
      if (rank + 1 < value_count && LoadValue<uint16_t>(values, rank + 1) < last) ++rank;
      const auto first = LoadValue<uint16_t>(values, rank);
      visit(first, last - first + 1);
    }
  };
  size_t index_count = 0;
  visit_runs([&](uint16_t, size_t length) { index_count += length; });
  if (index_count == value_count) return values;
  const std::span indices(std::pmr::polymorphic_allocator<uint16_t>(&arena).allocate(index_count),
                          index_count);
  auto output = indices.begin();
  visit_runs([&](uint16_t first, ptrdiff_t length) {
    std::iota(output, output + length, first);
    output += length;
  });
  return ViewBytes(indices);
}

}  // namespace

void UserEdit::AppendTo(std::string& delta) const {
  SNAPKNN_CHECK(GetAddedCount() <= UINT16_MAX);
  const auto flags = static_cast<uint8_t>(static_cast<uint8_t>(state) | (bounds.empty() ? 0 : kHasBounds) |
                                          (vector.empty() ? 0 : kHasVector) | (filter ? kHasFilter : 0));
  EditHeader header{user_id, flags, 0, static_cast<uint16_t>(GetAddedCount())};
  const size_t header_offset = delta.size();
  AppendValue(delta, header);
  if (!bounds.empty()) delta.append(bounds);
  if (!vector.empty()) delta.append(vector);
  if (filter) {
    AppendValue<uint32_t>(delta, filter->size());
    delta.append(*filter);
  }
  header.removed_count = AppendIndices(delta, removed_indices);
  if (!added_entries.empty()) delta.append(added_entries);
  std::memcpy(&delta[header_offset], &header, sizeof(header));
}

UserEdit UserEdit::DecodeEdit(const char*& input, uint32_t dimension,
                              std::pmr::monotonic_buffer_resource& arena) {
  const auto take_bytes = [&](size_t size) {
    return std::string_view(std::exchange(input, input + size), size);
  };
  const auto header = LoadValue<EditHeader>(take_bytes(sizeof(EditHeader)));
  UserEdit edit{.user_id = header.user_id,
                .state = static_cast<UserState>(header.flags & kStateMask),
                .bounds = take_bytes((header.flags & kHasBounds) != 0 ? kBoundsBytes : 0),
                .vector = take_bytes((header.flags & kHasVector) != 0 ? dimension * sizeof(float) : 0)};
  if ((header.flags & kHasFilter) != 0)
    edit.filter = take_bytes(LoadValue<uint32_t>(take_bytes(sizeof(uint32_t))));
  edit.removed_indices = DecodeIndices(take_bytes(header.removed_count * sizeof(uint16_t)), arena);
  edit.added_entries = take_bytes(header.added_count * sizeof(Neighbor));
  return edit;
}

std::string_view ViewBounds(const NeighborList& list) {
  static_assert(offsetof(NeighborList, hot_bound) == offsetof(NeighborList, ball) + sizeof(Neighbor));
  return {reinterpret_cast<const char*>(&list.ball), kBoundsBytes};
}

}  // namespace snapknn::engine
