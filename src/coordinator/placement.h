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

// Makes exactly the processes in `responsive` live, adding those that are no members yet. A joining
// process has nothing in memory, and loading its whole share would delay the next snapshot. So if most nodes
// are unaffected, it gets only its share of `shards_per_epoch` further shards in each call.
void SetLiveMembers(pb::Placement& placement, std::span<const pb::Member> responsive,
                    uint32_t shards_per_epoch = UINT32_MAX);

// Gives every shard a live primary and a live backup, in distinct failure domains where possible, and evens
// out the nodes' loads. It moves at most one live copy of a shard, so that the other keeps serving lookups.
// Returns whether anything changed; if so, another call may improve the balance further.
// At most `max_new_backup_count` shards that lack a backup get one. The others list their primary as the
// backup.
bool AssignShards(pb::Placement& placement, uint32_t max_new_backup_count = UINT32_MAX);

}  // namespace snapknn::coordinator
