#include "coordinator/rebuild_batch.h"

#include <gmock/gmock.h>

namespace snapknn::coordinator {
namespace {

constexpr uint32_t kNodeCount = 32;
constexpr uint32_t kRegionCount = 16;
constexpr uint32_t kShardCount = 16 * kNodeCount;

pb::Placement CreatePairedPlacement() {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(kShardCount);
  for (rpc::NodeId node = 0; node < kNodeCount; ++node) {
    placement.add_members()->set_incarnation(1);
    if (node % 2 == 0) placement.mutable_plan()->add_groups();
    placement.mutable_plan()->mutable_groups()->rbegin()->add_nodes(node);
  }
  for (uint32_t shard = 0; shard < kShardCount; ++shard) placement.add_primaries(shard % kNodeCount);
  return placement;
}

// Returns the shard count of each step that rebuilds the partitions (get_region(shard) + i, shard) for each i
// below `region_count`.
std::vector<size_t> ListBatchSizes(uint32_t shard_limit, uint32_t region_count,
                                   uint32_t (*get_region)(uint32_t shard)) {
  const rpc::Topology topology(CreatePairedPlacement());
  std::map<uint32_t, pb::Partitions> missing;
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    missing[shard].set_shard(shard);
    for (uint32_t index = 0; index < region_count; ++index)
      missing[shard].add_regions(get_region(shard) + index);
  }
  std::vector<size_t> sizes;
  while (!missing.empty()) sizes.push_back(TakeRebuildBatch(topology, shard_limit, missing).size());
  return sizes;
}

TEST(RebuildBatchTest, LimitsTheWholeShardsOfAPrimary) {
  EXPECT_EQ(ListBatchSizes(2, kRegionCount, [](uint32_t) { return 0U; }),
            std::vector<size_t>(8, 2 * kNodeCount));
}

TEST(RebuildBatchTest, SendsSinglePartitionsForManyOwnersInOneStep) {
  EXPECT_THAT(ListBatchSizes(1, 1, [](uint32_t shard) { return shard / 2 % kRegionCount; }),
              testing::ElementsAre(kShardCount));
}

TEST(RebuildBatchTest, LimitsThePartitionsOfAnOwner) {
  // Each of the region's two members receives twice the size of one shard per step.
  EXPECT_EQ(ListBatchSizes(1, 1, [](uint32_t) { return 0U; }), std::vector<size_t>(8, 2 * 2 * kRegionCount));
}

}  // namespace
}  // namespace snapknn::coordinator
