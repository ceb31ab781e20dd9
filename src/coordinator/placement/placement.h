// Decides which nodes are live and which of them hold each shard.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "coordinator/models/node_usage.h"
#include "protocol/cluster_config.h"
#include "protocol/metadata.pb.h"
#include "rpc/topology.h"

namespace snapknn::coordinator {

pb::Schema CreateSchema(const ClusterConfig& config);
// Throws Error(kInvalid) if `given` differs from `stored` in a setting that is fixed for a cluster's
// lifetime.
void CheckSchema(const pb::Schema& given, const pb::Schema& stored);
// Checks only the shard hash, which CheckSchema skips unless both schemas have one.
void CheckShardHash(const pb::Schema& given, const pb::Schema& stored);

// Returns the first placement of a cluster, without members.
pb::Placement CreatePlacement(const ClusterConfig& config);

// Makes exactly the processes in `responsive` live, adding those that are no members yet.
void SetLiveMembers(pb::Placement& placement, std::span<const pb::Member> responsive);

// Sets `lacks_memory` for the smallest of the processes without a share in `previous`, if their share of
// `load` exceeds their memory, and the other nodes hold more without them. Call it after SetLiveMembers.
void MarkMembersThatLackMemory(const pb::Placement& previous, pb::Placement& placement,
                               const ClusterLoad& load);

// Returns whether `node` is live, and the cluster is large enough to spare the coordinator its share. The
// loss of another node or of a failure domain does not change the result.
bool CanSpareCoordinator(const pb::Placement& placement, rpc::NodeId node);

// Returns whether at most one member holds shards, and another that has `lacks_memory` has room for twice its
// share of the result of `estimate_load`. MarkMembersThatLackMemory then leaves at least two without the
// mark.
bool CanMarkedMemberHoldBackups(const pb::Placement& placement,
                                absl::FunctionRef<ClusterLoad()> estimate_load);

// Orders `nodes` so that each run of them has about an even share of every failure domain.
std::vector<rpc::NodeId> InterleaveDomains(const pb::Placement& placement, std::vector<rpc::NodeId> nodes);

// Gives every shard a live primary and a live backup, and evens out the nodes' loads. The two are in distinct
// failure domains, unless one has most nodes and `separates_all_copies` is false. It assumes that copies cost
// nothing; ShardMoves makes them.
void AssignShards(pb::Placement& placement, bool separates_all_copies = false);

}  // namespace snapknn::coordinator
