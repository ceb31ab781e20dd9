// Extrapolates a cost from measurements at several sizes (journal/design/sizing.md).
#pragma once

#include <cmath>
#include <span>

namespace snapknn::sizing {

struct CostPoint {
  double slice;
  double cost;
};

// A fixed cost per query, and a scan whose cost grows more slowly than the index, because pruning improves.
struct CostCurve {
  double PredictCost(double slice) const {
    return fixed_cost + scan_cost * std::pow(slice / reference_slice, exponent);
  }

  double fixed_cost = 0;
  double reference_slice = 1;
  double scan_cost = 0;  // At `reference_slice`.
  double exponent = 1;
};

// `points` must ascend, and must not be empty. The curve passes through the last one, and takes its exponent
// from the last three. The exponent is 1 if they do not determine it, and never more.
CostCurve FitCostCurve(double fixed_cost, std::span<const CostPoint> points);

}  // namespace snapknn::sizing
