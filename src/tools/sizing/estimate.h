// Estimates the cluster that a load needs, from measurements on one machine. docs/internals/estimates.md
// describes the method and the report.
#pragma once

#include <boost/json/object.hpp>
#include <vector>

#include "tools/sizing/cluster_size.h"

namespace snapknn::sizing {

struct EstimateOptions {
  TargetLoad target;
  ClusterConfig config;  // Its snapshot interval must be positive.
  Machine machine;
  // The shares of the target's users and items to measure. If there are none, the supply determines them.
  std::vector<double> slices;
};

struct Measurements {
  uint32_t node_count = 1;
  // This slice is so small that it has only the costs per query.
  SliceMeasurement baseline;
  std::vector<SliceMeasurement> slices;  // In ascending order.
};

// Throws Error(kInvalid) if a slice is too small to measure, or larger than the supply.
Measurements MeasureSlices(const VectorSupply& supply, const EstimateOptions& options,
                           ParallelRunner& runner);

boost::json::object CreateEstimateReport(const EstimateOptions& options, const Measurements& measurements);

}  // namespace snapknn::sizing
