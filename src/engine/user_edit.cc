#include "engine/user_edit.h"

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::engine {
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

}  // namespace

size_t UserEdit::GetEncodedSize() const {
  return sizeof(EditHeader) + bounds.size() + vector.size() + removed_indices.size() + added_entries.size();
}

void UserEdit::EncodeEdit(char* output) const {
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

void UserEdit::AppendTo(std::vector<std::string>& deltas, size_t delta_bytes) const {
  if (deltas.empty() || deltas.back().size() >= delta_bytes) deltas.emplace_back();
  std::string& bytes = deltas.back();
  const size_t offset = bytes.size();
  bytes.resize(offset + GetEncodedSize());
  EncodeEdit(bytes.data() + offset);
}

UserEdit UserEdit::DecodeEdit(const char*& input, uint32_t dimension) {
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

}  // namespace snapknn::engine
