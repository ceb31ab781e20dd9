#include "engine/shard/list_patch.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/bytes.h"

namespace snapknn::engine::list_patch_test {
namespace {

// The items of bursts have odd IDs.
NeighborList DrawNextList(std::mt19937& generator, NeighborList list, bool is_burst) {
  std::set<Neighbor> entries(list.entries.begin(), list.entries.end());
  const uint32_t hot_period = 1 + generator() % 8;
  std::erase_if(
      entries, [&](Neighbor entry) { return generator() % (entry.item_id % 2 == 1 ? hot_period : 60) == 0; });
  for (size_t count = generator() % (is_burst ? 80 : 2); count > 0; --count)
    entries.insert({1.0 * (generator() % 20), generator() % 50 * 2 + (is_burst ? 1 : 0)});
  list.entries.assign(entries.begin(), entries.end());
  if (generator() % 2 == 0) list.hot_bound = {1.0 * generator(), 0};
  return list;
}

TEST(ListPatchTest, EqualsTheListAfterAnySequenceOfBurstsAndSmallEdits) {
  std::mt19937 generator(1);
  size_t edit_count = 0;
  for (int user = 0; user < 500; ++user) {
    NeighborList list{.ball = {30, 0}};
    for (uint64_t rank = 0, count = generator() % 40; rank < count; ++rank)
      list.entries.push_back({rank / 2.0, 2 * rank});
    std::vector<std::byte> base_row(GetListBytes(list.GetSize()));
    ListEditor base(base_row, 0);
    base.SetBounds(list.ball, list.hot_bound);
    base.AddEntries(ViewBytes(list.entries));
    ListPatch patch(static_cast<uint16_t>(list.GetSize()));
    for (std::string row;; ++edit_count) {
      const bool is_burst = generator() % 3 == 0;
      const NeighborList next = DrawNextList(generator, list, is_burst);
      const ListDifference difference(list, list.GetSize(), next.entries);
      UserEdit edit{.removed_indices = ViewBytes(difference.removed_indices),
                    .added_entries = ViewBytes(difference.added_entries)};
      if (is_burst) edit.added_indices = ViewBytes(difference.added_indices);
      if (next.hot_bound != list.hot_bound) edit.hot_bound = ViewBytes(std::span(&next.hot_bound, 1));
      std::string next_row;
      if (!patch.EncodeEdit(edit, next_row)) break;
      row = next_row;
      list = next;
      patch = ListPatch(reinterpret_cast<const std::byte*>(row.data()));
      std::vector<std::byte> buffer;
      ASSERT_TRUE(patch.ApplyEdits(base_row, buffer).CopyList() == list) << "edit " << edit_count;
    }
  }
  EXPECT_GT(edit_count, 5000);
}

TEST(PatchStoreTest, HoldsRowsOfEverySizeUpToItsLimit) {
  row_store::RowCache cache;
  PatchStore store(cache, nullptr);
  for (const size_t size : {1, 128, 129, 1200, 7168}) {
    std::string row(size, static_cast<char>(size));
    const row_store::RowId id = store.AddRow(row);
    EXPECT_EQ(std::string(store.ReadRow(id).GetData<char>(), size),
              std::string(size, static_cast<char>(size)));
  }
  std::string row(7169, 'x');
  EXPECT_EQ(store.AddRow(row), row_store::kNoRow);
}

}  // namespace
}  // namespace snapknn::engine::list_patch_test
