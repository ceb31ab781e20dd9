// Writes a benchmark's vectors, so that another system can be timed on them.
#pragma once

#include <filesystem>

#include "bench/bench_options.h"
#include "protocol/cluster_config.h"

namespace snapknn {

// Writes the loaded users.npy and items.npy, and one steady snapshot's new_items.npy and changed_users.npy.
void ExportVectors(const BenchOptions& options, const ClusterConfig& config,
                   const std::filesystem::path& directory);

}  // namespace snapknn
