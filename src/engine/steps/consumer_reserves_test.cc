#include "engine/steps/consumer_reserves.h"

#include <gmock/gmock.h>

#include <numeric>

#include "testing/single_node.h"

namespace snapknn::engine::consumer_reserves_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Space kSpace{1, Metric::kL2};
constexpr uint32_t kUserCount = 100;

// A user's slot equals its ID.
class ConsumerReservesTest : public testing::Test {
 protected:
  ConsumerReservesTest() {
    shard_.users->BeginRound(1, 0);
    for (uint64_t id = 0; id < kUserCount; ++id) {
      shard_.users->PutUser(id, std::vector<float>(kSpace.dimension));
      SetListSize(id, policy_.target_length);
    }
  }

  void SetListSize(Slot slot, size_t size) {
    NeighborList list{.ball = {1000, slot}};
    for (size_t rank = 0; rank < size; ++rank) list.entries.push_back({1.0 + rank, rank});
    shard_.users->SetList(slot, list);
  }

  // No list has these items.
  void AddConsumers(size_t count, size_t exclusion_count = 200) {
    std::vector<uint64_t> item_ids(exclusion_count);
    std::iota(item_ids.begin(), item_ids.end(), 10'000);
    for (Slot slot = 0; slot < count; ++slot) {
      shard_.exclusions->ExcludeItems(slot, false, item_ids);
      node_.changes.at(0).excluded_entries.push_back({slot, item_ids.front()});
    }
  }

  uint32_t GetReserve(Slot slot) const {
    return ConsumerReserves(policy_, shard_).GetPolicy(slot).GetReserve();
  }

  std::vector<Slot> MergeRound(bool ends_at_cutoff, size_t search_limit = 1000, size_t region_quota = 0) {
    shard_.users->BeginRound(++round_, 0);
    pb::StepRequest::Merge request;
    request.set_search_limit(search_limit);
    request.set_region_query_quota(region_quota);
    const index::VersionedItemIndex hot_items(kSpace, node_.cache);
    return MergeChanges(node_.context, request,
                        {node_.changes, {}, ItemRows(), hot_items, ends_at_cutoff})[0];
  }

  SingleNode node_{kSpace, {.k = 50, .target_length = 82}, 1};
  ListPolicy& policy_ = node_.context.policy;
  Shard& shard_ = node_.shards[0];
  uint64_t round_ = 1;
};

TEST_F(ConsumerReservesTest, ReserveFollowsTheExclusionCount) {
  for (const auto& [count, expected] : {std::pair(31, 32), {32, 128}, {127, 128}, {128, 512}, {4096, 512}}) {
    AddConsumers(1, count);
    EXPECT_EQ(GetReserve(0), expected) << count;
    EXPECT_EQ(GetReserve(1), 32);
  }
  shard_.exclusions->AbortRound();
  EXPECT_EQ(GetReserve(0), 32);
  EXPECT_THAT(shard_.exclusions->GetUserCountsByLog2(), testing::Each(0));
}

TEST_F(ConsumerReservesTest, EachBudgetCapsTheReserves) {
  AddConsumers(kUserCount / 5);
  policy_.entry_budget = policy_.GetMinEntryBudget();
  EXPECT_EQ(GetReserve(0), 448);
  policy_.extra_entry_budget = 20;
  EXPECT_EQ(GetReserve(0), 128);
  policy_.delta_quota_bytes = 20;
  EXPECT_EQ(GetReserve(0), 64);
  policy_.extra_entry_budget = 1;
  EXPECT_EQ(GetReserve(0), 32);
}

TEST_F(ConsumerReservesTest, ACutoffExtendsMoreListsTheShorterTheyAre) {
  AddConsumers(kUserCount);
  const auto count_extensions = [&](size_t list_size, bool ends_at_cutoff) {
    for (Slot slot = 0; slot < kUserCount; ++slot) SetListSize(slot, list_size);
    return MergeRound(ends_at_cutoff).size();
  };
  EXPECT_EQ(count_extensions(178, false), 0);
  EXPECT_EQ(count_extensions(177, false), kUserCount);
  EXPECT_EQ(count_extensions(177, true), 0);
  EXPECT_NEAR(count_extensions(139, true), kUserCount / 2.0, kUserCount / 5.0);
  EXPECT_EQ(count_extensions(99, true), kUserCount);
}

TEST_F(ConsumerReservesTest, ExtensionsTakeOnlyWhatPendingUsersLeaveAndNeverDelayASnapshot) {
  AddConsumers(10);
  shard_.users->ResetUser(50, UserState::kPending);
  EXPECT_THAT(MergeRound(true, 1), ElementsAre(50));
  EXPECT_THAT(MergeRound(true, 9), ElementsAre(50, 0, 1));
  EXPECT_THAT(MergeRound(true, 1000, /*region_quota=*/8), ElementsAre(50, 0));
  EXPECT_EQ(node_.reply.counters().pending_search_count(), 0);
}

TEST_F(ConsumerReservesTest, ARoundWithoutSearchesLeavesItsExtensionsToTheNextOnes) {
  AddConsumers(3);
  EXPECT_THAT(MergeRound(false, 0), IsEmpty());
  node_.changes.at(0).excluded_entries.clear();
  shard_.users->ResetUser(1, UserState::kAbsent);
  EXPECT_THAT(MergeRound(true, 1), ElementsAre(0));
  EXPECT_THAT(MergeRound(true), ElementsAre(2));
  EXPECT_THAT(MergeRound(true), IsEmpty());
}

TEST_F(ConsumerReservesTest, ALongListExceedsTheDeltaQuotaByLessThanAnOrdinaryOne) {
  AddConsumers(10);
  policy_.delta_quota_bytes = 200;
  const size_t edit_bytes = ConsumerReserves(policy_, shard_).GetPolicy(0).GetMaxEditBytes();
  ASSERT_GT(2 * edit_bytes, kUserCount * policy_.delta_quota_bytes + policy_.GetMaxEditBytes());
  EXPECT_THAT(MergeRound(true), ElementsAre(0));
  for (const Slot slot : {3, 4}) shard_.users->ResetUser(slot, UserState::kPending);
  EXPECT_THAT(MergeRound(true), ElementsAre(3));
}

TEST_F(ConsumerReservesTest, NoListIsExtendedIntoAFullEntryBudget) {
  AddConsumers(1);
  policy_.entry_budget = policy_.GetMinEntryBudget();
  ASSERT_THAT(MergeRound(true), ElementsAre(0));
  for (Slot slot = 1; slot < kUserCount; ++slot) SetListSize(slot, policy_.entry_budget);
  EXPECT_THAT(MergeRound(true), IsEmpty());
}

TEST_F(ConsumerReservesTest, AHitShrinksALongListOnlyIfItsReserveHasFallen) {
  AddConsumers(1);
  SetListSize(0, 500);
  for (const auto& [budget, expected_size] : {std::pair(0, 501), {1, 178}}) {
    policy_.extra_entry_budget = budget;
    Rows<Neighbor> hits;
    hits.AddRow(0, {}, {0.5, 5000U + budget});
    node_.DeliverRows<Hits>(hits);
    MergeRound(true);
    EXPECT_EQ(shard_.users->ReadList(0).GetSize(), expected_size);
  }
}

}  // namespace
}  // namespace snapknn::engine::consumer_reserves_test
