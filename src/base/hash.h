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

// Returns the shard of a user ID or an item ID.
constexpr uint32_t GetShardIndex(uint64_t id, uint32_t shard_count) {
  return static_cast<uint32_t>(((MixBits(id) >> 32) * shard_count) >> 32);
}

}  // namespace snapknn
