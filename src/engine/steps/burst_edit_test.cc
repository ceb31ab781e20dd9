#include "engine/steps/burst_edit.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"

namespace snapknn::engine::burst_edit_test {
namespace {

constexpr ListPolicy kPolicy{.k = 10, .target_length = 26};

bool IsHot(uint64_t id) { return id % 2 == 0; }

// Few distinct distances give many ties.
TEST(BurstEditTest, EqualsTheUnionOfTheHitsAndTheListAfterATrim) {
  std::mt19937 generator(1);
  BurstEdit burst_edit;
  size_t proven_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    const auto draw_bound = [&] {
      return generator() % 3 == 0 ? kUnbounded : Neighbor{1.0 * (generator() % 8), generator() % 60};
    };
    NeighborList list{.ball = draw_bound(), .hot_bound = draw_bound()};
    if (list.hot_bound >= list.ball) list.hot_bound = kUnbounded;
    const bool is_repair = generator() % 2 == 0;
    const Neighbor max_hit = is_repair ? list.ball : std::min(list.ball, list.hot_bound);
    std::vector<Neighbor> hits;
    for (uint64_t id = generator() % 60; id < 60; ++id) {
      const Neighbor entry{1.0 * (generator() % 8), id};
      if (entry <= (IsHot(id) ? std::min(list.ball, list.hot_bound) : list.ball) && generator() % 2 == 0)
        list.entries.push_back(entry);
      if (IsHot(id) && entry <= max_hit && generator() % 4 != 0) hits.push_back(entry);
    }
    std::ranges::sort(list.entries);
    std::ranges::sort(hits);
    hits.resize(std::min<size_t>(hits.size(), kPolicy.GetMaxHotLength()));

    NeighborList expected{{}, list.ball, is_repair ? kUnbounded : list.hot_bound};
    std::vector<uint16_t> hot_indices;
    std::vector<uint16_t> removed_indices;
    for (size_t rank = 0; rank < list.GetSize(); ++rank) {
      if (IsHot(list.entries[rank].item_id)) hot_indices.push_back(rank);
      if (is_repair && generator() % 3 == 0) {
        removed_indices.push_back(rank);
      } else {
        expected.entries.push_back(list.entries[rank]);
      }
    }
    AddHotEntries(expected, hits, kPolicy.GetMaxHotLength());
    kPolicy.TrimList(expected, IsHot);

    std::vector<std::byte> row(GetListBytes(60));
    ListEditor editor(row, 0);
    editor.SetBounds(list.ball, list.hot_bound);
    editor.AddEntries(ViewBytes(list.entries));
    burst_edit.MergeHits(kPolicy, editor, hot_indices,
                         is_repair ? std::optional(std::span(removed_indices)) : std::nullopt, hits);
    const UserEdit edit = burst_edit.GetEdit(1);
    if (!edit.hot_bound.empty()) editor.SetBounds(list.ball, LoadValue<Neighbor>(edit.hot_bound));
    editor.RemoveEntries(edit.removed_indices);
    if (edit.added_indices.empty()) {
      editor.AddEntries(edit.added_entries);
    } else {
      editor.InsertEntries(edit.added_entries, edit.added_indices);
    }
    ASSERT_TRUE(editor.CopyList() == expected) << "trial " << trial;
    ASSERT_EQ(burst_edit.IsEmpty(), list == expected) << "trial " << trial;
    ASSERT_EQ(burst_edit.IsProven(), kPolicy.IsProven(expected)) << "trial " << trial;
    proven_count += burst_edit.IsProven() ? 1 : 0;
  }
  EXPECT_GT(proven_count, 2000);
  EXPECT_LT(proven_count, 18'000);
}

}  // namespace
}  // namespace snapknn::engine::burst_edit_test
