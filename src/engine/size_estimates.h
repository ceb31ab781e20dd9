// Estimates the sizes of the engine's formats from the counts in the metadata.
#pragma once

#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn::engine {

// Estimates the size of one checkpoint of every shard.
double EstimateCheckpointBytes(const ClusterConfig& config, const pb::Head& head);

// Estimates the bytes that build every partition, if each ball crosses all `region_count` regions.
double EstimatePartitionBytes(const ClusterConfig& config, const pb::Head& head, uint32_t region_count);

}  // namespace snapknn::engine
