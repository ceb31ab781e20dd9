#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json/value.hpp>

#include "base/error.h"
#include "base/thread_pool.h"
#include "coordinator/models/resource_model.h"
#include "index/versioned_item_index.h"
#include "tools/sizing/cost_curve.h"
#include "tools/sizing/estimate.h"
#include "tools/sizing/node_workload.h"

namespace snapknn::sizing::sizing_test {
namespace {

constexpr TargetLoad kFullLoad{300'000'000, 2'000'000'000, 100'000, 15'000, 400'000};

TEST(CostCurveTest, RecoversAPowerLawAboveTheFixedCostFromTheLastThreePoints) {
  std::vector<CostPoint> points{{1e-4, 1000}};
  for (const double slice : {0.001, 0.003, 0.01}) points.push_back({slice, 5 + 2000 * std::pow(slice, 0.8)});
  const CostCurve curve = FitCostCurve(5, points);
  EXPECT_NEAR(curve.exponent, 0.8, 1e-9);
  EXPECT_NEAR(curve.PredictCost(1), 2005, 1e-6);
}

TEST(CostCurveTest, IsLinearUnlessThePointsShowPruning) {
  const auto fit_exponent = [](std::vector<CostPoint> points) { return FitCostCurve(10, points).exponent; };
  EXPECT_EQ(fit_exponent({{0.1, 50}}), 1);
  EXPECT_EQ(fit_exponent({{0.01, 9}, {0.03, 11}, {0.1, 11.5}}), 1);  // These scans are within the noise.
  EXPECT_EQ(fit_exponent({{0.01, 20}, {0.1, 500}}), 1);
  EXPECT_EQ(fit_exponent({{0.01, 50}, {0.1, 40}}), 1);
  EXPECT_EQ(FitCostCurve(0, std::vector<CostPoint>{{0.01, 0}, {0.1, 0}}).PredictCost(1), 0);
}

TEST(ClusterSizeTest, TheScarcestResourceDecidesTheMachineCount) {
  const auto compute_size = [](TargetLoad target, JoinPrediction join, Machine machine = {}) {
    return ComputeClusterSize({}, target, join, machine).value_or(ClusterSize{});
  };
  const ClusterSize small = compute_size({1000, 10'000, 10, 10, 0}, {});
  EXPECT_EQ(small.machine_count, 3);
  EXPECT_EQ(small.limiting_resource, "redundancy");

  const ClusterSize cheap = compute_size(kFullLoad, {.snapshot_core_seconds = 100});
  EXPECT_EQ(cheap.limiting_resource, "memory");
  EXPECT_LT(cheap.required_memory_bytes, 0.84 * 0.65 * Machine().memory_bytes * (cheap.machine_count - 1));
  EXPECT_GT(cheap.required_memory_bytes, 0.84 * 0.65 * Machine().memory_bytes * (cheap.machine_count - 2));
  EXPECT_GT(cheap.disk_bytes, 3.0 * 256 * (kFullLoad.user_count + kFullLoad.item_count));

  // A machine has 672 usable core-seconds per snapshot, and one machine may be lost.
  const ClusterSize costly = compute_size(kFullLoad, {.snapshot_core_seconds = 13'000});
  EXPECT_EQ(costly.limiting_resource, "cpu");
  EXPECT_EQ(costly.machine_count, 21);
  EXPECT_EQ(compute_size(kFullLoad, {.snapshot_core_seconds = 6500, .cpu_skew = 2}).machine_count, 21);
  EXPECT_FALSE(ComputeClusterSize({}, kFullLoad, {}, {.memory_bytes = 1'000'000}));
}

TEST(ClusterSizeTest, AdmissionFindsTheDisksOfTheSurvivorsBelowTheAlert) {
  const ClusterSize size = ComputeClusterSize({}, {60'000, 600'000, 300, 50, 100}, {.ball_copy_share = 0},
                                              {.core_count = 1, .memory_bytes = 150'000'000})
                               .value_or(ClusterSize{});
  ASSERT_GT(size.machine_count, 3);
  pb::Head head;
  head.mutable_totals()->set_user_count(60'000);
  head.mutable_totals()->set_ball_copy_count(60'000);
  head.mutable_totals()->set_item_count(600'000);
  coordinator::RowBytes rows = coordinator::EstimateRowBytes({}, head);
  coordinator::AddBackupItemBytes({}, head.totals(), rows);
  const uint32_t survivor_count = size.machine_count - 1;
  EXPECT_LT(coordinator::EstimatePeakDiskBytes(rows, size.usable_memory_bytes, survivor_count, 3),
            0.85 * coordinator::kUsableDiskFraction * survivor_count * size.disk_bytes / size.machine_count);
}

TEST(ClusterSizeTest, CountsTheRefillsAndTheStorageOfExclusions) {
  const auto compute_size = [](uint64_t exclusion_count, uint64_t consumer_count) {
    const TargetLoad target{.user_count = 1'000'000,
                            .item_count = 1'000'000,
                            .exclusion_count = exclusion_count,
                            .consumer_count = consumer_count};
    return ComputeClusterSize({}, target, {.initial_core_seconds = 1e5}, {}).value_or(ClusterSize{});
  };
  const ClusterSize plain = compute_size(0, 0);
  const ClusterSize fifth = compute_size(33'600, 200'000);
  EXPECT_EQ(plain.exclusion_core_seconds, 0);
  EXPECT_EQ(fifth.refill_count, 100);
  EXPECT_GT(fifth.snapshot_core_seconds, plain.snapshot_core_seconds + 100 * 0.1);
  EXPECT_EQ(fifth.exclusion_bytes, 200'000.0 * 4096 * 8);
  EXPECT_GT(fifth.disk_bytes, plain.disk_bytes + 3 * fifth.exclusion_bytes);
  EXPECT_EQ(compute_size(7200, 1'000'000).refill_count, 100);
}

TEST(EstimateReportTest, ValidationDoesNotSeeTheLargestSlice) {
  const auto create_slice = [](double slice, double core_seconds) {
    return SliceMeasurement{.slice = slice, .match = {core_seconds}, .initial_search = {1e-6 * core_seconds}};
  };
  // The square root of the first three predicts 80.
  const boost::json::value report = CreateEstimateReport(
      {.target = kFullLoad}, {.slices = {create_slice(1.0 / 256, 10), create_slice(1.0 / 64, 20),
                                         create_slice(1.0 / 16, 40), create_slice(0.25, 160)}});
  const auto get_figure = [&](std::string_view path) { return report.at_pointer(path).to_number<double>(); };
  EXPECT_NEAR(get_figure("/validation/join_error_percent"), -50, 1e-6);
  EXPECT_NEAR(get_figure("/validation/initial_join_error_percent"), -50, 1e-6);
  EXPECT_EQ(get_figure("/extrapolation/fitted/size_ratio"), 4);
  EXPECT_NEAR(get_figure("/extrapolation/fitted/match_core_seconds"), 160 * std::pow(4, 0.75), 1e-6);
  EXPECT_NEAR(get_figure("/extrapolation/linear/match_core_seconds"), 640, 1e-6);
}

// Nothing prunes on isotropic data, so the sum over the nodes must be every pair exactly once.
TEST(SliceMeasurementTest, CountsEveryPairOnceWhereNothingPrunes) {
  ThreadPool pool(2);
  const VectorSupply supply(workload::Distribution::kIsotropic, {}, 1);
  for (const uint32_t node_count : {1, 6, 36}) {
    const SliceMeasurement slice =
        MeasureSlice(supply, {.node_count = node_count}, {36'000, 72'000, 8000, 400}, 0.05, pool);
    EXPECT_NEAR(slice.match.scanned_pair_count / (8000 * 1800), 1, 0.15) << node_count;
    EXPECT_NEAR(slice.search.scanned_pair_count / (400 * 3600), 1, 0.15) << node_count;
    EXPECT_NEAR(slice.initial_search.scanned_pair_count / 3600, 1, 0.15) << node_count;
  }
}

TEST(NodeWorkloadTest, EstimatedBallsHoldTheRequestedItems) {
  constexpr size_t kItemCount = 200'000;
  ThreadPool pool(2);
  for (const auto& [distribution, metric] : {std::pair{workload::Distribution::kFlat, Metric::kL2},
                                             {workload::Distribution::kUneven, Metric::kCosine},
                                             {workload::Distribution::kUneven, Metric::kInnerProduct}}) {
    const Space space{16, metric};
    const NodeWorkload workload({.source = VectorSupply(distribution, space, 1).CreateSource(kItemCount),
                                 .space = space,
                                 .user_count = 500,
                                 .item_count = kItemCount,
                                 .ball_item_count = 82,
                                 .node_count = 1},
                                pool);
    index::VersionedItemIndex items(space);
    workload.VisitItems(0, [&](const RowSet& rows) { items.InsertItems({rows.ids, rows.vectors}, pool); });
    const RowSet balls = workload.ReadQueries(0, 500, NodeWorkload::QueryKind::kAll);
    EXPECT_NEAR(items.SearchBalls(balls.GetRows(), {1000, pool}).hits.size() / 500.0, 82, 12)
        << GetMetricName(metric);
  }
}

}  // namespace
}  // namespace snapknn::sizing::sizing_test
