#include "base/shard_map.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace snapknn::shard_map_test {
namespace {

TEST(ShardMapTest, ShardsAreRangesOfSlotsThatDifferByAtMostOne) {
  for (uint32_t shard_count = 1; shard_count <= kHashSlotCount; shard_count += 1 + shard_count / 200) {
    for (const uint32_t count : {shard_count, kHashSlotCount - shard_count % 7}) {
      const ShardMap map(ShardHash::kCrc16, count);
      ASSERT_EQ(map.GetFirstSlot(0), 0);
      ASSERT_EQ(map.GetFirstSlot(count), kHashSlotCount);
      for (uint32_t shard = 0; shard < count; ++shard) {
        const uint32_t first = map.GetFirstSlot(shard);
        const uint32_t end = map.GetFirstSlot(shard + 1);
        ASSERT_TRUE(end - first - kHashSlotCount / count <= 1 && map.GetSlotShard(first) == shard &&
                    map.GetSlotShard(end - 1) == shard)
            << "shard " << shard << " of " << count;
      }
    }
  }
}

TEST(ShardMapTest, StructuredIdsAreAsBalancedAsRandomOnes) {
  constexpr uint32_t kIdCount = 200'000;
  std::map<std::string, std::function<uint64_t(uint64_t)>> patterns;
  for (const uint64_t stride : {1ULL, 2ULL, 10ULL, 1000ULL, 16'384ULL, 1'000'000'000ULL, 1ULL << 32})
    patterns["stride " + std::to_string(stride)] = [stride](uint64_t index) { return index * stride; };
  // A time in milliseconds, one of four machines, and a sequence number of 0.
  patterns["snowflake"] = [](uint64_t index) {
    return (400'000'000'000 + 10 * index + MixBits(index) % 10) << 22 | index % 4 << 12;
  };
  for (const auto& [name, get_id] : patterns) {
    for (const uint32_t shard_count : {7, 96, 384, 1000, 3200}) {
      const ShardMap map(ShardHash::kCrc16, shard_count);
      std::vector<uint32_t> id_counts(shard_count);
      for (uint32_t index = 0; index < kIdCount; ++index) ++id_counts[map.GetShard(get_id(index))];
      for (uint32_t shard = 0; shard < shard_count; ++shard) {
        const double mean =
            1.0 * kIdCount * (map.GetFirstSlot(shard + 1) - map.GetFirstSlot(shard)) / kHashSlotCount;
        ASSERT_NEAR(id_counts[shard], mean, 5.5 * std::sqrt(mean))
            << name << ", " << shard_count << " shards";
      }
    }
  }
}

}  // namespace
}  // namespace snapknn::shard_map_test
