#include "node/lookup/redirect.h"

namespace snapknn::node {

// Nodes apply a placement at different times. The target of a moving shard answers already, or it and the
// previous primary would redirect to each other meanwhile. Endpoints are compared in place of nodes, since a
// restarted process may find its predecessor in the placement.
std::string_view FindRedirect(const rpc::Topology& topology, std::string_view own_endpoint,
                              uint64_t user_id) {
  if (topology.GetShardMap().GetHash() != ShardHash::kCrc16 || topology.GetLiveNodes().empty()) return {};
  const auto is_self = [&](rpc::NodeId node) { return topology.GetMember(node).endpoint() == own_endpoint; };
  const uint32_t shard = topology.GetShard(user_id);
  if (is_self(topology.GetPrimary(shard)) || is_self(topology.GetBackup(shard)) ||
      is_self(topology.GetTargetPrimary(shard)) || is_self(topology.GetTargetBackup(shard)))
    return {};
  return topology.GetMember(topology.GetPrimary(shard)).endpoint();
}

// Clients refresh their slots after MOVED, but not after TRYAGAIN. A backup never redirects back, so an
// outage of the whole cluster causes no loop.
std::string_view FindFallbackRedirect(const rpc::Topology& topology, std::string_view own_endpoint,
                                      uint64_t user_id) {
  if (topology.GetShardMap().GetHash() != ShardHash::kCrc16 || topology.GetLiveNodes().empty()) return {};
  const uint32_t shard = topology.GetShard(user_id);
  const std::string& backup = topology.GetMember(topology.GetBackup(shard)).endpoint();
  if (topology.GetMember(topology.GetPrimary(shard)).endpoint() != own_endpoint || backup == own_endpoint)
    return {};
  return backup;
}

}  // namespace snapknn::node
