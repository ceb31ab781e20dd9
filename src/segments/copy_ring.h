// Orders the nodes to which a writer sends the copies of a segment.
#pragma once

#include <span>
#include <vector>

#include "rpc/topology.h"

namespace snapknn::segments {

// Returns the live nodes in an order that spreads each failure domain evenly, starting at `self` if it is
// live. So a node's few successors include the other domains, however the nodes are numbered.
std::vector<rpc::NodeId> BuildCopyRing(const rpc::Topology& topology, rpc::NodeId self);

// Returns the nodes of `ring` in the order in which a write should try them: the writer, and then its
// successors from one that `random` selects. Other successors stand in for the ascending `full_nodes`.
std::vector<rpc::NodeId> OrderCopyCandidates(std::vector<rpc::NodeId> ring,
                                             std::span<const rpc::NodeId> full_nodes, uint64_t random);

}  // namespace snapknn::segments
