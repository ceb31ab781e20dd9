#include "engine/shard/reverse_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>
#include <utility>

#include "base/thread_pool.h"

namespace snapknn::engine::reverse_table_test {
namespace {

TEST(ReverseTableTest, FindsEveryListThatHoldsAnItemAndFewOthers) {
  constexpr uint64_t kItemCount = 100'000;
  std::mt19937_64 generator(1);
  ReverseTable table;
  std::vector<std::vector<uint64_t>> lists;
  size_t holder_count = 0;
  size_t found_count = 0;
  size_t scan_count = 0;
  for (int round = 0; round < 300; ++round) {
    lists.resize(lists.size() + (round == 0 ? 10 : 3));
    for (int edit = 0; edit < 20; ++edit) {
      const uint32_t slot = generator() % lists.size();
      if (generator() % 10 == 0) {
        for (const uint64_t id : std::exchange(lists[slot], {})) table.RemoveEntry(slot, id);
      }
      // Item 0 is in most lists, as a viral item would be. It repeats in a list, as colliding hashes would.
      for (int count = 0; count < 11; ++count)
        table.AddEntry(slot, lists[slot].emplace_back(count == 0 ? 0 : generator() % kItemCount));
    }
    std::vector<uint64_t> ids(generator() % 200);
    for (uint64_t& id : ids) id = generator() % kItemCount;
    if (round % 50 == 0) ids.push_back(0);
    const std::vector<Posting> matches =
        table
            .FindPostings(IdFilter(ids), lists.size(),
                          [&](ReverseTable::ListVisitor visit) {
                            ++scan_count;
                            for (uint32_t slot = 0; slot < lists.size(); ++slot) visit(slot, lists[slot]);
                          })
            .value();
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
  EXPECT_LT(found_count, holder_count * 21 / 20);
  EXPECT_EQ(scan_count, 1);
}

TEST(ReverseTableTest, DropsRemovedEntriesOfALargeTableWithoutReadingTheLists) {
  constexpr uint32_t kSlotCount = 100'000;
  constexpr uint64_t kListLength = 100;
  ReverseTable table;
  // Item i is in the lists 2i and 2i + 1, modulo kSlotCount. The build finds the first three quarters.
  constexpr uint64_t kEntryCount = kSlotCount * kListLength;
  constexpr uint64_t kBuiltCount = kEntryCount * 3 / 4;
  const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      std::vector<uint64_t> ids;
      for (uint64_t entry = slot; entry < kBuiltCount; entry += kSlotCount) ids.push_back(entry / 2);
      visit(slot, ids);
    }
  };
  ThreadPool pool(3, 0);
  table.BuildTable(scan_lists, pool);
  for (uint64_t entry = kBuiltCount; entry < kEntryCount; ++entry)
    table.AddEntry(entry % kSlotCount, entry / 2);
  for (uint64_t entry = 0; entry < kEntryCount / 2; ++entry) table.RemoveEntry(entry % kSlotCount, entry / 2);
  const auto count_true_postings = [&](uint64_t first_id) {
    std::vector<uint64_t> ids(1000);
    std::iota(ids.begin(), ids.end(), first_id);
    return std::ranges::count_if(
        table.FindPostings(IdFilter(ids), kSlotCount, [](ReverseTable::ListVisitor) { FAIL(); }).value(),
        [](const Posting& posting) { return posting.slot / 2 == posting.item_id % (kSlotCount / 2); });
  };
  EXPECT_EQ(count_true_postings(0), 0);
  EXPECT_EQ(count_true_postings(kEntryCount / 4), 2000);
  EXPECT_EQ(count_true_postings(kEntryCount / 2 - 1000), 2000);
}

TEST(ReverseTableTest, FindsOnlyTheAffectedListsHoweverManyItemsAreRemoved) {
  constexpr uint32_t kSlotCount = 100;
  constexpr uint64_t kListLength = 80;
  const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
    std::vector<uint64_t> ids(kListLength);
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      std::iota(ids.begin(), ids.end(), slot * kListLength);
      visit(slot, ids);
    }
  };
  for (const size_t removal_count : {3000, 100'000}) {
    std::vector<uint64_t> ids(removal_count);
    std::iota(ids.begin(), ids.end(), (kSlotCount - 10) * kListLength);
    const auto postings = ReverseTable().FindPostings(IdFilter(ids), kSlotCount, scan_lists).value();
    EXPECT_EQ(postings.size(), 10 * kListLength);
    for (const Posting& posting : postings) EXPECT_EQ(posting.slot, posting.item_id / kListLength);
  }
}

TEST(ReverseTableTest, RequestsAScanIfAllHashesCollide) {
  constexpr uint64_t kInverseMultiplier = 0xf1de83e19937733d;
  std::vector<uint64_t> ids;
  for (uint64_t product = 0; product < 100; ++product) {
    const uint64_t folded = product * kInverseMultiplier;
    ASSERT_EQ(HashItemId(ids.emplace_back(folded ^ (folded >> 32))), 0);
  }
  const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
    for (uint32_t slot = 0; slot < ids.size(); ++slot) visit(slot, {&ids[slot], 1});
  };
  EXPECT_FALSE(ReverseTable().FindPostings(IdFilter(ids), ids.size(), scan_lists).has_value());
}

TEST(ReverseTableTest, RequestsAScanIfThePairsExceedTheirLimit) {
  constexpr uint32_t kSlotCount = 100;
  const std::vector<uint64_t> ids = {7};
  const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) visit(slot, ids);
  };
  ReverseTable table;
  EXPECT_EQ(table.FindPostings(IdFilter(ids), kSlotCount, scan_lists, kSlotCount).value().size(), kSlotCount);
  EXPECT_FALSE(table.FindPostings(IdFilter(ids), kSlotCount, scan_lists, kSlotCount - 1).has_value());
}

}  // namespace
}  // namespace snapknn::engine::reverse_table_test
