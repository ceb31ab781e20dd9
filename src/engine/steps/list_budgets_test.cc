#include <gtest/gtest.h>

#include "base/hash.h"
#include "engine/history/delta_merger.h"
#include "engine/shard/size_estimates.h"
#include "engine/steps/entry_budget.h"
#include "testing/single_node.h"

namespace snapknn::engine::list_budgets_test {
namespace {

constexpr Space kSpace{1, Metric::kL2};
constexpr ListPolicy kPolicy{
    .k = 50, .target_length = 82, .entry_budget = 166, .delta_quota_bytes = kMinDeltaQuotaBytes};
constexpr uint32_t kUserCount = 500;

NeighborList CreateList(uint64_t first_id, size_t length) {
  NeighborList list{.ball = {1000, 0}};
  for (size_t rank = 0; rank < length; ++rank) list.entries.push_back({1.0 + rank, first_id + rank});
  return list;
}

class ListBudgetsTest : public testing::Test {
 protected:
  ListBudgetsTest() {
    users_.SetEntryBudget(kPolicy.entry_budget);
    users_.BeginRound(round_, 0);
    for (uint64_t id = 0; id < kUserCount; ++id) users_.PutUser(id, std::vector<float>(kSpace.dimension));
    SetAllLists(CreateList(0, kPolicy.target_length));
    PublishRound();
  }

  void SetAllLists(const NeighborList& list) {
    for (Slot slot = 0; slot < kUserCount; ++slot) users_.SetList(slot, list);
  }

  size_t TakeDeltaBytes() {
    size_t byte_count = 0;
    for (const Buffer& delta : users_.TakeChanges().deltas) byte_count += delta.GetSize();
    return byte_count;
  }

  void PublishRound() {
    users_.TakeChanges();
    users_.MarkPublished();
    users_.ReclaimVersions(round_ - 1);
    users_.BeginRound(round_ + 1, round_);
    ++round_;
  }

  // Merges `hit_count` hits for each of the first `user_count` users. Returns the users to search.
  std::vector<Slot> MergeHits(size_t user_count, size_t hit_count) {
    Rows<Neighbor> hits;
    for (uint64_t row = 0; row < user_count * hit_count; ++row)
      hits.AddRow(row / hit_count, {}, {1 / (2.0 + row), MixBits(row + 1)});
    node_.DeliverRows<Hits>(hits);
    pb::StepRequest::Merge request;
    request.set_search_limit(kUserCount);
    return MergeChanges(node_.context, request,
                        {node_.changes, {}, ItemRows(), index::VersionedItemIndex(kSpace, node_.cache)})[0];
  }

  // Returns the entries that a compaction of both readable snapshots and the open round stores.
  size_t CountCompactedEntries() const {
    DeltaMerger merger(users_, {round_ - 2, round_ - 1, round_}, 0, kPolicy.k, SIZE_MAX);
    for (int version = 0; version < 3; ++version) {
      merger.AddUsers();
      merger.EndVersion();
    }
    size_t entry_count = 0;
    std::pmr::monotonic_buffer_resource arena;
    for (const PendingSegment& segment : merger.TakeSegments()) {
      const std::string& edits = segment.sections.at(0).contents;
      for (UserDeltaReader reader(edits, kSpace.dimension); reader.HasEdit();)
        entry_count += reader.ReadEdit(arena).GetAddedCount();
    }
    return entry_count;
  }

  SingleNode node_{kSpace, kPolicy, 1};
  UserShard& users_ = *node_.shards[0].users;
  uint64_t round_ = 1;
};

TEST_F(ListBudgetsTest, CompactedEntriesStayWithinTheBudgetWhileEverySnapshotReplacesAllLists) {
  ASSERT_EQ(kPolicy.entry_budget, kPolicy.GetMinEntryBudget());
  for (const size_t length : {172, 172, 114, 82, 172}) {
    SetAllLists(CreateList(1000 * round_, length));
    users_.TakeChanges();
    EnforceEntryBudget(node_.context);
    EXPECT_EQ(TakeDeltaBytes(), kUserCount * kMaxUnmeteredEditBytes);
    EXPECT_LE(CountCompactedEntries(), users_.CountStoredEntries());
    EXPECT_LE(users_.CountStoredEntries(), kUserCount * kPolicy.entry_budget);
    EXPECT_GE(users_.ReadList(0).GetSize(), kPolicy.k + 16);
    EXPECT_EQ(users_.ReadList(0).GetBall(), users_.ReadList(0).CopyList().entries.back());
    PublishRound();
  }
}

TEST_F(ListBudgetsTest, ReturnsASurplusFromTheLongestListsOnly) {
  for (Slot slot = 0; slot < kUserCount / 10; ++slot) users_.SetList(slot, CreateList(0, 2000));
  PublishRound();
  EnforceEntryBudget(node_.context);
  EXPECT_EQ(TakeDeltaBytes(), kUserCount / 10 * kMaxUnmeteredEditBytes);
  EXPECT_EQ(node_.reply.counters().list_entry_count(), users_.CountStoredEntries());
  EXPECT_LE(users_.CountStoredEntries(), kUserCount * kPolicy.entry_budget);
  EXPECT_GT(users_.ReadList(0).GetSize(), 800);
  EXPECT_EQ(users_.CountUsers(UserState::kPending), 0);
}

TEST_F(ListBudgetsTest, ABurstForOneUserInFifteenReachesNeitherBudget) {
  EXPECT_TRUE(MergeHits(kUserCount / 15, kPolicy.GetMaxHotLength()).empty());
  EXPECT_EQ(users_.CountUsers(UserState::kPending), 0);
  users_.TakeChanges();
  EnforceEntryBudget(node_.context);
  EXPECT_EQ(TakeDeltaBytes(), 0);
}

TEST_F(ListBudgetsTest, UsersBeyondTheQuotaBecomePendingAndAreSearchedWithinTheQuota) {
  const size_t max_bytes = kUserCount * kPolicy.delta_quota_bytes + kPolicy.GetMaxEditBytes();
  EXPECT_TRUE(MergeHits(kUserCount, 20).empty());
  EXPECT_LE(TakeDeltaBytes(), max_bytes + kUserCount * kMaxUnmeteredEditBytes);
  EXPECT_GT(users_.CountUsers(UserState::kPending), kUserCount / 2);
  EXPECT_EQ(node_.reply.counters().quota_reset_count(), users_.CountUsers(UserState::kPending));
  while (users_.CountUsers(UserState::kPending) > 0) {
    users_.BeginRound(++round_, 1);
    const std::vector<Slot> slots = MergeHits(0, 0);
    ASSERT_FALSE(slots.empty());
    for (const Slot slot : slots) users_.SetList(slot, CreateList(0, 172));
    EXPECT_LE(TakeDeltaBytes(), max_bytes);
  }
}

TEST_F(ListBudgetsTest, TheSmallestQuotaHasRoomForOneSearch) {
  node_.context.policy.delta_quota_bytes = 1;
  Rows<Neighbor> markers;
  for (const uint64_t id : {3, 4}) markers.AddRow(id, {}, kResetMarker);
  node_.DeliverRows<HitLimits>(markers);
  EXPECT_EQ(MergeHits(0, 0), std::vector<Slot>{3});
  EXPECT_EQ(users_.CountUsers(UserState::kPending), 2);
}

}  // namespace
}  // namespace snapknn::engine::list_budgets_test
