// Maps user IDs and item IDs to shards. The mapping is part of the stored format.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/hash.h"
#include "base/hash_slot.h"

namespace snapknn {

// The values are stored in Schema.shard_hash.
enum class ShardHash : uint8_t { kSplitMix64 = 0, kCrc16 = 1 };

std::string_view GetShardHashName(ShardHash hash);
// Throws Error(kInvalid).
ShardHash ParseShardHash(std::string_view name);
// Returns the hash of a new cluster that has no --shard-hash.
ShardHash GetDefaultShardHash(uint32_t shard_count);

// With kCrc16, each shard is a range of hash slots. The ranges differ by at most one slot, and the longer
// ones are last. Nodes get shards round robin, so each gets equally many of both lengths. A node that is
// added takes the first shards, so it gets the short ones (journal/design/redis-cluster.md).
class ShardMap {
 public:
  // With kCrc16, `shard_count` is 1 to kHashSlotCount.
  explicit ShardMap(ShardHash hash = ShardHash::kSplitMix64, uint32_t shard_count = 1);

  ShardHash GetHash() const { return hash_; }
  uint32_t GetShardCount() const { return shard_count_; }
  uint32_t GetShard(uint64_t id) const {
    return hash_ == ShardHash::kCrc16 ? GetSlotShard(GetIdSlot(id)) : GetHashBucket(id, shard_count_);
  }

  // These two require kCrc16.
  uint32_t GetSlotShard(uint32_t slot) const {
    return std::min(slot * short_reciprocal_, (slot + short_shard_count_) * long_reciprocal_) >> 32;
  }
  // Returns kHashSlotCount if `shard` is the shard count.
  uint32_t GetFirstSlot(uint32_t shard) const {
    return shard * (kHashSlotCount / shard_count_) + (shard - std::min(shard, short_shard_count_));
  }

 private:
  ShardHash hash_;
  uint32_t shard_count_;
  uint32_t short_shard_count_ = 0;
  // These are 2^32 divided by the two lengths and rounded up, which is exact for dividends up to 2^15.
  uint64_t short_reciprocal_ = 0;
  uint64_t long_reciprocal_ = 0;
};

}  // namespace snapknn
