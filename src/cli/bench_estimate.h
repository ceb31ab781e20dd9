// `snapknn bench --estimate`, which sizes a cluster without starting one.
#pragma once

#include <CLI/App.hpp>

#include "tools/benchmarking/bench_options.h"
#include "tools/sizing/estimate.h"

namespace snapknn::cli {

struct EstimateFlags {
  bool is_requested = false;
  std::vector<double> slices;
  sizing::Machine machine;
};

// `command` must already have the other flags of `bench`.
void AddEstimateFlags(CLI::App& command, EstimateFlags& flags);

// Returns the report. The counts and the rates of `options` are the target.
boost::json::object RunEstimate(const EstimateFlags& flags, benchmarking::BenchOptions options,
                                ClusterConfig config);

}  // namespace snapknn::cli
