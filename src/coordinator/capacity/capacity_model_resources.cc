// The methods of CapacityModel that sum the nodes' reports.
#include <algorithm>
#include <set>

#include "coordinator/capacity/capacity_model.h"
#include "coordinator/models/disk_sizes.h"
#include "coordinator/placement/placement.h"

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
  has_usage_ = !live_nodes.empty();
  reports_ = std::move(live_nodes);
  std::erase_if(reports_, [](const pb::NodeStatus& node) { return node.memory_limit_bytes() == 0; });
  for (const pb::NodeStatus& node : reports_) disk_limits_by_name_[node.name()] = node.disk_limit_bytes();
  RecordOverheads(now);
  UpdateSparedCoordinator(now);
  resources_ = SumResources();
}

void CapacityModel::RecordOverheads(Duration now) {
  const rpc::Topology& topology = *state_.topology;
  const auto holds_share = [&](rpc::NodeId node) {
    return node != rpc::kNoNode && !topology.GetMember(node).is_draining() &&
           !topology.GetMember(node).lacks_memory();
  };
  const bool is_coordinator_empty = spared_coordinator_ != rpc::kNoNode && !holds_share(spared_coordinator_);
  overheads_.RecordRows(now, EstimateClusterBytes(state_.head).required_memory,
                        std::ranges::count_if(topology.GetLiveNodes(), holds_share),
                        CountSurvivingMembers(topology.GetPlacement()) - is_coordinator_empty);
  for (const pb::NodeStatus& report : reports_)
    overheads_.RecordReport(report, holds_share(topology.FindNode(report.name())));
}

void CapacityModel::UpdateSparedCoordinator(Duration now) {
  // Each change moves a share of the rows. These keep that rare, unless the cluster needs the room.
  constexpr double kMinGainFraction = 0.05;
  constexpr Duration kMinSpareDuration = 2 * kReportDelay;
  constexpr Duration kDefaultSpareDuration = 10min;
  constexpr double kNearlyFullFraction = 0.8;
  const rpc::NodeId node = state_.topology->FindNode(state_.head.coordinator_name());
  if (!CanSpareCoordinator(state_.topology->GetPlacement(), node)) {
    spared_coordinator_ = rpc::kNoNode;
    return;
  }
  const bool is_spared = spared_coordinator_ == node;
  const pb::Member& member = state_.topology->GetMember(node);
  if (is_spared ? now - spare_start_time_ < kMinSpareDuration
                : overheads_.GetOverhead(member.name()).byte_count() <=
                      kOverheadFraction * member.memory_limit_bytes())
    return;
  const bool is_early = is_spared && now - spare_start_time_ < kDefaultSpareDuration;
  const Resources without_share = SumResources("", {}, node);
  if (is_early && GetMemoryDemand(without_share, Backlog()).needed_bytes <
                      kNearlyFullFraction * without_share.usable_memory_bytes)
    return;
  const Resources with_share = SumResources("", {}, rpc::kNoNode);
  const double gain_bytes = (without_share.usable_memory_bytes - without_share.unusable_memory_bytes) -
                            (with_share.usable_memory_bytes - with_share.unusable_memory_bytes);
  double min_gain_bytes = 0;
  if (is_early) min_gain_bytes = -ComputeRowMemoryLimit(member.memory_limit_bytes()) / 2;
  // A previous coordinator may have admitted rows that fit only without the share.
  if (!is_spared && !GetMemoryDemand(with_share, Backlog()).IsShort())
    min_gain_bytes = kMinGainFraction * without_share.usable_memory_bytes;
  spared_coordinator_ = gain_bytes > min_gain_bytes ? node : rpc::kNoNode;
  if (!is_spared) spare_start_time_ = now;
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

Resources CapacityModel::SumResources(std::string_view drained_name, const UsagesByName& assumed_usages,
                                      rpc::NodeId spared_node) const {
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
  std::vector<Holder> holders;
  std::vector<Holder> empty_nodes;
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
    const double overhead_bytes = topology.IsLive(node)
                                      ? overheads_.GetOverhead(reports_by_node[node]->name()).byte_count()
                                      : overheads_.ComputeMinOverheadBytes(report);
    // Only `spared_node` decides about a coordinator that is marked for its state.
    const bool is_empty =
        node == spared_node || (topology.GetMember(node).lacks_memory() && node != spared_coordinator_);
    (is_empty ? empty_nodes : holders)
        .push_back(
            {&report, std::max(0.0, overhead_bytes - kOverheadFraction * report.memory_limit_bytes())});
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

  // If the spared node itself leaves, its successor gives up a share.
  const bool has_spared_node = spared_node != rpc::kNoNode;
  SetMemoryLimits(holders.empty() ? empty_nodes : holders,
                  std::max<double>(1, std::min(nodes.size(), surviving_member_count - has_spared_node)),
                  resources);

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

void CapacityModel::SetMemoryLimits(std::span<const Holder> holders, double survivor_count,
                                    Resources& resources) const {
  const rpc::Topology& topology = *state_.topology;
  resources.row_holder_count = holders.size();
  const double holder_count = std::min<double>(survivor_count, holders.size());
  resources.surviving_holder_count = holder_count;
  const Holder fullest = std::ranges::min(holders, {}, [](const Holder& holder) {
    return ComputeRowMemoryLimit(holder.report->memory_limit_bytes()) - holder.unusable_bytes;
  });
  resources.usable_memory_bytes = holder_count * ComputeRowMemoryLimit(fullest.report->memory_limit_bytes());
  resources.unusable_memory_bytes = holder_count * fullest.unusable_bytes;
  resources.fullest_node_name = fullest.report->name();
  resources.memory_limit_bytes = fullest.report->memory_limit_bytes();
  const auto get_required_bytes = [](const Holder& holder) -> double {
    return holder.report->required_memory_bytes();
  };
  const auto get_headroom_bytes = [&](const Holder& holder) {
    const double limit_bytes = holder.report->memory_limit_bytes();
    const double max_bytes =
        ComputeRowMemoryLimit(limit_bytes) + kProcessBytes + kOverheadFraction * limit_bytes;
    return std::max(0.0, max_bytes - get_required_bytes(holder)) + kUnreportedItemFraction * limit_bytes;
  };
  resources.node_headroom_bytes = get_headroom_bytes(std::ranges::min(holders, {}, get_headroom_bytes));
  if (topology.GetPlacement().plan().groups_size() <= 1 || holders.size() <= 1) return;
  // A large region fills all nodes of its group, whereas the coordinator's state fills only one node.
  std::array<Holder, 2> largest_holders{};
  std::ranges::partial_sort_copy(holders, largest_holders, std::greater(), get_required_bytes,
                                 get_required_bytes);
  const Holder& group_holder = largest_holders[topology.GetMinGroupSize() > 1 ? 1 : 0];
  double mean_bytes = 0;
  for (const Holder& holder : holders) mean_bytes += get_required_bytes(holder);
  mean_bytes /= holders.size();
  resources.skew_memory_bytes = std::min(
      resources.unusable_memory_bytes,
      holder_count * std::min(group_holder.unusable_bytes, get_required_bytes(group_holder) - mean_bytes));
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
