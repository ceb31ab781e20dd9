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
void CheckJoins(const std::vector<float>& users, const std::vector<float>& items) {
  const std::vector<uint64_t> user_ids = CreateIds(users.size() / kSpace.dimension);
  const std::vector<uint64_t> item_ids = CreateIds(items.size() / kSpace.dimension);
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
      const std::vector<float> users = DrawVectors(300, weights, generator);
      CheckJoins(users, DrawVectors(700, times, generator));
    }
  }
}

// Some users penalize every tag, only tags, or have a boost. A few items have values that the fit's sample
// lacks, on both sides of the usual one.
TEST(AxisConditioningTest, JoinsWithPenaltiesEqualBruteForce) {
  constexpr size_t kTagCount = 4;
  std::mt19937 generator(1);
  for (const auto [usual_value, step] : {std::pair{0.0F, 1.0F}, {1, -1}, {1e6F, 0.125F}, {0, 1e-20F}}) {
    for (const float penalty : {60.0F, 1e3F, 1e15F}) {
      SCOPED_TRACE(testing::Message() << usual_value << " + " << step << ", penalty " << penalty);
      std::vector<float> users = DrawVectors(300, {-1, 2}, generator);
      std::vector<float> items = DrawVectors(700, {-1, 2}, generator);
      for (size_t user = 0; user < 300; ++user) {
        const std::span vector = std::span(users).subspan(user * kSpace.dimension, kSpace.dimension);
        if (user % 50 == 7) std::ranges::fill(vector, 0);
        for (float& weight : vector.first(kTagCount))
          weight = (generator() % 2 == 0 ? -penalty : user % 9 == 0 ? 2.0F : 0.0F) / step;
      }
      for (size_t item = 0; item < 700; ++item) {
        std::fill_n(&items[item * kSpace.dimension], kTagCount, usual_value);
        items[item * kSpace.dimension + generator() % kTagCount] += step;
      }
      ASSERT_EQ(AxisStatistics(kSpace, users, items).tag_axes.size(), kTagCount);
      CheckJoins(users, items);
      for (size_t item = 0; item < 3; ++item) {
        std::vector<float> unusual_items = items;
        for (const size_t axis : {0, 1, 2})
          unusual_items[item * kSpace.dimension + axis] =
              usual_value + step * (2 * static_cast<float>(axis) - 1);
        CheckJoins(users, unusual_items);
      }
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

struct TagReads {
  uint64_t search;
  uint64_t match;
};

// Items have one of 16 one-hot tags, and each user penalizes up to a quarter of the tags. Counts the reads
// after the indexes have seen their queries.
TagReads CountTagReads(float penalty, float usual_value, float step) {
  constexpr Space kTagSpace{80, Metric::kInnerProduct};
  constexpr size_t kTagCount = 16;
  constexpr size_t kUserCount = 1000;
  constexpr size_t kItemCount = 10'000;
  std::mt19937 generator(1);
  const auto draw_vectors = [&](size_t count, size_t tags_per_row, float background, float tag_value) {
    std::vector<float> vectors(count * kTagSpace.dimension, background);
    for (size_t row = 0; row < count; ++row) {
      const std::span vector = std::span(vectors).subspan(row * kTagSpace.dimension, kTagSpace.dimension);
      std::ranges::generate(vector.subspan(kTagCount),
                            [&] { return std::normal_distribution(0.0F, 0.125F)(generator); });
      for (size_t tag = 0; tag < tags_per_row; ++tag) vector[generator() % kTagCount] = tag_value;
    }
    return vectors;
  };
  const std::vector<uint64_t> user_ids = CreateIds(kUserCount);
  const std::vector<uint64_t> item_ids = CreateIds(kItemCount);
  const std::vector<float> users = draw_vectors(kUserCount, 4, 0, -penalty / step);
  const std::vector<float> items = draw_vectors(kItemCount, 1, usual_value, usual_value + step);
  ParallelRunner runner;
  VersionedItemIndex item_index(kTagSpace);
  item_index.InsertItems({item_ids, items}, runner);
  const auto search_items = [&] {
    return item_index.SearchBalls({user_ids, users, std::vector(kUserCount, kUnbounded)}, {kLimit, runner});
  };
  std::vector<Neighbor> bounds(kUserCount);
  for (const Hit& hit : search_items().hits) bounds[hit.user_id - user_ids[0]] = hit.neighbor;
  item_index.IndexItems(runner);
  BallIndex ball_index(kTagSpace);
  ball_index.InsertBalls({user_ids, users, bounds}, runner);
  ball_index.MatchItems({item_ids, items}, {kLimit, runner});
  ball_index.IndexBalls(runner);
  return {search_items().read_vector_count,
          ball_index.MatchItems({item_ids, items}, {kLimit, runner}).read_vector_count};
}

TEST(AxisConditioningTest, ReadsDoNotDependOnTheSizeOfPenalties) {
  const TagReads without_penalties = CountTagReads(0, 0, 0.125F);
  for (const auto [penalty, usual_value, step] : {std::array{2.0F, 0.0F, 1.0F},
                                                  {10, 0, 1},
                                                  {1000, 0, 1},
                                                  {1e9F, 0, 1},
                                                  {1000, 1, -1},
                                                  {1000, 5e4F, 100}}) {
    SCOPED_TRACE(testing::Message() << usual_value << " + " << step << ", penalty " << penalty);
    const TagReads reads = CountTagReads(penalty, usual_value, step);
    EXPECT_LT(reads.search, 10 * 1000 * kLimit);
    EXPECT_LT(reads.search, 2 * without_penalties.search);
    EXPECT_LT(reads.match, 2 * without_penalties.match);
  }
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
