// Estimates the sizes of the engine's formats from the counts in the metadata.
#pragma once

#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn::engine {

// Estimates the size of one checkpoint of every shard.
double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head);

// Returns the mean entries per user that every shard may store, over both readable snapshots and the current
// lists.
uint32_t GetMinEntryAllowance(const ClusterConfig& config);
// Every round may write this many bytes of list edits per user of a shard.
constexpr uint32_t kMinDeltaQuotaBytes = 128;

// The most that the list of one user can add to the bytes of a checkpoint, whatever the items are.
struct ListGrowth {
  double stored_bytes;     // In the compacted segments, and in the deltas of one more round.
  double spillable_bytes;  // In the row caches of the primary and of the backup, during that round.
};
ListGrowth ComputeMaxListGrowth(const ClusterConfig& config);

// Estimates the bytes that build every partition, if each ball crosses all `region_count` regions.
double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count);

}  // namespace snapknn::engine
