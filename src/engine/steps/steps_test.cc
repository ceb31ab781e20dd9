// Steps on one node with one shard, with more rows than the tests of a whole cluster can afford.
#include <gtest/gtest.h>

#include <set>

#include "engine/steps/group_member.h"
#include "engine/steps/hot_items.h"
#include "engine/steps/merge_step.h"
#include "testing/single_node.h"

namespace snapknn::engine::steps_test {
namespace {

constexpr Space kSpace{1, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 5, .target_length = 21};

class StepsTest : public testing::Test, public SingleNode {
 protected:
  StepsTest() : SingleNode(kSpace, kPolicy, 1) {}

  // Adds distinct users near the origin, with empty lists.
  void AddUsers(size_t user_count, Neighbor ball) {
    UserShard& users = *shards[0].users;
    for (uint64_t id = 0; id < user_count; ++id) {
      users.PutUser(id, std::vector{1e-4F * id});
      users.SetList(*users.FindSlot(id), {.ball = ball});
    }
  }

  void StageItems(size_t item_count, float coordinate) {
    Rows<ItemState>& items = changes[0].items.inserted;
    for (size_t index = 0; index < item_count; ++index) items.AddRow(items.GetSize(), {&coordinate, 1}, {});
  }

  BallSample sample_{kSpace};
};

TEST_F(StepsTest, MemberAnswersMoreQueriesThanOneSearchTakes) {
  constexpr uint64_t kQueryCount = 70'000;
  GroupMember member(kSpace, cache);
  member.ApplyTopology(topology, 0, reply);
  DeliverRows<ResidentItems>({{0, 1, 2}, {0.0F, 1.0F, 2.0F}, {3, index::ItemVersion::kPublished}});
  member.InstallPage(inbox, {}, runner);

  BallRows queries;
  for (uint64_t id = 0; id < kQueryCount; ++id) queries.AddRow(id, std::vector<float>(1, id % 3), kUnbounded);
  DeliverRows<Queries>(queries, {.limit = 1});
  member.AnswerQueries(context);
  inbox.AddMessages(outbox.TakeLocalMessages());
  const Rows<Neighbor> hits = inbox.TakeRows<Hits>();
  EXPECT_EQ(std::set(hits.ids.begin(), hits.ids.end()).size(), kQueryCount);
  ASSERT_EQ(hits.GetSize(), kQueryCount);
  for (size_t row = 0; row < kQueryCount; ++row) ASSERT_EQ(hits.attributes[row].item_id, hits.ids[row] % 3);
}

TEST_F(StepsTest, DeltaReplaysAMergeOfOver65535HitsForOneUser) {
  AddUsers(1, kUnbounded);
  Rows<Neighbor> hits;
  for (uint64_t id = 0; id < 70'000; ++id) hits.AddRow(0, {}, {static_cast<double>(id), id});
  DeliverRows<Hits>(hits);
  MergeChanges(context, {}, {changes, {}, ItemRows(), index::VersionedItemIndex(kSpace, cache)});

  const NeighborList expected{{hits.attributes.begin(), hits.attributes.begin() + kPolicy.target_length},
                              hits.attributes[kPolicy.target_length - 1]};
  EXPECT_EQ(shards[0].users->ReadList(0).CopyList(), expected);
  UserShard backup(cache, kSpace.dimension, kPolicy.k, 0);
  backup.ApplyDelta(*shards[0].users->TakeChanges().deltas.at(0).ReadBytes());
  EXPECT_EQ(backup.ReadList(0).CopyList(), expected);
}

TEST_F(StepsTest, SearchesABurstOnlyForTheUsersWithAMarker) {
  AddUsers(100, {100, 0});
  ItemRows burst;
  for (uint64_t id = 0; id < 50; ++id) burst.AddRow(id, std::vector{1 + 0.01F * id});
  index::VersionedItemIndex hot_items(kSpace, cache);
  hot_items.InsertItems(ViewItems(burst), runner);
  DeliverRows<Hits>({{7}, {}, {index::kBurstMarker}});
  MergeChanges(context, {}, {changes, {}, burst, hot_items});
  const UserShard& users = *shards[0].users;
  for (uint64_t id = 0; id < 100; ++id)
    EXPECT_EQ(users.ReadList(*users.FindSlot(id)).GetSize(), id == 7 ? kPolicy.GetMaxHotLength() : 0) << id;
}

TEST_F(StepsTest, NoItemIsHotIfAnAverageItemIsInsideMostBalls) {
  AddUsers(200, {1, 0});
  StageItems(100, 0.5F);
  HotItemTest(context, sample_, kPolicy.target_length + 1, 16).FindCandidates(changes);
  EXPECT_EQ(reply.counters().hot_candidate_count(), 0);
}

TEST_F(StepsTest, TopicInsideOneBallInAThousandIsHot) {
  // The users are 0.0001 apart, so an item is inside the balls of 100.
  AddUsers(100'000, {0.005 * 0.005, 0});
  StageItems(10, 5);
  HotItemTest(context, sample_, 100'000'000, 16).FindCandidates(changes);
  EXPECT_EQ(reply.counters().hot_candidate_count(), 10);
}

TEST_F(StepsTest, SampleFollowsChangedBallsAndLostShards) {
  AddUsers(10, {1, 0});
  UserShard& users = *shards[0].users;
  users.TakeChanges();
  const ItemRows item{{0}, {0.5F}};
  const auto count_balls = [&] {
    sample_.RecordChanges(shards[0], users.TakeChanges());
    sample_.UpdateBalls(context);
    return sample_.GetBalls().CountBalls(ViewItems(item), 100).front();
  };
  EXPECT_EQ(count_balls(), 10);
  users.SetList(0, {.ball = {0.1, 0}});
  users.ResetUser(1, UserState::kAbsent);
  EXPECT_EQ(count_balls(), 8);
  context.primaries = {};
  EXPECT_EQ(count_balls(), 0);
  context.primaries = primaries;
  EXPECT_EQ(count_balls(), 8);
}

TEST_F(StepsTest, FindsHotCandidatesInEveryBatch) {
  AddUsers(10, {1, 0});
  for (const float coordinate : {0.5F, 2.0F, 0.5F}) StageItems(3000, coordinate);
  HotItemTest(context, sample_, 1'000'000, 16).FindCandidates(changes);
  EXPECT_EQ(reply.counters().hot_candidate_count(), 6000);
  const Rows<ItemState>& items = changes[0].items.inserted;
  for (size_t row = 0; row < items.GetSize(); ++row)
    ASSERT_EQ(items.attributes[row].is_hot, items.vectors[row] < 1) << row;
}

TEST_F(StepsTest, CountsHubsTowardTheReserveButATopicOnlyOnce) {
  // The user is at the origin. Items 1 to 3 form a topic, and the others are hubs.
  const ItemRows items{{0, 1, 2, 3, 4, 5}, {1, -2, -2.001F, -2.002F, 3, -4}};
  index::VersionedItemIndex hot_items(kSpace, cache);
  hot_items.InsertItems(ViewItems(items), runner);
  const float origin = 0;
  const index::ItemQuery query{&origin, 10};
  const std::vector<std::vector<Neighbor>> hits = hot_items.SearchCurrent({&query, 1}, runner, {}).hits;
  const std::vector<Neighbor>& entries = hits.front();
  const ReserveCounter counter(kSpace, hot_items);
  EXPECT_EQ(counter.FindBound(entries, 3).item_id, 4);
  EXPECT_EQ(counter.FindBound(entries, 5), kUnbounded);
}

TEST_F(StepsTest, SplitsALargeBatchByRows) {
  BallRows sent;
  for (uint64_t id = 0; id < 2'500'001; ++id) {
    const auto coordinate = static_cast<float>(id);
    sent.AddRow(id, {&coordinate, 1}, {coordinate, id});
  }
  const BatchTarget target{.plan = 7, .region = 3};
  DeliverRows<Balls>(sent, target);
  BallRows received;
  for (const RowBatch<Neighbor>& batch : inbox.TakeBatches<Balls>()) {
    EXPECT_LT(batch.message->size(), 8 << 20);
    EXPECT_EQ(batch.target, target);
    received.CopyRows(batch);
  }
  EXPECT_TRUE(received.ids == sent.ids);
  EXPECT_TRUE(received.vectors == sent.vectors);
  EXPECT_TRUE(received.attributes == sent.attributes);
}

}  // namespace
}  // namespace snapknn::engine::steps_test
