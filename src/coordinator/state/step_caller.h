// Runs the steps of one epoch on the nodes. Any failure ends the epoch.
#pragma once

#include "coordinator/state/failure_scores.h"
#include "coordinator/state/phase.h"
#include "coordinator/state/term.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

struct StepResult {
  pb::Counters counters;
  std::vector<rpc::NodeId> recipients;  // These nodes have received rows for the next step.
  std::map<rpc::NodeId, pb::StepReply> replies;
};

// Describes the failure that ended an epoch.
struct FailedCalls {
  std::vector<FailedLink> links;
  std::string first_error;
  bool is_backpressure = false;  // The node has answered with Error(kBusy).
  bool is_storage_error = false;
};

class StepCaller {
 public:
  StepCaller(Term& term, const ClusterState& state, PhaseTracker& phases, rpc::Rpc& rpc)
      : term_(term), state_(state), phases_(phases), rpc_(rpc) {}

  void BeginEpoch() { epoch_stop_ = {}; }
  void EndEpoch();
  std::stop_token GetStopToken() const { return epoch_stop_.get_token(); }
  bool HasEpochEnded() const { return epoch_stop_.stop_requested(); }

  // Runs the step, and a relay step if it needs one. Throws the first Error.
  Task<StepResult> RunStep(pb::StepRequest request, std::vector<rpc::NodeId> nodes);
  Task<StepResult> RunStep(pb::StepRequest request) {
    return RunStep(std::move(request), state_.topology->GetLiveNodes());
  }
  Task<StepResult> RunStep(std::map<rpc::NodeId, pb::StepRequest> requests);

  // Adds the fields that every step of the current epoch carries.
  void AddHeader(pb::StepRequest& request) const;

  // Returns the nodes that the current step waits for.
  const std::set<rpc::NodeId>& GetBusyNodes() const { return busy_nodes_; }
  // Ends the epoch. Unless it had ended already, `links` become the evidence against a node.
  void RecordFailure(std::vector<FailedLink> links, const Error& error);
  void DiscardStorageFailure() {
    if (failed_calls_.is_storage_error) failed_calls_ = {};
  }
  FailedCalls TakeFailedCalls() { return std::exchange(failed_calls_, {}); }

 private:
  // All nodes of a batch get the same request.
  struct Batch {
    SharedBytes request;
    std::vector<rpc::NodeId> nodes;
  };

  Task<StepResult> CallNodes(std::vector<Batch> batches);
  // Splits each batch into those of single nodes or, in a large cluster, those of relay groups.
  std::vector<Batch> SplitBatches(const std::vector<Batch>& batches) const;
  // Returns the serialized reply of each node.
  Task<std::vector<std::string>> CallBatch(Batch batch);
  Task<std::string> CallNode(rpc::NodeId node, rpc::Method method, SharedBytes request);
  pb::StepReply ParseReply(rpc::NodeId node, std::string_view bytes);
  // Records the failure, and throws Error(kTryAgain).
  [[noreturn]] void FailStep(rpc::NodeId node, std::vector<FailedLink> links, const Error& error);

  Term& term_;
  const ClusterState& state_;
  PhaseTracker& phases_;
  rpc::Rpc& rpc_;
  std::stop_source epoch_stop_;
  std::set<rpc::NodeId> busy_nodes_;
  FailedCalls failed_calls_;
};

}  // namespace snapknn::coordinator
