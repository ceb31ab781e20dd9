// Encodes the users of a shard that a snapshot changed: as an array of IDs, or as a bitmap over an ID table.
// An ID table lists the shard's users, and is part of the section of one snapshot
// (docs/internals/formats.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace snapknn::engine {

// A copy is cheap. A round encodes with a copy, which replaces the shard's encoder only at the commit.
class ChangeEncoder {
 public:
  // Returns the section of `snapshot`, which uses no ID table of a snapshot before `min_table_snapshot`.
  // `changed_ids` must ascend. `list_user_ids` returns the shard's `user_count` IDs in any order.
  std::string EncodeSection(std::span<const uint64_t> changed_ids, uint64_t snapshot,
                            uint64_t min_table_snapshot, size_t user_count,
                            absl::FunctionRef<std::vector<uint64_t>()> list_user_ids);

 private:
  std::shared_ptr<const std::vector<uint64_t>> table_ids_;
  uint64_t table_snapshot_ = 0;
  // The bytes that bitmaps over a current table would have saved since the last table was written.
  size_t excess_bytes_ = 0;
};

// Returns the snapshot whose section has the ID table of `section`, or nothing for an array.
std::optional<uint64_t> FindTableSnapshot(std::string_view section);

// Returns the packed, ascending IDs of a bitmap section. `table_section` is that of
// FindTableSnapshot(section). Both functions throw Error(kStorage) for a malformed section.
std::string DecodeBitmapSection(std::string_view section, std::string_view table_section);

}  // namespace snapknn::engine
