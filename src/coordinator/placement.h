// Decides which nodes are live and which of them hold each shard.
#pragma once

#include <span>

#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn {

pb::Schema CreateSchema(const ClusterConfig& config);

// Returns the first placement of a cluster, without members.
pb::Placement CreatePlacement(const ClusterConfig& config);

// Makes exactly the processes in `responsive` live, adding those that are no members yet.
void SetLiveMembers(pb::Placement& placement, std::span<const pb::Member> responsive);

// Gives every shard a live primary and a live backup, in distinct failure domains where possible, and evens
// out the nodes' loads. It moves at most one live copy of a shard, so that the other keeps serving lookups.
// Returns whether anything changed; if so, another call may improve the balance further.
bool AssignShards(pb::Placement& placement);

}  // namespace snapknn
