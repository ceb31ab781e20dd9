// Stores with each snapshot how the coordinator has spent its time, and lists the recent snapshots.
#pragma once

#include "coordinator/state/cluster_state.h"
#include "coordinator/state/phase.h"

namespace snapknn::coordinator {

// Sets the phase times of `snapshot`, which is being published and has its lag, and the cause if it is late.
void RecordTiming(const PhaseTracker& phases, pb::StoredSnapshot& snapshot);

// Throws Error(kInvalid) if the count is out of range.
pb::SnapshotHistory ListSnapshots(const ClusterState& state, const pb::HistoryRequest& request);

}  // namespace snapknn::coordinator
