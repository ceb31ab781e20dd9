// Divides the missing partitions into steps, which bounds the bytes that a node has in flight.
#pragma once

#include <map>
#include <vector>

#include "protocol/step.pb.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {

// Removes the partitions of the next step from `missing`, which is indexed by shard, and returns them. A
// primary sends at most the size of `shard_limit` whole shards, and an owner receives at most twice that. If
// `missing` is not empty, neither is the result.
std::vector<pb::Partitions> TakeRebuildBatch(const rpc::Topology& topology, uint32_t shard_limit,
                                             std::map<uint32_t, pb::Partitions>& missing);

}  // namespace snapknn::coordinator
