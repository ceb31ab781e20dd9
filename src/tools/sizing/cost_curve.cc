#include "tools/sizing/cost_curve.h"

#include <algorithm>
#include <boost/math/statistics/linear_regression.hpp>
#include <vector>

namespace snapknn::sizing {

CostCurve FitCostCurve(double fixed_cost, std::span<const CostPoint> points) {
  constexpr size_t kFittedPointCount = 3;
  // A smaller scan, as a share of the fixed cost, cannot be separated from the noise of the measurements.
  constexpr double kMinScanFraction = 0.25;
  const CostPoint last = points.back();
  CostCurve curve{.fixed_cost = std::min(fixed_cost, last.cost), .reference_slice = last.slice};
  curve.scan_cost = last.cost - curve.fixed_cost;
  std::vector<double> log_slices;
  std::vector<double> log_costs;
  for (const CostPoint& point : points.last(std::min(points.size(), kFittedPointCount))) {
    if (point.cost - fixed_cost <= kMinScanFraction * fixed_cost) continue;
    log_slices.push_back(std::log(point.slice));
    log_costs.push_back(std::log(point.cost - fixed_cost));
  }
  if (log_slices.size() < 2) return curve;
  const double slope = boost::math::statistics::simple_ordinary_least_squares(log_slices, log_costs).second;
  if (slope > 0) curve.exponent = std::min(slope, 1.0);
  return curve;
}

}  // namespace snapknn::sizing
