#include "engine/history/shard_loader.h"

#include <gtest/gtest.h>

#include "base/probe.h"

namespace snapknn::engine::shard_loader_test {
namespace {

constexpr uint32_t kK = 5;
constexpr uint32_t kListLength = 12 * kK;
constexpr uint64_t kUserCount = 1024;
constexpr uint64_t kOldestRound = 2;
constexpr uint64_t kPublishedRound = 40;
constexpr uint64_t kLastRound = 45;

// An even round replaces every entry, which retires a row. An odd round edits the row in place.
NeighborList CreateList(uint64_t user_id, uint64_t round) {
  NeighborList list{.ball = {kListLength, 0}};
  for (uint64_t rank = round % 2; rank < kListLength; ++rank)
    list.entries.push_back({1.0 * rank, (round / 2 * kUserCount + user_id) * kListLength + rank});
  return list;
}

struct MeasuredShard {
  explicit MeasuredShard(uint32_t entry_budget) { users.SetEntryBudget(entry_budget); }

  row_store::RowCache cache{nullptr, /*chunk_bytes=*/1024};
  UserShard users{cache, /*dimension=*/1, kK, 0};
};

// Runs the rounds on `users`, and returns their deltas. Each round has several.
std::vector<LoadedDelta> RunRounds(UserShard& users) {
  std::vector<LoadedDelta> deltas;
  uint64_t oldest_round = 0;
  uint64_t published_round = 0;
  for (uint64_t round = 1; round <= kLastRound; ++round) {
    users.BeginRound(round, published_round, /*delta_bytes=*/200'000);
    for (uint64_t id = 0; id < kUserCount; ++id) {
      if (round == 1) users.PutUser(id, std::vector<float>(1));
      users.SetList(*users.FindSlot(id), CreateList(id, round));
    }
    for (const Buffer& delta : users.TakeChanges().deltas)
      deltas.push_back({nullptr, round, std::string(*delta.ReadBytes())});
    if (round == kOldestRound || round == kPublishedRound) {
      users.MarkPublished();
      oldest_round = std::exchange(published_round, round);
    }
    users.ReclaimVersions(oldest_round);
  }
  return deltas;
}

void ExpectLookups(const UserShard& users, uint64_t round) {
  for (uint64_t id = 0; id < kUserCount; ++id) {
    std::vector<Neighbor> entries;
    ASSERT_TRUE(
        users.ReadUser(id, round, [&](const UserView& user) { entries = user.list.CopyList().entries; }));
    std::vector<Neighbor> expected_entries = CreateList(id, round).entries;
    entries.resize(kK);
    expected_entries.resize(kK);
    ASSERT_EQ(entries, expected_entries) << "user " << id << " after round " << round;
  }
}

// The parameter is the entry budget.
class ShardLoaderTest : public testing::TestWithParam<uint32_t> {};

TEST_P(ShardLoaderTest, LoadedCopyNeedsNoMoreMemoryThanTheCopyThatRanTheRounds) {
  const auto count_merges = [] { return GetProbeCounts()["undo_logs_merged"]; };
  const uint64_t initial_merge_count = count_merges();
  MeasuredShard original(GetParam());
  std::vector<LoadedDelta> deltas = RunRounds(original.users);
  const uint64_t original_merge_count = count_merges() - initial_merge_count;
  ASSERT_GT(original_merge_count, kPublishedRound / 4);

  MeasuredShard loaded(GetParam());
  ApplyUserSections(deltas, kOldestRound, kPublishedRound, loaded.users);
  EXPECT_GE(count_merges() - initial_merge_count, 2 * original_merge_count);
  // The margin is for the free slots of the chunks.
  EXPECT_LE(loaded.cache.GetResidentBytes(), original.cache.GetResidentBytes() * 101 / 100);
  for (const uint64_t round : {kOldestRound, kPublishedRound, kLastRound}) ExpectLookups(loaded.users, round);
  EXPECT_EQ(loaded.users.FindChangedUsers(), original.users.FindChangedUsers());
}

INSTANTIATE_TEST_SUITE_P(EntryBudgets, ShardLoaderTest, testing::Values(0, kListLength + 2 * kK));

}  // namespace
}  // namespace snapknn::engine::shard_loader_test
