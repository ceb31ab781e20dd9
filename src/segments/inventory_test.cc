#include "segments/inventory.h"

#include <gmock/gmock.h>

#include <random>

namespace snapknn::segments::inventory_test {
namespace {

TEST(InventoryTest, DifferenceIsExactAtEveryRangeBoundary) {
  std::mt19937_64 generator(1);
  for (const uint64_t id_count : {0, 1, 127, 128, 129, 256, 1000}) {
    for (uint64_t trial = 0; trial < 50; ++trial) {
      std::vector<SegmentId> expected_ids;
      std::vector<SegmentId> intact_ids;
      InventoryDifference difference;
      for (uint64_t index = 0; index < id_count; ++index) {
        const SegmentId id{index / 10, index};
        const uint64_t kind = generator() % (3 + trial * trial);
        if (kind != 0) expected_ids.push_back(id);
        if (kind != 1) intact_ids.push_back(id);
        if (kind <= 1) (kind == 0 ? difference.unexpected_ids : difference.missing_ids).push_back(id);
      }
      const std::vector<SegmentId> corrupt_ids = {{7, 0}};
      const InventoryDifference actual = CompareInventory(
          expected_ids, CreateInventory(CreateInventoryRequest(expected_ids), intact_ids, corrupt_ids));
      ASSERT_EQ(actual.unexpected_ids, difference.unexpected_ids);
      ASSERT_EQ(actual.missing_ids, difference.missing_ids);
      ASSERT_EQ(actual.corrupt_ids, corrupt_ids);
    }
  }
}

TEST(InventoryTest, ReplyListsOnlyTheRangesThatDiffer) {
  std::vector<SegmentId> ids;
  for (uint64_t index = 0; index < 10'000; ++index) ids.push_back({index, 1});
  const pb::InventoryRequest request = CreateInventoryRequest(ids);
  EXPECT_LT(request.ByteSizeLong(), ids.size());
  EXPECT_EQ(CreateInventory(request, ids, {}).ByteSizeLong(), 0);
  ids.erase(ids.begin() + 5000);
  EXPECT_EQ(CreateInventory(request, ids, {}).intact_ids().size(), 127 * sizeof(SegmentId));
}

}  // namespace
}  // namespace snapknn::segments::inventory_test
