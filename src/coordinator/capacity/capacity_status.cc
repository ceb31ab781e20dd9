// The methods of Capacity that describe the headroom and the shortages.
#include <algorithm>

#include "base/byte_size.h"
#include "coordinator/capacity/capacity.h"

namespace snapknn::coordinator {

std::string Capacity::DescribeShortage(const Resources& resources, const Backlog& backlog,
                                       const ClusterLoad& load) const {
  if (resources.node_count == 0) return "";
  const auto describe_demand = [&](const Demand& demand, std::string_view resource, std::string_view flag) {
    return fmt::format(
        "not enough {}: the data needs {}, but {} is usable if the cluster is to survive the loss of a {}. "
        "{} nodes, or raise {}",
        resource, FormatByteSize(demand.needed_bytes), FormatByteSize(demand.available_bytes),
        resources.survives_domain_loss ? "failure domain" : "node",
        space_.MayRoundExceedDiskSpace(backlog) ? "Add" : "Remove items or users, add", flag);
  };
  if (const Demand memory = model_.GetMemoryDemand(resources, load); memory.IsShort()) {
    return describe_demand(
        memory, resources.unusable_memory_bytes > 0 ? "memory on " + resources.fullest_node_name : "memory",
        "--memory-limit");
  }
  const Demand disk = model_.GetDiskDemand(resources, backlog, load.rows);
  if (!disk.IsShort()) return "";
  if (disk.is_for_scratch_files)
    return describe_demand(disk, "disk space for spilled rows on " + resources.fullest_disk_node_name,
                           "--disk-limit");
  const std::optional<std::string>& domain = resources.smallest_domain;
  std::string shortage = describe_demand(
      disk, domain ? fmt::format("disk space in the failure domain '{}'", *domain) : "disk space",
      "--disk-limit");
  const double change_bytes = state_.changes.segment_bytes * model_.GetCopyCount();
  if (change_bytes > model_.EstimateFutureBytes(backlog, 1).change_records * model_.GetCopyCount() +
                         (1 - kUsableDiskFraction) * resources.disk_bytes) {
    shortage += fmt::format(". The records of KNN.CHANGES take {}, which a longer snapshot interval reduces",
                            FormatByteSize(change_bytes));
  }
  return shortage;
}

pb::RowCosts Capacity::ComputeRowCosts(Backlog backlog) const {
  // Below this many items, further ones would cost nothing.
  if (state_.head.totals().item_count() + backlog.item_count < GetListLength(config_))
    backlog.item_count = GetListLength(config_);
  // Below this many users, each one would also pay for a shard.
  if (state_.head.totals().user_count() + backlog.user_count < state_.topology->GetShardCount())
    backlog.user_count = state_.topology->GetShardCount();
  // A surplus of entries yields to new rows.
  const RowBytes rows = model_.EstimateFutureBytes(backlog, model_.EstimateBallCopies());
  const auto get_segment_bytes = [&](const RowBytes& sizes) {
    return EstimatePeakSegmentBytes(sizes, resources_.disk_count) -
           std::max(0.0, sizes.GetExcessGarbageBytes());
  };
  const auto compute_cost = [&](uint64_t Backlog::* count) {
    Backlog larger_backlog = backlog;
    ++(larger_backlog.*count);
    const RowBytes more_rows = model_.EstimateFutureBytes(larger_backlog, model_.EstimateBallCopies());
    pb::RowCosts::Cost cost;
    cost.set_memory_bytes(more_rows.required_memory - rows.required_memory);
    cost.set_segment_bytes(model_.GetCopyCount() * (get_segment_bytes(more_rows) - get_segment_bytes(rows)));
    cost.set_spillable_bytes(more_rows.GetPeakSpillableBytes() - rows.GetPeakSpillableBytes());
    cost.set_garbage_bytes(model_.GetCopyCount() *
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
                                                               model_.EstimatePeakBytes(resources_, rows)));
  costs.set_garbage_headroom_bytes(
      static_cast<uint64_t>(std::max(0.0, -rows.GetExcessGarbageBytes() * model_.GetCopyCount())));
  return costs;
}

// A node's standby partitions together are about as large as its own.
double Capacity::ComputeImageCapacityUsed() const {
  if (!state_.topology->HasStandbyOwners() || resources_.row_holder_count < 2) return 0;
  const pb::SnapshotRecord& totals = state_.head.totals();
  const double image_bytes = static_cast<double>(totals.item_count() + totals.ball_copy_count()) *
                             engine::EstimateImageRowBytes(config_) / resources_.row_holder_count;
  double max_fill = 0;
  for (const pb::NodeStatus& node : model_.GetReports()) {
    const rpc::NodeId id = state_.topology->FindNode(node.name());
    if (id == rpc::kNoNode || node.disk_limit_bytes() == 0) continue;
    if (const pb::Member& member = state_.topology->GetMember(id);
        !member.is_draining() && !member.lacks_memory())
      max_fill = std::max(max_fill, (node.disk_bytes() + image_bytes) / node.disk_limit_bytes());
  }
  return max_fill / engine::kMaxFillAfterStandbyImages;
}

void Capacity::DescribeHeadroom(const Backlog& backlog, pb::ClusterStatus& status) const {
  if (!model_.EnsureUsage() || resources_.node_count == 0) return;
  const Demand memory = model_.GetMemoryDemand(resources_, backlog);
  status.set_memory_headroom_bytes(static_cast<int64_t>(memory.available_bytes - memory.needed_bytes));
  status.set_memory_capacity_used(memory.needed_bytes / memory.available_bytes);
  const Demand disk = model_.GetDiskDemand(resources_, backlog);
  status.set_disk_headroom_bytes(static_cast<int64_t>(disk.available_bytes - disk.needed_bytes));
  status.set_disk_capacity_used(disk.needed_bytes / disk.available_bytes);
  status.set_image_capacity_used(ComputeImageCapacityUsed());
  *status.mutable_row_costs() = ComputeRowCosts(backlog);
  const std::string shortage =
      last_shortage_.empty() ? DescribeShortage(resources_, backlog) : last_shortage_;
  if (!shortage.empty()) status.add_problems("the cluster is full, and has " + shortage);
  if (const std::string cause = space_.DescribeBlockedReclamation(); !cause.empty())
    status.add_problems("the reclamation of disk space is blocked, because " + cause);
  if (space_.MayRoundExceedDiskSpace(backlog)) {
    const RowBytes rows = model_.EstimateFutureBytes(backlog);
    status.add_problems(fmt::format(
        "snapshots may stop for lack of disk space: their rounds may need {}, but {} is free. "
        "Removals free nothing before the pending snapshots are published. Add nodes, or raise --disk-limit",
        FormatByteSize(
            model_.EstimateRequiredSpace(resources_, backlog, rows, model_.EstimateListGrowth(rows))
                .GetTotalBytes()),
        FormatByteSize(space_.GetFreeSegmentBytes() * model_.GetCopyCount())));
  }
}

}  // namespace snapknn::coordinator
