#include "engine/user_shard.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/bytes.h"

namespace snapknn::engine {
namespace {

constexpr uint32_t kDimension = 3;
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
        model[id] = {user.state, CopyArray<float>(user.vector), user.list.CopyList()};
    }));
  }
  return model;
}

void EditRandomUser(std::mt19937& generator, UserShard& shard, Model& model) {
  const uint64_t id = generator() % kUserCount;
  if (generator() % 8 == 0) {
    shard.DeleteUser(id);
    model.erase(id);
  } else if (generator() % 4 == 0 || !model.contains(id)) {
    model[id] = {UserState::kPending, {static_cast<float>(generator() % 1000), 1, 2}};
    shard.PutUser(id, model[id].vector);
  } else {
    std::set<Neighbor> entries;
    for (size_t count = generator() % 60; count > 0; --count)
      entries.insert({1.0 * (generator() % 9), generator() % 9});
    model[id].state = UserState::kReady;
    model[id].list = {{entries.begin(), entries.end()}, {9.0 + generator() % 2, 0}};
    shard.SetList(*shard.FindSlot(id), UserState::kReady, model[id].list);
  }
}

TEST(UserShardTest, ReadsRecentRoundsThroughEditsAbortsAndReplication) {
  std::mt19937 generator(1);
  UserShard primary(kDimension, 0);
  UserShard backup(kDimension, 0);
  std::vector<Model> history(1);
  while (history.size() < 300) {
    const uint64_t round = history.size();
    Model model = history.back();
    primary.BeginRound(round, 1000);
    backup.BeginRound(round);
    for (int edit = 0; edit < 30; ++edit) EditRandomUser(generator, primary, model);
    for (const std::string& delta : primary.TakeChanges().deltas) backup.ApplyDelta(delta);
    const bool is_aborted = generator() % 4 == 0;
    if (!is_aborted) history.push_back(model);

    const uint64_t oldest_round = std::max<uint64_t>(history.size(), 4) - 4;
    for (UserShard* shard : {&primary, &backup}) {
      if (is_aborted) shard->AbortRound(round);
      shard->DiscardRoundsBefore(oldest_round);
      for (uint64_t old_round = oldest_round; old_round < history.size(); ++old_round) {
        ASSERT_TRUE(ReadAllUsers(*shard, old_round) == history[old_round])
            << "round " << old_round << " in " << round;
      }
    }
  }
  EXPECT_FALSE(primary.ReadUser(0, 1, [](const UserView&) {}));

  UserShard restored(kDimension, 0);
  const std::vector<std::string> deltas = primary.CreateCheckpoint(1000);
  EXPECT_GT(deltas.size(), 1);
  for (const std::string& delta : deltas) restored.ApplyDelta(delta);
  EXPECT_TRUE(ReadAllUsers(restored, 0) == history.back());
}

TEST(UserShardTest, ReusesTheSlotsOfDeletedUsers) {
  UserShard shard(kDimension, 0);
  for (uint64_t round = 1; round < 1000; ++round) {
    shard.BeginRound(round);
    shard.PutUser(round, std::vector<float>(kDimension));
    shard.DeleteUser(round - 1);
    shard.DiscardRoundsBefore(round - 1);
  }
  EXPECT_LE(shard.GetUsers().size(), 4);
}

TEST(UserShardTest, ReadsRepeatedUsersOfSeveralShardsAndRoundsInOneCall) {
  UserShard first(kDimension, 1);
  UserShard second(kDimension, 0);
  first.BeginRound(1);
  first.PutUser(7, std::vector<float>{1, 0, 0});
  first.BeginRound(2);
  first.PutUser(7, std::vector<float>{2, 0, 0});
  second.BeginRound(1);
  second.PutUser(7, std::vector<float>{3, 0, 0});
  const std::vector<UserShard::Query> queries{{&first, 7, 2}, {&second, 7, 1}, {nullptr, 7, 1},
                                              {&first, 7, 1}, {&first, 7, 0},  {&second, 8, 1},
                                              {&second, 7, 0}};
  std::vector<std::string> outcomes;
  UserShard::ReadUsers(queries, [&](size_t index, const UserView* user) {
    EXPECT_EQ(index, outcomes.size());
    if (user == nullptr || user->state == UserState::kAbsent) {
      outcomes.emplace_back(user == nullptr ? "unreadable" : "absent");
    } else {
      outcomes.push_back(std::to_string(static_cast<int>(LoadValue<float>(user->vector))));
    }
  });
  EXPECT_EQ(outcomes,
            (std::vector<std::string>{"2", "3", "unreadable", "1", "unreadable", "absent", "absent"}));
}

TEST(UserShardTest, ReadsACommittedRoundWhileTheNextIsWrittenAndAborted) {
  std::mt19937 generator(2);
  UserShard shard(kDimension, 0);
  Model committed;
  shard.BeginRound(1);
  for (int edit = 0; edit < 60; ++edit) EditRandomUser(generator, shard, committed);
  std::atomic<bool> is_done = false;
  const std::jthread writer([&] {
    for (int attempt = 0; attempt < 200; ++attempt) {
      Model model = committed;
      shard.BeginRound(2);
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
}  // namespace snapknn::engine
