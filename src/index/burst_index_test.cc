#include "index/burst_index.h"

#include <gtest/gtest.h>

#include <string_view>

#include "testing/test_vectors.h"
#include "testing/tile_model.h"

namespace snapknn::index::burst_index_test {
namespace {

// Compares the hits of every kernel with brute force, for queries with various limits, bounds and exclusions.
void CheckSearch(Space space, const std::vector<float>& items, const std::vector<float>& users) {
  const std::vector<uint64_t> ids = CreateIds(items.size() / space.dimension);
  const size_t user_count = users.size() / space.dimension;
  std::vector<ItemQuery> queries(user_count);
  std::vector<std::vector<uint64_t>> excluded_ids(user_count);
  std::vector<std::vector<Neighbor>> expected_hits(user_count);
  for (size_t user = 0; user < user_count; ++user) {
    ItemQuery& query = queries[user] = {&users[user * space.dimension], std::array{1U, 58U, 300U}[user % 3]};
    std::vector<Neighbor>& hits = expected_hits[user];
    for (size_t row = 0; row < ids.size(); ++row)
      hits.push_back({ComputeDistance(space, query.vector, &items[row * space.dimension]), ids[row]});
    std::ranges::sort(hits);
    if (user % 4 == 1) query.bound = hits[user % hits.size()];
    // The speculative scan ignores exclusions, so these make its guess too low.
    for (size_t rank = 0; user % 5 == 2 && rank < hits.size() / 4; ++rank)
      excluded_ids[user].push_back(hits[rank].item_id);
    std::ranges::sort(excluded_ids[user]);
    query.excluded_ids = excluded_ids[user];
    std::erase_if(hits,
                  [&](const Neighbor& hit) { return hit > query.bound || query.ExcludesItem(hit.item_id); });
    hits.resize(std::min<size_t>(hits.size(), query.limit));
  }
  for (const kernel::FilterKernel& kernel : kernel::ListTestedKernels()) {
    const SearchResult result = BurstIndex(space, {ids, items}, kernel).SearchItems(queries);
    for (size_t user = 0; user < user_count; ++user)
      ASSERT_TRUE(result.hits[user] == expected_hits[user]) << kernel.name << ", user " << user;
  }
}

std::vector<float> DrawNear(float center, float deviation, size_t count) {
  std::mt19937 random(count);
  std::normal_distribution<float> normal(center, deviation);
  std::vector<float> vectors(count * 64);
  for (float& value : vectors) value = normal(random);
  return vectors;
}

class BurstIndexTest : public ::testing::TestWithParam<Metric> {};
INSTANTIATE_TEST_SUITE_P(Metrics, BurstIndexTest,
                         ::testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine));

TEST_P(BurstIndexTest, EqualsBruteForceOnEveryShape) {
  for (int shape = 0; shape < kShapeCount; ++shape) {
    for (const auto& [dimension, item_count] :
         {std::pair(1U, 700), {2, 3000}, {7, 1}, {13, 65}, {64, 5000}, {1024, 300}}) {
      SCOPED_TRACE(::testing::Message() << "shape " << shape << ", dimension " << dimension);
      VectorGenerator generator(static_cast<Shape>(shape), dimension, dimension);
      std::vector<float> users = generator.DrawVectors(40);
      if (GetParam() != Metric::kCosine) std::fill_n(users.begin(), 3 * dimension, 0.0F);
      CheckSearch({dimension, GetParam()}, generator.DrawVectors(item_count), users);
    }
  }
}

TEST_P(BurstIndexTest, EqualsBruteForceForSeveralBatchesOfFans) {
  for (const float deviation : {0.0F, 1e-7F, 1e-3F, 0.3F})
    CheckSearch({64, GetParam()}, DrawNear(1, deviation, 2000), DrawNear(1, 0.1F, 500));
}

TEST_P(BurstIndexTest, ScoresFewItemsDespiteOutliersAndAnotherTopic) {
  std::vector<float> items = DrawNear(1, 1e-3F, 10'000);
  std::ranges::copy(DrawNear(-1, 1e-3F, 5000), std::back_inserter(items));
  std::ranges::copy(DrawNear(0, 1, 20), std::back_inserter(items));
  const std::vector<uint64_t> ids = CreateIds(items.size() / 64);
  // The first batch has no guess from earlier fans, and the codes of avx2 are coarser. See
  // journal/design/burst-search.md.
  for (const auto [fan_count, max_scores_per_fan, max_avx2_scores_per_fan] :
       {std::array<size_t, 3>{100, 295, 365}, {1000, 150, 200}}) {
    const std::vector<float> fans = DrawNear(1, 0.1F, fan_count);
    std::vector<ItemQuery> queries(fan_count);
    for (size_t fan = 0; fan < fan_count; ++fan) queries[fan] = {&fans[fan * 64], 58};
    for (const kernel::FilterKernel& kernel : kernel::ListTestedKernels()) {
      SCOPED_TRACE(::testing::Message() << kernel.name << ", " << fan_count << " fans");
      const SearchResult result = BurstIndex({64, GetParam()}, {ids, items}, kernel).SearchItems(queries);
      const bool is_avx2 = std::string_view(kernel.name) == "avx2";
      EXPECT_LT(result.scanned_pair_count, fan_count * 10'500);
      EXPECT_LT(result.read_vector_count,
                fan_count * (is_avx2 ? max_avx2_scores_per_fan : max_scores_per_fan));
    }
  }
}

TEST_P(BurstIndexTest, RepeatsTheScanIfTheGuessFromEarlierFansIsTooLow) {
  const Space space{64, GetParam()};
  const std::vector<float> items = DrawNear(1, 1e-3F, 4000);
  const std::vector<uint64_t> ids = CreateIds(4000);
  const std::vector<float> fans = DrawNear(1, 0.1F, 200);
  const auto search_items = [&](const BurstIndex& index, uint32_t limit) {
    std::vector<ItemQuery> queries(200);
    for (size_t fan = 0; fan < queries.size(); ++fan) queries[fan] = {&fans[fan * 64], limit};
    return index.SearchItems(queries);
  };
  const BurstIndex index(space, {ids, items});
  const SearchResult first_result = search_items(index, 10);
  EXPECT_LT(search_items(index, 10).read_vector_count, first_result.read_vector_count);
  const SearchResult result = search_items(index, 200);
  EXPECT_GE(result.scanned_pair_count, 2 * 200 * ids.size());
  EXPECT_TRUE(result.hits == search_items(BurstIndex(space, {ids, items}), 200).hits);
}

// Returns 50 items for each of 400 topics.
std::vector<float> DrawSmallTopics() {
  const std::vector<float> centers = DrawNear(1, 0.1F, 400);
  std::vector<float> items = DrawNear(0, 1e-3F, 20'000);
  for (size_t index = 0; index < items.size(); ++index) items[index] += centers[index % centers.size()];
  return items;
}

TEST_P(BurstIndexTest, EqualsBruteForceForSmallTopicsWithAndWithoutALargeOne) {
  std::vector<float> items = DrawSmallTopics();
  CheckSearch({64, GetParam()}, items, DrawNear(1, 0.1F, 30));
  std::ranges::copy(DrawNear(1.05F, 1e-3F, 5000), std::back_inserter(items));
  CheckSearch({64, GetParam()}, items, DrawNear(1.02F, 0.1F, 30));
}

TEST(BurstIndexPruningTest, SkipsMostItemsOfManySmallTopics) {
  const std::vector<float> items = DrawSmallTopics();
  const std::vector<uint64_t> ids = CreateIds(items.size() / 64);
  std::vector<ItemQuery> queries(100);
  for (size_t fan = 0; fan < queries.size(); ++fan) queries[fan] = {&items[fan * 64], 20};
  const SearchResult result = BurstIndex({64, Metric::kL2}, {ids, items}).SearchItems(queries);
  EXPECT_LT(result.scanned_pair_count, queries.size() * ids.size() / 2);
}

}  // namespace
}  // namespace snapknn::index::burst_index_test
