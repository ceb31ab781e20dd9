// Measures the joins of a cluster that holds a share of the target's users and items, and receives all of its
// changes. It builds the indexes of one node at a time, and runs no initial join.
#pragma once

#include "base/parallel.h"
#include "protocol/cluster_config.h"
#include "tools/sizing/vector_supply.h"

namespace snapknn::sizing {

// The write pacer divides the changes of a busy cluster's snapshot among about this many rounds.
constexpr uint32_t kRoundsPerSnapshot = 4;

struct TargetLoad {
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  // Per snapshot. As many items expire as are inserted.
  uint64_t insert_count = 0;
  uint64_t user_update_count = 0;
  double lookup_rate = 0;        // Per second.
  uint64_t exclusion_count = 0;  // Per snapshot.
  uint64_t consumer_count = 0;   // The users that send them.
};

// The totals of all nodes.
struct JoinCost {
  double core_seconds = 0;
  double scanned_pair_count = 0;
};

struct SliceMeasurement {
  double slice = 0;
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  uint32_t region_count = 0;
  double copies_per_ball = 0;
  JoinCost match;           // Of one snapshot.
  JoinCost search;          // Of one snapshot.
  JoinCost initial_search;  // Of one user in the initial join.
  double cpu_skew = 1;      // The ratio of the busiest node's match and search to the mean node's.
};

// Plans a cluster of config.node_count nodes. `supply` must hold the share `slice` of the rows of `target`.
SliceMeasurement MeasureSlice(const VectorSupply& supply, const ClusterConfig& config,
                              const TargetLoad& target, double slice, ParallelRunner& runner);

}  // namespace snapknn::sizing
