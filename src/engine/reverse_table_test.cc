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
    const std::vector<Posting> matches =
        table.FindPostings(IdFilter(ids), lists.size(), [&](ReverseTable::ListVisitor visit) {
          for (uint32_t slot = 0; slot < lists.size(); ++slot) visit(slot, lists[slot]);
        });
    ASSERT_TRUE(std::ranges::is_sorted(matches, {}, &Posting::slot));
    std::set<std::pair<uint32_t, uint64_t>> pairs;
    for (const Posting& posting : matches) pairs.emplace(posting.slot, posting.item_id);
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
  const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
    for (uint32_t slot = 0; slot < ids.size(); ++slot) visit(slot, {&ids[slot], 1});
  };
  const std::vector<Posting> matches = ReverseTable().FindPostings(IdFilter(ids), ids.size(), scan_lists);
  ASSERT_EQ(matches.size(), ids.size());
  for (const Posting& posting : matches) EXPECT_EQ(posting.item_id, ids[posting.slot]);
}

}  // namespace
}  // namespace snapknn::engine
