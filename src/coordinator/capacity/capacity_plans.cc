// The methods of Capacity that limit the plans of the regions.
#include <algorithm>
#include <cmath>
#include <limits>

#include "coordinator/capacity/capacity.h"
#include "partition/planner.h"

namespace snapknn::coordinator {

double Capacity::EstimateSpareMemory() const {
  if (resources_.node_count == 0) return 0;
  const RowBytes rows = model_.EstimateFutureBytes({}, model_.EstimateBallCopies());
  return resources_.usable_memory_bytes / 2 - rows.required_memory - rows.spillable_memory;
}

// The overhead can take any load slightly above the capacity, which is no reason to give up regions. But once
// removals have widened the balls, only new items shrink them again, and a full cluster refuses those.
bool Capacity::DoRowsExceedMemory(const RowBytes& rows) const {
  const bool were_items_removed =
      2 * state_.head.totals().item_count() < state_.topology->GetPlacement().plan().item_count();
  if (!were_items_removed) return rows.required_memory >= resources_.usable_memory_bytes;
  ClusterLoad load = model_.EstimateFutureLoad({});
  load.rows = rows;
  return model_.GetMemoryDemand(resources_, load).IsShort();
}

double Capacity::ComputeMaxBallCopies() const {
  if (resources_.node_count == 0) return std::numeric_limits<double>::infinity();
  // A further index and the buffers of the move take about this much per node, whatever the limit is.
  constexpr double kReservedNodeBytes = 10e6;
  const double reserved_bytes =
      kReservedNodeBytes * resources_.row_holder_count +
      std::max(resources_.unusable_memory_bytes - std::max(0.0, resources_.skew_memory_bytes),
               model_.SumOverheadBytes(resources_, model_.EstimateFutureLoad({})));
  const auto do_copies_fit = [&](double ball_copies) {
    const RowBytes rows = model_.EstimateFutureBytes({}, ball_copies);
    if (DoRowsExceedMemory(rows)) return false;
    if (ball_copies <= model_.EstimateBallCopies()) return true;
    return rows.required_memory + reserved_bytes < resources_.usable_memory_bytes &&
           model_.EstimatePeakBytes(resources_, rows) < kUsableDiskFraction * resources_.disk_bytes;
  };
  double ball_copies = state_.topology->GetLiveNodes().size();
  while (ball_copies > 1 && !do_copies_fit(ball_copies)) ball_copies *= 0.95;
  return std::max({1.0, ball_copies, DoBallCopiesExceedMemory() ? 1 : model_.EstimateBallCopies()});
}

bool Capacity::DoBallCopiesExceedMemory() const {
  // Below this mean, a plan would lose its regions for little memory.
  constexpr double kMinBallCopies = 1.1;
  const double ball_copies = model_.EstimateBallCopies();
  return resources_.node_count > 0 && ball_copies > kMinBallCopies &&
         DoRowsExceedMemory(model_.EstimateFutureBytes({}, ball_copies));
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
      available_bytes - model_.EstimateFutureBytes({}, 1).required_memory / resources_.row_holder_count;
  return min_row_count + (std::max(0.0, spare_bytes) + tolerance_share * tolerance_bytes) / row_bytes;
}

uint32_t Capacity::ComputeMaxRegionCount() const {
  // The request and the digest of one partition (journal/fixes/memory/partitions-on-the-coordinator.md).
  constexpr double kPartitionBytes = 320;
  constexpr double kBudgetFraction = 0.2;
  // With fewer regions, a new item would reach more than 1.25 sqrt(P) nodes.
  constexpr double kMinRegionsPerGridSide = 0.8;
  if (resources_.node_count == 0) return UINT32_MAX;
  return std::max(
      std::ceil(kMinRegionsPerGridSide * std::sqrt(resources_.row_holder_count)),
      kBudgetFraction * resources_.memory_limit_bytes / kPartitionBytes / state_.topology->GetShardCount());
}

MemorySkew Capacity::MeasureMemorySkew() const {
  constexpr double kMinSkewFraction = 0.05;
  // Writes continue during a replan that starts at this share of the capacity.
  constexpr double kNearlyFullFraction = 0.9;
  if (resources_.node_count == 0) return {};
  const Demand demand = model_.GetMemoryDemand(resources_, Backlog());
  const Demand disk = model_.GetDiskDemand(resources_, {});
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

}  // namespace snapknn::coordinator
