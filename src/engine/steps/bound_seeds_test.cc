// Whole rounds on one node, in which users move by various distances.
#include <gtest/gtest.h>

#include <random>

#include "testing/single_node.h"

namespace snapknn::engine::bound_seeds_test {
namespace {

constexpr uint32_t kDimension = 24;
constexpr ListPolicy kPolicy{.k = 50, .target_length = 82};
constexpr uint64_t kItemCount = 6000;
constexpr uint64_t kUserCount = 200;

class BoundSeedsTest : public testing::TestWithParam<Metric> {
 protected:
  BoundSeedsTest() {
    member_.ApplyTopology(node_.topology, 0, node_.reply);
    AddNoise(1, items_);
    Rows<ItemInsert> inserts{.vectors = items_};
    for (uint64_t id = 0; id < kItemCount; ++id) inserts.AddRow(id, {}, {1, INT64_MAX});
    node_.DeliverRows<ItemInserts>(inserts);
    MoveUsers(1);
  }

  void AddNoise(float deviation, std::vector<float>& values) {
    for (float& value : values) value += std::normal_distribution<float>(0, deviation)(random_);
  }

  // Runs a round that moves every user. Returns the number of searches that were repeated.
  size_t MoveUsers(float deviation) {
    AddNoise(deviation, users_);
    pb::RoundId id;
    id.set_number(++round_number_);
    Rows<Position> writes{.vectors = users_};
    for (uint64_t user = 0; user < kUserCount; ++user) writes.AddRow(user, {}, {round_number_});
    node_.DeliverRows<UserWrites>(writes);
    NodeRound round(id, round_number_ - 1, {}, node_.shards, member_);
    pb::StepRequest request;
    const auto run_step = [&] {
      round.RunStep(node_.context, request);
      node_.inbox.AddMessages(node_.outbox.TakeLocalMessages());
    };
    // Returns the bounds of the step's queries.
    const auto run_search_step = [&] {
      std::map<uint64_t, Neighbor> bounds;
      for (const auto& [target, queries] : node_.inbox.TakeRowsByTarget<Queries>()) {
        for (size_t row = 0; row < queries.GetSize(); ++row)
          bounds[queries.ids[row]] = queries.attributes[row];
        node_.DeliverRows<Queries>(queries, target);
      }
      request.mutable_search();
      run_step();
      return bounds;
    };
    request.mutable_resolve()->set_seed_limit(kUserCount);
    run_step();
    request.mutable_route();
    run_step();
    request.mutable_match();
    run_step();
    request.mutable_merge()->set_search_limit(kUserCount);
    run_step();
    seeds_ = run_search_step();
    request.mutable_search_remote_regions();
    run_step();
    const size_t repeated_count = run_search_step().size();
    request.mutable_finish()->set_window_end_ms(0);
    run_step();
    request.mutable_prepare();
    run_step();
    round.CommitRound(node_.runner);
    return repeated_count;
  }

  size_t CountSeeds() const {
    return std::ranges::count_if(seeds_, [](const auto& seed) { return seed.second != kUnbounded; });
  }

  std::vector<Neighbor> RankItems(uint64_t user) const {
    std::vector<Neighbor> keys;
    for (uint64_t id = first_live_id_; id < kItemCount; ++id)
      keys.push_back({ComputeDistance(space_, &users_[user * kDimension], &items_[id * kDimension]), id});
    std::ranges::sort(keys);
    return keys;
  }

  // Each list must hold exactly the items inside its ball, and at least half of the reserve.
  void ExpectExactLists() const {
    const UserShard& users = *node_.shards.at(0).users;
    for (uint64_t user = 0; user < kUserCount; ++user) {
      const NeighborList list = users.ReadList(*users.FindSlot(user)).CopyList();
      std::vector<Neighbor> expected = RankItems(user);
      expected.erase(std::ranges::upper_bound(expected, list.ball), expected.end());
      ASSERT_EQ(list.entries, expected) << user;
      ASSERT_GE(list.entries.size(), (kPolicy.k + kPolicy.target_length) / 2) << user;
    }
  }

  const Space space_{kDimension, GetParam()};
  std::mt19937_64 random_;
  SingleNode node_{space_, kPolicy, 1};
  GroupMember member_{space_, node_.cache};
  std::vector<float> items_ = std::vector<float>(kItemCount * kDimension);
  std::vector<float> users_ = std::vector<float>(kUserCount * kDimension);
  uint64_t round_number_ = 0;
  uint64_t first_live_id_ = 0;
  std::map<uint64_t, Neighbor> seeds_;  // These are the users' first bounds in the last round.
};

TEST_P(BoundSeedsTest, SeedsOfSmallMovesAreTightAndRarelyTooSmall) {
  for (int round = 0; round < 5; ++round) {
    const size_t repeated_count = MoveUsers(0.1F);
    ExpectExactLists();
    EXPECT_GE(CountSeeds(), kUserCount * 9 / 10);
    EXPECT_LE(repeated_count, kUserCount / 10);
    size_t tight_count = 0;
    for (uint64_t user = 0; user < kUserCount; ++user)
      tight_count += seeds_[user] < RankItems(user)[2 * kPolicy.target_length];
    EXPECT_GE(tight_count, kUserCount * 8 / 10);
  }
}

TEST_P(BoundSeedsTest, UnrelatedVectorsGetNoSeed) {
  MoveUsers(10);
  ExpectExactLists();
  EXPECT_LE(CountSeeds(), kUserCount / 50);
}

TEST_P(BoundSeedsTest, RepeatsTheSearchIfTheSeedHoldsTooFewItems) {
  // The round removes half of the items, which the old lists do not reveal.
  Rows<Position> expiries;
  for (uint64_t id = 0; id < kItemCount / 2; ++id) expiries.AddRow(id, {}, {2});
  node_.DeliverRows<ItemExpiries>(expiries);
  first_live_id_ = kItemCount / 2;
  const size_t repeated_count = MoveUsers(0.02F);
  ExpectExactLists();
  EXPECT_GE(repeated_count, kUserCount * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, BoundSeedsTest,
                         testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine));

}  // namespace
}  // namespace snapknn::engine::bound_seeds_test
