// Runs the steps of one epoch on the nodes. Any failure ends the epoch.
#pragma once

#include "coordinator/context.h"

namespace snapknn {

struct StepResult {
  pb::Counters counters;
  std::vector<NodeId> recipients;  // The nodes that have parcels for the next step.
  std::map<NodeId, pb::StepReply> replies;
};

class StepCaller {
 public:
  // A call that failed between two nodes.
  struct FailedLink {
    NodeId source;
    NodeId destination;
  };

  explicit StepCaller(CoordinatorContext& context) : context_(context) {}

  void BeginEpoch() { epoch_stop_ = {}; }
  void EndEpoch();
  std::stop_token GetStopToken() const { return epoch_stop_.get_token(); }
  bool HasEpochEnded() const { return epoch_stop_.stop_requested(); }

  // Runs the step, and a relay step if it needs one. Throws the first Error.
  Task<StepResult> RunStep(pb::StepRequest request, std::vector<NodeId> nodes);
  Task<StepResult> RunStep(pb::StepRequest request) {
    return RunStep(std::move(request), context_.GetTopology().GetLiveNodes());
  }
  Task<StepResult> RunStep(std::map<NodeId, pb::StepRequest> requests);

  // Adds the fields that every step of the current epoch carries.
  void AddHeader(pb::StepRequest& request) const;

  // The nodes that the current step waits for.
  const std::set<NodeId>& GetBusyNodes() const { return busy_nodes_; }
  std::vector<FailedLink> TakeFailedLinks() { return std::exchange(failed_links_, {}); }

 private:
  using Requests = std::vector<std::pair<NodeId, SharedBytes>>;

  Task<StepResult> CallNodes(Requests requests);
  Task<pb::StepReply> CallNode(NodeId node, SharedBytes request);

  CoordinatorContext& context_;
  std::stop_source epoch_stop_;
  std::set<NodeId> busy_nodes_;
  std::vector<FailedLink> failed_links_;
};

}  // namespace snapknn
