// Plans the delta runs that bound the number of segments. A run packs the old deltas of one shard, which
// share small segments with those of other shards, into large segments (journal/design/delta-runs.md).
#pragma once

#include "coordinator/state/cluster_state.h"
#include "protocol/tuning.h"

namespace snapknn::coordinator {

// Returns for how many rounds the deltas of `shard` stay unpacked. The shards' limits differ by up to a
// quarter, so that they do not all become due at once.
uint64_t GetMaxUnpackedAge(const Tuning& tuning, const rpc::Topology& topology, uint32_t shard);

// Returns the next run of `shard` without its segments, or nothing if none is due.
std::optional<pb::DeltaRun> PlanDeltaRun(const ClusterState& state, const Tuning& tuning, uint32_t shard);

// Returns each primary's shard with the oldest delta that is due for a run.
std::vector<uint32_t> ChooseDeltaRunShards(const ClusterState& state, const Tuning& tuning);

}  // namespace snapknn::coordinator
