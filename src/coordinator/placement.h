// Decides which nodes are live and which of them hold each shard.
#pragma once

#include <span>

#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

pb::Schema CreateSchema(const ClusterConfig& config);
// Throws Error(kInvalid) if `given` differs from `stored` in a setting that is fixed for a cluster's
// lifetime.
void CheckSchema(const pb::Schema& given, const pb::Schema& stored);

// Returns the first placement of a cluster, without members.
pb::Placement CreatePlacement(const ClusterConfig& config);

// Makes exactly the processes in `responsive` live, adding those that are no members yet.
void SetLiveMembers(pb::Placement& placement, std::span<const pb::Member> responsive);

// Gives every shard a live primary and a live backup, and evens out the nodes' loads. The two are in distinct
// failure domains, unless one has most nodes and `separates_all_copies` is false. It assumes that copies cost
// nothing; ShardMoves makes them.
void AssignShards(pb::Placement& placement, bool separates_all_copies = false);

}  // namespace snapknn::coordinator
