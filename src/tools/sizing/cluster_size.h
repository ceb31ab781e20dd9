// Converts the cost of a load's joins into the resources and the machine count of its cluster.
#pragma once

#include <optional>
#include <string_view>

#include "tools/sizing/slice_measurement.h"

namespace snapknn::sizing {

struct Machine {
  uint32_t core_count = 32;
  uint64_t memory_bytes = uint64_t{128} << 30;
};

// What the measurements predict for the target load.
struct JoinPrediction {
  double snapshot_core_seconds = 0;
  double initial_core_seconds = 0;
  double cpu_skew = 1;
  // The copies of a ball, as a share of the square grid's, which are sqrt(node count).
  double ball_copy_share = 1;
};

// All figures are totals of the cluster.
struct ClusterSize {
  uint32_t machine_count = 0;
  std::string_view limiting_resource;  // "cpu", "memory" or "redundancy".
  double snapshot_core_seconds = 0;    // It includes the join and the next three figures.
  double exclusion_core_seconds = 0;   // It includes the searches that refill the lists.
  double other_core_seconds = 0;       // For the changed rows and the rounds.
  double lookup_core_seconds = 0;
  double initial_core_seconds = 0;
  double required_memory_bytes = 0;  // This cannot be spilled to disk.
  double resident_memory_bytes = 0;  // With every row in memory.
  double usable_memory_bytes = 0;    // What the rows may require, after the loss of a machine.
  double disk_bytes = 0;
  double refill_count = 0;     // Per snapshot.
  double exclusion_bytes = 0;  // One copy, once every consumer has reached the exclusion limit.
};

// Returns the smallest cluster that carries `target` after the loss of a machine, or nothing if none can.
// config.snapshot_interval must be positive.
std::optional<ClusterSize> ComputeClusterSize(const ClusterConfig& config, const TargetLoad& target,
                                              const JoinPrediction& join, const Machine& machine);

}  // namespace snapknn::sizing
