#include "row_store/id_table.h"

#include <cmath>
#include <utility>

#include "base/error.h"

namespace snapknn::row_store {

void IdTable::InsertValue(uint64_t id, uint32_t value, IdGetter get_id) {
  if (size_ >= buckets_.size() * kMaxMeanBucketSize) FitCapacity(size_ + 1, get_id);
  StoreValue(HashId(id), value);
  ++size_;
}

void IdTable::EraseValue(uint64_t id, uint32_t value) {
  const Position position = GetPosition(id, value);
  buckets_[position.bucket].tags[position.entry] = 0;
  for (size_t bucket = HashId(id).bucket; bucket != position.bucket; bucket = GetNextBucket(bucket))
    --buckets_[bucket].overflow_count;
  --size_;
}

void IdTable::ReplaceValue(uint64_t id, uint32_t old_value, uint32_t new_value) {
  const Position position = GetPosition(id, old_value);
  buckets_[position.bucket].values[position.entry] = new_value;
}

void IdTable::FitCapacity(size_t size, IdGetter get_id) {
  constexpr size_t kMinMeanBucketSize = 3;
  size = std::max(size, size_);
  if (size <= buckets_.size() * kMaxMeanBucketSize && size >= buckets_.size() * kMinMeanBucketSize) return;
  const auto bucket_count =
      static_cast<size_t>(std::ceil(static_cast<double>(size) / initial_mean_bucket_size_));
  if (bucket_count == buckets_.size()) return;
  // Buckets are in the order of their hashes, so only the reads of the IDs are random, and those overlap.
  for (const Bucket& bucket : std::exchange(buckets_, std::vector<Bucket>(bucket_count))) {
    uint64_t ids[kBucketSize];
    for (size_t entry = 0; entry < kBucketSize; ++entry)
      ids[entry] = bucket.tags[entry] == 0 ? 0 : get_id(bucket.values[entry]);
    for (size_t entry = 0; entry < kBucketSize; ++entry) {
      if (bucket.tags[entry] != 0) StoreValue(HashId(ids[entry]), bucket.values[entry]);
    }
  }
}

IdTable::Position IdTable::GetPosition(uint64_t id, uint32_t value) const {
  const std::optional<Position> position = FindPosition(id, [&](uint32_t other) { return other == value; });
  SNAPKNN_CHECK(position.has_value());
  return *position;
}

void IdTable::StoreValue(Hash hash, uint32_t value) {
  size_t bucket = hash.bucket;
  for (; buckets_[bucket].MatchTag(0) == 0; bucket = GetNextBucket(bucket)) ++buckets_[bucket].overflow_count;
  const size_t entry = std::countr_zero(buckets_[bucket].MatchTag(0));
  buckets_[bucket].tags[entry] = hash.tag;
  buckets_[bucket].values[entry] = value;
}

}  // namespace snapknn::row_store
