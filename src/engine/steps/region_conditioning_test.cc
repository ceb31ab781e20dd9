// Each index of a region is fitted for queries like the rows of the other, before its first join.
#include <gtest/gtest.h>

#include <random>

#include "engine/steps/region_partitions.h"

namespace snapknn::engine::region_conditioning_test {
namespace {

constexpr Space kSpace{16, Metric::kInnerProduct};
constexpr size_t kRowCount = 1000;
constexpr uint32_t kLimit = 5;
constexpr size_t kMaxReadCount = 2 * kRowCount * kLimit;

// Only the users are large on axis 0, and only the items on axis 1.
class RegionConditioningTest : public testing::Test {
 protected:
  RegionConditioningTest() {
    std::mt19937 generator(1);
    std::normal_distribution<float> normal;
    for (uint64_t id = 0; id < kRowCount; ++id) {
      ids_.push_back(id);
      for (size_t axis = 0; axis < kSpace.dimension; ++axis) {
        const float scale = axis == 0 ? 1e4F : axis == 1 ? 1e-4F : 1;
        users_.push_back(normal(generator) * scale);
        items_.push_back(normal(generator) / scale);
      }
    }
  }

  // Every ball is empty.
  uint64_t CountMatchReads() {
    return region_.GetBalls().MatchItems({ids_, items_}, {kLimit, runner_}).read_vector_count;
  }

  std::vector<uint64_t> ids_;
  std::vector<float> users_;
  std::vector<float> items_;
  const std::vector<Neighbor> bounds_ = std::vector(kRowCount, Neighbor{-40, 0});
  ParallelRunner runner_;
  RegionPartitions region_{kSpace, ShardMap(), row_store::GetUnlimitedRowCache(), {}};
};

TEST_F(RegionConditioningTest, FirstMatchAfterTheInitialJoinReadsNoVector) {
  std::vector<index::NewEntry> entries;
  for (const uint64_t id : ids_)
    entries.push_back(CreateItemEntry(id, &items_[id * kSpace.dimension], index::ItemVersion::kStaged));
  region_.GetItems().AppendItems(entries, runner_);
  region_.GetItems().IndexItems(runner_);
  const index::BallSpan balls{ids_, users_, bounds_};
  region_.AppendBalls({&balls, 1}, runner_);
  region_.IndexBalls(runner_);
  EXPECT_EQ(CountMatchReads(), 0);
}

TEST_F(RegionConditioningTest, FirstJoinsAfterATransferReadFewVectors) {
  const std::vector versions(kRowCount, index::ItemVersion::kPublished);
  RowBatch<index::ItemVersion> items;
  items.ids = ids_;
  items.vectors = items_;
  items.attributes = versions;
  RowBatch<Neighbor> balls;
  balls.ids = ids_;
  balls.vectors = users_;
  balls.attributes = bounds_;
  region_.InsertPage({&items, 1}, {&balls, 1}, 0, runner_);
  EXPECT_EQ(CountMatchReads(), 0);
  std::vector<index::ItemQuery> queries;
  for (const uint64_t id : ids_) queries.push_back({&users_[id * kSpace.dimension], kLimit});
  EXPECT_LT(region_.GetItems().SearchCurrent(queries, runner_, {}).read_vector_count, kMaxReadCount);
}

}  // namespace
}  // namespace snapknn::engine::region_conditioning_test
