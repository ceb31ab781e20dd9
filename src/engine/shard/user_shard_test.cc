#include "engine/shard/user_shard.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/probe.h"
#include "testing/memory_scratch_file.h"

namespace snapknn::engine::user_shard_test {
namespace {

constexpr uint32_t kDimension = 3;
constexpr uint32_t kK = 5;
constexpr uint64_t kUserCount = 40;

struct ModelUser {
  UserState state = UserState::kAbsent;
  std::vector<float> vector;
  NeighborList list;

  friend bool operator==(const ModelUser&, const ModelUser&) = default;
};
using Model = std::map<uint64_t, ModelUser>;

Model ReadAllUsers(const UserShard& shard, uint64_t round) {
  Model model;
  for (uint64_t id = 0; id < kUserCount; ++id) {
    EXPECT_TRUE(shard.ReadUser(id, round, [&](const UserView& user) {
      if (user.state != UserState::kAbsent)
        model[id] = {user.state, CopyArray<float>(shard.ReadVector(user)), user.list.CopyList()};
    }));
  }
  return model;
}

void EditRandomUser(std::mt19937& generator, UserShard& shard, Model& model) {
  const uint64_t id = generator() % kUserCount;
  if (generator() % 8 == 0) {
    if (const auto slot = shard.FindSlot(id)) shard.ResetUser(*slot, UserState::kAbsent);
    model.erase(id);
  } else if (generator() % 4 == 0 || !model.contains(id)) {
    model[id] = {UserState::kPending, {static_cast<float>(generator() % 1000), 1, 2}};
    shard.PutUser(id, model[id].vector);
  } else {
    // Most edits toggle a few entries, which happens in place.
    NeighborList& list = model[id].list;
    std::set<Neighbor> entries(list.entries.begin(), list.entries.end());
    const bool is_large = list.entries.empty() || generator() % 4 == 0;
    for (size_t count = generator() % (is_large ? 60 : 4); count > 0; --count) {
      const Neighbor entry{1.0 * (generator() % 9), generator() % 9};
      if (entries.erase(entry) == 0) entries.insert(entry);
    }
    model[id].state = UserState::kReady;
    list.entries.assign(entries.begin(), entries.end());
    if (is_large) list.ball = {9.0 + generator() % 2, 0};
    if (is_large || generator() % 8 == 0) list.hot_bound = {1.0 * (generator() % 9), 0};
    shard.SetList(*shard.FindSlot(id), list);
  }
}

std::vector<uint64_t> FindChangedUsers(Model before, Model after) {
  const auto get_lookup = [](ModelUser& user) {
    user.list.entries.resize(std::min<size_t>(kK, user.list.entries.size()));
    return std::pair(user.state, user.list.entries);
  };
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; id < kUserCount; ++id) {
    if (get_lookup(before[id]) != get_lookup(after[id])) ids.push_back(id);
  }
  return ids;
}

// Expects that the reverse table reports every list entry.
void ExpectPostings(UserShard& shard, const Model& model) {
  std::set<std::pair<uint64_t, uint64_t>> pairs;
  const auto postings = shard.FindPostings(IdFilter({0, 1, 2, 3, 4, 5, 6, 7, 8}));
  ASSERT_TRUE(postings.has_value());
  for (const Posting& posting : *postings) pairs.emplace(shard.GetUsers()[posting.slot].id, posting.item_id);
  for (const auto& [id, user] : model) {
    for (const Neighbor& entry : user.list.entries) EXPECT_TRUE(pairs.contains({id, entry.item_id}));
  }
}

// The cache is so small that most rows are spilled.
class UserShardTest : public testing::Test {
 protected:
  UserShardTest() { cache_.SetBudget(20'000); }

  row_store::RowCache cache_{std::make_unique<row_store::MemoryScratchFile>(), 1024};
};

TEST_F(UserShardTest, MergesTheUndoLogsOfManySmallRounds) {
  constexpr uint64_t kRoundCount = 100;
  UserShard shard(cache_, kDimension, kK, 0);
  const uint64_t merge_count = GetProbeCounts()["undo_logs_merged"];
  for (uint64_t round = 1; round <= kRoundCount; ++round) {
    shard.BeginRound(round, 0);
    shard.PutUser(round - 1, std::vector<float>(kDimension));
    shard.ReclaimVersions(0);
  }
  EXPECT_GT(GetProbeCounts()["undo_logs_merged"], merge_count);
  EXPECT_TRUE(ReadAllUsers(shard, 0).empty());
  EXPECT_EQ(ReadAllUsers(shard, kRoundCount).size(), kUserCount);
}

Model TruncateLists(Model model) {
  for (auto& [id, user] : model) TruncateList(user.list, kK);
  return model;
}

size_t CountEntries(const Model& model) {
  size_t entry_count = 0;
  for (const auto& [id, user] : model) entry_count += user.list.GetSize();
  return entry_count;
}

// The parameter is the entry budget.
class UserShardHistoryTest : public UserShardTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // Under a budget, a snapshot may have only the first k entries of each list.
  static bool AreSnapshotsEqual(const Model& actual, const Model& expected) {
    return GetParam() == 0 ? actual == expected : TruncateLists(actual) == TruncateLists(expected);
  }
};
INSTANTIATE_TEST_SUITE_P(EntryBudgets, UserShardHistoryTest, testing::Values(0, 3 * kK, 5 * kK));

TEST_P(UserShardHistoryTest, ReadsRecentSnapshotsThroughEditsAbortsAndReplication) {
  const uint64_t truncation_count = GetProbeCounts()["retired_lists_truncated"];
  std::mt19937 generator(1);
  UserShard primary(cache_, kDimension, kK, 0);
  UserShard backup(cache_, kDimension, kK, 0);
  for (UserShard* shard : {&primary, &backup}) shard->SetEntryBudget(GetParam());
  std::vector<Model> history(1);
  uint64_t oldest_round = 0;
  uint64_t published_round = 0;
  while (history.size() < 300) {
    const uint64_t round = history.size();
    Model model = history.back();
    primary.BeginRound(round, published_round, 1000);
    backup.BeginRound(round, published_round);
    for (int edit = 0; edit < 30; ++edit) EditRandomUser(generator, primary, model);
    for (const Buffer& delta : primary.TakeChanges().deltas) backup.ApplyDelta(*delta.ReadBytes());
    for (const UserShard* shard : {&primary, &backup})
      ASSERT_EQ(shard->FindChangedUsers(), FindChangedUsers(history[published_round], model));

    const bool is_aborted = generator() % 4 == 0;
    if (!is_aborted) history.push_back(model);
    if (!is_aborted && generator() % (round < 150 ? 2 : 10) == 0)
      oldest_round = std::exchange(published_round, round);
    for (UserShard* shard : {&primary, &backup}) {
      if (is_aborted) shard->AbortRound(round);
      if (published_round == round) shard->MarkPublished();
      shard->ReclaimVersions(oldest_round);
      for (const uint64_t old_round : {oldest_round, published_round})
        ASSERT_TRUE(AreSnapshotsEqual(ReadAllUsers(*shard, old_round), history[old_round]))
            << "round " << old_round << " in " << round;
      ASSERT_TRUE(ReadAllUsers(*shard, history.size() - 1) == history.back());
      ASSERT_EQ(shard->CountCurrentEntries(), CountEntries(history.back()));
    }
    ASSERT_EQ(backup.CountStoredEntries(), primary.CountStoredEntries());
    ExpectPostings(primary, history.back());
    if (round % 50 == 0) ExpectPostings(backup, history.back());
    cache_.SetBudget(generator() % 40'000);
    cache_.RebalanceChunks();
  }
  EXPECT_FALSE(primary.ReadUser(0, 1, [](const UserView&) {}));
  EXPECT_GT(cache_.GetSpilledBytes(), 0);
  // Thousands of rows were replaced, so this bound fails if they are not freed.
  EXPECT_LT(cache_.GetSpilledBytes(), 300'000);

  std::vector<Slot> slots(primary.GetUsers().size());
  std::iota(slots.begin(), slots.end(), 0);
  std::string checkpoint;
  primary.EncodeUsers(slots, oldest_round, checkpoint);
  UserShard restored(cache_, kDimension, kK, 0);
  restored.ApplyDelta(checkpoint);
  EXPECT_TRUE(AreSnapshotsEqual(ReadAllUsers(restored, 0), history[oldest_round]));
  EXPECT_EQ(GetProbeCounts()["retired_lists_truncated"] > truncation_count, GetParam() > 0);
}

TEST_F(UserShardTest, ReplacesASpilledListThatTheCallerHasReadWithoutAnotherRead) {
  UserShard shard(cache_, kDimension, kK, 0);
  shard.BeginRound(1, 0);
  shard.PutUser(7, std::vector<float>(kDimension));
  const Slot slot = *shard.FindSlot(7);
  shard.SetList(slot, {.entries = {{1, 1}, {2, 2}}});
  ParallelRunner runner;
  shard.BuildReverseTable(runner);
  cache_.RebalanceChunks();
  cache_.SetBudget(0);

  const NeighborList new_list{.entries = {{2, 2}, {3, 3}}, .ball = {4, 0}};
  const uint64_t read_count = cache_.GetStatistics().file_read_row_count;
  const PinnedList old_list = shard.ReadList(slot);
  shard.SetList(slot, new_list, &old_list);
  EXPECT_EQ(cache_.GetStatistics().file_read_row_count, read_count + 1);
  EXPECT_TRUE(shard.ReadList(slot).CopyList() == new_list);
}

TEST_F(UserShardTest, BackupAppliesABurstAndItsTakedownWithoutReadingSpilledLists) {
  row_store::RowCache backup_cache(std::make_unique<row_store::MemoryScratchFile>(), 1024);
  UserShard primary(cache_, kDimension, kK, 0);
  UserShard backup(backup_cache, kDimension, kK, 0);
  NeighborList list{.ball = {100, 0}};
  for (uint64_t id = 0; id < 80; ++id) list.entries.push_back({1.0 * id, id});
  uint64_t round = 0;
  const auto replicate_list = [&] {
    ++round;
    for (UserShard* shard : {&primary, &backup}) shard->BeginRound(round, round - 1);
    for (uint64_t id = 0; id < kUserCount; ++id) {
      if (round == 1) primary.PutUser(id, std::vector<float>(kDimension));
      primary.SetList(*primary.FindSlot(id), list);
    }
    for (const Buffer& delta : primary.TakeChanges().deltas) backup.ApplyDelta(*delta.ReadBytes());
  };
  replicate_list();
  backup_cache.RebalanceChunks();
  backup_cache.SetBudget(0);
  backup_cache.SetBudget(1 << 30);

  for (uint64_t id = 100; id < 158; ++id) list.entries.push_back({0.5 + id / 64.0 + 1e-3, id});
  list.hot_bound = list.entries.back();
  std::ranges::sort(list.entries);
  replicate_list();
  const NeighborList burst_list = list;
  list.entries.insert(list.entries.begin() + 1, {0.5, 99});
  list.entries.pop_back();
  replicate_list();
  std::erase_if(list.entries, [](const Neighbor& entry) { return entry.item_id >= 100; });
  list.hot_bound = kUnbounded;
  replicate_list();
  EXPECT_EQ(backup_cache.GetStatistics().file_read_row_count, 0);
  EXPECT_TRUE(ReadAllUsers(backup, 2).at(7).list == burst_list);
  EXPECT_TRUE(ReadAllUsers(backup, 4).at(7).list == list);
  EXPECT_GT(backup_cache.GetStatistics().file_read_row_count, 0);
}

TEST_F(UserShardTest, AbortsARoundWhoseRowsCannotBeSpilled) {
  auto* const file = new row_store::MemoryScratchFile;
  row_store::RowCache cache(std::unique_ptr<row_store::ScratchFile>(file), 1024);
  UserShard shard(cache, kDimension, kK, 0);
  shard.BeginRound(1, 0, /*delta_bytes=*/1000, BufferStore(cache, /*budget_bytes=*/0));
  shard.PutUser(1, std::vector<float>{1, 2, 3});
  file->fails_writes = true;
  cache.SetBudget(0, /*max_resident_bytes=*/0);
  EXPECT_THROW(shard.PutUser(2, std::vector<float>{4, 5, 6}), Error);

  EXPECT_NO_THROW(shard.AbortRound(1));
  EXPECT_FALSE(shard.HasLostRows());
  EXPECT_EQ(shard.CountUsers(UserState::kPending), 0);
  EXPECT_TRUE(shard.TakeChanges().deltas.empty());
}

TEST_F(UserShardTest, ReusesTheSlotsOfDeletedUsers) {
  UserShard shard(cache_, kDimension, kK, 0);
  for (uint64_t round = 1; round < 1000; ++round) {
    shard.BeginRound(round, round - 1);
    shard.PutUser(round, std::vector<float>(kDimension));
    if (round > 1) shard.ResetUser(*shard.FindSlot(round - 1), UserState::kAbsent);
    shard.ReclaimVersions(round - 1);
  }
  EXPECT_LE(shard.GetUsers().size(), 4);
}

TEST_F(UserShardTest, ReadsRepeatedUsersOfSeveralShardsAndRoundsInOneCall) {
  UserShard first(cache_, kDimension, kK, 1);
  UserShard second(cache_, kDimension, kK, 0);
  first.BeginRound(1, 0);
  first.PutUser(7, std::vector<float>{1, 0, 0});
  first.BeginRound(2, 1);
  first.PutUser(7, std::vector<float>{2, 0, 0});
  second.BeginRound(1, 0);
  second.PutUser(7, std::vector<float>{3, 0, 0});
  const std::vector<UserShard::Query> queries{{&first, 7, 2}, {&second, 7, 1}, {nullptr, 7, 1},
                                              {&first, 7, 1}, {&first, 7, 0},  {&second, 8, 1},
                                              {&second, 7, 0}};
  std::vector<std::string> outcomes;
  UserShard::ReadResidentUsers(queries, [&](size_t index, ReadStatus status, const UserView& user) {
    EXPECT_EQ(index, outcomes.size());
    if (user.state == UserState::kAbsent) {
      outcomes.emplace_back(status == ReadStatus::kOk ? "absent" : "unreadable");
    } else {
      outcomes.push_back(
          std::to_string(static_cast<int>(LoadValue<float>(queries[index].shard->ReadVector(user)))));
    }
  });
  EXPECT_EQ(outcomes,
            (std::vector<std::string>{"2", "3", "unreadable", "1", "unreadable", "absent", "absent"}));
}

TEST_F(UserShardTest, ReadsACommittedRoundWhileTheNextIsWrittenAndAborted) {
  std::mt19937 generator(2);
  UserShard shard(cache_, kDimension, kK, 0);
  Model committed;
  shard.BeginRound(1, 0);
  for (int edit = 0; edit < 60; ++edit) EditRandomUser(generator, shard, committed);
  std::atomic<bool> is_done = false;
  const std::jthread writer([&] {
    for (int attempt = 0; attempt < 200; ++attempt) {
      Model model = committed;
      shard.BeginRound(2, 1);
      for (int edit = 0; edit < 100; ++edit) EditRandomUser(generator, shard, model);
      shard.AbortRound(2);
    }
    is_done = true;
  });
  do {
    ASSERT_TRUE(ReadAllUsers(shard, 1) == committed);
  } while (!is_done);
}

}  // namespace
}  // namespace snapknn::engine::user_shard_test
