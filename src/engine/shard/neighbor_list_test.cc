#include "engine/shard/neighbor_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "engine/rows/id_filter.h"

namespace snapknn::engine::neighbor_list_test {
namespace {

constexpr ListPolicy kPolicy{.k = 4, .target_length = 8};
constexpr uint64_t kFirstHotId = 1000;

bool IsHot(uint64_t id) { return id >= kFirstHotId; }

std::vector<Neighbor> CreateEntries(size_t count, double first_distance, uint64_t first_id) {
  std::vector<Neighbor> entries;
  for (size_t rank = 0; rank < count; ++rank) entries.push_back({first_distance + rank, first_id + rank});
  return entries;
}

TEST(ListPolicyTest, ProvesAShortListOnlyIfNothingIsOmitted) {
  NeighborList list{CreateEntries(3, 0, 0)};
  EXPECT_TRUE(kPolicy.IsProven(list));
  list.ball = {50, 0};
  EXPECT_FALSE(kPolicy.IsProven(list));
  list = {CreateEntries(3, 0, 0), kUnbounded, {50, 0}};
  EXPECT_FALSE(kPolicy.IsProven(list));
}

TEST(ListPolicyTest, ShrinksAnOverflowingBallToTheTargetLength) {
  NeighborList list{CreateEntries(kPolicy.GetMaxLength(), 0, 0)};
  kPolicy.TrimList(list, IsHot);
  EXPECT_EQ(list.ball, kUnbounded);
  list.entries.push_back({99, 99});
  kPolicy.TrimList(list, IsHot);
  EXPECT_EQ(list.entries, CreateEntries(8, 0, 0));
  EXPECT_EQ(list.ball, list.entries.back());
}

TEST(ListPolicyTest, KeepsTheOrdinaryEntriesThroughABurst) {
  const NeighborList before{CreateEntries(8, 100, 0), {200, 0}};
  NeighborList list = before;
  AddHotEntries(list, CreateEntries(50, 0, kFirstHotId), 50);
  kPolicy.TrimList(list, IsHot);
  EXPECT_EQ(list.entries.size(), 8 + kPolicy.GetMaxHotLength());
  EXPECT_EQ(list.hot_bound, list.entries[kPolicy.GetMaxHotLength() - 1]);
  EXPECT_TRUE(kPolicy.IsProven(list));

  // After the takedown, omitted hot items could precede the ordinary entries until a repair finds none.
  std::erase_if(list.entries, [](const Neighbor& entry) { return IsHot(entry.item_id); });
  EXPECT_FALSE(kPolicy.IsProven(list));
  list.hot_bound = kUnbounded;
  EXPECT_EQ(list, before);
}

TEST(IdFilterTest, FindsExactlyTheMembers) {
  std::mt19937_64 generator(3);
  std::vector<uint64_t> list_ids;
  std::vector<uint64_t> ids(5000);
  std::ranges::generate(ids, std::ref(generator));
  std::vector<uint16_t> expected;
  for (uint16_t index = 0; index < 1001; ++index) {
    list_ids.push_back(index == 0 ? UINT64_MAX : generator());
    if (index % 7 != 0 && index != 1000) continue;
    ids.push_back(list_ids.back());
    expected.push_back(index);
  }
  std::vector<uint16_t> indices{42};
  IdFilter(ids).FindMembers(list_ids, indices);
  EXPECT_EQ(indices, expected);
}

}  // namespace
}  // namespace snapknn::engine::neighbor_list_test
