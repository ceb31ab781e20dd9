#include "engine/reverse_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace snapknn {
namespace {

TEST(ReverseTableTest, FindsEveryListThatHoldsAnItemAndFewOthers) {
  constexpr uint64_t kItemCount = 100'000;
  std::mt19937_64 generator(1);
  ReverseTable table;
  std::vector<std::vector<uint64_t>> lists;
  size_t holder_count = 0;
  size_t found_count = 0;
  for (int round = 0; round < 300; ++round) {
    lists.resize(lists.size() + 3);
    for (int edit = 0; edit < 20; ++edit) {
      const uint32_t slot = generator() % lists.size();
      if (generator() % 10 == 0) lists[slot].clear();
      // Item 0 is in most lists, as a viral item would be.
      std::vector<Neighbor> added{{1, 0}};
      for (int count = 0; count < 10; ++count) added.push_back({1, generator() % kItemCount});
      for (const Neighbor& entry : added) lists[slot].push_back(entry.item_id);
      table.AddEntries(slot, ViewBytes(added));
    }
    std::vector<uint64_t> ids(generator() % 200);
    for (uint64_t& id : ids) id = generator() % kItemCount;
    if (round % 50 == 0) ids.push_back(0);
    const std::vector<uint32_t> slots =
        table.FindSlots(IdFilter(ids), lists.size(), [&](uint32_t slot) { return std::span(lists[slot]); });
    ASSERT_TRUE(std::ranges::is_sorted(slots));
    found_count += slots.size();
    for (uint32_t slot = 0; slot < lists.size(); ++slot) {
      if (std::ranges::find_first_of(lists[slot], ids) == lists[slot].end()) continue;
      ASSERT_TRUE(std::ranges::binary_search(slots, slot)) << "round " << round << ", slot " << slot;
      ++holder_count;
    }
  }
  EXPECT_GT(holder_count, 1000);
  EXPECT_LT(found_count, holder_count * 5 / 4);
}

}  // namespace
}  // namespace snapknn
