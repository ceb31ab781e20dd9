// Stable hashing of IDs. The values determine shard membership, so they are part of the stored format.
#pragma once

#include <cstdint>

namespace snapknn {

// The SplitMix64 finalizer, a bijection.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Spreads IDs evenly over `bucket_count` buckets. ShardMap has the shard of an ID.
constexpr uint32_t GetHashBucket(uint64_t id, uint32_t bucket_count) {
  return static_cast<uint32_t>(((MixBits(id) >> 32) * bucket_count) >> 32);
}

}  // namespace snapknn
