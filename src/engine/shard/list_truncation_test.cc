// Checks that lookups stay exact while UserShard::TruncateRetiredLists replaces the rows that they read.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/probe.h"
#include "engine/shard/user_shard.h"
#include "testing/memory_scratch_file.h"

namespace snapknn::engine::list_truncation_test {
namespace {

constexpr uint32_t kK = 5;
constexpr uint32_t kListLength = 4 * kK;
constexpr uint64_t kUserCount = 64;

// No entry is in the lists of two rounds, so every edit retires a row.
NeighborList CreateList(uint64_t user_id, uint64_t round) {
  NeighborList list;
  for (uint64_t rank = 0; rank < kListLength; ++rank)
    list.entries.push_back({1.0 * rank, (round * kUserCount + user_id) * kListLength + rank});
  list.ball = {kListLength, 0};
  return list;
}

bool HasFirstEntries(const UserView& user, uint64_t user_id, uint64_t round) {
  NeighborList actual = user.list.CopyList();
  NeighborList expected = CreateList(user_id, round);
  actual.entries.resize(std::min<size_t>(actual.entries.size(), kK));
  expected.entries.resize(kK);
  return actual.entries == expected.entries;
}

TEST(ListTruncationTest, ReadersOfBothSnapshotsSeeTheFirstEntriesOfEachList) {
  constexpr uint64_t kMinRoundCount = 300;
  constexpr uint64_t kMinReadCount = 20'000;
  row_store::RowCache cache(std::make_unique<row_store::MemoryScratchFile>(), 1024);
  UserShard shard(cache, /*dimension=*/1, kK, 0);
  shard.SetEntryBudget(kListLength + 2 * kK);
  const auto publish_round = [&](uint64_t round) {
    shard.BeginRound(round, round - 1);
    for (uint64_t id = 0; id < kUserCount; ++id) {
      if (round == 1) shard.PutUser(id, std::vector<float>(1));
      shard.SetList(*shard.FindSlot(id), CreateList(id, round));
    }
    shard.MarkPublished();
  };
  publish_round(1);
  publish_round(2);

  std::atomic<uint64_t> published_round = 2;
  std::atomic<uint64_t> read_count = 0;
  std::atomic<uint64_t> wrong_count = 0;
  const auto read_lists = [&](const std::stop_token& stop, bool may_wait) {
    for (uint64_t index = 0; !stop.stop_requested(); ++index) {
      const UserShard::Query query{&shard, index / 2 % kUserCount, published_round - index % 2, kK};
      const auto check_user = [&](const UserView& user) {
        wrong_count += !HasFirstEntries(user, query.id, query.round);
        ++read_count;
      };
      if (may_wait) {
        shard.ReadUser(query.id, query.round, check_user);
        continue;
      }
      UserShard::ReadResidentUsers({&query, 1}, [&](size_t, ReadStatus status, const UserView& user) {
        if (status == ReadStatus::kOk) check_user(user);
      });
    }
  };
  const uint64_t truncation_count = GetProbeCounts()["retired_lists_truncated"];
  {
    const std::array readers = {std::jthread(read_lists, true), std::jthread(read_lists, false)};
    for (uint64_t round = 3; round < kMinRoundCount || read_count < kMinReadCount; ++round) {
      publish_round(round);
      published_round = round;
      shard.ReclaimVersions(round - 1);
    }
  }
  EXPECT_EQ(wrong_count, 0);
  EXPECT_GE(GetProbeCounts()["retired_lists_truncated"], truncation_count + kMinRoundCount - 3);
}

}  // namespace
}  // namespace snapknn::engine::list_truncation_test
