// Chooses the node to leave out when calls fail between nodes that all send heartbeats.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "rpc/topology.h"

namespace snapknn::coordinator {

// A call that failed between two nodes. If the peer is unknown, both are the node that reported the failure.
struct FailedLink {
  rpc::NodeId source;
  rpc::NodeId destination;
};

// One attempt rarely shows which end of a link is at fault. So until a round commits, the nodes that were not
// chosen keep their scores, and each is chosen in turn.
class FailureScores {
 public:
  // Scores one failed attempt, and returns a node once the evidence suffices.
  std::optional<rpc::NodeId> AddAttempt(std::span<const FailedLink> links);
  // Clears the scores. If the round succeeded without the last choice, one more failure repeats that choice.
  void RecordRound(std::span<const rpc::NodeId> live_nodes);

 private:
  std::map<rpc::NodeId, int> scores_;
  std::optional<rpc::NodeId> last_choice_;
};

}  // namespace snapknn::coordinator
