// Steps on one node with one shard, with more rows than the tests of a whole cluster can afford.
#include <gtest/gtest.h>

#include "engine/group_member.h"
#include "engine/merge_step.h"
#include "engine/write_steps.h"

namespace snapknn::engine {
namespace {

constexpr Space kSpace{1, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 5, .target_length = 21};

pb::Placement CreatePlacement() {
  pb::Placement placement;
  placement.mutable_schema()->set_shard_count(1);
  placement.add_members()->set_incarnation(1);
  placement.add_primaries(0);
  placement.add_backups(0);
  placement.mutable_plan()->add_groups()->add_nodes(0);
  return placement;
}

class StepsTest : public testing::Test {
 protected:
  // Adds users at the origin, with empty lists.
  void AddUsers(size_t user_count, Neighbor ball) {
    for (uint64_t id = 0; id < user_count; ++id) {
      shard_.users->PutUser(id, std::vector{0.0F});
      shard_.users->SetList(*shard_.users->FindSlot(id), UserState::kReady, {.ball = ball});
    }
  }

  void StageItems(size_t item_count, float coordinate) {
    Rows<ItemState>& items = shard_.item_changes.inserted;
    for (size_t index = 0; index < item_count; ++index) items.AddRow(items.GetSize(), {&coordinate, 1}, {});
  }

  const rpc::Topology topology_{CreatePlacement()};
  const RegionMaps region_maps_;
  Shard shard_{0, std::make_unique<UserShard>(kSpace.dimension, 0), std::make_unique<ItemShard>()};
  Shard* const primary_ = &shard_;
  ParallelRunner runner_;
  Inbox inbox_;
  Outbox outbox_{topology_, 0, false};
  pb::StepReply reply_;
  StepContext context_{topology_, region_maps_, kSpace, kPolicy, {&primary_, 1},
                       runner_,   {},           inbox_, outbox_, reply_};
};

TEST_F(StepsTest, NextEpochIndexesThePartitionsOfAnInterruptedRebuild) {
  GroupMember member(kSpace);
  member.ApplyTopology(topology_, 0, runner_, reply_);
  inbox_.AddParcel(ItemRows{{7}, {1.0F}}.ToParcel(pb::Parcel::RESIDENT_ITEMS));
  pb::StepRequest::InstallPartitions install;
  install.add_shards(0);
  install.set_is_last(false);
  member.InstallPartitions(context_, install);

  pb::StepReply configuration;
  member.ApplyTopology(topology_, 0, runner_, configuration);
  EXPECT_EQ(configuration.missing_partitions_size(), 0);
  pb::Parcel queries = BallRows{{1}, {0.0F}, {kUnbounded}}.ToParcel(pb::Parcel::QUERIES);
  queries.set_limit(2);
  inbox_.AddParcel(std::move(queries));
  member.AnswerQueries(context_);
  HitRows hits;
  hits.AddParcel(outbox_.TakeLocalParcels().at(0));
  EXPECT_EQ(hits.attributes, (std::vector<Neighbor>{{1, 7}}));
}

TEST_F(StepsTest, DeltaReplaysAMergeOfOver65535HitsForOneUser) {
  AddUsers(1, kUnbounded);
  HitRows hits;
  for (uint64_t id = 0; id < 70'000; ++id) hits.AddRow(0, {}, {static_cast<double>(id), id});
  inbox_.AddParcel(hits.ToParcel(pb::Parcel::HITS));
  MergeChanges(context_, {}, {{}, ItemRows(), index::ItemIndex(kSpace)});

  const NeighborList expected{{hits.attributes.begin(), hits.attributes.begin() + kPolicy.target_length},
                              hits.attributes[kPolicy.target_length - 1]};
  EXPECT_EQ(shard_.users->GetUsers()[0].list.CopyList(), expected);
  UserShard backup(kSpace.dimension, 0);
  backup.ApplyDelta(shard_.users->TakeChanges().deltas.at(0));
  EXPECT_EQ(backup.GetUsers()[0].list.CopyList(), expected);
}

TEST_F(StepsTest, TestsNoItemIfAnAverageItemIsInsideMostBalls) {
  AddUsers(200, {1, 0});
  StageItems(100, 0.5F);
  FindHotCandidates(context_, kPolicy.target_length + 1, 16);
  EXPECT_EQ(reply_.counters().hot_candidate_count(), 0);
  EXPECT_EQ(reply_.counters().record().scanned_pair_count(), 0);
}

TEST_F(StepsTest, FindsHotCandidatesInEveryBatch) {
  AddUsers(10, {1, 0});
  for (const float coordinate : {0.5F, 2.0F, 0.5F}) StageItems(3000, coordinate);
  FindHotCandidates(context_, 1'000'000, 16);
  EXPECT_EQ(reply_.counters().hot_candidate_count(), 6000);
  const Rows<ItemState>& items = shard_.item_changes.inserted;
  for (size_t row = 0; row < items.GetSize(); ++row)
    ASSERT_EQ(items.attributes[row].is_hot, items.vectors[row] < 1) << row;
}

TEST_F(StepsTest, SplitsALargeParcelByRows) {
  BallRows sent;
  for (uint64_t id = 0; id < 2'500'001; ++id) {
    const auto coordinate = static_cast<float>(id);
    sent.AddRow(id, {&coordinate, 1}, {coordinate, id});
  }
  outbox_.SendParcel(sent.ToParcel(pb::Parcel::BALLS, 7, 3), 0);

  BallRows received;
  for (const pb::Parcel& parcel : outbox_.TakeLocalParcels()) {
    EXPECT_LT(parcel.ByteSizeLong(), 32 << 20);
    EXPECT_EQ(std::tuple(parcel.kind(), parcel.plan(), parcel.region()), std::tuple(pb::Parcel::BALLS, 7, 3));
    received.AddParcel(parcel);
  }
  EXPECT_TRUE(received.ids == sent.ids);
  EXPECT_TRUE(received.vectors == sent.vectors);
  EXPECT_TRUE(received.attributes == sent.attributes);
}

}  // namespace
}  // namespace snapknn::engine
