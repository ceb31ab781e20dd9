#include "coordinator/state/step_caller.h"

#include <absl/container/btree_set.h>

namespace snapknn::coordinator {

void StepCaller::EndEpoch() {
  if (epoch_stop_.request_stop()) term_.GetChangeSignal().NotifyAll();
}

void StepCaller::AddHeader(pb::StepRequest& request) const {
  rpc_.GetVersionGate().RequireFields(request);
  request.set_epoch(state_.topology->GetEpoch());
  *request.mutable_publication() = state_.GetPublication();
  request.set_list_length(GetListLength(term_.GetConfig()));
}

Task<StepResult> StepCaller::RunStep(pb::StepRequest request, std::vector<rpc::NodeId> nodes) {
  AddHeader(request);
  return CallNodes({{ShareBytes(request.SerializeAsString()), std::move(nodes)}});
}

Task<StepResult> StepCaller::RunStep(std::map<rpc::NodeId, pb::StepRequest> requests) {
  std::map<std::string, std::vector<rpc::NodeId>> nodes_by_request;
  for (auto& [node, request] : requests) {
    AddHeader(request);
    nodes_by_request[request.SerializeAsString()].push_back(node);
  }
  requests.clear();  // A parameter lives until the caller has awaited the step.
  std::vector<Batch> batches;
  batches.reserve(nodes_by_request.size());
  for (auto& [request, nodes] : nodes_by_request) batches.push_back({ShareBytes(request), std::move(nodes)});
  return CallNodes(std::move(batches));
}

std::vector<StepCaller::Batch> StepCaller::SplitBatches(const std::vector<Batch>& batches) const {
  const rpc::Topology& topology = *state_.topology;
  const bool uses_relays = topology.GetLiveNodes().size() > term_.GetTuning().max_direct_node_count;
  std::vector<Batch> parts;
  for (const Batch& batch : batches) {
    std::map<uint32_t, std::vector<rpc::NodeId>> groups;
    for (const rpc::NodeId node : batch.nodes)
      groups[uses_relays ? topology.GetRelayGroup(node) : node].push_back(node);
    for (auto& [key, nodes] : groups) parts.push_back({batch.request, std::move(nodes)});
  }
  return parts;
}

void StepCaller::RecordFailure(std::vector<FailedLink> links, const Error& error) {
  if (!HasEpochEnded())
    failed_calls_ = {std::move(links), error.what(), error.GetCode() == ErrorCode::kBusy,
                     error.GetCode() == ErrorCode::kStorage};
  EndEpoch();
}

void StepCaller::FailStep(rpc::NodeId node, std::vector<FailedLink> links, const Error& error) {
  RecordFailure(std::move(links), error);
  throw Error(ErrorCode::kTryAgain, "{}: {}", state_.topology->GetMember(node).name(), error.what());
}

Task<std::string> StepCaller::CallNode(rpc::NodeId node, rpc::Method method, SharedBytes request) {
  Result<std::string> bytes = co_await CatchError(rpc_.CallBytes(
      state_.topology->GetDestination(node), method, std::move(request), {.stop = GetStopToken()}));
  if (bytes.IsOk()) co_return std::move(bytes.GetValue());
  FailStep(node, {{node, node}}, bytes.GetError());
}

Task<std::vector<std::string>> StepCaller::CallBatch(Batch batch) {
  std::vector<std::string> replies;
  if (batch.nodes.size() == 1) {
    replies.push_back(co_await CallNode(batch.nodes[0], rpc::Method::kRunStep, batch.request));
    co_return replies;
  }
  // The relay of rank 0 forwards the broadcasts.
  constexpr uint32_t kForwarderRank = 1;
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const rpc::NodeId forwarder = topology->GetRelay(topology->GetRelayGroup(batch.nodes[0]), kForwarderRank);
  pb::ForwardStepRequest request;
  request.set_epoch(topology->GetEpoch());
  request.set_step(*batch.request);
  for (const rpc::NodeId node : batch.nodes)
    *request.add_destinations() = rpc::EncodeDestination(topology->GetDestination(node));
  auto reply = ParseMessage<pb::ForwardStepReply>(
      co_await CallNode(forwarder, rpc::Method::kForwardStep, ShareBytes(request.SerializeAsString())));
  if (reply.has_failure()) {
    const rpc::NodeId node = batch.nodes.at(reply.failure().index());
    const auto code = static_cast<ErrorCode>(reply.failure().error_code());
    FailStep(node, {{code == ErrorCode::kUnreachable ? forwarder : node, node}},
             Error(code, "{}", reply.failure().message()));
  }
  std::ranges::move(*reply.mutable_step_replies(), std::back_inserter(replies));
  co_return replies;
}

pb::StepReply StepCaller::ParseReply(rpc::NodeId node, std::string_view bytes) {
  auto reply = ParseMessage<pb::StepReply>(bytes);
  if (reply.unreachable_nodes().empty()) return reply;
  std::vector<FailedLink> links;
  for (const rpc::NodeId peer : reply.unreachable_nodes()) links.push_back({node, peer});
  FailStep(node, std::move(links),
           Error(ErrorCode::kUnreachable, "cannot reach {}",
                 state_.topology->GetMember(reply.unreachable_nodes(0)).name()));
}

Task<StepResult> StepCaller::CallNodes(std::vector<Batch> batches) {
  StepResult result;
  absl::btree_set<rpc::NodeId> recipients;
  absl::btree_set<rpc::NodeId> relays;
  batches = SplitBatches(batches);
  busy_nodes_.clear();
  for (const Batch& batch : batches) busy_nodes_.insert(batch.nodes.begin(), batch.nodes.end());
  size_t busy_batch_count = batches.size();
  co_await RunConcurrently(term_.GetRuntime(), batches.size(), [&](size_t batch_index) -> Task<> {
    const std::vector<rpc::NodeId>& nodes = batches[batch_index].nodes;
    Result<std::vector<std::string>> replies = co_await CatchError(CallBatch(batches[batch_index]));
    for (const rpc::NodeId node : nodes) busy_nodes_.erase(node);
    if (--busy_batch_count <= 1)
      phases_.SetLastNodes(state_.topology->FormatNames({busy_nodes_.begin(), busy_nodes_.end()}));
    for (size_t index = 0; index < nodes.size(); ++index) {
      pb::StepReply reply = ParseReply(nodes[index], replies.GetValue().at(index));
      AddCounters(result.counters, reply.counters());
      recipients.insert(reply.recipients().begin(), reply.recipients().end());
      relays.insert(reply.relays().begin(), reply.relays().end());
      result.replies.emplace(nodes[index], std::move(reply));
    }
  });
  if (!relays.empty()) {
    pb::StepRequest relay;
    relay.mutable_relay();
    const StepResult relayed = co_await RunStep(relay, {relays.begin(), relays.end()});
    AddCounters(result.counters, relayed.counters);
    recipients.insert(relayed.recipients.begin(), relayed.recipients.end());
  }
  result.recipients.assign(recipients.begin(), recipients.end());
  co_return result;
}

}  // namespace snapknn::coordinator
