#include "coordinator/models/node_usage.h"

#include <algorithm>

#include "coordinator/models/disk_sizes.h"

namespace snapknn::coordinator {

NodeUsage PredictNodeUsage(const ClusterLoad& load, double holder_count, double memory_limit_bytes) {
  // A default shard count never exceeds this.
  constexpr double kShardOverheadFraction = kOverheadFraction / 2;
  // A single node has no backups.
  const double shard_bytes = load.shard_bytes * std::min(1.0, 2 / holder_count);
  const double usable_bytes = holder_count * ComputeRowMemoryLimit(memory_limit_bytes);
  RowBytes steady_rows = load.rows;
  steady_rows.spillable_growth = 0;
  return {.row_bytes = load.rows.required_memory / holder_count,
          .overhead_bytes = std::max(0.0, shard_bytes - kShardOverheadFraction * memory_limit_bytes) +
                            std::max(0.0, load.hot_item_bytes + load.unused_entry_bytes / holder_count -
                                              kOverheadFraction * memory_limit_bytes),
          .scratch_bytes = EstimatePeakScratchBytes(steady_rows, usable_bytes) / holder_count,
          .peak_scratch_bytes = EstimatePeakScratchBytes(load.rows, usable_bytes) / holder_count};
}

size_t CountSurvivingMembers(const pb::Placement& placement, const MemberChange& change) {
  DiskSizes disks;
  size_t member_count = !change.entering_name.empty();
  for (const pb::Member& member : placement.members()) {
    const bool is_entering = member.name() == change.entering_name;
    if (!is_entering && (member.is_draining() || member.name() == change.leaving_name)) continue;
    member_count += !is_entering;
    disks.AddDisk(member.failure_domain(), 0);
  }
  // A cluster of two nodes cannot continue without one.
  return member_count - std::max<size_t>(member_count > 2, disks.GetMaxMinorityDiskCount());
}

}  // namespace snapknn::coordinator
