#include "tools/sizing/cluster_size.h"

#include <algorithm>
#include <cmath>

#include "base/clock.h"
#include "coordinator/models/resource_model.h"

namespace snapknn::sizing {
namespace {

constexpr uint32_t kCopyCount = 3;
constexpr uint32_t kMaxMachineCount = 4096;
// The rest of the busiest machine's CPU time is for storms, for serial sections and for errors of the
// estimate.
constexpr double kMaxCpuFraction = 0.7;

// The core-seconds outside the joins, for 64 components. journal/design/sizing.md has the measurements.
constexpr double kSecondsPerInsert = 15e-6;  // With the removal of one item.
constexpr double kSecondsPerHit = 2e-6;      // A new item enters a list, and an expired one leaves it.
constexpr double kSecondsPerUpdate = 180e-6;
constexpr double kSecondsPerInitialUser = 150e-6;
constexpr double kSecondsPerNodeRound = 0.03;
constexpr double kBackgroundCoresPerNode =
    0.04;  // For heartbeats, and for etcd to log a steady stream of writes.
constexpr double kSecondsPerLookup = 11e-6;

ClusterSize ComputeResources(const ClusterConfig& config, const TargetLoad& target,
                             const JoinPrediction& join, const Machine& machine, uint32_t machine_count) {
  const double vector_factor = std::max(1.0, config.space.dimension / 64.0);
  const double hits_per_insert = static_cast<double>(target.user_count) *
                                 std::min<uint64_t>(GetListLength(config), target.item_count) /
                                 target.item_count;
  ClusterSize size{.machine_count = machine_count};
  size.other_core_seconds =
      target.insert_count * (vector_factor * kSecondsPerInsert + hits_per_insert * kSecondsPerHit) +
      target.user_update_count * vector_factor * kSecondsPerUpdate +
      machine_count * (kRoundsPerSnapshot * kSecondsPerNodeRound +
                       ConvertToSeconds(config.snapshot_interval) * kBackgroundCoresPerNode);
  size.lookup_core_seconds =
      target.lookup_rate * ConvertToSeconds(config.snapshot_interval) * kSecondsPerLookup;
  size.snapshot_core_seconds =
      join.snapshot_core_seconds + size.other_core_seconds + size.lookup_core_seconds;
  size.initial_core_seconds =
      join.initial_core_seconds + target.user_count * vector_factor * kSecondsPerInitialUser;

  pb::Head head;
  head.mutable_totals()->set_user_count(target.user_count);
  head.mutable_totals()->set_item_count(target.item_count);
  head.mutable_totals()->set_ball_copy_count(
      std::llround(target.user_count * std::max(1.0, join.ball_copy_share * std::sqrt(machine_count))));
  const coordinator::RowBytes rows = coordinator::EstimateRowBytes(config, head);
  size.required_memory_bytes = rows.required_memory + machine_count * coordinator::kProcessBytes;
  size.resident_memory_bytes = size.required_memory_bytes + rows.spillable_memory;
  size.usable_memory_bytes = (machine_count - 1) * coordinator::ComputeRowMemoryLimit(machine.memory_bytes);
  // The disks of the survivors must hold everything.
  const double disk_share =
      coordinator::kUsableDiskFraction * std::max(machine_count - 1, kCopyCount) / machine_count;
  size.disk_bytes =
      coordinator::EstimatePeakDiskBytes(rows, size.usable_memory_bytes, machine_count, kCopyCount) /
      disk_share;
  return size;
}

}  // namespace

std::optional<ClusterSize> ComputeClusterSize(const ClusterConfig& config, const TargetLoad& target,
                                              const JoinPrediction& join, const Machine& machine) {
  std::string_view limiting_resource = "redundancy";
  for (uint32_t machine_count = kCopyCount; machine_count <= kMaxMachineCount; ++machine_count) {
    ClusterSize size = ComputeResources(config, target, join, machine, machine_count);
    size.limiting_resource = limiting_resource;
    const double survivor_count = machine_count - 1;
    const double skewed_core_seconds =
        size.snapshot_core_seconds + (join.cpu_skew - 1) * join.snapshot_core_seconds;
    if (size.required_memory_bytes - machine_count * coordinator::kProcessBytes > size.usable_memory_bytes) {
      limiting_resource = "memory";
    } else if (skewed_core_seconds > kMaxCpuFraction * machine.core_count * survivor_count *
                                         ConvertToSeconds(config.snapshot_interval)) {
      limiting_resource = "cpu";
    } else {
      return size;
    }
  }
  return std::nullopt;
}

}  // namespace snapknn::sizing
