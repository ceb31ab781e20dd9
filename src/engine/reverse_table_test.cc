#include "engine/reverse_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/bytes.h"

namespace snapknn::engine {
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
    const std::vector<ItemHolder> holders =
        table.FindHolders(IdFilter(ids), lists.size(), [&](uint32_t slot) { return std::span(lists[slot]); });
    ASSERT_TRUE(std::ranges::is_sorted(holders, {}, &ItemHolder::slot));
    std::set<std::pair<uint32_t, uint64_t>> pairs;
    for (const ItemHolder& holder : holders) pairs.emplace(holder.slot, holder.item_id);
    found_count += pairs.size();
    const std::set<uint64_t> members(ids.begin(), ids.end());
    for (uint32_t slot = 0; slot < lists.size(); ++slot) {
      for (const uint64_t id : std::set(lists[slot].begin(), lists[slot].end())) {
        if (!members.contains(id)) continue;
        ASSERT_TRUE(pairs.contains({slot, id})) << "round " << round << ", slot " << slot << ", item " << id;
        ++holder_count;
      }
    }
  }
  EXPECT_GT(holder_count, 1000);
  EXPECT_LT(found_count, holder_count * 5 / 4);
}

TEST(ReverseTableTest, ReturnsNoMorePairsThanEntriesIfAllHashesCollide) {
  constexpr uint64_t kInverseMultiplier = 0xf1de83e19937733d;
  std::vector<uint64_t> ids;
  for (uint64_t product = 0; product < 100; ++product) {
    const uint64_t folded = product * kInverseMultiplier;
    ASSERT_EQ(HashItemId(ids.emplace_back(folded ^ (folded >> 32))), 0);
  }
  const auto get_list = [&](uint32_t slot) { return std::span<const uint64_t>(ids).subspan(slot, 1); };
  const std::vector<ItemHolder> holders = ReverseTable().FindHolders(IdFilter(ids), ids.size(), get_list);
  ASSERT_EQ(holders.size(), ids.size());
  for (const ItemHolder& holder : holders) EXPECT_EQ(holder.item_id, ids[holder.slot]);
}

}  // namespace
}  // namespace snapknn::engine
