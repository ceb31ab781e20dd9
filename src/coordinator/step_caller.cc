#include "coordinator/step_caller.h"

namespace snapknn {

void StepCaller::EndEpoch() {
  if (epoch_stop_.request_stop()) context_.changed.NotifyAll();
}

void StepCaller::AddHeader(pb::StepRequest& request) const {
  request.set_epoch(context_.GetTopology().GetEpoch());
  *request.mutable_publication() = context_.state.GetPublication();
  request.set_list_length(context_.GetListLength());
}

Task<StepResult> StepCaller::RunStep(pb::StepRequest request, std::vector<NodeId> nodes) {
  AddHeader(request);
  const SharedBytes bytes = ShareBytes(request.SerializeAsString());
  Requests requests;
  for (const NodeId node : nodes) requests.emplace_back(node, bytes);
  return CallNodes(std::move(requests));
}

Task<StepResult> StepCaller::RunStep(std::map<NodeId, pb::StepRequest> requests) {
  Requests serialized;
  for (auto& [node, request] : requests) {
    AddHeader(request);
    serialized.emplace_back(node, ShareBytes(request.SerializeAsString()));
  }
  return CallNodes(std::move(serialized));
}

Task<pb::StepReply> StepCaller::CallNode(NodeId node, SharedBytes request) {
  const pb::Member member = context_.GetTopology().GetMember(node);
  Result<std::string> bytes = co_await CatchError(context_.rpc.CallBytes(
      member.peer_address(), Method::kRunStep, std::move(request), {.stop = GetStopToken()}));
  busy_nodes_.erase(node);
  if (!bytes.IsOk()) {
    if (bytes.GetError().GetCode() == ErrorCode::kUnreachable && !HasEpochEnded())
      failed_links_.push_back({node, node});
    EndEpoch();
    throw Error(ErrorCode::kTryAgain, "{}: {}", member.name(), bytes.GetError().what());
  }
  auto reply = ParseMessage<pb::StepReply>(bytes.GetValue());
  if (reply.unreachable_nodes().empty()) co_return reply;
  for (const NodeId peer : reply.unreachable_nodes()) failed_links_.push_back({node, peer});
  EndEpoch();
  throw Error(ErrorCode::kTryAgain, "{} cannot reach {}", member.name(),
              context_.GetTopology().GetMember(reply.unreachable_nodes(0)).name());
}

Task<StepResult> StepCaller::CallNodes(Requests requests) {
  StepResult result;
  std::set<NodeId> recipients;
  std::set<NodeId> relays;
  busy_nodes_.clear();
  for (const auto& [node, request] : requests) busy_nodes_.insert(node);
  co_await RunConcurrently(context_.runtime, requests.size(), [&](size_t index) -> Task<> {
    pb::StepReply reply = co_await CallNode(requests[index].first, requests[index].second);
    AddCounters(result.counters, reply.counters());
    recipients.insert(reply.recipients().begin(), reply.recipients().end());
    relays.insert(reply.relays().begin(), reply.relays().end());
    result.replies.emplace(requests[index].first, std::move(reply));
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

}  // namespace snapknn
