// Seeded property tests: both directions of the join equal brute force, for every kernel and metric.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/probe.h"
#include "base/thread_pool.h"
#include "index/ball_index.h"
#include "index/versioned_item_index.h"
#include "testing/test_vectors.h"
#include "testing/tile_model.h"

namespace snapknn::index::join_test {
namespace {

using Lists = std::map<uint64_t, std::vector<Neighbor>>;

Lists GroupHits(const JoinResult& result) {
  Lists lists;
  for (const Hit& hit : result.hits) lists[hit.user_id].push_back(hit.neighbor);
  return lists;
}

void KeepBestHits(Lists& lists, size_t limit) {
  for (auto& [user_id, hits] : lists) {
    const auto end = hits.begin() + std::min(limit, hits.size());
    std::ranges::partial_sort(hits, end);
    hits = {hits.begin(), end};
  }
}

void EraseItems(VersionedItemIndex& index, std::span<const uint64_t> ids) {
  index.RemoveItems(ids);
  index.CommitRound();
  ParallelRunner runner;
  index.PublishItems(runner);
}

// `expected` has at least one hit of each user. A user with `limit` hits there may have more.
void CheckBurstMarkers(const JoinResult& result, const Lists& expected, size_t limit) {
  const Lists lists = GroupHits(result);
  for (const auto& [user_id, hits] : expected) {
    ASSERT_TRUE(lists.contains(user_id)) << user_id;
    if (lists.at(user_id) == std::vector{kBurstMarker}) continue;
    ASSERT_LE(hits.size(), limit) << user_id;
    ASSERT_EQ(lists.at(user_id), hits) << user_id;
  }
}

// Inserts rows in uneven batches, and a third of them twice with a removal in between.
template <typename Insert, typename Remove>
void FillIndex(size_t row_count, Insert insert, Remove remove) {
  insert(0, row_count / 9);
  insert(row_count / 9, row_count - row_count / 9);
  remove(row_count / 3);
  insert(0, row_count / 3);
}

void CheckJoin(Space space, Shape shape, size_t user_count, size_t item_count, uint64_t seed,
               const IndexTuning& tuning = {}, size_t center_count = 16) {
  constexpr uint32_t kLimit = 12;
  const size_t dimension = space.dimension;
  VectorGenerator generator(shape, dimension, seed, center_count);
  const std::vector<float> items = generator.DrawVectors(item_count);
  const std::vector<float> users = generator.DrawVectors(user_count);
  const std::vector<uint64_t> item_ids = CreateIds(item_count);
  const std::vector<uint64_t> user_ids = CreateIds(user_count);

  // Most bounds are exactly the key of an item, the hardest case for a margin.
  std::vector<Neighbor> bounds;
  Lists expected;
  for (size_t user = 0; user < user_count; ++user) {
    std::vector<Neighbor> all;
    for (size_t item = 0; item < item_count; ++item) {
      all.push_back(
          {ComputeDistance(space, &users[user * dimension], &items[item * dimension]), item_ids[item]});
    }
    std::ranges::partial_sort(all, all.begin() + 20);
    const bool is_unbounded = user % 997 == 3 || (user_count < 100 && user % 4 == 0);
    bounds.push_back(is_unbounded ? kUnbounded : all[user % 20]);
    expected[user_ids[user]].assign(
        all.begin(), all.begin() + (is_unbounded ? kLimit : std::min<size_t>(kLimit, user % 20 + 1)));
  }

  static ThreadPool pool(2);
  for (const kernel::FilterKernel& kernel : kernel::ListTestedKernels()) {
    SCOPED_TRACE(kernel.name);
    VersionedItemIndex item_index(space, row_store::GetUnlimitedRowCache(), kernel, tuning);
    FillIndex(
        item_count,
        [&](size_t first, size_t count) {
          item_index.InsertItems({std::span(item_ids).subspan(first, count),
                                  std::span(items).subspan(first * dimension, count * dimension)},
                                 pool);
        },
        [&](size_t count) { EraseItems(item_index, std::span(item_ids).first(count)); });
    ASSERT_TRUE(GroupHits(item_index.SearchBalls({user_ids, users, bounds}, {kLimit, pool})) == expected);

    BallIndex ball_index(space, row_store::GetUnlimitedRowCache(), kernel, tuning);
    FillIndex(
        user_count,
        [&](size_t first, size_t count) {
          ball_index.InsertBalls({std::span(user_ids).subspan(first, count),
                                  std::span(users).subspan(first * dimension, count * dimension),
                                  std::span(bounds).subspan(first, count)},
                                 pool);
        },
        [&](size_t count) {
          ball_index.RemoveBallsIf([&](uint64_t id) { return id - user_ids[0] < count; }, pool);
        });
    ASSERT_TRUE(GroupHits(ball_index.MatchItems({item_ids, items}, {kLimit, pool})) == expected);
    CheckBurstMarkers(ball_index.MatchItems({item_ids, items}, {kLimit - 1, pool, {}, /*marks_bursts=*/true}),
                      expected, kLimit - 1);
  }
}

class JoinTest : public testing::TestWithParam<std::tuple<Metric, int>> {};

TEST_P(JoinTest, EqualsBruteForce) {
  const auto [metric, shape] = GetParam();
  uint64_t seed = shape;
  for (const uint32_t dimension : {1, 3, 17, 64, 130, 1024}) {
    SCOPED_TRACE(dimension);
    CheckJoin({dimension, metric}, static_cast<Shape>(shape), 60, dimension < 1000 ? 1500 : 70, ++seed);
  }
  // Large enough for many cells and a rotation.
  CheckJoin({37, metric}, static_cast<Shape>(shape), 80, 9500, ++seed);
  CheckJoin({37, metric}, static_cast<Shape>(shape), 9500, 100, ++seed);
  // Enough queries in both directions for the tile filter, with one step and with several.
  for (const uint32_t dimension : {64, 200})
    CheckJoin({dimension, metric}, static_cast<Shape>(shape), 300, 300, ++seed);
}

TEST_P(JoinTest, EqualsBruteForceInRotatedCells) {
  const auto [metric, shape] = GetParam();
  const uint64_t initial_count = GetProbeCounts()["cell_rotated"];
  uint64_t seed = shape;
  for (const uint32_t dimension : {17, 130}) {
    SCOPED_TRACE(dimension);
    const IndexTuning tuning{.min_rows_per_component = 4};
    CheckJoin({dimension, metric}, static_cast<Shape>(shape), 100, 9500, ++seed, tuning);
    CheckJoin({dimension, metric}, static_cast<Shape>(shape), 9500, 100, ++seed, tuning);
  }
  // Lengths that span many magnitudes leave no separate groups.
  if (shape == kUnevenNorms && metric != Metric::kCosine) return;
  EXPECT_GT(GetProbeCounts()["cell_rotated"], initial_count);
}

// Any index with rows in its background cell gets cones.
IndexTuning CreateConeTuning(size_t rows_per_cone) {
  return {.rows_per_cone = rows_per_cone,
          .min_cone_count = 1,
          .max_box_fraction_for_cones = 1,
          .min_cone_cosine = -1};
}

// There are more groups than the fit may create cells, so they stay in the background cell.
TEST_P(JoinTest, EqualsBruteForceInCones) {
  const auto [metric, shape] = GetParam();
  auto initial_counts = GetProbeCounts();
  uint64_t seed = shape;
  for (const uint32_t dimension : {2, 17, 256}) {
    SCOPED_TRACE(dimension);
    CheckJoin({dimension, metric}, static_cast<Shape>(shape), 300, 300, ++seed, CreateConeTuning(8), 100);
  }
  // Enough queries in both directions for classes of slack, and few enough cones for full blocks.
  const auto check_large_join = [&] {
    CheckJoin({64, metric}, static_cast<Shape>(shape), 1700, 1700, ++seed, CreateConeTuning(32), 60);
  };
  check_large_join();
  EXPECT_GT(GetProbeCounts()["cones_trained"], initial_counts["cones_trained"]);
  // The margins of these shapes may be so wide that the planner never prefers the tail bound.
  if (shape == kSubnormal || shape == kLargeOffset || shape == kUnevenNorms) return;
  // For kBurst, it prefers that bound only with some seeds, which depend on the CPU's kernels and rounding.
  for (int attempt = 0; attempt < 4 && GetProbeCounts()["tail_bound"] == initial_counts["tail_bound"];
       ++attempt)
    check_large_join();
  for (const char* probe : {"queries_classified_by_slack", "tail_bound"})
    EXPECT_GT(GetProbeCounts()[probe], initial_counts[probe]) << probe;
}

// Tiles pay only for blocks that many queries reach.
TEST(JoinTileTest, UsesTilesForLargeBatchesAndReleasesThem) {
  const Space space{64, Metric::kL2};
  std::mt19937 generator(1);
  std::vector<float> vectors(size_t{2000} * space.dimension);
  std::ranges::generate(vectors, [&] { return std::normal_distribution<float>()(generator); });
  ParallelRunner runner;
  VersionedItemIndex index(space, row_store::GetUnlimitedRowCache(), kernel::GetModelKernel());
  index.InsertItems({CreateIds(2000), vectors}, runner);
  for (const size_t query_count : {1, 4, 500}) {
    const uint64_t initial_count = kernel::TileModel::GetForThread().GetProductCount();
    const JoinResult result =
        index.SearchBalls({CreateIds(query_count), std::span(vectors).first(query_count * space.dimension),
                           std::vector(query_count, kUnbounded)},
                          {1, runner});
    ASSERT_EQ(result.hits.size(), query_count);
    for (const Hit& hit : result.hits) EXPECT_EQ(hit.neighbor.item_id, hit.user_id);
    EXPECT_EQ(kernel::TileModel::GetForThread().GetProductCount() > initial_count, query_count == 500);
    EXPECT_FALSE(kernel::TileModel::GetForThread().IsConfigured());
  }
}

// Rows of one kind that change in small steps, so that cells have holes, unsorted rows and sorts.
class ChangingRows {
 public:
  ChangingRows(Space space, VectorGenerator& generator)
      : dimension_(space.dimension), generator_(generator) {}

  const std::map<uint64_t, std::vector<float>>& GetVectors() const { return vectors_; }

  std::pair<std::vector<uint64_t>, std::vector<float>> AddRows(size_t count) {
    std::vector<uint64_t> ids(count);
    std::iota(ids.begin(), ids.end(), std::exchange(next_id_, next_id_ + count));
    const std::vector<float> vectors = generator_.DrawVectors(count);
    for (size_t row = 0; row < count; ++row)
      vectors_[ids[row]].assign(&vectors[row * dimension_], &vectors[row * dimension_] + dimension_);
    return {ids, vectors};
  }

  // Removes one row in `stride`, or with `is_local` every row on one side of a plane.
  std::vector<uint64_t> RemoveRows(size_t stride, bool is_local) {
    std::vector<uint64_t> ids;
    for (size_t index = 0; const auto& [id, vector] : vectors_) {
      if (is_local ? vector[0] > vector[1] : ++index % stride == 0) ids.push_back(id);
    }
    for (const uint64_t id : ids) vectors_.erase(id);
    return ids;
  }

 private:
  size_t dimension_;
  VectorGenerator& generator_;
  std::map<uint64_t, std::vector<float>> vectors_;
  uint64_t next_id_ = 0;
};

void CheckJoinWhileRowsChange(Metric metric, int shape, const IndexTuning& tuning, size_t center_count = 16) {
  constexpr uint32_t kLimit = 5;
  constexpr size_t kProbeCount = 20;
  const Space space{20, metric};
  VectorGenerator generator(static_cast<Shape>(shape), space.dimension, shape, center_count);
  const kernel::FilterKernel& kernel =
      kernel::ListTestedKernels()[shape % kernel::ListTestedKernels().size()];
  ParallelRunner runner;
  VersionedItemIndex items(space, row_store::GetUnlimitedRowCache(), kernel, tuning);
  BallIndex balls(space, row_store::GetUnlimitedRowCache(), kernel, tuning);
  ChangingRows rows(space, generator);
  const std::vector<uint64_t> probe_ids = CreateIds(kProbeCount);
  const std::vector<float> probes = generator.DrawVectors(kProbeCount);
  const auto get_key = [&](const float* vector, size_t probe, uint64_t item_id) {
    return Neighbor{ComputeDistance(space, vector, &probes[probe * space.dimension]), item_id};
  };
  // A row's ball ends exactly at one of the probes.
  const auto get_bound = [&](uint64_t id) {
    return get_key(rows.GetVectors().at(id).data(), id % kProbeCount, probe_ids[id % kProbeCount]);
  };

  for (size_t step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    const auto [ids, vectors] = rows.AddRows(step % 10 == 0 ? 3000 : step * 17);
    std::vector<Neighbor> bounds;
    std::ranges::transform(ids, std::back_inserter(bounds), get_bound);
    items.InsertItems({ids, vectors}, runner);
    balls.InsertBalls({ids, vectors, bounds}, runner);
    const std::vector<uint64_t> removed_ids = rows.RemoveRows(20, step == 7);
    EraseItems(items, removed_ids);
    balls.RemoveBalls(removed_ids);

    Lists searched;
    Lists matched;
    for (const auto& [id, vector] : rows.GetVectors()) {
      ASSERT_TRUE(std::ranges::equal(vector, items.ReadVectors({&id, 1})));
      const Neighbor bound = get_bound(id);
      for (size_t probe = 0; probe < kProbeCount; ++probe) {
        const Neighbor key = get_key(vector.data(), probe, probe_ids[probe]);
        searched[probe_ids[probe]].push_back({key.distance, id});
        if (key <= bound) matched[id].push_back(key);
      }
    }
    KeepBestHits(searched, kLimit);
    KeepBestHits(matched, kLimit);
    const std::vector no_bounds(kProbeCount, kUnbounded);
    ASSERT_TRUE(GroupHits(items.SearchBalls({probe_ids, probes, no_bounds}, {kLimit, runner})) == searched);
    ASSERT_TRUE(GroupHits(balls.MatchItems({probe_ids, probes}, {kLimit, runner})) == matched);
  }
}

TEST_P(JoinTest, EqualsBruteForceWhileRowsChange) {
  CheckJoinWhileRowsChange(std::get<0>(GetParam()), std::get<1>(GetParam()), {});
}

TEST_P(JoinTest, EqualsBruteForceDuringRefits) {
  const uint64_t initial_count = GetProbeCounts()["join_during_refit"];
  CheckJoinWhileRowsChange(
      std::get<0>(GetParam()), std::get<1>(GetParam()),
      {.min_rows_per_component = 4, .max_turnover = 0.01, .migrated_rows_per_thread = 400});
  EXPECT_GT(GetProbeCounts()["join_during_refit"], initial_count + 10);
}

TEST_P(JoinTest, EqualsBruteForceWhileConesChange) {
  const uint64_t initial_count = GetProbeCounts()["cones_trained"];
  IndexTuning tuning = CreateConeTuning(std::get<1>(GetParam()) % 2 == 0 ? 40 : 1400);
  tuning.migrated_rows_per_thread = 400;
  CheckJoinWhileRowsChange(std::get<0>(GetParam()), std::get<1>(GetParam()), tuning, 300);
  // Most rows of this shape are so short that they form one separate cell.
  if (GetParam() == std::tuple(Metric::kL2, kUnevenNorms)) return;
  EXPECT_GT(GetProbeCounts()["cones_trained"], initial_count);
}

INSTANTIATE_TEST_SUITE_P(AllShapes, JoinTest,
                         testing::Combine(testing::Values(Metric::kL2, Metric::kInnerProduct,
                                                          Metric::kCosine),
                                          testing::Range<int>(0, kShapeCount)));

// Every item is inside every ball, and the last users share one vector.
TEST(BoundedMatchTest, HandsOverEachUserOnceInSmallBatches) {
  constexpr uint32_t kLimit = 12;
  constexpr size_t kUserCount = 6000;
  constexpr size_t kThreadBytes = 50'000;
  const Space space{8, Metric::kL2};
  VectorGenerator generator(Shape{}, space.dimension, 1);
  std::vector<float> users = generator.DrawVectors(kUserCount);
  std::fill(users.end() - 1000 * space.dimension, users.end(), 0.5F);
  const std::vector<float> items = generator.DrawVectors(100);
  const std::vector<uint64_t> item_ids = CreateIds(100);
  ThreadPool pool(2);
  BallIndex balls(space);
  balls.InsertBalls({CreateIds(kUserCount), users, std::vector(kUserCount, kUnbounded)}, pool);

  std::mutex mutex;
  JoinResult all_hits;
  const auto add_hits = [&](std::span<const Hit> hits) {
    EXPECT_LE(hits.size_bytes(), kThreadBytes);
    const std::lock_guard lock(mutex);
    all_hits.hits.insert(all_hits.hits.end(), hits.begin(), hits.end());
  };
  const uint64_t initial_count = GetProbeCounts()["match_task_split"];
  add_hits(balls.MatchItems({item_ids, items}, {kLimit, pool}, kThreadBytes, add_hits).hits);
  EXPECT_GT(GetProbeCounts()["match_task_split"], initial_count);
  EXPECT_EQ(all_hits.hits.size(), kUserCount * kLimit);
  EXPECT_TRUE(GroupHits(all_hits) == GroupHits(balls.MatchItems({item_ids, items}, {kLimit, pool})));
}

// About 1 guessed bound in 200 is too small.
TEST(JoinGuessTest, FindsAllHitsOfUnboundedAndLargeBalls) {
  constexpr uint32_t kLimit = 40;
  constexpr size_t kCount = 2500;
  const Space space{8, Metric::kL2};
  VectorGenerator generator(kClusters, space.dimension, 1);
  const std::vector<uint64_t> ids = CreateIds(kCount);
  const std::vector<float> items = generator.DrawVectors(kCount);
  const std::vector<float> users = generator.DrawVectors(kCount);
  Lists expected;
  for (size_t user = 0; user < kCount; ++user) {
    Lists list;
    for (size_t item = 0; item < kCount; ++item) {
      list[ids[user]].push_back(
          {ComputeDistance(space, &users[user * space.dimension], &items[item * space.dimension]),
           ids[item]});
    }
    KeepBestHits(list, kLimit);
    expected.merge(list);
  }
  ParallelRunner runner;
  VersionedItemIndex index(space);
  index.InsertItems({ids, items}, runner);
  for (const Neighbor bound : {kUnbounded, Neighbor{1000, 0}})
    EXPECT_TRUE(GroupHits(index.SearchBalls({ids, users, std::vector(kCount, bound)}, {kLimit, runner})) ==
                expected);
}

// A ball that only touches the burst is the hardest case for a sphere's margins.
TEST_P(JoinTest, SpheresReachEveryBallThatEndsAtItsNearestItem) {
  constexpr size_t kUserCount = 3000;
  constexpr size_t kItemCount = 40;
  const auto [metric, shape] = GetParam();
  const Space space{3 + 7 * static_cast<uint32_t>(shape), metric};
  VectorGenerator generator(static_cast<Shape>(shape), space.dimension, shape);
  const std::vector<float> users = generator.DrawVectors(kUserCount);
  const std::vector<uint64_t> user_ids = CreateIds(kUserCount);
  const std::vector<uint64_t> item_ids = CreateIds(kItemCount);
  const uint64_t initial_count = GetProbeCounts()["query_sphere"];
  ParallelRunner runner;
  for (const double spread : {1e-6, 1e-3, 0.03, 0.1}) {
    const std::vector<float> center = generator.DrawVectors(1);
    std::vector<float> items = generator.DrawVectors(kItemCount);
    for (size_t index = 0; index < items.size(); ++index)
      items[index] =
          static_cast<float>(std::lerp<double>(center[index % space.dimension], items[index], spread));
    std::vector<Neighbor> bounds(kUserCount, kUnbounded);
    Lists expected;
    for (size_t user = 0; user < kUserCount; ++user) {
      for (size_t item = 0; item < kItemCount; ++item) {
        const double distance =
            ComputeDistance(space, &users[user * space.dimension], &items[item * space.dimension]);
        bounds[user] = std::min(bounds[user], {distance, item_ids[item]});
      }
      expected[user_ids[user]] = {bounds[user]};
    }
    BallIndex index(space, row_store::GetUnlimitedRowCache(), kernel::GetDefaultFilterKernel(),
                    {.min_queries_per_sphere = 2});
    index.InsertBalls({user_ids, users, bounds}, runner);
    CheckBurstMarkers(index.MatchItems({item_ids, items}, {kItemCount, runner, {}, /*marks_bursts=*/true}),
                      expected, kItemCount);
  }
  // The distinct items of these shapes are as far apart as a ball is wide, or too close for float32.
  if (shape == kUlpNeighbors || shape == kBurst || shape == kLargeOffset || shape == kSubnormal) return;
  EXPECT_GT(GetProbeCounts()["query_sphere"], initial_count);
}

// All vectors have about unit length. Every hundredth ball contains a burst, and the others are far from it.
class BurstTest : public testing::TestWithParam<Metric> {
 protected:
  static constexpr size_t kUserCount = 5000;
  static constexpr size_t kFanPeriod = 100;
  static constexpr size_t kItemCount = 2000;

  BurstTest() {
    std::mt19937_64 generator(1);
    const auto draw_vectors = [&](size_t count, const auto& get_deviation) {
      std::vector<float> vectors;
      for (size_t row = 0; row < count; ++row) {
        for (size_t index = 0; index < space_.dimension; ++index)
          vectors.push_back((index == 0 ? 1.0F : 0.0F) +
                            std::normal_distribution<float>(0, get_deviation(row))(generator));
      }
      return vectors;
    };
    items_ = draw_vectors(kItemCount, [](size_t) { return 1e-3F; });
    std::vector<float> users =
        draw_vectors(kUserCount, [](size_t row) { return row % kFanPeriod == 0 ? 0.02F : 0.5F; });
    std::vector<uint64_t> user_ids;
    std::vector<Neighbor> bounds;
    for (size_t user = 0; user < kUserCount; ++user) {
      float* vector = &users[user * space_.dimension];
      const double length =
          std::sqrt(-ComputeDistance({space_.dimension, Metric::kInnerProduct}, vector, vector));
      for (size_t index = 0; index < space_.dimension; ++index) vector[index] /= static_cast<float>(length);
      user_ids.push_back(user);
      bounds.push_back({space_.metric == Metric::kL2 ? 0.1 : -0.95, 0});
    }
    index_.InsertBalls({user_ids, users, bounds}, runner_);
  }

  const Space space_{32, GetParam()};
  const std::vector<uint64_t> item_ids_ = CreateIds(kItemCount);
  std::vector<float> items_;
  ParallelRunner runner_;
  BallIndex index_{space_};
};

TEST_P(BurstTest, MarksOnlyTheFansAndReadsNoVector) {
  Lists expected;
  for (uint64_t user = 0; user < kUserCount; user += kFanPeriod) expected[user] = {kBurstMarker};
  // The smaller burst gets no sphere.
  for (const size_t item_count : {size_t{100}, kItemCount}) {
    const ItemSpan items{std::span(item_ids_).first(item_count),
                         std::span(items_).first(item_count * space_.dimension)};
    const JoinResult result = index_.MatchItems(items, {16, runner_, {}, /*marks_bursts=*/true});
    EXPECT_EQ(GroupHits(result), expected);
    EXPECT_EQ(result.read_vector_count, 0);
    if (item_count == kItemCount) EXPECT_LE(result.scanned_pair_count, kUserCount);
  }
}

TEST_P(BurstTest, GivesTheHitsOfFewItems) {
  const ItemSpan items{std::span(item_ids_).first(16), std::span(items_).first(16 * space_.dimension)};
  const JoinResult result = index_.MatchItems(items, {16, runner_, {}, /*marks_bursts=*/true});
  EXPECT_EQ(result.hits.size(), 16 * kUserCount / kFanPeriod);
  EXPECT_EQ(GroupHits(result), GroupHits(index_.MatchItems(items, {16, runner_})));
}

TEST_P(BurstTest, CountsTheBallsUpToTheLimit) {
  items_[0] = -1;
  for (const uint32_t max_count : {4, 1000}) {
    std::vector<uint32_t> expected(kItemCount, std::min<uint32_t>(max_count, kUserCount / kFanPeriod));
    expected[0] = 0;
    EXPECT_EQ(index_.CountBalls({item_ids_, items_}, max_count), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, BurstTest,
                         testing::Values(Metric::kL2, Metric::kInnerProduct, Metric::kCosine));

TEST(JoinRemovalTest, FindsItemsAfterTheirLeafHasBeenCompacted) {
  const std::vector<uint64_t> ids = CreateIds(500);
  std::vector<float> items(ids.size());
  std::iota(items.begin(), items.end(), 0);
  ParallelRunner runner;
  VersionedItemIndex index({1, Metric::kL2});
  index.InsertItems({ids, items}, runner);
  index.RemoveItems(std::span(ids).first(490));
  const Neighbor bound{0, ids.back()};
  const JoinResult result = index.SearchBalls({{&ids[0], 1}, {&items.back(), 1}, {&bound, 1}}, {1, runner});
  EXPECT_EQ(GroupHits(result), (Lists{{ids[0], {bound}}}));
}

TEST(JoinPruningTest, SkipsMostClustersDespiteAnOffsetAndOutliers) {
  for (const Shape shape : {kClusters, kLargeOffset}) {
    VectorGenerator generator(shape, 32, 1);
    std::vector<float> items = generator.DrawVectors(40'000);
    items[0] = 1e30F;
    const std::vector<float> users = generator.DrawVectors(100);
    ParallelRunner runner;
    VersionedItemIndex index({32, Metric::kL2});
    index.InsertItems({CreateIds(40'000), items}, runner);
    const JoinResult result =
        index.SearchBalls({CreateIds(100), users, std::vector(100, kUnbounded)}, {10, runner});
    EXPECT_EQ(result.hits.size(), 1000);
    EXPECT_LT(result.scanned_pair_count, 100 * 40'000 / 5);
  }
}

// Each topic spans 8 directions of its own. The last fit sees 1,000 rows per topic, too few for a rotation.
TEST(JoinPruningTest, PrunesInsideClustersThatHaveGrownSinceTheFit) {
  constexpr uint32_t kDimension = 64;
  constexpr size_t kTopicCount = 32;
  constexpr size_t kAxisCount = 8;
  constexpr size_t kGrowthCount = 20'000;
  constexpr size_t kQueryCount = 100;
  std::mt19937_64 generator(1);
  const auto draw_normal = [&] { return std::normal_distribution<float>()(generator); };
  std::vector<float> directions(kTopicCount * (kAxisCount + 1) * kDimension);
  std::ranges::generate(directions, draw_normal);
  const auto draw_vectors = [&](size_t count, size_t topic_count) {
    std::vector<float> vectors(count * kDimension);
    for (size_t row = 0; row < count; ++row) {
      for (size_t axis = 0; axis <= kAxisCount; ++axis) {
        const float weight = axis == 0 ? 10 : draw_normal();
        const float* direction = &directions[(row % topic_count * (kAxisCount + 1) + axis) * kDimension];
        for (size_t index = 0; index < kDimension; ++index)
          vectors[row * kDimension + index] += weight * direction[index];
      }
    }
    return vectors;
  };
  const std::vector<uint64_t> ids = CreateIds(kTopicCount * 1000 + kGrowthCount);
  const std::vector<float> first_items = draw_vectors(kTopicCount * 1000, kTopicCount);
  const std::vector<float> later_items = draw_vectors(kGrowthCount, 1);
  const std::vector<float> users = draw_vectors(kQueryCount, 1);
  const auto search_items = [&](const IndexTuning& tuning) {
    ParallelRunner runner;
    VersionedItemIndex index({kDimension, Metric::kL2}, row_store::GetUnlimitedRowCache(),
                             kernel::GetDefaultFilterKernel(), tuning);
    index.InsertItems({std::span(ids).subspan(kGrowthCount), first_items}, runner);
    for (size_t first = 0; first < kGrowthCount; first += 1000) {
      index.InsertItems({std::span(ids).subspan(first, 1000),
                         std::span(later_items).subspan(first * kDimension, 1000 * kDimension)},
                        runner);
    }
    return index.SearchBalls({CreateIds(kQueryCount), users, std::vector(kQueryCount, kUnbounded)},
                             {10, runner});
  };
  const JoinResult rotated = search_items({.min_rows_per_component = 512});
  const JoinResult unrotated = search_items({.min_rows_per_component = ids.size()});
  EXPECT_EQ(GroupHits(rotated), GroupHits(unrotated));
  EXPECT_LT(2 * rotated.scanned_pair_count, unrotated.scanned_pair_count);
}

}  // namespace
}  // namespace snapknn::index::join_test
