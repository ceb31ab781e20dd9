#include "engine/user_edit.h"

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn {
namespace {

constexpr uint8_t kStateMask = 3;
constexpr uint8_t kHasBounds = 4;
constexpr uint8_t kHasVector = 8;
constexpr size_t kBoundsBytes = 2 * sizeof(Neighbor);

struct [[gnu::packed]] EditHeader {
  uint64_t user_id;
  uint8_t flags;
  uint16_t removed_count;
  uint16_t added_count;
};

void RemoveEntries(std::vector<Neighbor>& entries, std::string_view indices, std::vector<Neighbor>& removed) {
  const size_t count = indices.size() / sizeof(uint16_t);
  removed.resize(count);
  for (size_t rank = 0; rank < count; ++rank) {
    const size_t index = LoadValue<uint16_t>(indices, rank);
    const size_t end = rank + 1 < count ? LoadValue<uint16_t>(indices, rank + 1) : entries.size();
    SNAPKNN_CHECK(index < end && end <= entries.size());
    removed[rank] = entries[index];
    std::copy(entries.begin() + index + 1, entries.begin() + end, entries.begin() + index - rank);
  }
  entries.resize(entries.size() - count);
}

// Lists dominate a node's memory, so their capacity moves in small steps instead of doubling.
void FitCapacity(std::vector<Neighbor>& entries, size_t size) {
  constexpr size_t kStep = 16;
  if (size <= entries.capacity() && entries.capacity() < size + 3 * kStep) return;
  std::vector<Neighbor> fitted;
  fitted.reserve((size + kStep - 1) / kStep * kStep);
  fitted.assign(entries.begin(), entries.end());
  entries = std::move(fitted);
}

void AddEntries(std::vector<Neighbor>& entries, std::string_view added, std::vector<uint16_t>& indices) {
  const size_t count = added.size() / sizeof(Neighbor);
  indices.resize(count);
  size_t end = entries.size();
  FitCapacity(entries, end + count);
  entries.resize(end + count);
  for (size_t rank = count; rank-- > 0;) {
    const auto entry = LoadValue<Neighbor>(added, rank);
    for (; end > 0 && entry < entries[end - 1]; --end) entries[end + rank] = entries[end - 1];
    entries[end + rank] = entry;
    indices[rank] = static_cast<uint16_t>(end + rank);
  }
}

}  // namespace

size_t UserEdit::GetEncodedSize() const {
  return sizeof(EditHeader) + bounds.size() + vector.size() + removed_indices.size() + added_entries.size();
}

void UserEdit::Encode(char* output) const {
  SNAPKNN_CHECK(added_entries.size() / sizeof(Neighbor) <= UINT16_MAX);
  const EditHeader header{
      user_id,
      static_cast<uint8_t>(static_cast<uint8_t>(state) | (bounds.empty() ? 0 : kHasBounds) |
                           (vector.empty() ? 0 : kHasVector)),
      static_cast<uint16_t>(removed_indices.size() / sizeof(uint16_t)),
      static_cast<uint16_t>(added_entries.size() / sizeof(Neighbor))};
  std::memcpy(output, &header, sizeof(header));
  output += sizeof(header);
  for (const std::string_view part : {bounds, vector, removed_indices, added_entries}) {
    output = std::copy(part.begin(), part.end(), output);
  }
}

void UserEdit::AppendTo(std::string& bytes) const {
  const size_t offset = bytes.size();
  bytes.resize(offset + GetEncodedSize());
  Encode(bytes.data() + offset);
}

UserEdit UserEdit::Decode(const char*& input, uint32_t dimension) {
  const auto take_bytes = [&](size_t size) {
    return std::string_view(std::exchange(input, input + size), size);
  };
  const auto header = LoadValue<EditHeader>(take_bytes(sizeof(EditHeader)));
  return {.user_id = header.user_id,
          .state = static_cast<UserState>(header.flags & kStateMask),
          .bounds = take_bytes((header.flags & kHasBounds) != 0 ? kBoundsBytes : 0),
          .vector = take_bytes((header.flags & kHasVector) != 0 ? dimension * sizeof(float) : 0),
          .removed_indices = take_bytes(header.removed_count * sizeof(uint16_t)),
          .added_entries = take_bytes(header.added_count * sizeof(Neighbor))};
}

std::string_view ViewBounds(const NeighborList& list) {
  static_assert(offsetof(NeighborList, hot_bound) == offsetof(NeighborList, ball) + sizeof(Neighbor));
  return {reinterpret_cast<const char*>(&list.ball), kBoundsBytes};
}

void EditList(NeighborList& list, const UserEdit& edit, DisplacedEntries& displaced) {
  if (!edit.bounds.empty()) {
    list.ball = LoadValue<Neighbor>(edit.bounds, 0);
    list.hot_bound = LoadValue<Neighbor>(edit.bounds, 1);
  }
  RemoveEntries(list.entries, edit.removed_indices, displaced.removed_entries);
  AddEntries(list.entries, edit.added_entries, displaced.added_indices);
}

}  // namespace snapknn
