#include "coordinator/capacity/capacity.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <set>

#include "base/byte_size.h"
#include "base/disk_quota.h"
#include "base/error.h"
#include "base/probe.h"
#include "coordinator/capacity/compaction_plan.h"
#include "coordinator/capacity/label_model.h"
#include "coordinator/models/disk_sizes.h"
#include "coordinator/placement/partition_owners.h"
#include "coordinator/state/shard_history.h"
#include "engine/shard/neighbor_list.h"
#include "partition/planner.h"
#include "protocol/release.h"

namespace snapknn::coordinator {
namespace {

// A memory limit of at least this fraction of another counts as equal to it.
constexpr double kMinEqualLimitRatio = 0.99;
// The same for disks, whose default limits vary with the other files.
constexpr double kMinEqualDiskRatio = 0.95;
// A disk below this fraction of the median never limits the capacity, if the cluster can spare it.
constexpr double kSmallDiskRatio = 0.5;
// Items of an unknown region may take this further share, so that a load does not stall just below the
// capacity.
constexpr double kUnreportedItemFraction = 0.03;
constexpr double kUnreportedItemDiskFraction = 0.01;
// The excess of a scratch file over the mean counts this many times. A quarter of the file may become gaps,
// and a replan stores an eighth of the partitions twice.
constexpr double kScratchExcessFactor = 1.5;
// Compaction starts before the usable disk space is exhausted, because writes continue while it runs.
constexpr double kCompactionStartFraction = 0.8;
// A heartbeat reports growth after the node's window, and after its own delay.
constexpr Duration kReportDelay = kRequiredMemoryWindow + 1s;
// A refused write may need more than the headroom that remains, so a refusal alone marks the cluster as full.
constexpr Duration kShortageReportTime = 30s;
constexpr std::string_view kNoUsageMessage =
    "the coordinator is waiting for the memory and disk usage of the nodes";
// Snapshots are paced once the change records have only this share of their budget left.
constexpr double kPacedChangeFraction = 0.25;

// Returns the rows of the backlog that rounds have applied for certain. They belong to its first record.
Backlog CountAppliedRows(const ClusterState& state) {
  Backlog applied;
  const pb::RecordProgress& progress = state.head.record_progress();
  const auto row = state.log.rows.upper_bound(state.head.processed_position());
  if (row == state.log.rows.end()) return applied;
  for (uint64_t index = 0; const pb::LogEntry& entry : row->second.entries()) {
    if (index++ < progress.entry_count()) {
      applied.CountEntry(entry, 1);
      continue;
    }
    // An entry does not count its deleted users. They follow the new rows of their own request.
    if (entry.request_count() > 1 && state.GetLastDeletionPosition() >= entry.first_position()) break;
    const uint64_t row_count =
        entry.item_count() + entry.removal_count() + entry.user_count() + entry.exclusion_count();
    const uint64_t remaining_count = row_count - std::min(row_count, progress.row_count());
    applied.item_count += entry.item_count() - std::min(entry.item_count(), remaining_count);
    applied.user_count += entry.user_count() - std::min(entry.user_count(), remaining_count);
    applied.exclusion_count += entry.exclusion_count() - std::min(entry.exclusion_count(), remaining_count);
    break;
  }
  return applied;
}

// Adds the rows of `backlog` to `future`, whose stored labels are those of `head`.
void AddBacklog(const pb::Head& head, const Backlog& backlog, pb::Head& future) {
  pb::SnapshotRecord& totals = *future.mutable_totals();
  const LabelBytes added = EstimateAddedLabelBytes(head, backlog);
  totals.set_label_bytes(totals.label_bytes() + added.labels);
  totals.set_filter_bytes(totals.filter_bytes() + added.filters);
  totals.set_label_memory_bytes(totals.label_memory_bytes() + added.memory);
  totals.set_user_count(totals.user_count() + backlog.user_count);
  totals.set_item_count(totals.item_count() + backlog.item_count);
  totals.set_exclusion_count(totals.exclusion_count() + backlog.exclusion_count);
}

uint64_t GetMedianLimit(const Capacity::UsagesByName& usages, uint64_t (pb::NodeStatus::*get_limit)() const) {
  std::vector<uint64_t> limits;
  for (const auto& [name, usage] : usages) limits.push_back((usage->*get_limit)());
  const auto median = limits.begin() + limits.size() / 2;
  std::ranges::nth_element(limits, median);
  return *median;
}

bool HasSeveralRegions(const rpc::Topology& topology) {
  return std::ranges::any_of(topology.GetPlans(),
                             [](const pb::Plan* plan) { return plan->groups_size() != 1; });
}

bool IsSmallDisk(uint64_t limit_bytes, uint64_t median_bytes, double max_ratio = kSmallDiskRatio) {
  return limit_bytes > 0 && limit_bytes < max_ratio * median_bytes;
}

}  // namespace

void Capacity::RecordUsage(Duration now, std::vector<pb::NodeStatus> live_nodes) {
  if (!state_.topology) return;
  usage_time_ = now;
  usage_epoch_ = state_.topology->GetEpoch();
  if (now - last_shortage_time_ > kShortageReportTime) last_shortage_.clear();
  if (now - refused_backlog_time_ > kShortageReportTime) refused_backlog_ = {};
  required_memory_history_.emplace_back(now, EstimateClusterBytes(state_.head).required_memory);
  while (now - required_memory_history_.front().first > kReportDelay) required_memory_history_.pop_front();
  for (; !unreported_entries_.empty() && now - unreported_entries_.front().first > kReportDelay;
       unreported_entries_.pop_front())
    unreported_rows_.CountEntry(unreported_entries_.front().second, -1);
  added_bytes_history_.emplace_back(now, state_.segments.GetAddedBytes());
  // This period has at least two heartbeats.
  while (now - added_bytes_history_.front().first > 0.4 * config_.failure_timeout)
    added_bytes_history_.pop_front();
  has_usage_ = !live_nodes.empty();
  reports_ = std::move(live_nodes);
  std::erase_if(reports_, [](const pb::NodeStatus& node) { return node.memory_limit_bytes() == 0; });
  for (const pb::NodeStatus& node : reports_) disk_limits_by_name_[node.name()] = node.disk_limit_bytes();
  resources_ = SumResources();
  if (resources_.disk_bytes == 0) return disk_samples_.clear();
  disk_samples_.push_back({now, SumRemovedSegmentBytes(), ComputeMinFreeBytes() + GetSpaceConsumption()});
  while (now - disk_samples_.front().time > config_.failure_timeout) disk_samples_.pop_front();
}

uint64_t Capacity::GetLastDiskLimit(const std::string& name) const {
  const auto entry = disk_limits_by_name_.find(name);
  if (entry != disk_limits_by_name_.end()) return entry->second;
  return std::ranges::max_element(reports_, {}, &pb::NodeStatus::disk_limit_bytes)->disk_limit_bytes();
}

bool Capacity::EnsureUsage() const {
  // The first round of an epoch must not count on the disks of the nodes that have just left.
  const bool is_current = has_usage_ && usage_epoch_ == state_.topology->GetEpoch();
  if (!is_current && record_usage_) record_usage_();
  return has_usage_ || !record_usage_;
}

double Capacity::GetCopyCount() const { return state_.topology->GetPlacement().schema().copy_count(); }

Capacity::Resources Capacity::SumResources(std::string_view drained_name,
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

void Capacity::SetScratchLimits(std::span<const pb::NodeStatus* const> nodes, double survivor_count,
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

// The first plan that knows any ball is limited by ComputeMaxBallCopies, so one copy suffices until then. A
// plan that exists already may have the copies of a square grid, but only one per region.
double Capacity::EstimateBallCopies() const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double list_count = totals.user_count() - state_.head.pending_search_count();
  if (list_count > 0) return totals.ball_copy_count() / list_count;
  const pb::Plan& plan = state_.topology->GetPlacement().plan();
  return plan.ball_count() == 0 ? 1 : std::min<double>(std::sqrt(resources_.node_count), plan.groups_size());
}

double Capacity::EstimateListGrowth(const RowBytes& rows) const {
  return rows.lists + rows.compacted_growth - engine::EstimateListBytes(config_, state_.head);
}

engine::ListBudgets Capacity::GetHeldBudgets(const Backlog& backlog) const {
  engine::ListBudgets budgets = engine::GetMinListBudgets(config_);
  const uint64_t user_count = state_.head.totals().user_count();
  const uint64_t reserved_count = user_count * budgets.entry_budget;
  if (user_count > 0 && state_.head.list_entry_count() > reserved_count) {
    budgets.entry_budget +=
        1 + (state_.head.list_entry_count() - reserved_count - 1) / (user_count + backlog.user_count);
  }
  return budgets;
}

engine::ListBudgets Capacity::GrantListBudgets(const Backlog& backlog) {
  // The rest of the headroom is left to the writes that arrive during the round.
  constexpr double kGrantedHeadroomFraction = 0.25;
  const engine::ListBudgets min_budgets = engine::GetMinListBudgets(config_);
  engine::ListBudgets max_budgets = engine::GetMaxListBudgets(config_);
  const pb::SnapshotRecord& totals = state_.head.totals();
  max_budgets.entry_budget += std::min<uint64_t>(engine::kMaxConsumerReserve,
                                                 engine::kMaxReservePerExclusion *
                                                     (totals.exclusion_count() + backlog.exclusion_count) /
                                                     (totals.user_count() + 1));
  const uint64_t round = state_.head.round().number() + 1;
  const bool is_retry = std::exchange(grant_, {.round = round}).round == round;
  if (!EnsureUsage()) return min_budgets;
  if (resources_.disk_bytes == 0) return max_budgets;
  if (const std::optional<uint32_t> quota_bytes = is_retry ? ComputeRetryQuota() : std::nullopt) {
    CountProbe("delta_quota_lowered_for_retry");
    // A truncation would copy its row too, and this quota lengthens the lists by less than one entry.
    return {max_budgets.entry_budget, *quota_bytes};
  }
  // The stored surplus is left out, since it would otherwise grow by a part of the headroom in every round.
  const auto get_demands = [&](const Backlog& rows, const engine::ListBudgets& budgets) {
    return GetDiskDemands(resources_, rows, EstimateFutureBytes(rows, EstimateBallCopies(), budgets));
  };
  const DiskDemands min_demands = get_demands(backlog, min_budgets);
  // The retry of a refused write has priority, unless it cannot fit anyway.
  DiskDemands retry_demands = get_demands(refused_backlog_, min_budgets);
  if (std::ranges::any_of(retry_demands, &Demand::IsShort)) retry_demands = min_demands;
  for (uint32_t quota_bytes = max_budgets.delta_quota_bytes; quota_bytes > min_budgets.delta_quota_bytes;
       quota_bytes -= quota_bytes / 4) {
    // Both budgets rise by the same number of bytes.
    const uint32_t surplus_count = (quota_bytes - min_budgets.delta_quota_bytes) / sizeof(Neighbor);
    const engine::ListBudgets budgets{
        std::min(min_budgets.entry_budget + surplus_count, max_budgets.entry_budget), quota_bytes};
    const RowBytes rows = EstimateFutureBytes(backlog, EstimateBallCopies(), budgets);
    const DiskDemands demands = GetDiskDemands(resources_, backlog, rows);
    Grant grant = grant_;
    bool fits = EstimateRequiredSpace(resources_, backlog, rows).GetTotalBytes() <=
                GetFreeSegmentBytes() * GetCopyCount();
    for (size_t index = 0; index < demands.size(); ++index) {
      grant.added_bytes[index] = demands[index].needed_bytes - min_demands[index].needed_bytes;
      fits &= grant.added_bytes[index] <=
              kGrantedHeadroomFraction *
                  std::min(min_demands[index].GetHeadroomBytes(), retry_demands[index].GetHeadroomBytes());
    }
    if (!fits) continue;
    grant_ = grant;
    return budgets;
  }
  CountProbe("smallest_list_budgets_granted");
  return min_budgets;
}

// The smallest edit can copy a whole row on the primary and on the backup, which no budget meters.
std::optional<uint32_t> Capacity::ComputeRetryQuota() const {
  constexpr double kMinEditBytes = 15;
  RowBytes rows = EstimateFutureBytes({});
  rows.spillable_growth = 2 * std::max<double>(rows.lists, state_.head.list_entry_count() * sizeof(Neighbor));
  const double copy_bytes =
      std::min(rows.spillable_growth, EstimatePeakScratchBytes(rows, resources_.usable_memory_bytes));
  const double free_bytes = std::max(0.0, GetFreeSegmentBytes() - rows.round_growth) * GetCopyCount();
  if (copy_bytes <= free_bytes) return std::nullopt;
  const engine::ListGrowth growth = engine::ComputeMaxListGrowth(config_, engine::GetMinListBudgets(config_));
  const double max_copy_bytes = 2 * state_.head.totals().user_count() * growth.shard_round_bytes;
  return static_cast<uint32_t>(std::max(1.0, kMinEditBytes * std::min(1.0, free_bytes / max_copy_bytes)));
}

double Capacity::EstimateExtraListBytes() const {
  const double max_entry_count = engine::kMaxReservePerExclusion * state_.head.totals().exclusion_count();
  if (max_entry_count == 0) return 0;
  const SegmentSizes& sizes = GetSegmentSizes();
  const double entry_bytes = sizeof(Neighbor);
  return std::max(
      0.0,
      std::min(
          {max_entry_count * entry_bytes,
           state_.head.list_entry_count() * entry_bytes - engine::EstimateListBytes(config_, state_.head),
           state_.GetShardSegmentBytes() - sizes.pending_checkpoint_bytes - sizes.compacted_bytes}));
}

uint32_t Capacity::GetExtraEntryBudget(const Backlog& backlog) const {
  if (!EnsureUsage()) return 1;
  if (resources_.node_count == 0) return engine::kMaxConsumerReserve;
  return ComputeExtraEntryBudget(GetMemoryDemand(resources_, backlog).GetHeadroomBytes(),
                                 state_.head.totals().user_count() + backlog.user_count);
}

bool Capacity::NeedsGrantedSpace(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0 || grant_.round <= state_.head.round().number()) return false;
  const DiskDemands demands = GetDiskDemands(resources_, backlog, EstimateFutureBytes(backlog));
  return !std::ranges::equal(grant_.added_bytes, demands, std::less(), {}, &Demand::GetHeadroomBytes);
}

bool Capacity::DoBackupsHoldItems(uint32_t cluster_version) const {
  return cluster_version >= kClusterVersion8 && GetCopyCount() > 1;
}

RowBytes Capacity::EstimateClusterBytes(const pb::Head& head,
                                        std::optional<engine::ListBudgets> budgets) const {
  RowBytes rows = EstimateRowBytes(config_, head, budgets);
  if (DoBackupsHoldItems(state_.head.format_version())) AddBackupItemBytes(config_, head.totals(), rows);
  return rows;
}

RowBytes Capacity::EstimateFutureBytes(const Backlog& backlog, double ball_copies,
                                       std::optional<engine::ListBudgets> budgets) const {
  const Backlog applied = backlog.entry_count > 0 ? CountAppliedRows(state_) : Backlog();
  Backlog remaining = backlog;
  for (const auto count :
       {&Backlog::item_count, &Backlog::user_count, &Backlog::exclusion_count, &Backlog::label_bytes,
        &Backlog::updated_item_count, &Backlog::unfiltered_user_count})
    remaining.*count -= std::min(remaining.*count, applied.*count);
  pb::Head future;
  pb::SnapshotRecord& totals = *future.mutable_totals() = state_.head.totals();
  AddBacklog(state_.head, remaining, future);
  totals.set_item_count(std::max<uint64_t>(totals.item_count(), GetListLength(config_)));
  totals.set_ball_copy_count(static_cast<uint64_t>(totals.user_count() * ball_copies));
  future.set_future_category_copy_count(1.0 * state_.head.future_category_copy_count() * totals.user_count() /
                                        std::max<uint64_t>(state_.head.totals().user_count(), 1));
  RowBytes rows = EstimateClusterBytes(future, budgets);
  rows.round_growth +=
      std::min<uint64_t>(totals.user_count(), state_.topology->GetShardCount()) *
      engine::ComputeMaxListGrowth(config_, engine::GetMinListBudgets(config_)).shard_round_bytes;
  return rows;
}

double Capacity::ComputeMaxBallCopies() const {
  if (resources_.node_count == 0) return std::numeric_limits<double>::infinity();
  // A further index and the buffers of the move take about this much per node, whatever the limit is.
  constexpr double kReservedNodeBytes = 10e6;
  const double reserved_bytes =
      kReservedNodeBytes * resources_.row_holder_count +
      std::max(resources_.unusable_memory_bytes - std::max(0.0, resources_.skew_memory_bytes),
               SumOverheadBytes(resources_, EstimateFutureLoad({})));
  const auto do_copies_fit = [&](double ball_copies) {
    const RowBytes rows = EstimateFutureBytes({}, ball_copies);
    if (rows.required_memory >= resources_.usable_memory_bytes) return false;
    if (ball_copies <= EstimateBallCopies()) return true;
    return rows.required_memory + reserved_bytes < resources_.usable_memory_bytes &&
           EstimatePeakBytes(resources_, rows) < kUsableDiskFraction * resources_.disk_bytes;
  };
  double ball_copies = state_.topology->GetLiveNodes().size();
  while (ball_copies > 1 && !do_copies_fit(ball_copies)) ball_copies *= 0.95;
  return std::max({1.0, ball_copies, DoBallCopiesExceedMemory() ? 1 : EstimateBallCopies()});
}

bool Capacity::DoBallCopiesExceedMemory() const {
  // Below this mean, a plan would lose its regions for little memory.
  constexpr double kMinBallCopies = 1.1;
  const double ball_copies = EstimateBallCopies();
  return resources_.node_count > 0 && ball_copies > kMinBallCopies &&
         EstimateFutureBytes({}, ball_copies).required_memory >= resources_.usable_memory_bytes;
}

double Capacity::ComputeMaxPartitionRows(double tolerance_share) const {
  // The required memory must leave this much of a small limit to the buffers and to the monitor's margin.
  constexpr double kMinFreeBytes = 31e6;
  constexpr double kMinToleranceFraction = 0.04;
  if (resources_.node_count == 0) return std::numeric_limits<double>::infinity();
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double row_bytes = partition::GetIndexRowBytes(config_.space);
  const double limit_bytes = resources_.memory_limit_bytes;
  const double available_bytes = ComputeRowMemoryLimit(limit_bytes);
  const double tolerance_bytes =
      std::clamp(limit_bytes - kMinFreeBytes - kProcessBytes - available_bytes,
                 kMinToleranceFraction * limit_bytes, kOverheadFraction * limit_bytes);
  // One region gives each node this many rows, and no plan gives every node fewer.
  const double min_row_count =
      static_cast<double>(totals.item_count() + totals.removed_item_count() + totals.user_count()) /
      resources_.row_holder_count;
  const double spare_bytes =
      available_bytes - EstimateFutureBytes({}, 1).required_memory / resources_.row_holder_count;
  return min_row_count + (std::max(0.0, spare_bytes) + tolerance_share * tolerance_bytes) / row_bytes;
}

MemorySkew Capacity::MeasureMemorySkew() const {
  constexpr double kMinSkewFraction = 0.05;
  // Writes continue during a replan that starts at this share of the capacity.
  constexpr double kNearlyFullFraction = 0.9;
  if (resources_.node_count == 0) return {};
  const Demand demand = GetMemoryDemand(resources_, Backlog());
  const Demand disk = GetDiskDemand(resources_, {});
  const bool is_disk_uneven = disk.skew_bytes > kMinSkewFraction * disk.available_bytes;
  const bool is_disk_nearly_full =
      disk.needed_bytes >= kNearlyFullFraction * disk.available_bytes || !last_shortage_.empty();
  return {
      .is_uneven = resources_.skew_memory_bytes > kMinSkewFraction * demand.available_bytes || is_disk_uneven,
      .is_nearly_full = demand.needed_bytes >= kNearlyFullFraction * demand.available_bytes ||
                        (is_disk_uneven && is_disk_nearly_full) ||
                        (!last_shortage_.empty() && is_last_shortage_of_memory_),
      .min_row_count =
          kOverheadFraction * resources_.memory_limit_bytes / partition::GetIndexRowBytes(config_.space)};
}

Capacity::Demand Capacity::GetMemoryDemand(const Resources& resources, const ClusterLoad& load) const {
  return {load.rows.required_memory +
              std::max(resources.unusable_memory_bytes, SumOverheadBytes(resources, load)),
          resources.usable_memory_bytes};
}

const Capacity::SegmentSizes& Capacity::GetSegmentSizes() const {
  const uint64_t retained_round = state_.head.retained_round();
  const std::array key = {state_.head.round().number(), retained_round, state_.GetShardSegmentBytes()};
  if (key != segment_sizes_.key) {
    segment_sizes_ = {key, EstimateCompactedBytes(config_, state_, retained_round),
                      SumPendingCheckpointBytes(state_, retained_round)};
  }
  return segment_sizes_;
}

Capacity::RequiredSpace Capacity::EstimateRequiredSpace(const Resources& resources, const Backlog& backlog,
                                                        const RowBytes& rows, double compacted_growth) const {
  // The lists of pending users are part of the delta quota.
  const RowBytes stored_rows = EstimateRowBytes(config_, state_.head);
  const double new_row_bytes =
      (rows.checkpoints - rows.lists) - (stored_rows.checkpoints - stored_rows.lists);
  const double growth_bytes =
      std::max<double>(backlog.byte_count, new_row_bytes) + rows.round_growth + compacted_growth;
  // A pending checkpoint either replaces segments or can be deleted, so it is part of the compaction's room.
  const SegmentSizes& sizes = GetSegmentSizes();
  // A positive compacted_growth includes the longer lists.
  const double extra_list_bytes = std::max(0.0, EstimateExtraListBytes() - compacted_growth);
  const double compaction_bytes = GetCompactionStepFraction(resources.disk_count) *
                                      (sizes.compacted_bytes + extra_list_bytes + growth_bytes) -
                                  sizes.pending_checkpoint_bytes;
  const double scratch_growth =
      EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) - resources.scratch_bytes;
  return {growth_bytes * GetCopyCount() + std::max(0.0, scratch_growth),
          std::max(0.0, compaction_bytes * GetCopyCount())};
}

double Capacity::EstimatePeakBytes(const Resources& resources, const RowBytes& rows) const {
  return EstimatePeakDiskBytes(rows, resources.usable_memory_bytes, resources.disk_count, GetCopyCount());
}

double Capacity::GetChangeRecordBytes() const {
  return state_.changes.segment_bytes + kDiskBlockBytes * state_.changes.segment_count;
}

// The other half of the headroom is left to the inserts.
double Capacity::ComputeChangeRecordBudget(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  constexpr double kMinOverheadBytes = 256 * kDiskBlockBytes;
  const RowBytes rows = EstimateFutureBytes(backlog);
  const double headroom_bytes =
      kUsableDiskFraction * resources_.disk_bytes - EstimatePeakBytes(resources_, rows);
  // The segments' headers and padding take a part of the unusable share.
  const double overhead_bytes =
      std::max(kMinOverheadBytes, 0.2 * (1 - kUsableDiskFraction) * resources_.disk_bytes / GetCopyCount());
  return rows.change_records + overhead_bytes + std::max(0.0, headroom_bytes) / 2 / GetCopyCount();
}

// At this pace, the records of one retention period take the last part of the budget.
Duration Capacity::ComputeSnapshotDelay(double added_record_bytes, const Backlog& backlog) const {
  const double budget_bytes = ComputeChangeRecordBudget(backlog);
  if (GetChangeRecordBytes() <= (1 - kPacedChangeFraction) * budget_bytes) return {};
  const double budget_share = std::min(added_record_bytes / budget_bytes, kPacedChangeFraction);
  return std::chrono::duration_cast<Duration>(kRetentionPeriod * budget_share / kPacedChangeFraction);
}

bool Capacity::DoesPeakExceedDisks(RowBytes rows) const {
  rows.change_records = 0;
  return resources_.disk_bytes > 0 &&
         EstimatePeakBytes(resources_, rows) > resources_.max_segment_bytes + resources_.scratch_bytes;
}

bool Capacity::DoRowsExceedDisks(const Backlog& backlog) const {
  RowBytes rows = EstimateFutureBytes(backlog);
  rows.compacted_growth = 0;
  return DoesPeakExceedDisks(rows);
}

bool Capacity::DoStoredRowsExceedCapacity(const Resources& resources) const {
  const RowBytes rows = EstimateFutureBytes({}, EstimateBallCopies());
  return EstimatePeakBytes(resources, rows) > kUsableDiskFraction * resources.disk_bytes ||
         EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) >
             kUsableDiskFraction * resources.max_scratch_bytes;
}

bool Capacity::MayRoundExceedDiskSpace(const Backlog& backlog) const {
  if (failed_round_ > state_.head.round().number() && !HasDiskSpaceForRound(backlog)) return true;
  // While a second version of all shards fits, the usual snapshots do too.
  return state_.FindPendingSnapshot() != nullptr && DoesPeakExceedDisks(EstimateFutureBytes(backlog)) &&
         GetFreeSegmentBytesAfterGc() < state_.GetShardSegmentBytes();
}

Capacity::DiskDemands Capacity::GetDiskDemands(const Resources& resources, const Backlog& backlog,
                                               const RowBytes& rows) const {
  const double used_bytes =
      std::max(resources.used_disk_bytes, resources.scratch_bytes + ComputeReferencedDiskBytes());
  const double list_growth = EstimateListGrowth(rows);
  // A compaction frees the obsolete rows before the lists need their room. A pending checkpoint may become
  // the compaction's output.
  const SegmentSizes& sizes = GetSegmentSizes();
  const double garbage_bytes =
      std::max(0.0, state_.GetShardSegmentBytes() - sizes.pending_checkpoint_bytes - sizes.compacted_bytes);
  // New data must leave the reserves alone. It exists twice, since a round writes its deltas before it
  // deletes the log.
  const RequiredSpace required = EstimateRequiredSpace(resources, backlog, rows, list_growth);
  const double measured_bytes =
      used_bytes + (backlog.byte_count - std::min(garbage_bytes, list_growth)) * GetCopyCount() +
      required.round_bytes +
      std::max(required.compaction_bytes, kDiskReserveFraction * (used_bytes - resources.scratch_bytes));
  return {Demand{std::max(EstimatePeakBytes(resources, rows), measured_bytes) + resources.skew_disk_bytes,
                 kUsableDiskFraction * resources.disk_bytes, resources.skew_disk_bytes},
          Demand{EstimatePeakScratchBytes(rows, resources.usable_memory_bytes) + resources.skew_scratch_bytes,
                 kUsableDiskFraction * resources.max_scratch_bytes, resources.skew_scratch_bytes,
                 /*is_for_scratch_files=*/true}};
}

Capacity::Demand Capacity::GetDiskDemand(const Resources& resources, const Backlog& backlog,
                                         const RowBytes& rows) const {
  const auto [total, scratch] = GetDiskDemands(resources, backlog, rows);
  return scratch.needed_bytes * total.available_bytes > total.needed_bytes * scratch.available_bytes ? scratch
                                                                                                     : total;
}

std::string Capacity::DescribeShortage(const Resources& resources, const Backlog& backlog,
                                       const ClusterLoad& load) const {
  if (resources.node_count == 0) return "";
  const auto describe_demand = [&](const Demand& demand, std::string_view resource, std::string_view flag) {
    return fmt::format(
        "not enough {}: the data needs {}, but {} is usable if the cluster is to survive the loss of a {}. "
        "{} nodes, or raise {}",
        resource, FormatByteSize(demand.needed_bytes), FormatByteSize(demand.available_bytes),
        resources.survives_domain_loss ? "failure domain" : "node",
        MayRoundExceedDiskSpace(backlog) ? "Add" : "Remove items or users, add", flag);
  };
  if (const Demand memory = GetMemoryDemand(resources, load); memory.IsShort()) {
    return describe_demand(
        memory, resources.unusable_memory_bytes > 0 ? "memory on " + resources.fullest_node_name : "memory",
        "--memory-limit");
  }
  const Demand disk = GetDiskDemand(resources, backlog, load.rows);
  if (!disk.IsShort()) return "";
  if (disk.is_for_scratch_files)
    return describe_demand(disk, "disk space for spilled rows on " + resources.fullest_disk_node_name,
                           "--disk-limit");
  const std::optional<std::string>& domain = resources.smallest_domain;
  std::string shortage = describe_demand(
      disk, domain ? fmt::format("disk space in the failure domain '{}'", *domain) : "disk space",
      "--disk-limit");
  const double change_bytes = state_.changes.segment_bytes * GetCopyCount();
  if (change_bytes > EstimateFutureBytes(backlog, 1).change_records * GetCopyCount() +
                         (1 - kUsableDiskFraction) * resources.disk_bytes) {
    shortage += fmt::format(". The records of KNN.CHANGES take {}, which a longer snapshot interval reduces",
                            FormatByteSize(change_bytes));
  }
  return shortage;
}

void Capacity::RequireHeadroomForDrain(std::string_view name, const Backlog& backlog,
                                       const UsagesByName& absent_usages) const {
  // The data of a node that is down or draining has to fit on the others in any case.
  const rpc::NodeId node = state_.topology->FindNode(name);
  if (!state_.topology->IsLive(node) || state_.topology->GetMember(node).is_draining()) return;
  if (!EnsureUsage()) throw Error(ErrorCode::kTryAgain, "{}", kNoUsageMessage);
  const Resources resources = SumResources(name);
  std::string shortage = DescribeShortage(resources, backlog);
  // The copies would need the disks of the absent members, including those that are quarantined for their
  // size.
  if (shortage.empty() && resources.node_count < GetCopyCount()) {
    const Resources all_resources = SumResources(name, absent_usages);
    if (all_resources.node_count > 0 && GetDiskDemand(all_resources, backlog).IsShort())
      shortage = DescribeShortage(all_resources, backlog);
  }
  if (!shortage.empty()) throw Error(ErrorCode::kInvalid, "draining '{}' would leave {}", name, shortage);
}

ClusterLoad Capacity::EstimateFutureLoad(const Backlog& backlog) const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  return {
      EstimateFutureBytes(backlog),
      EstimateShardOverheadBytes(state_.topology->GetShardCount(), totals.user_count() + backlog.user_count),
      static_cast<double>(totals.hot_item_count()) * partition::GetIndexRowBytes(config_.space)};
}

ClusterLoad Capacity::EstimateEnteringLoad() const {
  uint64_t first_round = UINT64_MAX;
  for (uint32_t shard = 0; shard < state_.topology->GetShardCount(); ++shard) {
    if (const auto delta = ShardHistory(state_, shard).FindOldestDelta(state_.head.retained_round()))
      first_round = std::min(first_round, delta->round);
  }
  const pb::SnapshotRecord& totals = state_.head.totals();
  uint64_t item_count = totals.item_count();
  uint64_t user_count = totals.user_count();
  const auto& snapshots = state_.snapshots.rows;
  for (auto row = std::make_reverse_iterator(snapshots.upper_bound(state_.head.published_snapshot()));
       row != snapshots.rend(); ++row) {
    item_count = std::max(item_count, row->second.record().item_count());
    user_count = std::max(user_count, row->second.record().user_count());
    if (row->second.round().number() < first_round) break;
  }
  ClusterLoad load = EstimateFutureLoad({});
  load.unused_entry_bytes =
      EstimateUnusedEntryBytes(item_count - totals.item_count(), user_count - totals.user_count());
  return load;
}

double Capacity::SumOverheadBytes(const Resources& resources, const ClusterLoad& load) const {
  return resources.surviving_holder_count *
         PredictNodeUsage(load, resources.surviving_holder_count, resources.memory_limit_bytes)
             .overhead_bytes;
}

NodeUsage Capacity::PredictEnteringUsage(std::string_view name, uint64_t memory_limit_bytes) const {
  const pb::Placement& placement = state_.topology->GetPlacement();
  const size_t holder_count =
      1 + std::ranges::count_if(placement.members(), [&](const pb::Member& member) {
        return !member.is_draining() && !member.lacks_memory() && member.name() != name;
      });
  return PredictNodeUsage(EstimateFutureLoad({}),
                          std::min(holder_count, CountSurvivingMembers(placement, {.entering_name = name})),
                          memory_limit_bytes);
}

std::string Capacity::DescribeSmallMemory(std::string_view name, uint64_t limit_bytes,
                                          uint64_t other_limit_bytes) const {
  if (limit_bytes == 0 || limit_bytes >= kMinEqualLimitRatio * other_limit_bytes) return "";
  const double share_bytes = PredictEnteringUsage(name, limit_bytes).GetMemoryBytes();
  if (share_bytes < ComputeRowMemoryLimit(limit_bytes)) return "";
  return fmt::format(
      "its share of the rows needs {}, but its --memory-limit of {} has room for {}. Raise it to the {} of "
      "the other nodes",
      FormatByteSize(share_bytes), FormatByteSize(limit_bytes),
      FormatByteSize(ComputeRowMemoryLimit(limit_bytes)), FormatByteSize(other_limit_bytes));
}

uint64_t Capacity::GetMinHolderMemoryLimit() const {
  uint64_t limit_bytes = std::numeric_limits<uint64_t>::max();
  for (const rpc::NodeId node : ListEligibleNodes(state_.topology->GetPlacement()))
    limit_bytes = std::min(limit_bytes, state_.topology->GetMember(node).memory_limit_bytes());
  return limit_bytes;
}

void Capacity::RequireMemoryToJoin(std::string_view name, uint64_t memory_limit_bytes) const {
  if (!state_.topology) return;
  // A member's disk may be needed, whatever its memory is.
  const rpc::NodeId node = state_.topology->FindNode(name);
  if (node != rpc::kNoNode && !state_.topology->GetMember(node).is_retired()) return;
  const std::string cause = DescribeSmallMemory(name, memory_limit_bytes, GetMinHolderMemoryLimit());
  if (!cause.empty()) throw Error(ErrorCode::kInvalid, "'{}' cannot join: {}", name, cause);
}

// The process stays live, so neither a quarantine nor `lacks_memory` would keep shards off it.
void Capacity::RequireMemoryToUndrain(std::string_view name, uint64_t memory_limit_bytes) const {
  RequireMemoryToJoin(name, memory_limit_bytes);
  const std::string cause = DescribeSmallMemory(name, memory_limit_bytes, GetMinHolderMemoryLimit());
  if (!cause.empty())
    throw Error(ErrorCode::kInvalid, "the drain of '{}' cannot be cancelled: {}", name, cause);
}

std::string Capacity::DescribeLowLimit(std::string_view name, const UsagesByName& usages) const {
  const uint64_t memory_bytes = usages.at(name)->memory_limit_bytes();
  if (const uint64_t disk_bytes = usages.at(name)->disk_limit_bytes();
      resources_.node_count > 0 &&
      IsSmallDisk(disk_bytes, GetMedianLimit(usages, &pb::NodeStatus::disk_limit_bytes))) {
    const double scratch_bytes = PredictEnteringUsage(name, memory_bytes).peak_scratch_bytes;
    if (scratch_bytes > kUsableDiskFraction * disk_bytes) {
      return fmt::format(
          "its spilled rows may need {}, but it has {} of disk space. Free space there, or raise its "
          "--disk-limit",
          FormatByteSize(scratch_bytes), FormatByteSize(disk_bytes));
    }
  }
  if (state_.topology->FindNode(name) == rpc::kNoNode) return "";  // RequireMemoryToJoin has checked it.
  return DescribeSmallMemory(name, memory_bytes, GetMedianLimit(usages, &pb::NodeStatus::memory_limit_bytes));
}

std::vector<std::string_view> Capacity::FindUndersizedDisks(const UsagesByName& usages,
                                                            const Backlog& backlog) {
  if (usages.empty() || resources_.node_count == 0) return {};
  const uint64_t median_bytes = GetMedianLimit(usages, &pb::NodeStatus::disk_limit_bytes);
  // Admission never leads there, so a disk has then arrived or shrunk. A cluster that fills keeps its nodes.
  const bool is_above_capacity = DoStoredRowsExceedCapacity(SumResources("", usages));
  std::vector<std::string_view> names;
  UsagesByName assumed_usages;
  for (const auto& [name, usage] : usages) {
    const uint64_t limit_bytes = usage->disk_limit_bytes();
    if (!IsSmallDisk(limit_bytes, median_bytes, is_above_capacity ? kMinEqualDiskRatio : kSmallDiskRatio))
      continue;
    const rpc::NodeId node = state_.topology->FindNode(name);
    if (node == rpc::kNoNode || state_.topology->GetMember(node).is_draining()) continue;
    names.push_back(name);
    assumed_usages[name] = usage;
  }
  std::ranges::stable_sort(names, {},
                           [&](std::string_view name) { return usages.at(name)->disk_limit_bytes(); });
  // Many small disks are a property of the machines, and no fault. The limit also bounds the time.
  constexpr size_t kMaxCount = 8;
  size_t best_count = 0;
  double initial_memory_bytes = 0;
  double best_share = std::numeric_limits<double>::infinity();
  for (size_t count = 0; !names.empty() && count <= std::min(names.size(), kMaxCount) && best_share >= 1;
       ++count) {
    if (count > 0) assumed_usages[names[count - 1]] = nullptr;
    const Resources resources = SumResources("", assumed_usages);
    if (resources.node_count < GetCopyCount()) break;
    // The memory capacity allows for some lost nodes, so only further ones can be the cause of a shortage.
    if (count == 0) initial_memory_bytes = resources.usable_memory_bytes;
    if (resources.usable_memory_bytes < 0.99 * initial_memory_bytes &&
        GetMemoryDemand(resources, backlog).IsShort())
      break;
    // Refusals keep the stored data just below the capacity.
    const Demand demand =
        GetDiskDemand(resources, std::ranges::max(backlog, refused_backlog_, {}, &Backlog::byte_count));
    if (demand.IsShort() && demand.needed_bytes >= 0.8 * best_share * demand.available_bytes) continue;
    best_count = count;
    best_share = demand.needed_bytes / demand.available_bytes;
  }
  names.resize(best_count);
  // Their sizes must not limit their failure domains either.
  for (const std::string_view name : names) disk_limits_by_name_.erase(std::string(name));
  return names;
}

void Capacity::RequireHeadroom(const Backlog& backlog) {
  if (!EnsureUsage()) throw Error(ErrorCode::kBusy, "{}", kNoUsageMessage);
  last_shortage_ = DescribeShortage(resources_, backlog);
  last_shortage_time_ = usage_time_;
  if (last_shortage_.empty() && !NeedsGrantedSpace(backlog)) return;
  is_last_shortage_of_memory_ = GetMemoryDemand(resources_, backlog).IsShort();
  if (!is_last_shortage_of_memory_) {
    refused_backlog_ = backlog;
    refused_backlog_time_ = usage_time_;
  }
  if (last_shortage_.empty())
    throw Error(ErrorCode::kBusy, "the running round holds the disk space that this write needs. Retry it");
  throw Error(ErrorCode::kBusy, "{}", last_shortage_);
}

double Capacity::GetGroupUtilization(const Backlog& backlog) const {
  if (resources_.node_count == 0 || !HasSeveralRegions(*state_.topology)) return 0;
  pb::Head head;
  AddBacklog(state_.head,
             {.item_count = backlog.item_count,
              .label_bytes = backlog.item_label_bytes,
              .updated_item_count = backlog.updated_item_count},
             head);
  // The shards' backups are spread evenly, whatever the items' region is.
  const RowBytes rows = EstimateRowBytes(config_, head);
  const double group_size = state_.topology->GetMinGroupSize();
  // Required memory displaces cached rows. Each vector is stored once by its group and once by its shard.
  const double storage_bytes =
      (rows.required_memory + rows.checkpoints) / group_size + rows.checkpoints / resources_.node_count;
  return std::max(rows.required_memory / group_size / resources_.node_headroom_bytes,
                  storage_bytes / resources_.node_storage_bytes);
}

void Capacity::RecordAppliedEntry(const pb::LogEntry& entry) {
  if (entry.item_count() == 0) return;
  unreported_entries_.emplace_back(usage_time_, entry);
  unreported_rows_.CountEntry(entry, 1);
}

void Capacity::RequireHeadroomForVersion(uint32_t cluster_version, const Backlog& backlog) const {
  if (!state_.topology || DoBackupsHoldItems(state_.head.format_version()) ||
      !DoBackupsHoldItems(cluster_version))
    return;
  if (!EnsureUsage()) throw Error(ErrorCode::kTryAgain, "{}", kNoUsageMessage);
  ClusterLoad load = EstimateFutureLoad(backlog);
  pb::SnapshotRecord totals = state_.head.totals();
  totals.set_item_count(totals.item_count() + backlog.item_count);
  AddBackupItemBytes(config_, totals, load.rows);
  if (const std::string shortage = DescribeShortage(resources_, backlog, load); !shortage.empty()) {
    throw Error(ErrorCode::kInvalid,
                "cluster version {} also keeps the items on each shard's backup, which would leave {}",
                cluster_version, shortage);
  }
}

std::string Capacity::DescribeBlockedReclamation() const {
  if (!IsCompactionDue()) return "";
  const pb::Head& head = state_.head;
  if (head.has_export_round() && head.export_round() < state_.GetOldestReadableSnapshot().round().number())
    return "an export, a backup or a verification keeps the segments of an old snapshot";
  if (resources_.free_disk_bytes < 2 * EstimateShardDiskBytes())
    return "the disks have no room for a checkpoint. Free disk space, add nodes, or raise --disk-limit";
  if (state_.GetSnapshotInterval(config_) == 0s && state_.FindPendingSnapshot() == nullptr)
    return "obsolete segments are deleted two snapshots later, and the interval is 0. Request snapshots";
  return "";
}

pb::RowCosts Capacity::ComputeRowCosts(Backlog backlog) const {
  // Below this many items, further ones would cost nothing.
  if (state_.head.totals().item_count() + backlog.item_count < GetListLength(config_))
    backlog.item_count = GetListLength(config_);
  // Below this many users, each one would also pay for a shard.
  if (state_.head.totals().user_count() + backlog.user_count < state_.topology->GetShardCount())
    backlog.user_count = state_.topology->GetShardCount();
  // A surplus of entries yields to new rows.
  const RowBytes rows = EstimateFutureBytes(backlog, EstimateBallCopies());
  const auto get_segment_bytes = [&](const RowBytes& sizes) {
    return EstimatePeakSegmentBytes(sizes, resources_.disk_count) -
           std::max(0.0, sizes.GetExcessGarbageBytes());
  };
  const auto compute_cost = [&](uint64_t Backlog::* count) {
    Backlog larger_backlog = backlog;
    ++(larger_backlog.*count);
    const RowBytes more_rows = EstimateFutureBytes(larger_backlog, EstimateBallCopies());
    pb::RowCosts::Cost cost;
    cost.set_memory_bytes(more_rows.required_memory - rows.required_memory);
    cost.set_segment_bytes(GetCopyCount() * (get_segment_bytes(more_rows) - get_segment_bytes(rows)));
    cost.set_spillable_bytes(more_rows.GetPeakSpillableBytes() - rows.GetPeakSpillableBytes());
    cost.set_garbage_bytes(GetCopyCount() *
                           (more_rows.GetExcessGarbageBytes() - rows.GetExcessGarbageBytes()));
    return cost;
  };
  pb::RowCosts costs;
  *costs.mutable_user() = compute_cost(&Backlog::user_count);
  *costs.mutable_item() = compute_cost(&Backlog::item_count);
  *costs.mutable_exclusion() = compute_cost(&Backlog::exclusion_count);
  costs.set_cache_headroom_bytes(static_cast<uint64_t>(
      std::max(0.0, resources_.usable_memory_bytes - rows.required_memory - rows.GetPeakSpillableBytes())));
  costs.set_compacted_disk_headroom_bytes(static_cast<int64_t>(kUsableDiskFraction * resources_.disk_bytes -
                                                               EstimatePeakBytes(resources_, rows)));
  costs.set_garbage_headroom_bytes(
      static_cast<uint64_t>(std::max(0.0, -rows.GetExcessGarbageBytes() * GetCopyCount())));
  return costs;
}

// A node's standby partitions together are about as large as its own.
double Capacity::ComputeImageCapacityUsed() const {
  if (!state_.topology->HasStandbyOwners() || resources_.row_holder_count < 2) return 0;
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double image_bytes = static_cast<double>(totals.item_count() + totals.ball_copy_count()) *
                             engine::EstimateImageRowBytes(config_) / resources_.row_holder_count;
  double max_fill = 0;
  for (const pb::NodeStatus& node : reports_) {
    const rpc::NodeId id = state_.topology->FindNode(node.name());
    if (id == rpc::kNoNode || node.disk_limit_bytes() == 0) continue;
    if (const pb::Member& member = state_.topology->GetMember(id);
        !member.is_draining() && !member.lacks_memory())
      max_fill = std::max(max_fill, (node.disk_bytes() + image_bytes) / node.disk_limit_bytes());
  }
  return max_fill / engine::kMaxFillAfterStandbyImages;
}

void Capacity::DescribeHeadroom(const Backlog& backlog, pb::ClusterStatus& status) const {
  if (!EnsureUsage() || resources_.node_count == 0) return;
  const Demand memory = GetMemoryDemand(resources_, backlog);
  status.set_memory_headroom_bytes(static_cast<int64_t>(memory.available_bytes - memory.needed_bytes));
  status.set_memory_capacity_used(memory.needed_bytes / memory.available_bytes);
  const Demand disk = GetDiskDemand(resources_, backlog);
  status.set_disk_headroom_bytes(static_cast<int64_t>(disk.available_bytes - disk.needed_bytes));
  status.set_disk_capacity_used(disk.needed_bytes / disk.available_bytes);
  status.set_image_capacity_used(ComputeImageCapacityUsed());
  *status.mutable_row_costs() = ComputeRowCosts(backlog);
  const std::string shortage =
      last_shortage_.empty() ? DescribeShortage(resources_, backlog) : last_shortage_;
  if (!shortage.empty()) status.add_problems("the cluster is full, and has " + shortage);
  if (const std::string cause = DescribeBlockedReclamation(); !cause.empty())
    status.add_problems("the reclamation of disk space is blocked, because " + cause);
  if (MayRoundExceedDiskSpace(backlog)) {
    const RowBytes rows = EstimateFutureBytes(backlog);
    status.add_problems(fmt::format(
        "snapshots may stop for lack of disk space: their rounds may need {}, but {} is free. "
        "Removals free nothing before the pending snapshots are published. Add nodes, or raise --disk-limit",
        FormatByteSize(
            EstimateRequiredSpace(resources_, backlog, rows, EstimateListGrowth(rows)).GetTotalBytes()),
        FormatByteSize(GetFreeSegmentBytes() * GetCopyCount())));
  }
}

double Capacity::EstimateSpareMemory() const {
  if (resources_.node_count == 0) return 0;
  const RowBytes rows = EstimateFutureBytes({}, EstimateBallCopies());
  return resources_.usable_memory_bytes / 2 - rows.required_memory - rows.spillable_memory;
}

double Capacity::ComputeReferencedDiskBytes() const {
  const double segment_bytes = state_.GetShardSegmentBytes() + state_.log.segment_bytes +
                               state_.changes.segment_bytes + state_.token_runs.segment_bytes +
                               state_.placement.segment_bytes;
  return segment_bytes * GetCopyCount();
}

double Capacity::ComputeFreeDiskBytesAfterGc() const {
  return std::max(0.0, resources_.max_segment_bytes - ComputeReferencedDiskBytes());
}

double Capacity::ComputeMinFreeBytes() const {
  const double unreported_bytes = state_.segments.GetAddedBytes() - added_bytes_history_.front().second;
  return resources_.free_disk_bytes / GetCopyCount() - unreported_bytes;
}

double Capacity::GetFreeSegmentBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  return std::clamp(ComputeMinFreeBytes(), 0.0, GetFreeSegmentBytesAfterGc());
}

double Capacity::GetReportedFreeBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  return std::max(0.0, ComputeMinFreeBytes());
}

bool Capacity::HasUndeletedSegments() const {
  if (resources_.disk_bytes == 0) return false;
  // While copies are missing, the metadata overstates the usage, and only the time of a removal tells.
  if (ComputeFreeDiskBytesAfterGc() == 0)
    return SumRemovedSegmentBytes() > disk_samples_.front().removed_bytes;
  // The metadata does not tell on which disks the segments are, so both sides assume the best choice of
  // disks.
  const double free_bytes = ComputeMinFreeBytes() * GetCopyCount() + resources_.unbalanced_disk_bytes;
  return std::max(0.0, free_bytes) < 0.9 * ComputeFreeDiskBytesAfterGc();
}

double Capacity::SumRemovedSegmentBytes() const {
  return state_.segments.GetAddedBytes() - ComputeReferencedDiskBytes() / GetCopyCount();
}

double Capacity::GetSpaceConsumption() const {
  return state_.segments.GetAddedBytes() - resources_.max_segment_bytes / GetCopyCount();
}

// What was free at any recent time is still free, less what has been consumed since.
double Capacity::EstimateWritableBytes() const {
  const double budget_bytes = std::ranges::max(disk_samples_, {}, &DiskSample::budget_bytes).budget_bytes;
  return std::min({std::max(GetFreeSegmentBytes(), budget_bytes - GetSpaceConsumption()),
                   resources_.free_disk_bytes / GetCopyCount(), GetFreeSegmentBytesAfterGc()});
}

// A segment that was replaced after a report is in that report, so its deletion adds to that free space.
double Capacity::GetReclaimedFreeBytes(const RewriteProgress& rewrite) const {
  const auto get_bytes = [](const DiskSample& sample) { return sample.budget_bytes - sample.removed_bytes; };
  const double sampled_bytes = get_bytes(std::ranges::max(disk_samples_, {}, get_bytes)) +
                               SumRemovedSegmentBytes() - GetSpaceConsumption();
  const double replaced_bytes = SumRemovedSegmentBytes() - disk_samples_.front().removed_bytes;
  return std::min({sampled_bytes + rewrite.committed_bytes,
                   GetFreeSegmentBytesAfterGc() + rewrite.committed_bytes,
                   resources_.free_disk_bytes / GetCopyCount() + replaced_bytes + rewrite.planned_bytes});
}

bool Capacity::IsDeletionPending() const {
  return resources_.disk_bytes > 0 && EstimateWritableBytes() < 0.9 * GetReclaimedFreeBytes();
}

// A running batch and the segments that it has replaced are what the compaction's room is for.
bool Capacity::HasDiskSpaceForRound(const Backlog& backlog, const RewriteProgress& rewrite) const {
  if (!EnsureUsage() || resources_.disk_bytes == 0) return true;
  const RequiredSpace required = EstimateRequiredSpace(resources_, backlog, EstimateFutureBytes(backlog));
  const double unwritten_bytes = std::max(0.0, rewrite.planned_bytes - rewrite.committed_bytes);
  return (EstimateWritableBytes() - unwritten_bytes) * GetCopyCount() >= required.round_bytes &&
         GetReclaimedFreeBytes(rewrite) * GetCopyCount() >= required.GetTotalBytes();
}

bool Capacity::HasUnusedSpaceForRound(const Backlog& backlog) const {
  return resources_.disk_bytes == 0 ||
         GetFreeSegmentBytes() * GetCopyCount() >=
             EstimateRequiredSpace(resources_, backlog, EstimateFutureBytes(backlog)).GetTotalBytes();
}

double Capacity::GetLogUtilization(const Backlog& backlog) const {
  if (resources_.disk_bytes == 0 || !GetDiskDemand(resources_, backlog).IsShort()) return 0;
  return backlog.byte_count * GetCopyCount() / ((1 - kUsableDiskFraction) * resources_.disk_bytes);
}

double Capacity::GetSpareDiskBytes() const {
  if (resources_.disk_bytes == 0) return std::numeric_limits<double>::infinity();
  const RowBytes rows = EstimateFutureBytes({});
  return kCompactionStartFraction * resources_.disk_bytes - resources_.used_disk_bytes -
         EstimateRequiredSpace(resources_, {}, rows, EstimateListGrowth(rows)).GetTotalBytes();
}

bool Capacity::HasRoomForAllShards() const {
  return GetSpareDiskBytes() > state_.GetShardSegmentBytes() * GetCopyCount();
}

bool Capacity::IsDiskSpaceLow() const { return GetSpareDiskBytes() <= 0; }

// Checkpoints that replace nothing yet must not count, or each batch would make the next one due.
bool Capacity::IsCompactionDue() const {
  return IsDiskSpaceLow() && HasGarbage(GetSegmentSizes().pending_checkpoint_bytes);
}

bool Capacity::HasGarbage(double ignored_bytes) const {
  const double live_bytes = EstimateRowBytes(config_, state_.head).checkpoints + EstimateExtraListBytes();
  const bool has_deltas = state_.GetShardSegmentBytes() > state_.checkpoints.segment_bytes ||
                          std::ranges::any_of(state_.checkpoints.rows, [](const auto& row) {
                            return !row.second.delta_rounds().empty();
                          });
  return has_deltas && state_.GetShardSegmentBytes() - ignored_bytes > (1 + kMinGarbageFraction) * live_bytes;
}

double Capacity::EstimateShardDiskBytes() const {
  return std::max(1.0, EstimateRowBytes(config_, state_.head).checkpoints * GetCopyCount() /
                           state_.topology->GetShardCount());
}

size_t Capacity::CountAllowedCheckpoints() const {
  const double shard_count = state_.topology->GetShardCount();
  if (resources_.disk_bytes == 0) return shard_count;
  const double shard_bytes = EstimateShardDiskBytes();
  // A checkpoint replaces nothing while an older snapshot is readable.
  const double pending_count = std::ranges::count_if(state_.checkpoints.rows, [&](const auto& row) {
    return row.second.round() > state_.head.retained_round();
  });
  // The nodes report their usage with a delay, so one call takes only half of any space.
  const double spare_count = GetSpareDiskBytes() / 2 / shard_bytes;
  const double count =
      std::max(spare_count,
               std::ceil(GetCompactionStepFraction(state_.topology->GetLiveNodes().size()) * shard_count) -
                   pending_count);
  return static_cast<size_t>(
      std::clamp(count, 0.0, std::min(shard_count, resources_.free_disk_bytes / 2 / shard_bytes)));
}

}  // namespace snapknn::coordinator
