#include "engine/shard/user_edit.h"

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

void UserEdit::AppendTo(std::string& delta) const {
  SNAPKNN_CHECK(GetAddedCount() <= UINT16_MAX);
  const auto flags = static_cast<uint8_t>(static_cast<uint8_t>(state) | (bounds.empty() ? 0 : kHasBounds) |
                                          (vector.empty() ? 0 : kHasVector));
  AppendValue(delta, EditHeader{user_id, flags, static_cast<uint16_t>(GetRemovedCount()),
                                static_cast<uint16_t>(GetAddedCount())});
  for (const std::string_view part : {bounds, vector, removed_indices, added_entries}) {
    if (!part.empty()) delta.append(part);
  }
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
