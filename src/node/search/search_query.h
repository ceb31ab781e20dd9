// The progress of one search across the nodes.
//
// One member of the query's home group answers first. It holds a random sample of that region, so its results
// predict a bound close to the final one, with which the other nodes skip most of their items. If too few
// items lie within that bound, all nodes are asked for those beyond it. The result is therefore exact,
// whichever node is the sample.
#pragma once

#include <optional>
#include <span>

#include "base/space.h"
#include "protocol/search.pb.h"
#include "rpc/topology.h"

namespace snapknn::node {

class SearchQuery {
 public:
  using Message = pb::SearchItemsRequest::Query;

  // Every answer of one pass must be added before the next pass starts.
  enum class Pass : uint8_t { kSample, kWithinBound, kBeyondBound };
  static constexpr std::array kPasses = {Pass::kSample, Pass::kWithinBound, Pass::kBeyondBound};

  SearchQuery(Message message, rpc::NodeId sample_node, size_t group_size);

  // Returns what to ask `node` in `pass`, if anything.
  std::optional<Message> CreateMessage(Pass pass, rpc::NodeId node) const;
  // `neighbors` is a node's ascending answer to such a message.
  void AddAnswer(Pass pass, std::span<const Neighbor> neighbors);

  // Returns the best items so far, in ascending order.
  const std::vector<Neighbor>& GetNeighbors() const { return neighbors_; }

 private:
  Message message_;
  rpc::NodeId sample_node_;
  uint32_t sample_limit_;
  Neighbor bound_ = kUnbounded;  // The sample node has reported all of its items up to this key.
  std::vector<Neighbor> neighbors_;
};

}  // namespace snapknn::node
