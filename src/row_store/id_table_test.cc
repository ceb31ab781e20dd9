#include "row_store/id_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace snapknn::row_store::id_table_test {
namespace {

TEST(IdTableTest, EqualsAMapWhileItGrowsAndShrinks) {
  std::mt19937_64 generator(1);
  IdTable table;
  std::map<uint64_t, uint32_t> expected;
  std::vector<uint64_t> ids;
  const auto get_id = [&](uint32_t value) { return ids[value]; };
  for (size_t step = 0; step < 200'000; ++step) {
    const uint64_t id = generator() % 20'000 - 5;
    const auto entry = expected.find(id);
    ASSERT_EQ(table.FindValue(id, get_id),
              entry == expected.end() ? std::nullopt : std::optional(entry->second));
    const bool is_growing = step < 120'000;
    if (entry == expected.end()) {
      if (!is_growing) continue;
      table.InsertValue(id, expected[id] = ids.size(), get_id);
    } else if (step % 3 == 0 || !is_growing) {
      table.EraseValue(id, entry->second);
      expected.erase(entry);
    } else {
      table.ReplaceValue(id, std::exchange(entry->second, ids.size()), ids.size());
    }
    ids.push_back(id);
    if (!is_growing) table.FitCapacity(0, get_id);
    ASSERT_EQ(table.GetSize(), expected.size());
    ASSERT_LE(table.GetMemoryBytes(), 128 + (is_growing ? 10 : 22) * table.GetSize());
  }
}

TEST(IdTableTest, FindsEveryValueOfARepeatedId) {
  IdTable table;
  for (uint32_t value = 0; value < 40; ++value) table.InsertValue(7, value, [](uint32_t) { return 7; });
  for (uint32_t value = 0; value < 40; ++value) {
    const auto is_match = [&](uint32_t other) { return other == value; };
    EXPECT_EQ(table.FindValueIf(7, is_match), value);
    table.EraseValue(7, value);
    EXPECT_EQ(table.FindValueIf(7, is_match), std::nullopt);
  }
}

TEST(IdTableTest, StripesSpreadTheirRehashesOverTheGrowth) {
  constexpr uint32_t kBatchSize = 10'000;
  StripedIdTable<64> table;
  size_t rehashed_count = 0;
  const auto get_id = [&](uint32_t value) {
    ++rehashed_count;
    return uint64_t{value};
  };
  for (uint32_t size = 0; size < 100 * kBatchSize; size += kBatchSize) {
    rehashed_count = 0;
    for (uint32_t id = size; id < size + kBatchSize; ++id) table.GetStripe(id).InsertValue(id, id, get_id);
    if (size >= 50 * kBatchSize) ASSERT_LT(rehashed_count, size / 4);
  }
  for (uint32_t id = 0; id < 100 * kBatchSize; ++id) ASSERT_EQ(table.GetStripe(id).FindValue(id, get_id), id);
}

}  // namespace
}  // namespace snapknn::row_store::id_table_test
