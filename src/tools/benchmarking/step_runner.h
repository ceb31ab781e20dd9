// Drives a loaded cluster through steps, and measures each snapshot.
#pragma once

#include <span>
#include <vector>

#include "tools/benchmarking/bench_context.h"
#include "tools/benchmarking/lookup_load.h"
#include "tools/benchmarking/measurement.h"
#include "tools/benchmarking/scenarios.h"

namespace snapknn::benchmarking {

// Returns the record of a snapshot that contains every acknowledged write. `cutoff_time_ms` applies to manual
// snapshots.
pb::SnapshotRecord PublishWrites(const BenchContext& context, int64_t cutoff_time_ms);

// Returns the status once the coordinator is idle, or after `timeout`.
pb::ClusterStatus WaitUntilIdle(client::Client& client, Duration timeout);

// Runs the steps under the lookup load. The samples are left in the checker.
//
// With manual snapshots, a measurement lasts from a step's first write until the coordinator is idle after
// its snapshot. With scheduled ones, measurements last from one publication to the next, without gaps.
std::vector<Measurement> RunSteps(const BenchContext& context, SnapshotChecker& checker,
                                  std::span<const Step> steps);

}  // namespace snapknn::benchmarking
