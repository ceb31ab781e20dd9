// The writes of a benchmark, without their vectors: Dataset derives those from the IDs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace snapknn::benchmarking {

// A user's ID and an ordinary item's ID are their row indices. A viral item's ID consists of one of these
// three prefixes, its topic in the 16 bits from kViralTopicShift on, and a row index of its own.
constexpr uint64_t kNearIdenticalPrefix = uint64_t{2} << 62;
constexpr uint64_t kFewVectorsPrefix = uint64_t{1} << 62;  // The items are exact copies of 8 vectors.
constexpr uint64_t kOneVectorPrefix = uint64_t{3} << 62;
constexpr int kViralTopicShift = 40;

constexpr bool IsViralItem(uint64_t item_id) { return item_id >= kFewVectorsPrefix; }

// Viral topic t is inside the balls of community t modulo this. The fans are community 0.
constexpr uint32_t kCommunityCount = 15;
// The items of this topic are as far apart as its fans. It belongs to community 0, and follows all hourly
// topics.
constexpr uint64_t kLooseTopic = uint64_t{4096} * kCommunityCount;

enum class UserKind : uint8_t {
  kOrdinary,
  kFan,
  kSparse,
  kCommunityMember,  // The user's community is its ID modulo kCommunityCount.
  kIdentical,
  kZero,
  kOneHot,
};

// Selects a user's vector.
struct UserVersion {
  uint32_t number : 24 = 0;
  UserKind kind : 8 = UserKind::kOrdinary;
};

struct UserUpdate {
  uint64_t user_id = 0;
  UserVersion version;
};

struct ItemInsert {
  uint64_t item_id = 0;
  int64_t expire_time_ms = -1;
};

struct Exclusion {
  uint64_t user_id = 0;
  uint64_t item_id = 0;
};

// No ID occurs twice outside the exclusions, so the parts of a change can be applied in any order.
struct Change {
  std::vector<ItemInsert> inserts;
  std::vector<uint64_t> expired_item_ids;
  std::vector<UserUpdate> user_updates;
  std::vector<uint64_t> deleted_user_ids;
  std::vector<Exclusion> exclusions;
  std::vector<uint64_t> timed_out_item_ids;  // These are not sent: the next cutoff time removes them.
};

// Returns part `part_index` of `part_count` equal parts.
Change SliceChange(const Change& change, size_t part_index, size_t part_count);

void AppendChange(Change& change, const Change& addition);

size_t CountRows(const Change& change);

}  // namespace snapknn::benchmarking
