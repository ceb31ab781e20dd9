// Fences the runs of `import` and `restore`. A run may be suspended at any step and continue after a later
// run of the same load has finished, so only the newest run of a load may write.
//
// A run is recorded in state.load_runs before its first write, under the next number. It has up to four
// keys, and two runs with a common key are of the same load.
#pragma once

#include "coordinator/state/cluster_state.h"

namespace snapknn::coordinator {

// Older runs are forgotten, and can then write no more.
constexpr size_t kRetainedLoadRunCount = 10'000;

// Returns the number of the newest run, or 0.
uint64_t CountLoadRuns(const ClusterState& state);

// Records the run, which supersedes the earlier ones of its load. Repeating it changes nothing. Throws
// Error(kConflict) if another run of the load may have been recorded after request.known_run_count().
void StartLoadRun(const ClusterState& state, const pb::AdminRequest::StartLoad& request,
                  Transaction& transaction);

// Throws Error(kConflict) unless the run is recorded and is the newest of its load.
void RequireCurrentLoadRun(const ClusterState& state, uint64_t run_id);

}  // namespace snapknn::coordinator
