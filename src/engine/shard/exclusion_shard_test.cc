#include "engine/shard/exclusion_shard.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace snapknn::engine::exclusion_shard_test
