#include "tools/sizing/estimate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/value.hpp>

#include "base/error.h"
#include "tools/sizing/cost_curve.h"

namespace snapknn::sizing {
namespace {

namespace json = boost::json;

// The default slices differ by this factor.
constexpr double kSliceRatio = 3;
constexpr size_t kDefaultSliceCount = 4;
// By default, a node's largest index has about this many vector components, which take 1.5 GB.
constexpr double kDefaultNodeComponentCount = 4e6 * 64;
// With fewer items per node, the costs per query would hide the scan. Fewer nodes are measured instead.
constexpr double kMinNodeItemCount = 150'000;
constexpr double kBaselineNodeItemCount = 2048;
// The largest slice must have at least these rows.
constexpr double kMinUserCount = 1000;
constexpr double kMinItemCount = 20'000;

std::vector<double> ChooseSlices(const VectorSupply& supply, const EstimateOptions& options) {
  const TargetLoad& target = options.target;
  const double max_slice = std::min({1.0, static_cast<double>(supply.GetUserCount()) / target.user_count,
                                     static_cast<double>(supply.GetResidentItemCount()) / target.item_count});
  std::vector<double> slices = options.slices;
  if (slices.empty()) {
    const double node_count = options.config.node_count;
    const double node_row_count =
        std::max(target.item_count / node_count, target.user_count / std::sqrt(node_count));
    slices.push_back(
        std::min(max_slice, kDefaultNodeComponentCount / supply.GetSpace().dimension / node_row_count));
    while (slices.size() < kDefaultSliceCount) slices.push_back(slices.back() / kSliceRatio);
  }
  std::ranges::sort(slices);
  slices.erase(std::ranges::unique(slices).begin(), slices.end());
  const double slice = slices.back();
  if (slice > max_slice) {
    throw Error(ErrorCode::kInvalid,
                "slice {} exceeds {:.3g}, the share of the target that the vectors can fill", slice,
                max_slice);
  }
  if (slice * target.user_count < kMinUserCount || slice * target.item_count < kMinItemCount) {
    throw Error(ErrorCode::kInvalid,
                "the largest slice, {:.3g} of the target, has {:.0f} users and {:.0f} items, but an estimate "
                "needs {} users "
                "and {} items. Supply more vectors, or benchmark a smaller target directly",
                slice, slice * target.user_count, slice * target.item_count, kMinUserCount, kMinItemCount);
  }
  return slices;
}

struct JoinCurves {
  double PredictSnapshot(double slice) const { return match.PredictCost(slice) + search.PredictCost(slice); }

  CostCurve match;
  CostCurve search;
  CostCurve initial_search;
};

JoinCurves FitJoinCurves(const SliceMeasurement& baseline, std::span<const SliceMeasurement> slices) {
  const auto fit_curve = [&](JoinCost SliceMeasurement::* join) {
    std::vector<CostPoint> points;
    for (const SliceMeasurement& slice : slices) points.push_back({slice.slice, (slice.*join).core_seconds});
    return FitCostCurve((baseline.*join).core_seconds, points);
  };
  return {fit_curve(&SliceMeasurement::match), fit_curve(&SliceMeasurement::search),
          fit_curve(&SliceMeasurement::initial_search)};
}

double Divide(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }

json::object DescribeSlice(const TargetLoad& target, const SliceMeasurement& slice) {
  const double user_count = slice.user_count;
  const double item_count = slice.item_count;
  return {{"slice", slice.slice},
          {"user_count", slice.user_count},
          {"item_count", slice.item_count},
          {"region_count", slice.region_count},
          {"ball_copies_per_user", slice.copies_per_ball},
          {"match_scanned_share", Divide(slice.match.scanned_pair_count, target.insert_count * user_count)},
          {"search_scanned_share",
           Divide(slice.search.scanned_pair_count, target.user_update_count * item_count)},
          {"match_core_seconds", slice.match.core_seconds},
          {"search_core_seconds", slice.search.core_seconds},
          {"join_core_seconds", slice.match.core_seconds + slice.search.core_seconds},
          {"cpu_skew", slice.cpu_skew},
          {"initial_core_microseconds_per_user", 1e6 * slice.initial_search.core_seconds}};
}

// Compares the largest slice with a fit of the others.
json::object ValidateFit(const Measurements& measurements) {
  const std::span slices = measurements.slices;
  if (slices.size() < 2) return {};
  const SliceMeasurement& largest = slices.back();
  const JoinCurves curves = FitJoinCurves(measurements.baseline, slices.first(slices.size() - 1));
  const double predicted = curves.PredictSnapshot(largest.slice);
  const double measured = largest.match.core_seconds + largest.search.core_seconds;
  const double initial_measured = largest.initial_search.core_seconds;
  return {
      {"size_ratio", largest.slice / curves.match.reference_slice},
      {"predicted_join_core_seconds", predicted},
      {"measured_join_core_seconds", measured},
      {"join_error_percent", 100 * Divide(predicted - measured, measured)},
      {"initial_join_error_percent",
       100 * Divide(curves.initial_search.PredictCost(largest.slice) - initial_measured, initial_measured)}};
}

json::object ExtrapolateCosts(const EstimateOptions& options, const Measurements& measurements,
                              const JoinCurves& curves) {
  const SliceMeasurement& largest = measurements.slices.back();
  const JoinPrediction join{
      .snapshot_core_seconds = curves.PredictSnapshot(1),
      .initial_core_seconds = curves.initial_search.PredictCost(1) * options.target.user_count,
      .cpu_skew = largest.cpu_skew,
      .ball_copy_share = largest.copies_per_ball / std::sqrt(measurements.node_count)};
  json::object figures{{"size_ratio", 1 / largest.slice},
                       {"match_exponent", curves.match.exponent},
                       {"search_exponent", curves.search.exponent},
                       {"initial_join_exponent", curves.initial_search.exponent},
                       {"match_core_seconds", curves.match.PredictCost(1)},
                       {"search_core_seconds", curves.search.PredictCost(1)}};
  const std::optional<ClusterSize> size =
      ComputeClusterSize(options.config, options.target, join, options.machine);
  if (!size) {
    figures["limiting_resource"] = "no cluster of such machines suffices";
    return figures;
  }
  const double machine_count = size->machine_count;
  figures.insert({{"other_core_seconds", size->other_core_seconds},
                  {"lookup_core_seconds", size->lookup_core_seconds},
                  {"core_seconds", size->snapshot_core_seconds},
                  {"initial_join_core_seconds", size->initial_core_seconds},
                  {"initial_join_hours",
                   size->initial_core_seconds / (machine_count * options.machine.core_count * 3600)},
                  {"required_memory_bytes", size->required_memory_bytes},
                  {"all_resident_memory_bytes", size->resident_memory_bytes},
                  {"disk_bytes", size->disk_bytes},
                  {"machine_disk_bytes", size->disk_bytes / machine_count},
                  {"machine_count", size->machine_count},
                  {"limiting_resource", size->limiting_resource}});
  if (options.target.exclusion_count > 0) {
    figures.insert({{"refill_count", size->refill_count},
                    {"exclusion_core_seconds", size->exclusion_core_seconds},
                    {"exclusion_bytes", size->exclusion_bytes}});
  }
  return figures;
}

}  // namespace

Measurements MeasureSlices(const VectorSupply& supply, const EstimateOptions& options,
                           ParallelRunner& runner) {
  const TargetLoad& target = options.target;
  const std::vector<double> slices = ChooseSlices(supply, options);
  ClusterConfig config = options.config;
  config.node_count = static_cast<uint32_t>(
      std::clamp<double>(slices.back() * target.item_count / kMinNodeItemCount, 1, config.node_count));
  const auto measure_slice = [&](double slice) {
    spdlog::info("measuring slice {:.3g}: {:.0f} users and {:.0f} items on {} nodes", slice,
                 slice * target.user_count, slice * target.item_count, config.node_count);
    return MeasureSlice(supply, config, target, slice, runner);
  };
  Measurements measurements{
      .node_count = config.node_count,
      .baseline = measure_slice(std::min(slices.front() / kSliceRatio,
                                         kBaselineNodeItemCount * config.node_count / target.item_count))};
  for (const double slice : slices) {
    if (!measurements.slices.empty()) {
      spdlog::info("the smaller slices predict {:.1f} core-seconds for the joins of slice {:.3g}",
                   FitJoinCurves(measurements.baseline, measurements.slices).PredictSnapshot(slice), slice);
    }
    measurements.slices.push_back(measure_slice(slice));
  }
  return measurements;
}

json::object CreateEstimateReport(const EstimateOptions& options, const Measurements& measurements) {
  const TargetLoad& target = options.target;
  const ClusterConfig& config = options.config;
  json::array slices;
  for (const SliceMeasurement& slice : measurements.slices) slices.push_back(DescribeSlice(target, slice));
  const JoinCurves fitted = FitJoinCurves(measurements.baseline, measurements.slices);
  JoinCurves linear = fitted;
  linear.match.exponent = linear.search.exponent = linear.initial_search.exponent = 1;
  return {{"settings",
           {{"user_count", target.user_count},
            {"item_count", target.item_count},
            {"insert_count", target.insert_count},
            {"user_update_count", target.user_update_count},
            {"exclusion_count", target.exclusion_count},
            {"consumer_count", target.consumer_count},
            {"lookup_rate", target.lookup_rate},
            {"snapshot_interval_ms", config.snapshot_interval.count()},
            {"dimension", config.space.dimension},
            {"metric", GetMetricName(config.space.metric)},
            {"k", config.k},
            {"measured_node_count", measurements.node_count},
            {"machine_core_count", options.machine.core_count},
            {"machine_memory_bytes", options.machine.memory_bytes}}},
          {"baseline", DescribeSlice(target, measurements.baseline)},
          {"measurements", slices},
          {"validation", ValidateFit(measurements)},
          {"extrapolation",
           {{"fitted", ExtrapolateCosts(options, measurements, fitted)},
            {"linear", ExtrapolateCosts(options, measurements, linear)}}}};
}

}  // namespace snapknn::sizing
