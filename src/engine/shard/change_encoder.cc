#include "engine/shard/change_encoder.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"
#include "base/probe.h"

namespace snapknn::engine {
namespace {

// It is followed by the ID table if the section has it, the bitmap, the IDs outside the table, and one byte
// that tells whether it has the table. The size of an array is a multiple of 8, so that byte also marks the
// format.
struct BitmapHeader {
  uint64_t table_snapshot;
  uint64_t table_id_count;
};

struct BitmapSection {
  BitmapHeader header{};
  std::string_view table_ids;
  std::string_view bitmap;
  std::string_view explicit_ids;
};

size_t GetBitmapBytes(size_t id_count) { return (id_count + 63) / 64 * sizeof(uint64_t); }

std::string EncodeBitmapSection(std::span<const uint64_t> changed_ids, std::span<const uint64_t> table_ids,
                                uint64_t table_snapshot, bool includes_table) {
  std::vector<uint8_t> bitmap(GetBitmapBytes(table_ids.size()));
  std::vector<uint64_t> explicit_ids;
  for (size_t index = 0; const uint64_t id : changed_ids) {
    while (index < table_ids.size() && table_ids[index] < id) ++index;
    if (index < table_ids.size() && table_ids[index] == id) {
      bitmap[index / 8] |= 1 << index % 8;
    } else {
      explicit_ids.push_back(id);
    }
  }
  std::string section;
  AppendValue(section, BitmapHeader{table_snapshot, table_ids.size()});
  if (includes_table) section += ViewBytes(table_ids);
  section += ViewBytes(bitmap);
  section += ViewBytes(explicit_ids);
  AppendValue(section, includes_table);
  return section;
}

BitmapSection ParseBitmapSection(std::string_view bytes) {
  const auto take_words = [&, size = bytes.size()](size_t word_count) {
    if (bytes.size() % sizeof(uint64_t) != 1 || word_count > bytes.size() / sizeof(uint64_t))
      throw Error(ErrorCode::kStorage, "a section of changed users with {} bytes is malformed", size);
    const std::string_view words = bytes.substr(0, word_count * sizeof(uint64_t));
    bytes.remove_prefix(words.size());
    return words;
  };
  BitmapSection section;
  const std::string_view header = take_words(sizeof(BitmapHeader) / sizeof(uint64_t));
  std::memcpy(&section.header, header.data(), header.size());
  if (bytes.back() != 0) section.table_ids = take_words(section.header.table_id_count);
  section.bitmap = take_words(GetBitmapBytes(section.header.table_id_count) / sizeof(uint64_t));
  section.explicit_ids = take_words(bytes.size() / sizeof(uint64_t));
  return section;
}

}  // namespace

// A table is written only once its absence has cost as many bytes as it takes. So no workload needs more than
// twice the bytes of arrays, and one that changes at most a 64th of the users never gets a table.
std::string ChangeEncoder::EncodeSection(std::span<const uint64_t> changed_ids, uint64_t snapshot,
                                         uint64_t min_table_snapshot, size_t user_count,
                                         absl::FunctionRef<std::vector<uint64_t>()> list_user_ids) {
  if (table_snapshot_ < min_table_snapshot) table_ids_.reset();
  std::string section(ViewBytes(changed_ids));
  const size_t bitmap_section_bytes = sizeof(BitmapHeader) + GetBitmapBytes(user_count) + 1;
  if (section.size() <= bitmap_section_bytes || snapshot < min_table_snapshot) return section;
  if (user_count > 0 && excess_bytes_ + bitmap_section_bytes >= user_count * sizeof(uint64_t)) {
    CountProbe("change_id_table_written");
    std::vector<uint64_t> user_ids = list_user_ids();
    if (!std::ranges::is_sorted(user_ids)) std::ranges::sort(user_ids);
    table_ids_ = std::make_shared<const std::vector<uint64_t>>(std::move(user_ids));
    table_snapshot_ = snapshot;
    excess_bytes_ = 0;
    return EncodeBitmapSection(changed_ids, *table_ids_, snapshot, /*includes_table=*/true);
  }
  if (table_ids_) {
    std::string bitmap_section =
        EncodeBitmapSection(changed_ids, *table_ids_, table_snapshot_, /*includes_table=*/false);
    if (bitmap_section.size() < section.size()) section = std::move(bitmap_section);
  }
  excess_bytes_ += section.size() - std::min(section.size(), bitmap_section_bytes);
  return section;
}

std::optional<uint64_t> FindTableSnapshot(std::string_view section) {
  if (section.size() % sizeof(uint64_t) == 0) return std::nullopt;
  return ParseBitmapSection(section).header.table_snapshot;
}

std::string DecodeBitmapSection(std::string_view section, std::string_view table_section) {
  const BitmapSection changes = ParseBitmapSection(section);
  const auto table_ids = CopyArray<uint64_t>(ParseBitmapSection(table_section).table_ids);
  if (table_ids.size() != changes.header.table_id_count) {
    throw Error(ErrorCode::kStorage, "the ID table of snapshot {} has {} IDs, but a bitmap has {} bits",
                changes.header.table_snapshot, table_ids.size(), changes.header.table_id_count);
  }
  std::vector<uint64_t> ids;
  for (size_t index = 0; index < table_ids.size(); ++index) {
    if ((changes.bitmap[index / 8] >> index % 8 & 1) != 0) ids.push_back(table_ids[index]);
  }
  const auto bit_count = std::ssize(ids);
  AppendArray(ids, changes.explicit_ids);
  std::ranges::inplace_merge(ids, ids.begin() + bit_count);
  return std::string(ViewBytes(ids));
}

}  // namespace snapknn::engine
