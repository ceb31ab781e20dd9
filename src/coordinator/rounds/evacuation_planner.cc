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

bool EvacuationPlanner::IsEvacuated(rpc::NodeId node) const {
  const pb::Placement& placement = state_.topology->GetPlacement();
  return state_.topology->GetMember(node).is_evacuating() && !OwnsRows(placement, node);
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
    if (IsEvacuated(node)) return true;
    const pb::Member& member = state_.topology->GetMember(node);
    if (!RequestsEvacuation(member)) continue;
    has_request = true;
    has_new_request |= !member.is_evacuating();
  }
  if (!has_request) accepted_receivers_.clear();
  return has_new_request && DescribeRefusal().empty();
}

void EvacuationPlanner::UpdateProcesses(std::vector<pb::Member>& processes) {
  const bool is_accepted =
      std::ranges::any_of(processes, std::bind_front(&EvacuationPlanner::RequestsEvacuation, this)) &&
      DescribeRefusal().empty();
  for (pb::Member& process : processes) process.set_is_evacuating(is_accepted && RequestsEvacuation(process));
  std::erase_if(processes, [&](const pb::Member& process) {
    const bool leaves = process.is_evacuating() && IsEvacuated(state_.topology->FindNode(process.name()));
    if (leaves) CountProbe("evacuated_node_left");
    return leaves;
  });
}

}  // namespace snapknn::coordinator
