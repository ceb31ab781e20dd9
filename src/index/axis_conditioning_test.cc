// Under kInnerProduct, the scale and the offset of a component change neither the results nor the costs.
#include "index/axis_conditioning.h"

#include <gtest/gtest.h>

#include <map>

#include "base/probe.h"
#include "testing/recency_feed.h"
#include "testing/test_vectors.h"

namespace snapknn::index::axis_conditioning_test {
namespace {

constexpr Space kSpace{24, Metric::kInnerProduct};
constexpr uint32_t kLimit = 8;

// The values of the last component are uniform from `first` to `first` + `range`.
struct ComponentRange {
  double first;
  double range;
};

std::vector<float> DrawVectors(size_t count, ComponentRange last, std::mt19937& generator) {
  std::vector<float> vectors(count * kSpace.dimension);
  std::ranges::generate(vectors, [&] { return std::normal_distribution<float>()(generator); });
  for (size_t offset = kSpace.dimension - 1; offset < vectors.size(); offset += kSpace.dimension)
    vectors[offset] =
        static_cast<float>(last.first + last.range * std::uniform_real_distribution()(generator));
  return vectors;
}

std::map<uint64_t, std::vector<Neighbor>> GroupHits(const JoinResult& result) {
  std::map<uint64_t, std::vector<Neighbor>> lists;
  for (const Hit& hit : result.hits) lists[hit.user_id].push_back(hit.neighbor);
  return lists;
}

// Bounds and `after` keys lie exactly on items. The first pass uses fits that know no queries, and later ones
// use refits, both incomplete and complete.
void CheckJoins(ComponentRange weights, ComponentRange times, std::mt19937& generator) {
  const std::vector<uint64_t> user_ids = CreateIds(300);
  const std::vector<uint64_t> item_ids = CreateIds(700);
  const std::vector<float> users = DrawVectors(user_ids.size(), weights, generator);
  const std::vector<float> items = DrawVectors(item_ids.size(), times, generator);
  std::vector<Neighbor> bounds;
  std::map<uint64_t, std::vector<Neighbor>> expected;
  std::vector<ItemQuery> page_queries;
  std::vector<std::vector<Neighbor>> expected_pages;
  for (size_t user = 0; user < user_ids.size(); ++user) {
    const float* vector = &users[user * kSpace.dimension];
    std::vector<Neighbor> keys;
    for (size_t item = 0; item < item_ids.size(); ++item)
      keys.push_back({ComputeDistance(kSpace, vector, &items[item * kSpace.dimension]), item_ids[item]});
    const auto end = keys.begin() + 1 + user % kLimit;
    std::ranges::partial_sort(keys, end + kLimit);
    bounds.push_back(end[-1]);
    expected[user_ids[user]].assign(keys.begin(), end);
    page_queries.push_back({.vector = vector, .limit = kLimit, .after = bounds.back()});
    expected_pages.emplace_back(end, end + kLimit);
  }
  ParallelRunner runner;
  const IndexTuning tuning{.max_turnover = 0, .migrated_rows_per_thread = 400};
  VersionedItemIndex item_index(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(),
                                tuning);
  BallIndex ball_index(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(), tuning);
  item_index.InsertItems({item_ids, items}, runner);
  ball_index.InsertBalls({user_ids, users, bounds}, runner);
  for (size_t pass = 0; pass < 3; ++pass) {
    SCOPED_TRACE(pass);
    EXPECT_TRUE(GroupHits(item_index.SearchBalls({user_ids, users, bounds}, {kLimit, runner})) == expected);
    EXPECT_TRUE(GroupHits(ball_index.MatchItems({item_ids, items}, {kLimit, runner})) == expected);
    EXPECT_TRUE(item_index.SearchCurrent(page_queries, runner, {}).hits == expected_pages);
    item_index.IndexItems(runner);
    ball_index.IndexBalls(runner);
  }
}

// With the largest offsets, the rounding of the canonical score decides the ranking.
TEST(AxisConditioningTest, JoinsEqualBruteForce) {
  std::mt19937 generator(1);
  for (const ComponentRange weights :
       {ComponentRange{0, 0}, {1e-40, 1e-40}, {1e-3, 0}, {-1, 2}, {1e6, 1e6}, {-3e38, 0}}) {
    for (const ComponentRange times :
         {ComponentRange{0, 1e-40}, {0, 1e3}, {5e5, 168}, {-2e9, 0}, {1e15, 0}, {3e38, 1e32}}) {
      SCOPED_TRACE(testing::Message() << "weights from " << weights.first << ", times from " << times.first
                                      << " over " << times.range);
      CheckJoins(weights, times, generator);
    }
  }
}

TEST(AxisConditioningTest, ChangesOnlyImbalancedAxes) {
  std::mt19937 generator(1);
  const auto count_axes = [&](Metric metric, ComponentRange weights, ComponentRange times) {
    const std::vector<float> users = DrawVectors(300, weights, generator);
    return AxisConditioning({{kSpace.dimension, metric}, users, DrawVectors(300, times, generator)})
        .GetAxes()
        .size();
  };
  EXPECT_EQ(count_axes(Metric::kInnerProduct, {-100, 200}, {-100, 200}), 0);
  EXPECT_EQ(count_axes(Metric::kInnerProduct, {0, 0}, {0, 0}), 0);
  EXPECT_EQ(count_axes(Metric::kInnerProduct, {-1, 2}, {-100, 200}), 1);
  EXPECT_EQ(count_axes(Metric::kInnerProduct, {0, 100}, {100, 0.01}), 1);
  EXPECT_EQ(count_axes(Metric::kL2, {-1, 2}, {-100, 200}), 0);
  EXPECT_EQ(count_axes(Metric::kCosine, {-1, 2}, {-100, 200}), 0);
}

// The count covers six turnovers of the items, after the step in which the indexes have adapted to their
// queries.
uint64_t CountSteadyReads(const RecencyOptions& options) {
  RecencyFeed feed(options);
  feed.AdvanceTime();
  feed.TakeCosts();
  for (size_t step = 0; step < 6 * options.steps_per_week; ++step) feed.AdvanceTime();
  return feed.TakeCosts().read_vector_count;
}

TEST(AxisConditioningTest, ReadsDoNotDependOnTheUnitOrTheEpoch) {
  const uint64_t count_without_time = CountSteadyReads({.units_per_week = 1e-9, .score_per_week = 0});
  for (const auto [units_per_week, first_week] :
       {std::pair{1.0, 0.0}, {168, 0}, {1, 2975}, {604'800, 2975}, {0.019, 0}, {0.019, 300}}) {
    EXPECT_LT(
        CountSteadyReads({.units_per_week = units_per_week, .first_week = first_week, .weight_spread = 1}),
        1.25 * count_without_time)
        << "units_per_week " << units_per_week << ", first_week " << first_week;
  }
}

// Items have one of 16 one-hot tags, and each user penalizes a quarter of the tags.
TEST(AxisConditioningTest, PenaltiesOfTagsCauseFewReadsAfterTheFirstSearch) {
  constexpr Space kTagSpace{80, Metric::kInnerProduct};
  constexpr size_t kTagCount = 16;
  constexpr size_t kUserCount = 1000;
  constexpr size_t kItemCount = 10'000;
  std::mt19937 generator(1);
  const auto draw_vectors = [&](size_t count, size_t tags_per_row, float tag_value) {
    std::vector<float> vectors(count * kTagSpace.dimension);
    for (size_t row = 0; row < count; ++row) {
      const std::span vector = std::span(vectors).subspan(row * kTagSpace.dimension, kTagSpace.dimension);
      std::ranges::generate(vector.subspan(kTagCount),
                            [&] { return std::normal_distribution(0.0F, 0.125F)(generator); });
      for (size_t tag = 0; tag < tags_per_row; ++tag) vector[generator() % kTagCount] = tag_value;
    }
    return vectors;
  };
  const std::vector<float> users = draw_vectors(kUserCount, 4, -10);
  ParallelRunner runner;
  VersionedItemIndex index(kTagSpace);
  index.InsertItems({CreateIds(kItemCount), draw_vectors(kItemCount, 1, 1)}, runner);
  const auto count_reads = [&] {
    return index
        .SearchBalls({CreateIds(kUserCount), users, std::vector(kUserCount, kUnbounded)}, {kLimit, runner})
        .read_vector_count;
  };
  count_reads();
  index.IndexItems(runner);
  EXPECT_LT(count_reads(), 10 * kUserCount * kLimit);
}

// The items alone do not reveal that the users' last component is large.
TEST(AxisConditioningTest, MigratesAtOnceIfASearchHasReadMostVectors) {
  std::mt19937 generator(1);
  const std::vector<float> users = DrawVectors(200, {1e4, 0}, generator);
  ParallelRunner runner;
  VersionedItemIndex index(kSpace, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(),
                           {.migrated_rows_per_thread = 100});
  index.InsertItems({CreateIds(5000), DrawVectors(5000, {0, 1e-4}, generator)}, runner);
  const auto count_reads = [&] {
    return index.SearchBalls({CreateIds(200), users, std::vector(200, kUnbounded)}, {kLimit, runner})
        .read_vector_count;
  };
  ASSERT_GT(count_reads(), 200 * 2500);
  index.IndexItems(runner);
  EXPECT_LT(count_reads(), 200 * 2 * kLimit);

  const uint64_t refit_count = GetProbeCounts()["axis_conditioning_outdated"];
  for (size_t round = 0; round < 100; ++round) {
    count_reads();
    index.IndexItems(runner);
  }
  EXPECT_EQ(GetProbeCounts()["axis_conditioning_outdated"], refit_count);
}

}  // namespace
}  // namespace snapknn::index::axis_conditioning_test
