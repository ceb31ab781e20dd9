// Writes a benchmark's vectors, so that another system can be timed on them.
#pragma once

#include <filesystem>

#include "protocol/cluster_config.h"
#include "tools/benchmarking/bench_options.h"

namespace snapknn::benchmarking {

// Writes the loaded users.npy and items.npy, and one steady snapshot's new_items.npy and changed_users.npy.
// Throws Error, and writes nothing, if any of these files exists.
void ExportVectors(const BenchOptions& options, const ClusterConfig& config,
                   const std::filesystem::path& directory);

}  // namespace snapknn::benchmarking
