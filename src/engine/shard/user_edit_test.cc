#include "engine/shard/user_edit.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/bytes.h"

namespace snapknn::engine::user_edit_test {
namespace {

constexpr uint32_t kDimension = 3;

// Owns the arrays of a packed edit.
struct BurstEdit {
  UserEdit GetEdit() const {
    return {.user_id = user_id,
            .added_entries = ViewBytes(entries),
            .hot_bound = ViewBytes(std::span(entries).last(1)),
            .added_indices = ViewBytes(indices)};
  }

  uint64_t user_id;
  std::vector<Neighbor> entries;
  std::vector<uint16_t> indices;
};

// Returns `count` entries whose distances lie between `center` and `center` + `width`.
BurstEdit DrawEdit(std::mt19937_64& generator, size_t count, double center, double width,
                   uint64_t item_count) {
  BurstEdit edit{generator(), std::vector<Neighbor>(count), std::vector<uint16_t>(count)};
  for (Neighbor& entry : edit.entries) {
    entry = {center + width * std::uniform_real_distribution()(generator),
             generator() % item_count * 0x9e3779b97f4a7c15};
  }
  std::ranges::sort(edit.entries);
  std::iota(edit.indices.begin(), edit.indices.end(), generator() % 5);
  return edit;
}

void ExpectEdits(std::string_view delta, std::span<const BurstEdit> expected_edits) {
  UserDeltaReader reader(delta, kDimension);
  for (const BurstEdit& expected : expected_edits) {
    std::pmr::monotonic_buffer_resource arena;
    ASSERT_TRUE(reader.HasEdit());
    const UserEdit edit = reader.ReadEdit(arena);
    ASSERT_EQ(edit.user_id, expected.user_id);
    ASSERT_TRUE(edit.added_entries == ViewBytes(expected.entries));
    ASSERT_TRUE(edit.added_indices == ViewBytes(expected.indices));
    ASSERT_TRUE(edit.hot_bound == expected.GetEdit().hot_bound);
  }
  EXPECT_FALSE(reader.HasEdit());
}

TEST(UserDeltaTest, KeepsEveryBitOfDistancesOfAnySignAndRangeInConcatenatedDeltas) {
  std::mt19937_64 generator(1);
  std::vector<BurstEdit> edits;
  for (const double center : {0.0, 1.0, -1.0, -1e-300, 1e70}) {
    for (int exponent = -60; exponent < 250; ++exponent)
      edits.push_back(DrawEdit(generator, 1 + generator() % 70, center, std::ldexp(1, exponent), 1000));
  }
  edits.push_back({1, {{-1, 1}, {0.0, 2}, {-0.0, 3}, {0.0, 4}, {1, 5}}, {0, 2, 3, 7, 9}});
  UserDeltaWriter writer;
  std::string deltas;
  for (BurstEdit& edit : edits) {
    if (generator() % 4 == 0 && &edit != &edits.back()) edit.indices.clear();
    writer.AddEdit(edit.GetEdit());
    if (generator() % 50 == 0) deltas += writer.TakeDelta();
  }
  ExpectEdits(deltas + writer.TakeDelta(), edits);
}

TEST(UserDeltaTest, StartsAnotherTableBeyond65535Items) {
  std::mt19937_64 generator(2);
  std::vector<BurstEdit> edits;
  UserDeltaWriter writer;
  while (edits.size() < 3000)
    writer.AddEdit(edits.emplace_back(DrawEdit(generator, 58, 1, 1e-3, UINT64_MAX)).GetEdit());
  ExpectEdits(writer.TakeDelta(), edits);
}

TEST(UserDeltaTest, PacksTheFansOfABurstIntoSixTenthsOfTheirEntries) {
  constexpr size_t kFanCount = 5000;
  std::mt19937_64 generator(3);
  UserDeltaWriter writer;
  for (size_t fan = 0; fan < kFanCount; ++fan)
    writer.AddEdit(DrawEdit(generator, 58, 0.01, 3e-5, 50'000).GetEdit());
  EXPECT_LT(writer.TakeDelta().size(), 0.6 * kFanCount * 58 * sizeof(Neighbor));
}

}  // namespace
}  // namespace snapknn::engine::user_edit_test
