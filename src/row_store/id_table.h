// A hash table from 64-bit IDs to 32-bit values that takes 6 to 9 bytes per entry, because it stores no IDs.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "base/lane_mask.h"

namespace snapknn::row_store {

// The owner keeps each value's ID in its own arrays, and passes a function get_id(value) that returns it.
// Values must be distinct, but several of them may have the same ID. Const methods may run concurrently.
class IdTable {
 public:
  using IdGetter = absl::FunctionRef<uint64_t(uint32_t value)>;

  IdTable() = default;
  // A resized table has about `initial_mean_bucket_size` entries per bucket. The default is 7 of at most 10.
  explicit IdTable(float initial_mean_bucket_size) : initial_mean_bucket_size_(initial_mean_bucket_size) {}

  // The IDs of one shard share the high bits of MixBits(id), so the table needs an independent hash. It uses
  // the lowest 8 and the highest 32 bits.
  static uint64_t ComputeHash(uint64_t id) { return MixBits(id + 0x9e3779b97f4a7c15); }

  size_t GetSize() const { return size_; }
  size_t GetMemoryBytes() const { return buckets_.capacity() * sizeof(Bucket); }

  template <typename Getter>
  std::optional<uint32_t> FindValue(uint64_t id, Getter get_id) const {
    return FindValueIf(id, [&](uint32_t value) { return get_id(value) == id; });
  }
  // Returns the first value for which is_match(value) holds. The candidates are all values of `id`, and
  // rarely a value of another ID.
  template <typename Predicate>
  std::optional<uint32_t> FindValueIf(uint64_t id, Predicate is_match) const {
    const std::optional<Position> position = FindPosition(id, is_match);
    return position ? std::optional(buckets_[position->bucket].values[position->entry]) : std::nullopt;
  }
  void PrefetchId(uint64_t id) const { __builtin_prefetch(buckets_.data() + HashId(id).bucket); }

  // Calls `get_id` for the other values if the table must be resized.
  void InsertValue(uint64_t id, uint32_t value, IdGetter get_id);
  // The next two methods need an existing entry, and call no `get_id`.
  void EraseValue(uint64_t id, uint32_t value);
  void ReplaceValue(uint64_t id, uint32_t old_value, uint32_t new_value);
  // Resizes the table for `size` entries, if it is too small or much too large for them.
  void FitCapacity(size_t size, IdGetter get_id);

 private:
  static constexpr size_t kBucketSize = 12;
  static constexpr size_t kMaxMeanBucketSize = 10;

  // A bucket fills one cache line. A full bucket passes new entries on to the next one and counts them, so a
  // lookup knows where to stop and an erasure needs no tombstone.
  struct alignas(64) Bucket {
    // Returns one bit for each entry that has `tag`.
    uint32_t MatchTag(uint8_t tag) const {
      return GetLaneMask(LoadLanes<ByteLanes>(this) == tag) & ((1 << kBucketSize) - 1);
    }

    uint8_t tags[kBucketSize];  // A tag is 8 bits of the hash. An unused entry has the tag 0.
    uint32_t overflow_count;
    uint32_t values[kBucketSize];
  };
  struct Hash {
    size_t bucket;
    uint8_t tag;
  };
  struct Position {
    size_t bucket;
    size_t entry;
  };

  Hash HashId(uint64_t id) const {
    const uint64_t hash = ComputeHash(id);
    return {(hash >> 32) * buckets_.size() >> 32, std::max<uint8_t>(hash, 1)};
  }
  size_t GetNextBucket(size_t bucket) const { return bucket + 1 == buckets_.size() ? 0 : bucket + 1; }

  template <typename Predicate>
  std::optional<Position> FindPosition(uint64_t id, Predicate is_match) const {
    auto [bucket, tag] = HashId(id);
    for (size_t step = 0; step < buckets_.size(); ++step, bucket = GetNextBucket(bucket)) {
      for (uint32_t bits = buckets_[bucket].MatchTag(tag); bits != 0; bits &= bits - 1) {
        const size_t entry = std::countr_zero(bits);
        if (is_match(buckets_[bucket].values[entry])) return Position{bucket, entry};
      }
      if (buckets_[bucket].overflow_count == 0) break;
    }
    return std::nullopt;
  }
  Position GetPosition(uint64_t id, uint32_t value) const;
  void StoreValue(Hash hash, uint32_t value);

  std::vector<Bucket> buckets_;
  size_t size_ = 0;
  float initial_mean_bucket_size_ = 7;
};

// Divides a large table by hash into stripes. Different threads may modify different stripes, and an
// insertion rehashes at most one. The stripes grow by different factors, so their rehashes are spread over
// time.
template <size_t kStripeCount>
class StripedIdTable {
 public:
  StripedIdTable() {
    for (size_t index = 0; index < kStripeCount; ++index)
      stripes_[index] = IdTable(7 + static_cast<float>(index) / kStripeCount);
  }

  static size_t GetStripeIndex(uint64_t id) { return (IdTable::ComputeHash(id) >> 8) % kStripeCount; }
  IdTable& GetStripeAt(size_t index) { return stripes_[index]; }
  IdTable& GetStripe(uint64_t id) { return stripes_[GetStripeIndex(id)]; }
  const IdTable& GetStripe(uint64_t id) const { return stripes_[GetStripeIndex(id)]; }
  void PrefetchId(uint64_t id) const { GetStripe(id).PrefetchId(id); }

 private:
  std::array<IdTable, kStripeCount> stripes_;
};

}  // namespace snapknn::row_store
