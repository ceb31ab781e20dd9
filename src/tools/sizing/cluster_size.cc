#include "tools/sizing/cluster_size.h"

#include <algorithm>
#include <cmath>

#include "base/clock.h"
#include "coordinator/models/resource_model.h"
#include "engine/shard/neighbor_list.h"

namespace snapknn::sizing {
namespace {

constexpr uint32_t kCopyCount = 3;
constexpr uint32_t kMaxMachineCount = 4096;
// The rest of the busiest machine's CPU time is for storms, for serial sections and for errors of the
// estimate.
constexpr double kMaxCpuFraction = 0.7;
// The share of the memory, disk and image capacity that the rows may take. The alerts start at 0.85.
constexpr double kMaxCapacityFraction = 0.84;

// The core-seconds outside the joins, for 64 components. journal/design/sizing.md has the measurements.
constexpr double kSecondsPerInsert = 15e-6;  // With the removal of one item.
constexpr double kSecondsPerHit = 2e-6;      // A new item enters a list, and an expired one leaves it.
constexpr double kSecondsPerUpdate = 180e-6;
constexpr double kSecondsPerInitialUser = 150e-6;
constexpr double kSecondsPerNodeRound = 0.03;
constexpr double kBackgroundCoresPerNode =
    0.04;  // For heartbeats, and for etcd to log a steady stream of writes.
constexpr double kSecondsPerLookup = 11e-6;
constexpr double kSecondsPerExclusion = 3e-6;
// A round rewrites the whole set of each user that it adds exclusions to.
constexpr double kSecondsPerRewrittenExclusion = 8e-9;

// Assumes the smallest entry budget, which needs no further disk space, and that no arrival refills a list.
void AddConsumption(const ClusterConfig& config, const TargetLoad& target, double memory_headroom_bytes,
                    ClusterSize& size) {
  const engine::ListPolicy policy{
      .k = config.k,
      .target_length = GetListLength(config),
      .entry_budget = engine::GetMinListBudgets(config).entry_budget,
      .extra_entry_budget = coordinator::ComputeExtraEntryBudget(memory_headroom_bytes, target.user_count)};
  const auto count_extra_entries = [&](uint32_t reserve) {
    return target.consumer_count * (reserve - policy.GetReserve());
  };
  const uint32_t reserve = policy.FindLargestReserve([&](uint32_t candidate) {
    return candidate <= uint64_t{engine::kMaxReservePerExclusion} * config.exclusion_limit &&
           count_extra_entries(candidate) <= policy.GetMeanExtraLength() * target.user_count;
  });
  size.refill_count = static_cast<double>(target.exclusion_count) /
                      (reserve > policy.GetReserve() ? engine::GetExtensionLength(reserve) : reserve + 1);
  const double rewritten_set_count =
      std::min(target.exclusion_count, kRoundsPerSnapshot * target.consumer_count);
  size.exclusion_core_seconds = size.refill_count * size.initial_core_seconds / target.user_count +
                                target.exclusion_count * kSecondsPerExclusion +
                                rewritten_set_count * config.exclusion_limit * kSecondsPerRewrittenExclusion;
  size.snapshot_core_seconds += size.exclusion_core_seconds;
  size.exclusion_bytes =
      static_cast<double>(target.consumer_count) * config.exclusion_limit * sizeof(uint64_t);
  const double memory_bytes = coordinator::EstimateEntryMemoryBytes(count_extra_entries(reserve));
  size.required_memory_bytes += memory_bytes;
  size.resident_memory_bytes += memory_bytes + count_extra_entries(reserve) * 2.0 * sizeof(Neighbor);
}

// The disks of the survivors must hold everything. The standby images need spare space between compactions.
double ComputeMachineDiskBytes(const ClusterConfig& config, const pb::SnapshotRecord& totals,
                               const coordinator::RowBytes& rows, double usable_memory_bytes,
                               uint32_t machine_count) {
  const uint32_t disk_count = std::max(machine_count - 1, kCopyCount);
  const double peak_bytes = std::max(
      coordinator::EstimatePeakDiskBytes(rows, usable_memory_bytes, disk_count, kCopyCount) / disk_count,
      coordinator::EstimatePeakScratchBytes(rows, usable_memory_bytes) / (machine_count - 1));
  const double steady_bytes =
      kCopyCount * ((1 + coordinator::kMinGarbageFraction) * rows.checkpoints + rows.change_records) +
      coordinator::EstimatePeakScratchBytes(rows, usable_memory_bytes);
  const double image_bytes = static_cast<double>(totals.item_count() + totals.ball_copy_count()) *
                             engine::EstimateImageRowBytes(config);
  return std::max(peak_bytes / coordinator::kUsableDiskFraction,
                  (steady_bytes + image_bytes) / machine_count / engine::kMaxFillAfterStandbyImages) /
         kMaxCapacityFraction;
}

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
  head.mutable_totals()->set_exclusion_count(target.consumer_count * config.exclusion_limit);
  head.mutable_totals()->set_ball_copy_count(
      std::llround(target.user_count * std::max(1.0, join.ball_copy_share * std::sqrt(machine_count))));
  coordinator::RowBytes rows = coordinator::EstimateRowBytes(config, head);
  coordinator::AddBackupItemBytes(config, head.totals(), rows);
  size.required_memory_bytes = rows.required_memory + machine_count * coordinator::kProcessBytes;
  size.resident_memory_bytes = size.required_memory_bytes + rows.spillable_memory;
  size.usable_memory_bytes = (machine_count - 1) * coordinator::ComputeRowMemoryLimit(machine.memory_bytes);
  if (target.exclusion_count > 0)
    AddConsumption(config, target, size.usable_memory_bytes - rows.required_memory, size);
  size.disk_bytes = machine_count * ComputeMachineDiskBytes(config, head.totals(), rows,
                                                            size.usable_memory_bytes, machine_count);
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
    if (size.required_memory_bytes - machine_count * coordinator::kProcessBytes >
        kMaxCapacityFraction * size.usable_memory_bytes) {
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
