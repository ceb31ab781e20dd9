// One benchmark run: the load, then each scenario on the same cluster.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "protocol/cluster_config.h"
#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/local_cluster_control.h"
#include "tools/client/client_options.h"

namespace snapknn::benchmarking {

// Throws Error(kInvalid) if the options contradict each other or the cluster's settings.
void ValidateBenchOptions(const BenchOptions& options, const ClusterConfig& config, bool is_local);

// Returns the report that docs/benchmarks.md describes. Refuses a cluster that holds users or items, unless
// it resumes or loads a part. Throws Error(kInvalid) for a wrong answer.
boost::json::object RunBenchmark(const BenchOptions& options, const client::ClientOptions& connection,
                                 const std::optional<LocalClusterControl>& local_cluster);

}  // namespace snapknn::benchmarking
