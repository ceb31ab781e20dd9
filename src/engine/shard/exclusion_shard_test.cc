#include "engine/shard/exclusion_shard.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

#include "testing/memory_scratch_file.h"

namespace snapknn::engine::exclusion_shard_test {
namespace {

using testing::ElementsAre;
using Ids = std::vector<uint64_t>;
constexpr uint64_t kUser = 7;

class ExclusionShardTest : public testing::Test {
 protected:
  Ids ReadCurrentIds() const { return shard_.ReadIds(shard_.GetVersion(kUser)); }
  Ids ReadPublishedIds() const { return shard_.ReadIds(shard_.GetPublishedVersion(kUser)); }

  row_store::RowCache cache_;
  ExclusionShard shard_{cache_, 3};
};

TEST_F(ExclusionShardTest, RepeatedIdBecomesTheNewest) {
  shard_.ExcludeItems(kUser, false, Ids{1, 2, 3});
  const auto [added_ids, dropped_ids] = shard_.ExcludeItems(kUser, false, Ids{4, 1, 4});
  EXPECT_THAT(ReadCurrentIds(), ElementsAre(3, 1, 4));
  EXPECT_THAT(added_ids, ElementsAre(4));
  EXPECT_THAT(dropped_ids, ElementsAre(2));
}

TEST_F(ExclusionShardTest, KeepsThePublishedAndCommittedVersionsAndFreesTheOthers) {
  shard_.ExcludeItems(kUser, false, Ids{1});
  shard_.CommitRound();
  shard_.MarkPublished();
  for (uint64_t id = 2; id <= 100; ++id) {
    shard_.ExcludeItems(kUser, true, Ids{id});
    id < 100 ? shard_.CommitRound() : shard_.AbortRound();
    shard_.ReclaimVersions();
  }
  EXPECT_THAT(ReadPublishedIds(), ElementsAre(1));
  EXPECT_THAT(ReadCurrentIds(), ElementsAre(99));
  EXPECT_LE(cache_.GetResidentBytes(), 1024);
}

TEST_F(ExclusionShardTest, DeltaWithManyEditsOfOneUserKeepsOnlyTheLastRow) {
  std::string edits;
  for (uint64_t id = 1; id <= 1000; ++id) edits += ExclusionShard::EncodeEdit(kUser, false, Ids{id});
  pb::PrimaryDelta delta;
  ASSERT_TRUE(delta.ParseFromString(edits));
  shard_.ApplyDelta(delta);
  EXPECT_THAT(ReadCurrentIds(), ElementsAre(998, 999, 1000));
  EXPECT_LE(cache_.GetResidentBytes(), 1024);
}

// The parameter is the number of exclusions of each user.
class ExclusionSpaceTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint64_t kUserCount = 512;

  ExclusionSpaceTest() {
    Ids item_ids(GetParam());
    std::iota(item_ids.begin(), item_ids.end(), 0);
    for (uint64_t user_id = 0; user_id < kUserCount; ++user_id) shard_.ExcludeItems(user_id, false, item_ids);
    PublishRound();
    loaded_bytes_ = cache_.GetResidentBytes();
  }

  void PublishRound() {
    shard_.CommitRound();
    shard_.MarkPublished();
    shard_.ReclaimVersions();
  }

  row_store::RowCache cache_;
  ExclusionShard shard_{cache_, 4096};
  uint64_t loaded_bytes_ = 0;
};

TEST_P(ExclusionSpaceTest, UnpublishedEditsCopyNoSet) {
  constexpr uint64_t kMaxBytesPerUser = 512;
  // The second ID is new, and the others are excluded again.
  for (const uint64_t item_id : {0, 1'000'000, 500}) {
    for (uint64_t user_id = 0; user_id < kUserCount; ++user_id)
      shard_.ExcludeItems(user_id, false, Ids{item_id});
    EXPECT_LE(cache_.GetResidentBytes(), loaded_bytes_ + kUserCount * kMaxBytesPerUser);
    shard_.CommitRound();
    shard_.ReclaimVersions();
  }
  PublishRound();
  EXPECT_LE(cache_.GetResidentBytes(), loaded_bytes_ * 9 / 8 + row_store::RowCache::kDefaultChunkBytes);
}

TEST_P(ExclusionSpaceTest, RemovalNeedsNoSpace) {
  for (uint64_t user_id = 0; user_id < kUserCount; ++user_id) shard_.ExcludeItems(user_id, true, {});
  EXPECT_EQ(cache_.GetResidentBytes(), loaded_bytes_);
  PublishRound();
  EXPECT_EQ(cache_.GetResidentBytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Counts, ExclusionSpaceTest, testing::Values(1024, 4000, 4096));

using Model = std::map<uint64_t, Ids>;

// Returns the sorted IDs that the edit adds to `ids`, and those that it drops.
std::pair<Ids, Ids> EditModel(Ids& ids, bool clears, const Ids& item_ids, size_t limit) {
  Ids old_ids = ids;
  if (clears) ids.clear();
  for (const uint64_t item_id : item_ids) {
    std::erase(ids, item_id);
    ids.push_back(item_id);
    if (ids.size() > limit) ids.erase(ids.begin());
  }
  Ids new_ids = ids;
  std::ranges::sort(old_ids);
  std::ranges::sort(new_ids);
  std::pair<Ids, Ids> difference;
  std::ranges::set_difference(new_ids, old_ids, std::back_inserter(difference.first));
  std::ranges::set_difference(old_ids, new_ids, std::back_inserter(difference.second));
  return difference;
}

TEST(ExclusionModelTest, EveryReadableVersionEqualsTheModel) {
  constexpr uint64_t kUserCount = 6;
  for (const uint32_t limit : {1, 5, 40}) {
    std::mt19937 generator(limit);
    row_store::RowCache cache(std::make_unique<row_store::MemoryScratchFile>(), 1024);
    cache.SetBudget(1024);
    ExclusionShard shard(cache, limit);
    Model current;
    Model committed;
    Model published;
    // Like a checkpoint reader, these versions postpone ReclaimVersions.
    std::vector<ExclusionShard::Version> listed_versions;
    Model listed;
    for (int round = 0; round < 4000; ++round) {
      for (size_t edit_count = generator() % 8; edit_count > 0; --edit_count) {
        const uint64_t user_id = generator() % kUserCount;
        const bool clears = generator() % 20 == 0;
        Ids item_ids(generator() % (generator() % 8 == 0 ? 2 * limit : 4));
        std::ranges::generate(item_ids, [&] { return generator() % (2 * limit); });
        const auto [expected_added, expected_dropped] = EditModel(current[user_id], clears, item_ids, limit);
        const auto [added_ids, dropped_ids] = shard.ExcludeItems(user_id, clears, item_ids);
        ASSERT_THAT(added_ids, testing::UnorderedElementsAreArray(expected_added));
        ASSERT_THAT(dropped_ids, testing::UnorderedElementsAreArray(expected_dropped));
      }
      if (generator() % 5 == 0) {
        shard.AbortRound();
        current = committed;
      } else {
        shard.CommitRound();
        committed = current;
      }
      if (generator() % 4 == 0) {
        shard.MarkPublished();
        published = committed;
      }
      for (const auto& version : listed_versions) ASSERT_EQ(shard.ReadIds(version), listed[version.user_id]);
      if (generator() % 3 == 0) listed_versions.clear();
      if (listed_versions.empty()) shard.ReclaimVersions();
      if (listed_versions.empty() && generator() % 6 == 0) {
        listed_versions = shard.ListVersions();
        listed = committed;
        ASSERT_EQ(listed_versions.size(),
                  std::ranges::count_if(listed, [](const auto& entry) { return !entry.second.empty(); }));
      }
      size_t exclusion_count = 0;
      for (uint64_t user_id = 0; user_id < kUserCount; ++user_id) {
        ASSERT_EQ(shard.ReadIds(shard.GetVersion(user_id)), current[user_id]);
        ASSERT_EQ(shard.ReadIds(shard.GetPublishedVersion(user_id)), published[user_id]);
        exclusion_count += current[user_id].size();
      }
      ASSERT_EQ(shard.GetExclusionCount(), exclusion_count);
    }
    for (uint64_t user_id = 0; user_id < kUserCount; ++user_id) shard.ExcludeItems(user_id, true, {});
    shard.CommitRound();
    shard.MarkPublished();
    shard.ReclaimVersions();
    // The freed extents leave the file within this many calls.
    for (int call = 0; call < 60; ++call) cache.RebalanceChunks();
    EXPECT_EQ(cache.GetResidentBytes() + cache.GetSpilledBytes(), 0);
  }
}

}  // namespace
}  // namespace snapknn::engine::exclusion_shard_test
