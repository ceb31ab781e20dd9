#include "index/row_table.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace snapknn::index::row_table_test {
namespace {

constexpr ViewSet kStaged = GetViewBit(kCurrentView);

class RowTableTest : public testing::Test {
 protected:
  using Row = std::array<uint64_t, 32>;

  // Adds the IDs from `first_id` on. The row of each starts with get_value(id).
  void AddEntries(uint64_t first_id, size_t count, const auto& get_value) {
    std::vector<Row> rows(count);
    std::vector<NewEntry> entries;
    for (size_t index = 0; index < count; ++index) {
      rows[index][0] = get_value(first_id + index);
      entries.push_back({first_id + index, reinterpret_cast<const std::byte*>(&rows[index]), kStaged});
    }
    table.AddEntries(entries, runner);
  }

  void RemoveIds(uint64_t first_id, size_t count) {
    std::vector<uint64_t> ids(count);
    std::iota(ids.begin(), ids.end(), first_id);
    table.RemoveIds(ids, kStaged);
  }

  // Returns the rows that the publication reports as changed.
  std::set<RowId> CommitAndPublish() {
    table.CommitRound();
    table.TakeChangedRows();
    std::set<RowId> changed_rows;
    Mutex mutex;
    table.PublishCommittedView(runner, [&](std::span<const RowId> rows) {
      const MutexLock lock(mutex);
      changed_rows.insert(rows.begin(), rows.end());
    });
    for (const RowId row : table.TakeChangedRows()) changed_rows.insert(row);
    return changed_rows;
  }

  ThreadPool runner{4};
  RowTable table{row_store::GetUnlimitedRowCache(), sizeof(Row), {}};
};

TEST_F(RowTableTest, AddsAndPublishesSeveralBatchesOnSeveralThreads) {
  const size_t count = 3 * table.GetBatchSize(runner);
  const auto get_value = [](uint64_t id) { return id % 2 == 0 ? id % 16 : id; };
  AddEntries(0, count, get_value);
  EXPECT_EQ(table.GetIdCount(), count);
  // A copy gets its own row if a different row has displaced the original from the cache of recent rows.
  EXPECT_LE(table.GetStore().GetRowCount(), count / 2 + 10);
  EXPECT_EQ(CommitAndPublish().size(), table.GetStore().GetRowCount());
  for (uint64_t id = 0; id < count; ++id) {
    const RowId row = table.FindRow(id).value();
    ASSERT_EQ(*table.GetStore().ReadRow(row).GetData<uint64_t>(), get_value(id));
    ASSERT_EQ(table.GetViews(row), kStaged | GetViewBit(kPublishedView));
  }
}

TEST_F(RowTableTest, SharesARowWhoseOriginalWasErased) {
  AddEntries(0, 1, [](uint64_t) { return 5; });
  table.AbortRound();
  AddEntries(1, 100, [](uint64_t) { return 5; });
  EXPECT_EQ(table.GetStore().GetRowCount(), 1);
  EXPECT_EQ(table.GetIdCount(), 100);
}

TEST_F(RowTableTest, FirstRangeHasTheSmallestIdOfASlidingWindow) {
  constexpr size_t kWindowSize = 20'000;
  constexpr size_t kStepSize = 1500;
  const auto get_value = [](uint64_t id) { return id % 3 == 0 ? id + 1 : id; };
  AddEntries(0, kWindowSize, get_value);
  for (uint64_t min_id = 0; min_id < 2 * kWindowSize; min_id += kStepSize) {
    CommitAndPublish();
    const RowId expected_row = table.FindRow(min_id).value();
    std::vector<uint64_t> bounds;
    table.VisitRowsByMinId([&](RowId first_row, RowId end_row, uint64_t bound) {
      EXPECT_EQ(first_row <= expected_row && expected_row < end_row, bounds.empty());
      bounds.push_back(bound);
      return bounds.size() < 2;
    });
    ASSERT_EQ(bounds.size(), 2);
    EXPECT_EQ(bounds[0], min_id);
    EXPECT_GT(bounds[1], min_id);
    RemoveIds(min_id, kStepSize);
    AddEntries(min_id + kWindowSize, kStepSize, get_value);
  }
}

}  // namespace
}  // namespace snapknn::index::row_table_test
