#include "segments/copy_ring.h"

#include <algorithm>
#include <map>

namespace snapknn::segments {
namespace {

// Copies go to a few successors of the writer. That bounds its connections and the number of node triples
// whose loss would lose data, and still lets several peers serve a rebuild.
constexpr size_t kSuccessorCount = 8;
// This many of the nearest successors may stand in for full nodes.
constexpr size_t kMaxSuccessorCount = 16;

}  // namespace

std::vector<rpc::NodeId> BuildCopyRing(const rpc::Topology& topology, rpc::NodeId self) {
  std::map<std::string_view, std::vector<rpc::NodeId>> nodes_by_domain;
  for (const rpc::NodeId node : topology.GetLiveNodes())
    nodes_by_domain[topology.GetMember(node).failure_domain()].push_back(node);
  std::vector<double> positions(topology.GetPlacement().members_size());
  for (size_t domain_index = 0; const auto& [domain, nodes] : nodes_by_domain) {
    const double offset = static_cast<double>(domain_index++) / nodes_by_domain.size();
    for (size_t rank = 0; rank < nodes.size(); ++rank)
      positions[nodes[rank]] = (rank + offset) / nodes.size();
  }
  std::vector<rpc::NodeId> ring = topology.GetLiveNodes();
  std::ranges::stable_sort(ring, {}, [&](rpc::NodeId node) { return positions[node]; });
  std::ranges::rotate(ring, std::ranges::find(ring, self));
  return ring;
}

std::vector<rpc::NodeId> OrderCopyCandidates(std::vector<rpc::NodeId> ring,
                                             std::span<const rpc::NodeId> full_nodes, uint64_t random) {
  const auto has_room = [&](rpc::NodeId node) { return !std::ranges::binary_search(full_nodes, node); };
  const auto first = ring.begin() + (has_room(ring.front()) ? 1 : 0);
  const auto end = std::stable_partition(
      ring.begin(), ring.begin() + std::min(ring.size(), 1 + kMaxSuccessorCount), has_room);
  if (const size_t count = std::min<size_t>(kSuccessorCount, end - first); count > 1)
    std::rotate(first, first + random % count, first + count);
  return ring;
}

}  // namespace snapknn::segments
