#include "coordinator/rounds/evacuation_planner.h"

#include <algorithm>

#include "base/probe.h"
#include "coordinator/placement/partition_owners.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {

bool EvacuationPlanner::IsStopping(const pb::Member& process) const {
  const Membership::NodeRecord& record = membership_.GetRecords().at(process.name());
  return record.is_stopping && record.member.incarnation() == process.incarnation();
}

std::vector<rpc::NodeId> EvacuationPlanner::ListEvacuatedNodes() const {
  std::vector<rpc::NodeId> nodes;
  for (const rpc::NodeId node : state_.topology->GetLiveNodes()) {
    if (state_.topology->GetMember(node).is_evacuating() && !OwnsRows(state_.topology->GetPlacement(), node))
      nodes.push_back(node);
  }
  if (!nodes.empty() && repair_.NeedsEvacuatingNodes()) nodes.clear();
  return nodes;
}

std::string EvacuationPlanner::DescribeRefusal() {
  const rpc::Topology& topology = *state_.topology;
  std::vector<rpc::NodeId> receivers;
  Capacity::UsagesByName absent_nodes;
  for (const rpc::NodeId node : topology.GetLiveNodes()) {
    const Membership::NodeRecord& record = membership_.GetRecords().at(topology.GetMember(node).name());
    if (record.is_stopping || !membership_.IsResponsive(record)) {
      absent_nodes[record.member.name()] = nullptr;
    } else {
      receivers.push_back(node);
    }
  }
  const auto describe_lack = [](std::string_view requirement) {
    return fmt::format("the nodes that are not stopping lack {}", requirement);
  };
  if (2 * receivers.size() <= topology.GetLiveNodes().size() + topology.ListDownNodes().size())
    return describe_lack("a majority");
  if (const segments::CopyRule rule(topology); !rule.CanCommit(receivers))
    return describe_lack("the copy count: a write needs " + rule.DescribeCommitRequirement());
  if (!std::ranges::any_of(receivers, [&](rpc::NodeId node) { return IsEligible(topology.GetMember(node)); }))
    return describe_lack("one that may hold shards");
  if (accepted_receivers_.empty() || !std::ranges::includes(receivers, accepted_receivers_)) {
    if (!capacity_.HasHeadroomWith(absent_nodes)) return describe_lack("the capacity");
    accepted_receivers_ = std::move(receivers);
  }
  return "";
}

bool EvacuationPlanner::IsPlacementOutdated() {
  bool has_request = false;
  bool has_new_request = false;
  for (const rpc::NodeId node : state_.topology->GetLiveNodes()) {
    const pb::Member& member = state_.topology->GetMember(node);
    if (!RequestsEvacuation(member)) continue;
    has_request = true;
    has_new_request |= !member.is_evacuating();
  }
  if (!has_request) accepted_receivers_.clear();
  return (has_new_request && DescribeRefusal().empty()) || !ListEvacuatedNodes().empty();
}

void EvacuationPlanner::UpdateProcesses(std::vector<pb::Member>& processes) {
  const bool is_accepted =
      std::ranges::any_of(processes, std::bind_front(&EvacuationPlanner::RequestsEvacuation, this)) &&
      DescribeRefusal().empty();
  for (pb::Member& process : processes) process.set_is_evacuating(is_accepted && RequestsEvacuation(process));
  if (!is_accepted) return;
  const std::vector<rpc::NodeId> evacuated_nodes = ListEvacuatedNodes();
  std::erase_if(processes, [&](const pb::Member& process) {
    const bool leaves =
        process.is_evacuating() &&
        std::ranges::binary_search(evacuated_nodes, state_.topology->FindNode(process.name()));
    if (leaves) CountProbe("evacuated_node_left");
    return leaves;
  });
}

}  // namespace snapknn::coordinator
