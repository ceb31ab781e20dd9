#include "row_store/row_store.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "base/thread_pool.h"
#include "testing/memory_scratch_file.h"

namespace snapknn::row_store::row_store_test {
namespace {

constexpr size_t kChunkRowCount = 16;
using Row = std::array<uint64_t, 3>;
constexpr size_t kChunkBytes = kChunkRowCount * sizeof(Row);

Row CreateRow(uint64_t value) { return {value, ~value, 3 * value + 1}; }

RowId AddValue(RowStore& store, uint64_t value) {
  const Row row = CreateRow(value);
  return store.AddRow(std::as_bytes(std::span(row)));
}

// Adds the rows of the values 0 to `count` - 1.
std::vector<RowId> FillStore(RowStore& store, size_t count) {
  std::vector<Row> contents;
  for (size_t value = 0; value < count; ++value) contents.push_back(CreateRow(value));
  std::vector<RowId> rows(count);
  store.AddRows(std::as_bytes(std::span(contents)), rows);
  return rows;
}

std::vector<Row> ReadAll(const RowStore& store, std::span<const RowId> rows) {
  std::vector<Row> contents(rows.size());
  store.ReadRows(rows, std::as_writable_bytes(std::span(contents)));
  return contents;
}

size_t CountResidentRows(const RowStore& store, std::span<const RowId> rows) {
  return std::ranges::count_if(rows, [&](RowId row) { return store.IsResident(row); });
}

class RowStoreTest : public testing::Test {
 protected:
  MemoryScratchFile* file = new MemoryScratchFile;
  RowCache cache{std::unique_ptr<ScratchFile>(file), kChunkBytes};
  RowStore store{cache, sizeof(Row)};
};

TEST(RowCacheTest, ScratchFileStaysWithinTheDiskQuota) {
  DiskQuota quota(testing::TempDir(), 10 * kChunkBytes);
  quota.ChargeFile(6 * kChunkBytes);
  RowCache cache(std::make_unique<MemoryScratchFile>(), kChunkBytes, &quota);
  {
    RowStore store(cache, sizeof(Row));
    const std::vector<RowId> rows = FillStore(store, 20 * kChunkRowCount);
    const std::vector<Row> expected_rows = ReadAll(store, rows);
    cache.SetBudget(0);
    EXPECT_EQ(cache.GetSpilledBytes(), 4 * kChunkBytes);
    quota.ReleaseFile(6 * kChunkBytes);
    cache.RebalanceChunks();
    EXPECT_EQ(cache.GetSpilledBytes(), 10 * kChunkBytes);
    EXPECT_EQ(ReadAll(store, rows), expected_rows);
  }
  cache.RebalanceChunks();
  EXPECT_EQ(quota.GetUsage().used_bytes, 0);
}

TEST_F(RowStoreTest, RefusesRowsThatFitNeitherIntoMemoryNorIntoTheFile) {
  cache.SetBudget(5 * kChunkBytes, 10 * kChunkBytes);
  file->fails_writes = true;
  const std::vector<RowId> rows = FillStore(store, 10 * kChunkRowCount);
  const std::vector<Row> expected_rows = ReadAll(store, rows);
  EXPECT_NO_THROW(cache.RequireCapacity());
  AddValue(store, 0);
  EXPECT_THROW(cache.RequireCapacity(), Error);
  EXPECT_FALSE(cache.GetSharedLossFlag());

  EXPECT_THROW(FillStore(store, 1000 * kChunkRowCount), Error);
  EXPECT_LE(cache.GetResidentBytes(), 43 * kChunkBytes);
  EXPECT_TRUE(cache.GetSharedLossFlag());
  EXPECT_EQ(cache.GetLossCount(), 0);

  file->fails_writes = false;
  EXPECT_NO_THROW(cache.RequireCapacity());
  EXPECT_LE(cache.GetResidentBytes(), 10 * kChunkBytes);
  EXPECT_EQ(ReadAll(store, rows), expected_rows);
}

TEST_F(RowStoreTest, EqualsAMapUnderAChangingBudget) {
  std::mt19937_64 generator(1);
  std::map<RowId, Row> expected;
  for (size_t step = 1; step < 30'000; ++step) {
    const auto entry = expected.lower_bound(generator() % 600);
    if (entry == expected.end() || step % 4 == 0) {
      for (size_t value = 0; const RowId row : FillStore(store, generator() % 3))
        ASSERT_TRUE(expected.emplace(row, CreateRow(value++)).second);
    } else if (step % 4 == 1) {
      store.ModifyRow(entry->first, [&](std::byte* row) { reinterpret_cast<uint64_t*>(row)[1] = step; });
      entry->second[1] = step;
    } else {
      ASSERT_EQ(*store.ReadRow(entry->first).GetData<Row>(), entry->second);
      store.FreeRow(entry->first);
      expected.erase(entry);
    }
    if (step % 7 == 0) cache.RebalanceChunks();
    if (step % 500 != 0) continue;
    const uint64_t budget = generator() % (30 * kChunkBytes);
    cache.SetBudget(budget);
    ASSERT_LE(cache.GetResidentBytes(), budget);
    ASSERT_EQ(store.GetRowCount(), expected.size());
    std::vector<RowId> rows;
    for (const auto& [row, contents] : expected) rows.insert(rows.end(), 1 + row % 2, row);
    std::ranges::shuffle(rows, generator);
    for (size_t index = 0; const Row& row : ReadAll(store, rows)) ASSERT_EQ(row, expected[rows[index++]]);
  }
  EXPECT_GT(cache.GetStatistics().loaded_chunk_count, 0);
  EXPECT_GT(cache.GetStatistics().file_read_row_count, 0);
}

TEST_F(RowStoreTest, WritesNothingWithAmpleMemoryAndReservesLittleForFewRows) {
  FillStore(store, 3);
  cache.RebalanceChunks();
  EXPECT_EQ(cache.GetResidentBytes(), 4 * sizeof(Row));
  EXPECT_TRUE(file->contents.empty());
}

TEST_F(RowStoreTest, MergesTheReadsOfAdjacentRows) {
  const std::vector<RowId> rows = FillStore(store, 320);
  cache.SetBudget(0);
  EXPECT_FALSE(store.ReadRowIfResident(rows[5]));
  EXPECT_EQ(ReadAll(store, rows)[319], CreateRow(319));
  EXPECT_LE(file->read_range_count, 320 / kChunkRowCount + 4);
}

TEST_F(RowStoreTest, ErasesFreedRowsAndReleasesEmptyChunks) {
  const std::vector<RowId> rows = FillStore(store, 100);
  const auto is_in_file = [&](uint64_t value) {
    const Row row = CreateRow(value);
    return !std::ranges::search(file->contents, std::as_bytes(std::span(row))).empty();
  };
  store.FreeRow(rows[40]);
  cache.SetBudget(0);
  EXPECT_FALSE(is_in_file(40));
  EXPECT_TRUE(is_in_file(41));
  store.FreeRow(rows[41]);
  cache.RebalanceChunks();
  EXPECT_FALSE(is_in_file(41));
  for (const RowId row : rows) {
    if (row != rows[40] && row != rows[41]) store.FreeRow(row);
  }
  cache.RebalanceChunks();
  EXPECT_EQ(cache.GetResidentBytes() + cache.GetSpilledBytes(), 0);
  EXPECT_EQ(std::ranges::count(file->contents, std::byte{0}), file->contents.size());
}

TEST_F(RowStoreTest, ErasesAnyNumberOfRowsWithinThePeriod) {
  constexpr size_t kCallCount = 7;
  cache.SetErasurePeriod(kCallCount);
  const std::vector<RowId> rows = FillStore(store, 2000 * kChunkRowCount);
  cache.SetBudget(0);
  const auto is_kept = [](uint64_t value) { return value % (2 * kChunkRowCount) == 0; };
  for (const RowId row : rows) {
    if (!is_kept(row)) store.FreeRow(row);
  }
  for (size_t call = 0; call < kCallCount; ++call) cache.RebalanceChunks();
  for (const Row& row :
       std::span(reinterpret_cast<const Row*>(file->contents.data()), file->contents.size() / sizeof(Row)))
    ASSERT_TRUE(is_kept(row[0]));
}

TEST_F(RowStoreTest, WithoutDenseIdsAddsNoRowToTheFile) {
  RowStore lists(cache, sizeof(Row), {.erases_freed_rows = false, .keeps_ids_dense = false});
  FillStore(lists, 3 * kChunkRowCount);
  cache.SetBudget(0);
  file->fails_writes = true;
  lists.FreeRow(kChunkRowCount);
  for (RowId row = 2 * kChunkRowCount; row < 3 * kChunkRowCount; row += 2) lists.FreeRow(row);
  cache.RebalanceChunks();
  cache.SetBudget(UINT64_MAX);
  const std::vector<RowId> rows = FillStore(lists, kChunkRowCount / 2 + 1);
  EXPECT_EQ(rows.front(), 2 * kChunkRowCount);
  EXPECT_EQ(rows.back(), 3 * kChunkRowCount);
  EXPECT_EQ(*lists.ReadRow(rows.front() + 1).GetData<Row>(), CreateRow(rows.front() + 1));
  EXPECT_EQ(cache.GetStatistics().failure_count, 0);
}

TEST_F(RowStoreTest, DetectsCorruptionTruncationAndLostWrites) {
  const RowId row = AddValue(store, 1);
  cache.SetBudget(0);
  const std::vector<std::byte> old_contents = file->contents;
  file->contents[3] ^= std::byte{1};
  EXPECT_THROW(store.ReadRow(row), Error);
  cache.SetBudget(UINT64_MAX);
  cache.RebalanceChunks();
  EXPECT_THROW(ReadAll(store, {&row, 1}), Error);
  file->contents.clear();
  EXPECT_THROW(store.ReadRow(row), Error);
  file->contents = old_contents;
  store.ModifyRow(row, [](std::byte* bytes) { bytes[0] = std::byte{9}; });
  file->contents = old_contents;
  EXPECT_THROW(store.ReadRow(row), Error);
}

TEST_F(RowStoreTest, KeepsRowsInMemoryWhileSpillsFail) {
  file->fails_writes = true;
  cache.SetBudget(0);
  const std::vector<RowId> rows = FillStore(store, 100);
  EXPECT_EQ(*store.ReadRowIfResident(rows[7])->GetData<Row>(), CreateRow(7));
  EXPECT_EQ(CountResidentRows(store, rows), 100);
  file->fails_writes = false;
  cache.RebalanceChunks();
  EXPECT_EQ(cache.GetResidentBytes(), 0);
  EXPECT_EQ(ReadAll(store, rows)[99], CreateRow(99));
}

TEST_F(RowStoreTest, GivesMemoryToTheMostReadRowsAndThenByPriority) {
  constexpr size_t kRowCount = 100 * kChunkRowCount;
  RowStore low(cache, sizeof(Row), {Priority::kLow});
  RowStore high(cache, sizeof(Row), {Priority::kHigh});
  cache.SetBudget(110 * kChunkBytes);
  const std::vector<RowId> rows = FillStore(low, kRowCount);
  FillStore(high, kRowCount);
  FillStore(store, kRowCount);
  for (size_t second = 0; second < 35; ++second) {
    ReadAll(low, rows);
    if (second < 20) ReadAll(store, rows);
    cache.RebalanceChunks();
    if (second == 19) EXPECT_EQ(CountResidentRows(store, rows), kRowCount);
  }
  EXPECT_EQ(CountResidentRows(high, rows), kRowCount);
  EXPECT_LT(CountResidentRows(low, rows), kChunkRowCount);
}

TEST_F(RowStoreTest, ReloadsAnyNumberOfChunksInOneCallUntilTheDeadline) {
  constexpr size_t kRowCount = 5000 * kChunkRowCount;
  RowStore lists(cache, sizeof(Row), {Priority::kLow});
  cache.SetBudget(kRowCount * sizeof(Row));
  const std::vector<RowId> rows = FillStore(lists, kRowCount);
  FillStore(store, kRowCount);
  ASSERT_EQ(CountResidentRows(lists, rows), 0);
  lists.SetPriority(Priority::kHigh);

  ThreadPool pool(4);
  cache.RebalanceChunks(pool, [&] { return cache.GetStatistics().loaded_chunk_count < 100; });
  EXPECT_GE(cache.GetStatistics().loaded_chunk_count, 100);
  EXPECT_LT(cache.GetStatistics().loaded_chunk_count, 100 + pool.GetThreadCount());
  cache.RebalanceChunks(pool, [] { return true; });
  // Concurrent moves may miss the budget by a chunk each.
  EXPECT_GE(CountResidentRows(lists, rows), kRowCount - 2 * pool.GetThreadCount() * kChunkRowCount);
  EXPECT_LE(cache.GetResidentBytes(), kRowCount * sizeof(Row) + pool.GetThreadCount() * kChunkBytes);
  for (size_t value = 0; const Row& row : ReadAll(lists, rows)) ASSERT_EQ(row, CreateRow(value++));
}

TEST_F(RowStoreTest, EvictsChunksThatWerePinnedDuringAnEarlierEviction) {
  const std::vector<RowId> rows = FillStore(store, 1000 * kChunkRowCount);
  std::vector<RowReference> references;
  for (const RowId row : rows) references.push_back(store.ReadRow(row));
  cache.SetBudget(0);
  EXPECT_EQ(CountResidentRows(store, rows), rows.size());
  references.clear();
  cache.SetBudget(0);
  EXPECT_EQ(cache.GetResidentBytes(), 0);
}

TEST_F(RowStoreTest, KeepsAChunkThatWasReadSinceTheLastRebalance) {
  const std::vector<RowId> rows = FillStore(store, 100 * kChunkRowCount);
  cache.RebalanceChunks();
  store.ReadRow(rows[kChunkRowCount]);
  cache.SetBudget(2 * kChunkBytes);
  EXPECT_TRUE(store.IsResident(rows[kChunkRowCount]));
}

TEST_F(RowStoreTest, ReturnsFreeSpaceBeyondAQuarterOfTheFileInOneCall) {
  cache.SetErasurePeriod(3600);
  const std::vector<RowId> rows = FillStore(store, 2000 * kChunkRowCount);
  cache.SetBudget(0);
  for (const RowId row : rows) {
    if (row / kChunkRowCount % 2 == 1) store.FreeRow(row);
  }
  cache.RebalanceChunks();
  EXPECT_LE(cache.GetSpilledBytes(), store.GetRowCount() * sizeof(Row) * 14 / 10);
}

TEST(RowStoreThreadTest, ReadsAndWritesWhileAnotherThreadMovesChunksOfARealFile) {
  RowCache cache(CreateScratchFile(testing::TempDir()), kChunkBytes);
  RowStore store(cache, sizeof(Row));
  const std::vector<RowId> rows = FillStore(store, 200);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (size_t value = 0; const Row& row : ReadAll(store, rows)) ASSERT_EQ(row, CreateRow(value++));
      if (const auto row = store.ReadRowIfResident(rows[199]))
        ASSERT_EQ(*row->GetData<Row>(), CreateRow(199));
    }
  });
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (size_t value = 0; const RowId row : FillStore(store, 50)) {
        store.ModifyRow(row, [](std::byte* bytes) { ++*reinterpret_cast<uint64_t*>(bytes); });
        ASSERT_EQ(*store.ReadRow(row).GetData<uint64_t>(), ++value);
        store.FreeRow(row);
      }
    }
  });
  ThreadPool pool(3);
  for (size_t step = 0; step < 400; ++step) {
    cache.SetBudget(step % 2 == 0 ? 0 : UINT64_MAX);
    cache.RebalanceChunks(pool, [] { return true; });
  }
  EXPECT_GT(cache.GetStatistics().spilled_chunk_count, 0);
  EXPECT_EQ(cache.GetStatistics().failure_count, 0);
}

TEST(ScratchFileTest, ReportsAMissingDirectoryAndAShortRead) {
  EXPECT_THROW(CreateScratchFile(testing::TempDir() + "/missing-directory"), Error);
  std::byte byte{};
  const FileRange range{0, 1};
  EXPECT_THROW(CreateScratchFile(testing::TempDir())->ReadRanges({&range, 1}, &byte), Error);
}

}  // namespace
}  // namespace snapknn::row_store::row_store_test
