#include "engine/steps/region_partitions.h"

#include <gtest/gtest.h>

namespace snapknn::engine::region_partitions_test {
namespace {

using Role = RegionPartitions::Role;

constexpr Space kSpace{1, Metric::kL2};
constexpr uint32_t kShardCount = 2;
constexpr uint64_t kRowCount = 4000;

class RegionPartitionsTest : public testing::Test {
 protected:
  // The region owns both partitions. Every fourth row has the same vector, so these rows share their storage.
  RegionPartitionsTest() {
    for (uint64_t id = 0; id < kRowCount; ++id) {
      const float coordinate = id % 4 == 0 ? 0 : static_cast<float>(id);
      items_.AddRow(id, {&coordinate, 1}, index::ItemVersion::kPublished);
      balls_.AddRow(id, {&coordinate, 1}, {1, 0});
      ++shard_sizes_[shard_map_.GetShard(id)];
    }
    SetRoles(Role::kOwner, Role::kOwner);
    InsertAllRows();
  }

  void SetRoles(Role first, Role second) { region_.SetRoles(std::array{first, second}); }
  void InsertAllRows() {
    const RowBatch<index::ItemVersion> items{items_.GetSpan()};
    const RowBatch<Neighbor> balls{balls_.GetSpan()};
    region_.InsertPage({&items, 1}, {&balls, 1}, 0, runner_);
  }
  size_t CountRows() const { return region_.GetItems().GetSize() + region_.GetBalls().GetSize(); }

  row_store::RowCache cache_;
  ParallelRunner runner_;
  const ShardMap shard_map_{ShardHash::kSplitMix64, kShardCount};
  RegionPartitions region_{kSpace, shard_map_, cache_, {}};
  Rows<index::ItemVersion> items_;
  BallRows balls_;
  std::array<size_t, kShardCount> shard_sizes_{};
};

TEST_F(RegionPartitionsTest, ChangeOfOwnerHidesRowsAndEachCallDropsABoundedNumber) {
  constexpr size_t kMaxCount = 100;
  SetRoles(Role::kOwner, Role::kNone);
  EXPECT_EQ(CountRows(), 2 * kRowCount);
  EXPECT_EQ(region_.CountOwnedBalls(), shard_sizes_[0]);
  while (region_.HasStaleRows()) {
    const size_t row_count = CountRows();
    region_.DropStaleRows(kMaxCount, runner_);
    ASSERT_LE(row_count - CountRows(), 2 * kMaxCount);
  }
  EXPECT_FALSE(region_.HasHiddenRows());
  for (uint64_t id = 0; id < kRowCount; ++id) {
    ASSERT_EQ(region_.GetItems().ContainsItem(id), region_.IsOwned(id)) << id;
    ASSERT_EQ(region_.GetBalls().ContainsBall(id), region_.IsOwned(id)) << id;
  }
}

TEST_F(RegionPartitionsTest, RepeatedPageInsertsNothing) {
  InsertAllRows();
  EXPECT_EQ(CountRows(), 2 * kRowCount);
  EXPECT_EQ(region_.CountOwnedBalls(), kRowCount);
}

TEST_F(RegionPartitionsTest, ReturningPartitionKeepsItsItemsButNoOutdatedBall) {
  region_.MarkComplete(1);
  SetRoles(Role::kOwner, Role::kNone);
  SetRoles(Role::kOwner, Role::kIncoming);
  EXPECT_TRUE(region_.IsMissing(1, Role::kIncoming));
  EXPECT_EQ(region_.GetItems().GetSize(), kRowCount);
  EXPECT_EQ(region_.GetBalls().GetSize(), shard_sizes_[0]);

  InsertAllRows();
  region_.MarkComplete(1);
  EXPECT_EQ(region_.CountOwnedBalls(), shard_sizes_[0]);
  SetRoles(Role::kOwner, Role::kOwner);
  EXPECT_FALSE(region_.IsMissing(1, Role::kOwner));
  EXPECT_EQ(region_.CountOwnedBalls(), kRowCount);
}

TEST_F(RegionPartitionsTest, DigestsFollowEveryChange) {
  const auto expect_current_digests = [&] {
    std::array<RowDigest, kShardCount> digests{};
    region_.GetItems().VisitEntries([&](uint64_t id, index::ViewSet views, index::RowChecksum checksum) {
      digests[shard_map_.GetShard(id)].AddItem(id, views, checksum);
    });
    region_.GetBalls().VisitEntries([&](uint64_t id, index::ViewSet, index::RowChecksum checksum) {
      digests[shard_map_.GetShard(id)].AddBall(id, checksum);
    });
    for (uint32_t shard = 0; shard < kShardCount; ++shard)
      EXPECT_EQ(region_.GetDigest(shard), digests[shard]);
  };
  expect_current_digests();
  const std::span<const uint64_t> ids = std::span(items_.ids).first(100);
  for (const bool commits : {false, true}) {
    region_.RemoveItems(ids);
    const index::NewEntry entry =
        CreateItemEntry(ids[1], items_.GetVector(2).data(), index::ItemVersion::kStaged);
    region_.AppendItems({&entry, 1}, runner_);
    expect_current_digests();
    commits ? region_.CommitRound() : region_.AbortRound();
    expect_current_digests();
  }
  region_.RemoveBalls(ids);
  region_.PublishItems(runner_);
  expect_current_digests();
  region_.ClearPartitions(std::array{1U}, runner_);
  EXPECT_EQ(region_.GetDigest(1), RowDigest());
  expect_current_digests();
}

TEST_F(RegionPartitionsTest, AdoptedRowsAreMergedInBoundedSteps) {
  constexpr size_t kMaxCount = 100;
  const std::array digests{region_.GetDigest(0), region_.GetDigest(1)};
  RegionPartitions source(kSpace, shard_map_, cache_, {});
  const RowBatch<index::ItemVersion> items{items_.GetSpan()};
  const RowBatch<Neighbor> balls{balls_.GetSpan()};
  source.InsertPage({&items, 1}, {&balls, 1}, 0, runner_);
  source.ClearPartitions(std::array{0U}, runner_);
  region_.AdoptPartitions(std::move(source), std::array{1U}, runner_);
  EXPECT_FALSE(region_.IsMissing(1, Role::kOwner));
  size_t call_count = 0;
  for (; region_.HasUnmergedRows(); ++call_count) {
    InsertAllRows();
    ASSERT_EQ((std::array{region_.GetDigest(0), region_.GetDigest(1)}), digests);
    region_.MergeRows(kMaxCount, runner_);
  }
  EXPECT_GT(call_count, kRowCount / 2 / kMaxCount);
  EXPECT_EQ(CountRows(), 2 * kRowCount);
  EXPECT_EQ((std::array{region_.GetDigest(0), region_.GetDigest(1)}), digests);
}

}  // namespace
}  // namespace snapknn::engine::region_partitions_test
