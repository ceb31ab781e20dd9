// The methods of CapacityModel that sum the nodes' reports.
#include <algorithm>
#include <set>

#include "coordinator/capacity/capacity_model.h"
#include "coordinator/models/disk_sizes.h"

namespace snapknn::coordinator {
namespace {

// Items of an unknown region may take this further share, so that a load does not stall just below the
// capacity.
constexpr double kUnreportedItemFraction = 0.03;
constexpr double kUnreportedItemDiskFraction = 0.01;
// The excess of a scratch file over the mean counts this many times. A quarter of the file may become gaps,
// and a replan stores an eighth of the partitions twice.
constexpr double kScratchExcessFactor = 1.5;

}  // namespace

bool HasSeveralRegions(const rpc::Topology& topology) {
  return std::ranges::any_of(topology.GetPlans(),
                             [](const pb::Plan* plan) { return plan->groups_size() != 1; });
}

void CapacityModel::RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes) {
  usage_epoch_ = state_.topology->GetEpoch();
  required_memory_history_.emplace_back(now, EstimateClusterBytes(state_.head).required_memory);
  while (now - required_memory_history_.front().first > kReportDelay) required_memory_history_.pop_front();
  has_usage_ = !live_nodes.empty();
  reports_ = std::move(live_nodes);
  std::erase_if(reports_, [](const pb::NodeStatus& node) { return node.memory_limit_bytes() == 0; });
  for (const pb::NodeStatus& node : reports_) disk_limits_by_name_[node.name()] = node.disk_limit_bytes();
  resources_ = SumResources();
}

uint64_t CapacityModel::GetLastDiskLimit(const std::string& name) const {
  const auto entry = disk_limits_by_name_.find(name);
  if (entry != disk_limits_by_name_.end()) return entry->second;
  return std::ranges::max_element(reports_, {}, &pb::NodeStatus::disk_limit_bytes)->disk_limit_bytes();
}

bool CapacityModel::EnsureUsage() const {
  // The first round of an epoch must not count on the disks of the nodes that have just left.
  const bool is_current = has_usage_ && usage_epoch_ == state_.topology->GetEpoch();
  if (!is_current && record_usage_) record_usage_();
  return has_usage_ || !record_usage_;
}

double CapacityModel::GetCopyCount() const { return state_.topology->GetPlacement().schema().copy_count(); }

Resources CapacityModel::SumResources(std::string_view drained_name,
                                      const UsagesByName& assumed_usages) const {
  if (reports_.empty()) return {};
  const rpc::Topology& topology = *state_.topology;
  Resources resources;
  // A node that has not reported to this coordinator yet is assumed to resemble one that has.
  std::vector<const pb::NodeStatus*> reports_by_node(topology.GetPlacement().members_size(),
                                                     &reports_.front());
  for (const pb::NodeStatus& report : reports_) {
    if (const rpc::NodeId node = topology.FindNode(report.name()); node != rpc::kNoNode)
      reports_by_node[node] = &report;
  }
  for (const rpc::NodeId node : topology.GetLiveNodes()) {
    resources.used_disk_bytes += reports_by_node[node]->disk_bytes();
    resources.scratch_bytes += reports_by_node[node]->spilled_bytes();
  }
  size_t member_count = 0;
  std::set<uint32_t> member_domains;
  std::vector<const pb::NodeStatus*> nodes;
  std::vector<const pb::NodeStatus*> row_holders;
  DiskSizes member_limits;
  DiskSizes limits;
  DiskSizes free_sizes;
  DiskSizes segment_limits;
  for (rpc::NodeId node = 0; node < static_cast<rpc::NodeId>(reports_by_node.size()); ++node) {
    if (topology.GetMember(node).is_draining() || topology.GetMember(node).name() == drained_name) continue;
    ++member_count;
    member_domains.insert(topology.GetDomainIndex(node));
    const std::string& domain = topology.GetMember(node).failure_domain();
    const auto assumed = assumed_usages.find(topology.GetMember(node).name());
    const bool is_assumed = assumed != assumed_usages.end();
    if (is_assumed ? assumed->second == nullptr : !topology.IsLive(node)) {
      member_limits.AddDisk(domain, GetLastDiskLimit(is_assumed ? "" : topology.GetMember(node).name()));
      continue;
    }
    const pb::NodeStatus& report = *nodes.emplace_back(is_assumed ? assumed->second : reports_by_node[node]);
    if (!topology.GetMember(node).lacks_memory()) row_holders.push_back(&report);
    const double limit_bytes = report.disk_limit_bytes();
    member_limits.AddDisk(domain, limit_bytes);
    limits.AddDisk(domain, limit_bytes);
    free_sizes.AddDisk(domain, limit_bytes - report.disk_bytes());
    segment_limits.AddDisk(domain, limit_bytes - report.spilled_bytes());
  }
  if (nodes.empty()) return {};
  resources.node_count = nodes.size();
  const size_t surviving_member_count =
      CountSurvivingMembers(topology.GetPlacement(), {.leaving_name = drained_name});
  resources.survives_domain_loss = member_count - surviving_member_count > 1;
  const double survivor_count = std::min(nodes.size(), surviving_member_count);

  if (row_holders.empty()) row_holders = nodes;
  resources.row_holder_count = row_holders.size();
  const double holder_count = std::min<double>(survivor_count, row_holders.size());
  resources.surviving_holder_count = holder_count;
  // The node `drained_name` still holds its rows.
  const double row_bytes =
      required_memory_history_.front().second / (row_holders.size() + !drained_name.empty());
  const auto get_unusable_bytes = [&](const pb::NodeStatus* node) {
    return std::max(0.0, node->required_memory_bytes() - kProcessBytes - row_bytes -
                             kOverheadFraction * node->memory_limit_bytes());
  };
  const pb::NodeStatus* fullest_node = std::ranges::min(row_holders, {}, [&](const pb::NodeStatus* node) {
    return ComputeRowMemoryLimit(node->memory_limit_bytes()) - get_unusable_bytes(node);
  });
  resources.usable_memory_bytes = holder_count * ComputeRowMemoryLimit(fullest_node->memory_limit_bytes());
  resources.unusable_memory_bytes = holder_count * get_unusable_bytes(fullest_node);
  resources.fullest_node_name = fullest_node->name();
  resources.memory_limit_bytes = fullest_node->memory_limit_bytes();
  const auto get_headroom_bytes = [](const pb::NodeStatus* node) {
    const double limit_bytes = node->memory_limit_bytes();
    const double max_bytes =
        ComputeRowMemoryLimit(limit_bytes) + kProcessBytes + kOverheadFraction * limit_bytes;
    return std::max(0.0, max_bytes - node->required_memory_bytes()) + kUnreportedItemFraction * limit_bytes;
  };
  resources.node_headroom_bytes = get_headroom_bytes(std::ranges::min(row_holders, {}, get_headroom_bytes));
  if (topology.GetPlacement().plan().groups_size() > 1 && row_holders.size() > 1) {
    // A large region fills all nodes of its group, whereas the coordinator's state fills only one node.
    std::array<const pb::NodeStatus*, 2> largest_nodes{};
    std::ranges::partial_sort_copy(row_holders, largest_nodes, std::greater(),
                                   &pb::NodeStatus::required_memory_bytes,
                                   &pb::NodeStatus::required_memory_bytes);
    const pb::NodeStatus* group_node = largest_nodes[topology.GetMinGroupSize() > 1 ? 1 : 0];
    double mean_bytes = 0;
    for (const pb::NodeStatus* node : row_holders) mean_bytes += node->required_memory_bytes();
    mean_bytes /= row_holders.size();
    resources.skew_memory_bytes =
        std::min(resources.unusable_memory_bytes,
                 holder_count * std::min(get_unusable_bytes(group_node),
                                         group_node->required_memory_bytes() - mean_bytes));
  }

  // With three domains, a commit needs two (segments/copy_rule.h). The capacity counts on three, because
  // writers use three if they can, and on the two that a loss leaves. Both include the members that are down,
  // so that a loss stops no writes.
  const size_t commit_domain_count = member_domains.size() >= 3 ? 2 : 1;
  const size_t copy_count = GetCopyCount();
  const size_t disk_count = resources.disk_count = std::max<size_t>(survivor_count, copy_count);
  resources.disk_bytes = limits.ComputeCapacity(copy_count, commit_domain_count, disk_count);
  if (commit_domain_count > 1)
    resources.disk_bytes =
        std::min(resources.disk_bytes, member_limits.ComputeCapacity(copy_count, copy_count));
  // A skew follows the partitions, so it is no reason to replace a disk.
  const bool counts_skew = assumed_usages.empty() && HasSeveralRegions(topology);
  SetScratchLimits(nodes, survivor_count, counts_skew, resources);
  if (counts_skew) {
    const double lost_bytes = limits.ComputeCapacity(copy_count, commit_domain_count, disk_count) -
                              segment_limits.ComputeCapacity(copy_count, commit_domain_count, disk_count);
    resources.skew_disk_bytes = std::max(0.0, lost_bytes - resources.scratch_bytes);
  }
  if (resources.disk_bytes + 1 < limits.ComputeCapacity(copy_count, 1, disk_count))
    resources.smallest_domain = limits.FindSmallestDomain();
  if (const std::optional<std::string_view> domain = member_limits.FindLargestMinorityDomain();
      domain && resources.survives_domain_loss) {
    member_limits.RemoveDomain(*domain);
    resources.disk_bytes =
        std::min(resources.disk_bytes, member_limits.ComputeCapacity(copy_count, commit_domain_count));
  }
  resources.free_disk_bytes = free_sizes.ComputeUnbalancedCapacity(copy_count, commit_domain_count);
  resources.unbalanced_disk_bytes =
      free_sizes.ComputeCapacity(copy_count, commit_domain_count) - resources.free_disk_bytes;
  resources.max_segment_bytes = segment_limits.ComputeCapacity(copy_count, commit_domain_count);
  return resources;
}

void CapacityModel::SetScratchLimits(std::span<const pb::NodeStatus* const> nodes, double survivor_count,
                                     bool counts_skew, Resources& resources) const {
  // The demand already includes the share of a lost node. A node with less memory is expected to spill more.
  const ClusterLoad load{.rows = EstimateClusterBytes(state_.head)};
  const auto predict_bytes = [&](const pb::NodeStatus* node) {
    return PredictNodeUsage(load, survivor_count, node->memory_limit_bytes()).scratch_bytes;
  };
  double mean_excess_bytes = resources.scratch_bytes / survivor_count;
  for (const pb::NodeStatus* node : nodes) mean_excess_bytes -= predict_bytes(node) / nodes.size();
  const auto get_skew_bytes = [&](const pb::NodeStatus* node) {
    const double expected_bytes = std::max(0.0, predict_bytes(node) + mean_excess_bytes);
    return counts_skew ? kScratchExcessFactor * std::max(0.0, node->spilled_bytes() - expected_bytes) : 0;
  };
  const pb::NodeStatus* fullest_node = std::ranges::min(nodes, {}, [&](const pb::NodeStatus* node) {
    return kUsableDiskFraction * node->disk_limit_bytes() - get_skew_bytes(node);
  });
  resources.max_scratch_bytes = survivor_count * fullest_node->disk_limit_bytes();
  resources.skew_scratch_bytes = survivor_count * get_skew_bytes(fullest_node);
  resources.fullest_disk_node_name = fullest_node->name();

  const auto get_storage_bytes = [](const pb::NodeStatus* node) {
    const double limit_bytes = node->disk_limit_bytes();
    const double memory_bytes =
        ComputeRowMemoryLimit(node->memory_limit_bytes()) + kProcessBytes - node->resident_bytes();
    return std::max(0.0, memory_bytes) +
           std::max(0.0, kUsableDiskFraction * limit_bytes - node->disk_bytes()) +
           kUnreportedItemDiskFraction * limit_bytes;
  };
  resources.node_storage_bytes =
      std::max(1.0, get_storage_bytes(std::ranges::min(nodes, {}, get_storage_bytes)));
}

}  // namespace snapknn::coordinator
