#include "partition/region_map.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/thread_pool.h"
#include "partition/planner.h"
#include "tools/workload/random_stream.h"

namespace snapknn::partition::region_map_test {
namespace {

using Vector = std::vector<float>;

// Vectors in a few clusters around `offset`, with some duplicates and some outliers.
struct Geometry {
  const char* name;
  double scale;
  double offset = 0;
  double outlier_scale = 1;
  double cluster_radius = 0.1;
};

constexpr Geometry kGeometries[] = {
    {"Plain", 1},
    {"Subnormal", 1e-42},
    {"NearLimit", 1e38},
    {"LargeOffset", 1, 1e6},
    {"HugeOutliers", 1e-3, 0, 1e40},
    {"TinyOutliers", 1e20, 0, 1e-60},
    {"TightClusters", 1, 0, 1, 1e-6},
};

Vector DrawVector(workload::RandomStream& random, const Geometry& geometry, uint32_t dimension) {
  Vector center(dimension);
  Vector vector(dimension);
  workload::RandomStream(random.DrawBits() % 6, workload::StreamKind::kModel).DrawNormals(center);
  random.DrawNormals(vector);
  const double radius = random.DrawUniform() < 0.1 ? 0 : geometry.cluster_radius;
  const double scale = geometry.scale * (random.DrawUniform() < 0.1 ? geometry.outlier_scale : 1);
  for (uint32_t axis = 0; axis < dimension; ++axis) {
    const double value = geometry.offset + scale * (center[axis] + radius * vector[axis]);
    vector[axis] = static_cast<float>(std::clamp<double>(value, -FLT_MAX, FLT_MAX));
  }
  if (vector[0] == 0) vector[0] = FLT_TRUE_MIN;  // Cosine refuses a zero vector.
  return vector;
}

Vector DrawRows(workload::RandomStream& random, const Geometry& geometry, uint32_t dimension,
                size_t row_count) {
  Vector rows;
  for (size_t row = 0; row < row_count; ++row) {
    std::ranges::copy(DrawVector(random, geometry, dimension), std::back_inserter(rows));
  }
  return rows;
}

Vector InterpolateVectors(const Vector& left, const Vector& right, double fraction) {
  Vector vector(left.size());
  for (size_t axis = 0; axis < left.size(); ++axis) {
    vector[axis] = static_cast<float>(std::lerp(double{left[axis]}, double{right[axis]}, fraction));
  }
  if (vector[0] == 0) vector[0] = FLT_TRUE_MIN;
  return vector;
}

RegionMap CreateRegions(Space space, const Vector& sample, uint32_t region_count) {
  ParallelRunner runner;
  return CreatePlan({.space = space, .node_count = 64, .region_count = region_count, .item_sample = sample},
                    runner)
      .regions;
}

// Returns the last vector on the way from `inside` to `outside` that is in the region of `inside`.
Vector FindBoundaryVector(const RegionMap& regions, const Vector& inside, const Vector& outside) {
  ParallelRunner runner;
  const std::vector<uint32_t> region = regions.LocateItems(inside, runner);
  double fraction = 0;
  for (int exponent = 1; exponent <= 30; ++exponent) {
    const double next_fraction = fraction + std::ldexp(1, -exponent);
    if (regions.LocateItems(InterpolateVectors(inside, outside, next_fraction), runner) == region) {
      fraction = next_fraction;
    }
  }
  return InterpolateVectors(inside, outside, fraction);
}

// Checks the smallest ball of each user that contains `item`.
void ExpectBallsReachItem(Space space, const RegionMap& regions, const Vector& users, const Vector& item) {
  ParallelRunner runner;
  std::vector<uint32_t> rows(users.size() / space.dimension);
  std::iota(rows.begin(), rows.end(), 0);
  const std::vector<uint64_t> ids(rows.begin(), rows.end());
  std::vector<Neighbor> bounds;
  bounds.reserve(rows.size());
  for (const uint32_t row : rows) {
    bounds.push_back({ComputeDistance(space, &users[row * space.dimension], item.data()), 0});
  }
  ASSERT_EQ(regions.FindCrossingBalls({ids, users, bounds}, runner)[regions.LocateItems(item, runner)[0]],
            rows);
}

class GeometryTest : public testing::TestWithParam<std::tuple<Metric, Geometry>> {};
INSTANTIATE_TEST_SUITE_P(All, GeometryTest,
                         testing::Combine(testing::Values(Metric::kL2, Metric::kCosine,
                                                          Metric::kInnerProduct),
                                          testing::ValuesIn(kGeometries)),
                         [](const auto& test) {
                           return fmt::format("{}_{}", GetMetricName(std::get<0>(test.param)),
                                              std::get<1>(test.param).name);
                         });

// The bound is tight for an item on a region's boundary and a user just across it.
TEST_P(GeometryTest, BallIsListedForTheRegionOfEveryItemInside) {
  const auto& [metric, geometry] = GetParam();
  for (const uint32_t dimension : {1, 2, 3, 7, 64, 301}) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      SCOPED_TRACE(fmt::format("dimension {}, seed {}", dimension, seed));
      const Space space{dimension, metric};
      workload::RandomStream random(seed, workload::StreamKind::kItem, dimension);
      const RegionMap regions = CreateRegions(space, DrawRows(random, geometry, dimension, 100), 4 << seed);
      for (int trial = 0; trial < 20; ++trial) {
        // Half of the trials use vectors unlike those of the sample.
        const Geometry& other = trial % 2 == 0 ? geometry : kGeometries[trial % std::size(kGeometries)];
        const Vector outside = DrawVector(random, other, dimension);
        const Vector item = FindBoundaryVector(regions, DrawVector(random, geometry, dimension), outside);
        Vector users = DrawRows(random, other, dimension, 5);
        for (int exponent = 0; exponent <= 30; ++exponent) {
          std::ranges::copy(InterpolateVectors(item, outside, std::ldexp(1, -exponent)),
                            std::back_inserter(users));
        }
        ASSERT_NO_FATAL_FAILURE(ExpectBallsReachItem(space, regions, users, item));
      }
    }
  }
}

TEST_P(GeometryTest, SmallBallsCrossFewRegionsExceptUnderInnerProduct) {
  const auto& [metric, geometry] = GetParam();
  // With an offset of 1e6, the angles between the vectors are below the margin of the cosine radius.
  const bool is_pruned = metric == Metric::kL2 || (metric == Metric::kCosine && geometry.offset == 0);
  const Space space{16, metric};
  workload::RandomStream random(1, workload::StreamKind::kItem);
  const RegionMap regions = CreateRegions(space, DrawRows(random, geometry, 16, 2000), 6);
  const Vector users = DrawRows(random, geometry, 16, 200);
  const std::vector<uint64_t> ids(200);
  const std::vector<Neighbor> bounds(200, {metric == Metric::kL2 ? 0.0 : -1.0, 0});
  ParallelRunner runner;
  size_t copy_count = 0;
  for (const auto& rows : regions.FindCrossingBalls({ids, users, bounds}, runner)) copy_count += rows.size();
  EXPECT_EQ(copy_count < 3 * ids.size(), is_pruned) << copy_count;
}

TEST_P(GeometryTest, ResultsDoNotDependOnBatchThreadsOrSerialization) {
  const auto& [metric, geometry] = GetParam();
  const Space space{13, metric};
  workload::RandomStream random(2, workload::StreamKind::kItem);
  const RegionMap regions = CreateRegions(space, DrawRows(random, geometry, 13, 1000), 10);
  const RegionMap parsed = RegionMap::Parse(space, regions.Serialize());
  EXPECT_EQ(parsed.Serialize(), regions.Serialize());
  const Vector rows = DrawRows(random, geometry, 13, 1000);
  ThreadPool pool(2);
  const std::vector<uint32_t> expected = regions.LocateItems(rows, pool);
  ParallelRunner runner;
  for (size_t row = 0; row < expected.size(); ++row) {
    ASSERT_EQ(parsed.LocateItems(std::span(rows).subspan(row * 13, 13), runner)[0], expected[row]);
  }
}

TEST(RegionMapTest, ListsAscendingRowsForMoreRegionsThanOneWordHolds) {
  // 100 regions on a line: region i is [i - 0.5, i + 0.5].
  Vector centroids(100);
  std::iota(centroids.begin(), centroids.end(), 0);
  const RegionMap regions(CellSet({.space = {1}, .origin = {0}}, centroids), std::vector<uint32_t>(100, 1));
  const std::vector<uint64_t> ids = {1, 2, 3};
  const Vector users = {64, 0, 64.4F};
  const std::vector<Neighbor> bounds = {{0.3, 0}, kUnbounded, {0.04, 0}};
  ParallelRunner runner;
  const auto rows = regions.FindCrossingBalls({ids, users, bounds}, runner);
  EXPECT_THAT(rows[63], testing::ElementsAre(0, 1));
  EXPECT_THAT(rows[64], testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(rows[66], testing::ElementsAre(1));
  EXPECT_THAT(regions.LocateItems(Vector{2.5F, 17.5F, -FLT_MAX}, runner), testing::ElementsAre(2, 17, 0));
  EXPECT_THAT(regions.FindCrossingBalls({}, runner), testing::Each(testing::IsEmpty()));
}

TEST(RegionMapTest, ParseRefusesDamagedBytes) {
  const Space space{4};
  workload::RandomStream random(3, workload::StreamKind::kItem);
  const std::string bytes = CreateRegions(space, DrawRows(random, kGeometries[0], 4, 40), 3).Serialize();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(RegionMap::Parse(space, bytes.substr(0, size)), Error);
  }
  EXPECT_THROW(RegionMap::Parse(space, bytes + '\0'), Error);
  EXPECT_THROW(RegionMap::Parse({4, Metric::kCosine}, bytes), Error);
  // All bits set is a huge count or a NaN in any field, except for the scale's lower half at offset 16.
  for (size_t offset = 0; offset < bytes.size(); offset += offset == 12 ? 8 : 4) {
    EXPECT_THROW(RegionMap::Parse(space, std::string(bytes).replace(offset, 4, 4, '\xff')), Error) << offset;
  }
  EXPECT_THAT([&] { RegionMap::Parse(space, "\2" + bytes.substr(1)); },
              testing::ThrowsMessage<Error>("region map has version 2, expected 1"));
  EXPECT_EQ(RegionMap::Parse(space, RegionMap(space).Serialize()).GetRegionCount(), 1);
}

}  // namespace
}  // namespace snapknn::partition::region_map_test
