// The writes of a benchmark, without their vectors: Dataset derives those from the IDs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace snapknn::benchmarking {

// A user's ID and an ordinary item's ID are their row indices. Viral items set one of these bits.
constexpr uint64_t kViralIdBit = uint64_t{1} << 63;
constexpr uint64_t kDuplicateIdBit = uint64_t{1} << 62;

constexpr bool IsViralItem(uint64_t item_id) { return item_id >= kDuplicateIdBit; }

// Selects a user's vector.
struct UserVersion {
  uint32_t number : 31 = 0;
  uint32_t has_storm_role : 1 = 0;  // The user is currently a fan or a sparse user.
};

struct UserUpdate {
  uint64_t user_id = 0;
  UserVersion version;
};

struct ItemInsert {
  uint64_t item_id = 0;
  int64_t expire_time_ms = -1;
};

// No ID occurs twice, so the parts of a change can be applied in any order.
struct Change {
  std::vector<ItemInsert> inserts;
  std::vector<uint64_t> expired_item_ids;
  std::vector<UserUpdate> user_updates;
  std::vector<uint64_t> timed_out_item_ids;  // Not sent: the next cutoff time removes them.
};

// Returns part `part_index` of `part_count` equal parts.
Change SliceChange(const Change& change, size_t part_index, size_t part_count);

void AppendChange(Change& change, const Change& addition);

}  // namespace snapknn::benchmarking
