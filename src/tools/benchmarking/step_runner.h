// Drives a loaded cluster through steps, and measures each snapshot.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tools/benchmarking/change_writer.h"
#include "tools/benchmarking/local_cluster_control.h"
#include "tools/benchmarking/lookup_load.h"
#include "tools/benchmarking/measurement.h"
#include "tools/benchmarking/scenarios.h"

namespace snapknn::benchmarking {

// The parts that one benchmark run shares.
struct BenchContext {
  const BenchOptions& options;
  const WorkloadSize& size;
  const client::ClientOptions& connection;
  const std::optional<LocalClusterControl>& local_cluster;
  std::chrono::milliseconds snapshot_interval;
  client::Client& client;
  ChangeWriter& writer;
  SnapshotChecker& checker;
  UsageMeter& meter;
};

// Returns the record of a snapshot that contains every acknowledged write. `cutoff_time_ms` applies to manual
// snapshots.
pb::SnapshotRecord PublishWrites(const BenchContext& context, int64_t cutoff_time_ms);

// Returns the status once the coordinator is idle, or after `timeout`.
pb::ClusterStatus WaitUntilIdle(client::Client& client, Duration timeout);

// Runs the steps under the lookup load. The samples are left in the checker.
//
// With manual snapshots, a measurement lasts from a step's first write until the coordinator is idle after
// its snapshot. With scheduled ones, measurements last from one publication to the next, without gaps.
std::vector<Measurement> RunSteps(const BenchContext& context, std::span<const Step> steps);

}  // namespace snapknn::benchmarking
