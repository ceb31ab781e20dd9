// Answers one batch of searches from the partitions of all live nodes.
//
// A query carries its exclusions to every node only if they fit the byte budget of one call. A larger set
// stays on this node or on the user's primary, and the results are read in pages and filtered against it.
#pragma once

#include <span>

#include "node/service.h"
#include "partition/region_map.h"
#include "protocol/tuning.h"
#include "rpc/rpc.h"
#include "rpc/topology.h"

namespace snapknn::node {

struct ClusterSearchContext {
  Runtime& runtime;
  rpc::Rpc& rpc;
  const ClusterConfig& config;
  const Tuning& tuning;
  std::shared_ptr<const rpc::Topology> topology;
  std::map<uint64_t, partition::RegionMap> region_maps;  // The keys are plan IDs.
  pb::ReadableSnapshot snapshot;
};

// Appends to `replies` one reply for each of `requests` from index `replies.size()` on. Each request must be
// valid. Throws Error(kTryAgain) if a node has another epoch or another newest snapshot, Error(kBusy) if it
// has no time, and Error(kUnreachable) if it is silent. `replies` then keeps the replies of the finished
// parts.
Task<> SearchCluster(ClusterSearchContext context, std::span<const SearchRequest> requests,
                     std::vector<LookupReply>& replies);

// Returns how many of the first queries, and at least one, may be sent to `node_count` nodes at once. Each
// element of `exclusion_bytes` is the size of the exclusions of one query's user.
size_t CountQueriesWithinBudget(std::span<const size_t> exclusion_bytes, size_t node_count,
                                size_t budget_bytes);

}  // namespace snapknn::node
