// Counts the vectors that the indexes read, since each may cost a disk access.
#include <gtest/gtest.h>

#include "index/ball_index.h"
#include "index/versioned_item_index.h"
#include "testing/memory_scratch_file.h"
#include "testing/test_vectors.h"

namespace snapknn::index::vector_read_test {
namespace {

constexpr uint32_t kDimension = 16;
constexpr uint32_t kLimit = 10;
constexpr size_t kItemCount = 20'000;
constexpr size_t kUserCount = 20;

std::vector<float> RepeatVector(std::span<const float> vector, size_t count) {
  std::vector<float> vectors;
  for (; count > 0; --count) vectors.insert(vectors.end(), vector.begin(), vector.end());
  return vectors;
}

class VectorReadTest : public testing::TestWithParam<Metric> {
 protected:
  VectorReadTest() {
    index.InsertItems({std::span(ids).first(kItemCount), generator.DrawVectors(kItemCount)}, runner);
    index.CommitRound();
    index.PublishItems(runner);
    cache.SetBudget(0);
  }

  std::vector<float> DrawVectorsNear(std::span<const float> center, float deviation, size_t count) {
    std::vector<float> vectors = RepeatVector(center, count);
    for (float& value : vectors) value += deviation * std::normal_distribution<float>()(random);
    return vectors;
  }

  JoinResult SearchUsers(std::span<const float> users) {
    return index.SearchBalls({CreateIds(kUserCount), users, std::vector(kUserCount, kUnbounded)},
                             {kLimit, runner});
  }

  const Space space{kDimension, GetParam()};
  const std::vector<uint64_t> ids = CreateIds(2 * kItemCount);
  std::mt19937 random;
  VectorGenerator generator{kClusters, kDimension, 1};
  ParallelRunner runner;
  row_store::MemoryScratchFile* file = new row_store::MemoryScratchFile;
  row_store::RowCache cache{std::unique_ptr<row_store::ScratchFile>(file)};
  VersionedItemIndex index{space, cache};
};

TEST_P(VectorReadTest, UpdatesReadNoOldVector) {
  constexpr size_t kChangeCount = 2000;
  const uint64_t initial_count = cache.GetStatistics().file_read_row_count;
  for (size_t first = 0; first < kItemCount; first += kChangeCount) {
    index.RemoveItems(std::span(ids).subspan(first, kChangeCount));
    index.InsertItems(
        {std::span(ids).subspan(kItemCount + first, kChangeCount), generator.DrawVectors(kChangeCount)},
        runner);
    index.CommitRound();
    index.PublishItems(runner);
  }
  EXPECT_LE(cache.GetStatistics().file_read_row_count - initial_count, kItemCount);
}

TEST_P(VectorReadTest, SearchesReadFewVectorsOfABurst) {
  constexpr size_t kBurstSize = 5000;
  for (size_t first = kItemCount; const float deviation : {0.0F, 1e-3F}) {
    const std::vector<float> center = generator.DrawVectors(1);
    index.InsertItems(
        {std::span(ids).subspan(first, kBurstSize), DrawVectorsNear(center, deviation, kBurstSize)}, runner);
    first += kBurstSize;
    const JoinResult result = SearchUsers(DrawVectorsNear(center, 0.01F, kUserCount));
    EXPECT_EQ(result.hits.size(), kUserCount * kLimit);
    EXPECT_LT(result.read_vector_count, kUserCount * kBurstSize / 10) << deviation;
  }
}

TEST_P(VectorReadTest, ALargeSearchReadsTheFileOnce) {
  constexpr size_t kQueryCount = 10'000;
  constexpr size_t kPageBytes = 4096;
  const std::vector<float> users = generator.DrawVectors(kQueryCount);
  const std::vector<Neighbor> bounds(kQueryCount, kUnbounded);
  const auto search_users = [&](const VersionedItemIndex& items) {
    std::vector<std::pair<uint64_t, Neighbor>> hits;
    for (const Hit& hit : items.SearchBalls({CreateIds(kQueryCount), users, bounds}, {kLimit, runner}).hits)
      hits.emplace_back(hit.user_id, hit.neighbor);
    return hits;
  };
  file->read_range_count = 0;
  const auto hits = search_users(index);
  EXPECT_LT(file->read_range_count, file->contents.size() / kPageBytes);

  // An index of resident rows scores the candidates of each query on its own.
  VersionedItemIndex resident_index(space);
  const std::span<const uint64_t> item_ids = std::span(ids).first(kItemCount);
  resident_index.InsertItems({item_ids, index.ReadVectors(item_ids)}, runner);
  EXPECT_EQ(hits.size(), kQueryCount * kLimit);
  EXPECT_TRUE(hits == search_users(resident_index));
}

TEST_P(VectorReadTest, IdenticalBallsAreReadOnce) {
  const std::vector<float> vectors = RepeatVector(generator.DrawVectors(1), 3000);
  BallIndex balls(space, cache);
  balls.InsertBalls({CreateIds(3000), vectors, std::vector(3000, kUnbounded)}, runner);
  const JoinResult result = balls.MatchItems({CreateIds(3000), vectors}, {kLimit, runner});
  ASSERT_EQ(result.hits.size(), 3000 * kLimit);
  EXPECT_EQ(result.hits.back().neighbor.item_id, kLimit - 1);
  EXPECT_EQ(result.scanned_pair_count, 1);
  EXPECT_EQ(result.read_vector_count, 1);
}

TEST_P(VectorReadTest, ADamagedFileFailsASearchButNoRemoval) {
  std::ranges::fill(file->contents, std::byte{1});
  index.RemoveItems(std::span(ids).first(kItemCount * 3 / 4));
  index.CommitRound();
  index.PublishItems(runner);
  if (space.metric == Metric::kInnerProduct)
    EXPECT_EQ(SearchUsers(std::vector<float>(kUserCount * kDimension)).hits.size(), kUserCount * kLimit);
  EXPECT_THROW(SearchUsers(generator.DrawVectors(kUserCount)), Error);
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, VectorReadTest,
                         testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine));

}  // namespace
}  // namespace snapknn::index::vector_read_test
