#include "base/shard_map.h"

#include "base/error.h"

namespace snapknn {

std::string_view GetShardHashName(ShardHash hash) {
  return hash == ShardHash::kCrc16 ? "crc16" : "splitmix64";
}

ShardHash ParseShardHash(std::string_view name) {
  for (const ShardHash hash : {ShardHash::kCrc16, ShardHash::kSplitMix64}) {
    if (name == GetShardHashName(hash)) return hash;
  }
  throw Error(ErrorCode::kInvalid, "shard hash '{}' is not one of crc16, splitmix64", name);
}

ShardHash GetDefaultShardHash(uint32_t shard_count) {
  return shard_count <= kHashSlotCount ? ShardHash::kCrc16 : ShardHash::kSplitMix64;
}

ShardMap::ShardMap(ShardHash hash, uint32_t shard_count) : hash_(hash), shard_count_(shard_count) {
  if (hash != ShardHash::kCrc16) return;
  SNAPKNN_CHECK(shard_count >= 1 && shard_count <= kHashSlotCount);
  const uint64_t short_length = kHashSlotCount / shard_count;
  short_shard_count_ = shard_count - kHashSlotCount % shard_count;
  short_reciprocal_ = UINT32_MAX / short_length + 1;
  long_reciprocal_ = UINT32_MAX / (short_length + 1) + 1;
}

}  // namespace snapknn
