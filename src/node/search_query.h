// The progress of one search across the nodes.
//
// The nodes of the query's home region answer first, each for its likely share of the results. That gives a
// bound close to the final one, with which the other nodes skip most of their items. The result is exact
// whichever nodes count as home nodes.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/space.h"
#include "protocol/search.pb.h"
#include "rpc/topology.h"

namespace snapknn::node {

class SearchQuery {
 public:
  using Message = pb::SearchItemsRequest::Query;

  // Every answer of the first pass must be added before the second pass starts.
  enum class Pass : uint8_t { kHomeNodes, kRemainingNodes };

  SearchQuery(Message message, std::span<const rpc::NodeId> home_nodes);

  // Returns what to ask `node` in `pass`, if anything.
  std::optional<Message> CreateMessage(Pass pass, rpc::NodeId node) const;
  // `neighbors` is the node's ascending answer to that message.
  void AddAnswer(Pass pass, rpc::NodeId node, std::span<const Neighbor> neighbors);

  // Returns the best items so far, in ascending order.
  const std::vector<Neighbor>& GetNeighbors() const { return neighbors_; }

 private:
  Message message_;
  uint32_t home_limit_;
  // Maps each home node to its last result, or to nothing if it has no further items.
  std::map<rpc::NodeId, std::optional<Neighbor>> home_cursors_;
  std::vector<Neighbor> neighbors_;
};

}  // namespace snapknn::node
