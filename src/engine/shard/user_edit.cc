#include "engine/shard/user_edit.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/probe.h"

namespace snapknn::engine {
namespace {

constexpr uint8_t kStateMask = 3;
constexpr uint8_t kHasBounds = 4;
constexpr uint8_t kHasVector = 8;
constexpr uint8_t kHasHotBound = 16;
constexpr uint8_t kIsPacked = 32;
constexpr uint8_t kHasFilter = 64;  // A uint32 size and the filter follow the vector.
// A header with these flags starts an ID table, and has the number of IDs in place of a user's ID.
constexpr uint8_t kIdTableFlags = 3;
constexpr size_t kMaxIdTableSize = UINT16_MAX;
constexpr int kIdHashBits = 17;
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

// Appends all fields before the added entries.
void AppendEditPrefix(std::string& delta, const UserEdit& edit, uint8_t extra_flags) {
  SNAPKNN_CHECK(edit.GetAddedCount() <= UINT16_MAX);
  const auto flags = static_cast<uint8_t>(
      static_cast<uint8_t>(edit.state) | (edit.bounds.empty() ? 0 : kHasBounds) |
      (edit.vector.empty() ? 0 : kHasVector) | (edit.hot_bound.empty() ? 0 : kHasHotBound) |
      (edit.filter ? kHasFilter : 0) | extra_flags);
  EditHeader header{edit.user_id, flags, 0, static_cast<uint16_t>(edit.GetAddedCount())};
  const size_t header_offset = delta.size();
  AppendValue(delta, header);
  if (!edit.bounds.empty()) delta.append(edit.bounds);
  if (!edit.hot_bound.empty()) delta.append(edit.hot_bound);
  if (!edit.vector.empty()) delta.append(edit.vector);
  if (edit.filter) {
    AppendValue<uint32_t>(delta, edit.filter->size());
    delta.append(*edit.filter);
  }
  header.removed_count = AppendIndices(delta, edit.removed_indices);
  std::memcpy(&delta[header_offset], &header, sizeof(header));
}

// Maps the bits of a float64 to an int64 of the same order, and back.
uint64_t ToggleOrderedBits(uint64_t bits) { return bits >> 63 == 0 ? bits : bits ^ INT64_MAX; }

// Appends the first distance, a bit count, and each further distance's increase in that many bits.
void AppendDistances(std::string& delta, std::string_view entries) {
  // One unaligned load of 8 bytes covers this many bits at any bit offset.
  constexpr size_t kMaxUnalignedBitCount = 57;
  const size_t count = entries.size() / sizeof(Neighbor);
  const auto get_key = [&](size_t rank) {
    return ToggleOrderedBits(std::bit_cast<uint64_t>(LoadValue<Neighbor>(entries, rank).distance));
  };
  uint64_t used_bits = 0;
  for (size_t rank = 1; rank < count; ++rank) used_bits |= get_key(rank) - get_key(rank - 1);
  const size_t bit_count = used_bits >> kMaxUnalignedBitCount == 0 ? std::bit_width(used_bits) : 64;
  AppendValue(delta, LoadValue<Neighbor>(entries).distance);
  AppendValue(delta, static_cast<uint8_t>(bit_count));
  const size_t end = delta.size() + ((count - 1) * bit_count + 7) / 8;
  size_t position = 8 * delta.size();
  delta.resize(end + sizeof(uint64_t));
  uint64_t word = 0;  // This is the content from the byte of `position` on.
  for (size_t rank = 1; rank < count; ++rank, position += bit_count) {
    word |= (get_key(rank) - get_key(rank - 1)) << position % 8;
    std::memcpy(&delta[position / 8], &word, sizeof(word));
    const size_t complete_bit_count = (position % 8 + bit_count) / 8 * 8;
    word = complete_bit_count == 64 ? 0 : word >> complete_bit_count;
  }
  delta.resize(end);
}

// Returns the `bit_count` bits at `position` that AppendDistances has written.
uint64_t LoadBits(std::string_view bytes, size_t position, size_t bit_count) {
  const std::string_view rest = bytes.substr(position / 8);
  uint64_t word = 0;
  if (rest.size() >= sizeof(word)) {
    word = LoadValue<uint64_t>(rest);
  } else {
    rest.copy(reinterpret_cast<char*>(&word), rest.size());
  }
  return bit_count == 64 ? word : word >> position % 8 & ((uint64_t{1} << bit_count) - 1);
}

}  // namespace

void UserEdit::AppendTo(std::string& delta) const {
  AppendEditPrefix(delta, *this, 0);
  if (!added_entries.empty()) delta.append(added_entries);
}

void UserDeltaWriter::AddEdit(const UserEdit& edit) {
  if (edit.added_indices.empty()) return edit.AppendTo(edits_);
  if (item_ids_.size() + edit.GetAddedCount() > kMaxIdTableSize) CloseTable();
  if (item_ids_.empty()) table_offset_ = edits_.size();
  AppendEditPrefix(edits_, edit, kIsPacked);
  const size_t count_offset = edits_.size();
  AppendValue(edits_, uint16_t{0});
  const uint16_t value_count = AppendIndices(edits_, edit.added_indices);
  std::memcpy(&edits_[count_offset], &value_count, sizeof(value_count));
  AppendItemIndices(edit.added_entries);
  AppendDistances(edits_, edit.added_entries);
}

// A third of the IDs are new, at random, so the loop has no branch on that.
void UserDeltaWriter::AppendItemIndices(std::string_view entries) {
  const size_t count = entries.size() / sizeof(Neighbor);
  const auto get_id = [&](size_t rank) { return LoadValue<Neighbor>(entries, rank).item_id; };
  const auto get_bucket = [](uint64_t id) { return MixBits(id) >> (64 - kIdHashBits); };
  item_numbers_.resize(size_t{1} << kIdHashBits);
  uint16_t* const numbers = item_numbers_.data();
  for (size_t rank = 0; rank < count; ++rank) __builtin_prefetch(&numbers[get_bucket(get_id(rank))]);
  size_t id_count = item_ids_.size();
  item_ids_.resize(id_count + count);
  uint64_t* const ids = item_ids_.data();
  for (size_t rank = 0; rank < count; ++rank)
    __builtin_prefetch(ids + std::max<size_t>(numbers[get_bucket(get_id(rank))], 1) - 1);
  edits_.resize(edits_.size() + count * sizeof(uint16_t));
  char* const output = edits_.data() + edits_.size() - count * sizeof(uint16_t);
  for (size_t rank = 0; rank < count; ++rank) {
    const uint64_t id = ids[id_count] = get_id(rank);
    size_t bucket = get_bucket(id);
    // An empty bucket leads to the ID that was just appended.
    const auto get_index = [&] { return std::min<size_t>(numbers[bucket] - size_t{1}, id_count); };
    while (ids[get_index()] != id) bucket = (bucket + 1) % (size_t{1} << kIdHashBits);
    const auto index = static_cast<uint16_t>(get_index());
    numbers[bucket] = index + 1;
    id_count += index == id_count ? 1 : 0;
    std::memcpy(output + rank * sizeof(index), &index, sizeof(index));
  }
  item_ids_.resize(id_count);
}

void UserDeltaWriter::CloseTable() {
  if (item_ids_.empty()) return;
  CountProbe("delta_with_packed_edits");
  // An insertion would double the capacity, which counts toward the round's buffers.
  std::string edits;
  edits.reserve(GetSize() + sizeof(EditHeader));
  edits.append(edits_, 0, table_offset_);
  AppendValue(edits, EditHeader{item_ids_.size(), kIdTableFlags, 0, 0});
  edits.append(ViewBytes(item_ids_)).append(edits_, table_offset_);
  edits_.swap(edits);
  item_ids_ = std::vector<uint64_t>();
  item_numbers_ = std::vector<uint16_t>();
}

std::string UserDeltaWriter::TakeDelta() {
  CloseTable();
  return std::exchange(edits_, {});
}

std::string_view UserDeltaReader::TakeBytes(size_t size) {
  SNAPKNN_CHECK(size <= input_.size());
  const std::string_view bytes(input_.data(), size);
  input_.remove_prefix(size);
  return bytes;
}

UserEdit UserDeltaReader::ReadEdit(std::pmr::monotonic_buffer_resource& arena) {
  auto header = LoadValue<EditHeader>(TakeBytes(sizeof(EditHeader)));
  if (header.flags == kIdTableFlags) {
    item_ids_ = TakeBytes(header.user_id * sizeof(uint64_t));
    header = LoadValue<EditHeader>(TakeBytes(sizeof(EditHeader)));
  }
  const auto take_field = [&](uint8_t flag, size_t size) {
    return TakeBytes((header.flags & flag) != 0 ? size : 0);
  };
  UserEdit edit{.user_id = header.user_id, .state = static_cast<UserState>(header.flags & kStateMask)};
  edit.bounds = take_field(kHasBounds, kBoundsBytes);
  edit.hot_bound = take_field(kHasHotBound, sizeof(Neighbor));
  edit.vector = take_field(kHasVector, dimension_ * sizeof(float));
  if ((header.flags & kHasFilter) != 0)
    edit.filter = TakeBytes(LoadValue<uint32_t>(TakeBytes(sizeof(uint32_t))));
  edit.removed_indices = DecodeIndices(TakeBytes(header.removed_count * sizeof(uint16_t)), arena);
  if ((header.flags & kIsPacked) == 0) {
    edit.added_entries = TakeBytes(header.added_count * sizeof(Neighbor));
    return edit;
  }
  const auto value_count = LoadValue<uint16_t>(TakeBytes(sizeof(uint16_t)));
  edit.added_indices = DecodeIndices(TakeBytes(value_count * sizeof(uint16_t)), arena);
  edit.added_entries = ReadPackedEntries(header.added_count, arena);
  return edit;
}

std::string_view UserDeltaReader::ReadPackedEntries(size_t count, std::pmr::memory_resource& arena) {
  const std::string_view item_indices = TakeBytes(count * sizeof(uint16_t));
  uint64_t key = ToggleOrderedBits(LoadValue<uint64_t>(TakeBytes(sizeof(double))));
  const size_t bit_count = LoadValue<uint8_t>(TakeBytes(1));
  const std::string_view increases = TakeBytes(((count - 1) * bit_count + 7) / 8);
  const std::span entries(std::pmr::polymorphic_allocator<Neighbor>(&arena).allocate(count), count);
  for (size_t rank = 0; rank < count; ++rank) {
    if (rank > 0) key += LoadBits(increases, (rank - 1) * bit_count, bit_count);
    const size_t item_index = LoadValue<uint16_t>(item_indices, rank);
    SNAPKNN_CHECK(item_index < item_ids_.size() / sizeof(uint64_t));
    entries[rank] = {std::bit_cast<double>(ToggleOrderedBits(key)),
                     LoadValue<uint64_t>(item_ids_, item_index)};
  }
  return ViewBytes(entries);
}

std::string_view ViewBounds(const NeighborList& list) {
  static_assert(offsetof(NeighborList, hot_bound) == offsetof(NeighborList, ball) + sizeof(Neighbor));
  return {reinterpret_cast<const char*>(&list.ball), kBoundsBytes};
}

}  // namespace snapknn::engine
