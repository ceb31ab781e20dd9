#include "row_store/resource_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/memory_pressure.h"
#include "base/runtime.h"
#include "base/scheduling.h"

namespace snapknn::row_store {
namespace {

// Within this margin of the memory limit, freed memory is purged and rows are spilled. The margin absorbs
// what is allocated meanwhile, which does not shrink with the limit.
constexpr double kMarginFraction = 0.15;
constexpr double kMinMarginBytes = 28e6;
// Rows that cannot be spilled may take this share of the margin.
constexpr double kUnspilledMarginFraction = 0.2;
// Between bursts, the cache leaves this further share of the limit to the buffers of a round.
constexpr double kBufferFraction = 0.05;
// A partly used huge page counts in full, so the fast allocator mode needs ample memory.
constexpr double kFastModeStartFraction = 0.45;
constexpr double kFastModeEndFraction = 0.6;
// A smaller process gains nothing from the fast mode, which would multiply its size.
constexpr double kMinFastModeBytes = 64 << 20;

// The memory of spilled rows is purged after each step of this size.
constexpr double kSpillStepBytes = 8 << 20;
// The next check is due when growth at this rate would reach the margin.
constexpr double kMaxGrowthBytesPerSecond = 4e9;
constexpr std::chrono::duration<double> kMinCheckInterval = 4ms;
constexpr std::chrono::duration<double> kMaxCheckInterval = 100ms;
// An update costs 20 times as much as a check, so it waits for this change of the resident set, or this time.
constexpr double kMinChangeFraction = 0.004;
constexpr Duration kMaxUpdateInterval = 500ms;
// One update lowers the required memory by at most this share of the limit without a purge.
constexpr double kMaxUnverifiedDecreaseFraction = 0.01;

// Each of these threads has one read in flight, so a slow disk slows them and keeps a short queue for
// lookups.
constexpr size_t kComputeThreadsPerRebalanceThread = 4;
constexpr Duration kRebalancePeriod = 1s;

}  // namespace

ResourceMonitor::ResourceMonitor(uint64_t memory_limit_bytes, size_t compute_thread_count, RowCache& cache,
                                 DiskQuota& disk_quota)
    : limit_bytes_(memory_limit_bytes),
      burst_bytes_(limit_bytes_ - std::max(kMarginFraction * limit_bytes_, kMinMarginBytes)),
      cache_(cache),
      disk_quota_(disk_quota),
      rebalance_pool_(std::max<size_t>(1, compute_thread_count / kComputeThreadsPerRebalanceThread),
                      kStorageNiceness) {
  SetAllocatorMode(allocator_mode_);
  memory_thread_ = std::jthread([this](const std::stop_token& stop) { RunMemoryChecks(stop); });
  disk_thread_ = std::jthread([this](const std::stop_token& stop) { RunDiskMaintenance(stop); });
}

void ResourceMonitor::RunMemoryChecks(const std::stop_token& stop) {
  double updated_resident_bytes = 0;
  Clock::time_point update_due_time;
  while (!stop.stop_requested()) {
    const double resident_bytes = ReadUsedMemoryBytes();
    if (std::abs(resident_bytes - updated_resident_bytes) > kMinChangeFraction * limit_bytes_ ||
        Clock::now() >= update_due_time) {
      UpdateAllocatorMode(resident_bytes);
      while (UpdateBudget(ReadUsedMemoryBytes())) continue;
      updated_resident_bytes = resident_bytes;
      update_due_time = Clock::now() + kMaxUpdateInterval;
    }
    const auto growth_time = 1s * (burst_bytes_ - resident_bytes) / kMaxGrowthBytesPerSecond;
    const auto interval = std::clamp(growth_time, kMinCheckInterval, kMaxCheckInterval);
    SetMemoryCheckDeadline(interval < kMaxCheckInterval ? Clock::now() + std::chrono::ceil<Clock::duration>(
                                                                             interval + kMinCheckInterval)
                                                        : Clock::time_point::max());
    std::this_thread::sleep_for(interval);
  }
  SetMemoryCheckDeadline(Clock::time_point::max());
}

void ResourceMonitor::RunDiskMaintenance(const std::stop_token& stop) {
  MarkBackgroundThread(kStorageNiceness);
  while (!stop.stop_requested()) {
    const Clock::time_point deadline = Clock::now() + kRebalancePeriod;
    cache_.RebalanceChunks(rebalance_pool_, [&] { return Clock::now() < deadline; });
    disk_quota_.RefreshCapacity();
    std::this_thread::sleep_until(deadline);
  }
}

bool ResourceMonitor::UpdateBudget(double resident_bytes) {
  const double cached_bytes = cache_.GetResidentBytes();
  double uncached_bytes = std::max(0.0, resident_bytes - ReadFreedBytes() - cached_bytes);
  // The allocator counts a freed block as resident even if ReleasePages has returned its pages, which are
  // then subtracted twice. So a much lower value is measured again without such blocks.
  if (allocator_mode_ == AllocatorMode::kCompact &&
      uncached_bytes < required_bytes_ - kMaxUnverifiedDecreaseFraction * limit_bytes_) {
    PurgeFreedMemory();
    resident_bytes = ReadUsedMemoryBytes();
    uncached_bytes = std::max(0.0, resident_bytes - cache_.GetResidentBytes());
  }
  RecordUncachedBytes(uncached_bytes);

  const double budget_bytes =
      std::max(0.0, std::min(burst_bytes_ - kBufferFraction * limit_bytes_ - required_bytes_,
                             burst_bytes_ - uncached_bytes));
  const double step_budget_bytes = std::max(budget_bytes, cached_bytes - kSpillStepBytes);
  const double max_cached_bytes =
      std::max(0.0, std::lerp(burst_bytes_, limit_bytes_, kUnspilledMarginFraction) - uncached_bytes);
  cache_.SetBudget(static_cast<uint64_t>(step_budget_bytes), static_cast<uint64_t>(max_cached_bytes));
  if (resident_bytes > burst_bytes_) PurgeFreedMemory();
  return step_budget_bytes > budget_bytes && cache_.GetResidentBytes() < cached_bytes;
}

void ResourceMonitor::RecordUncachedBytes(double byte_count) {
  if (Clock::now() >= half_window_end_) {
    half_window_end_ = Clock::now() + kRequiredMemoryWindow / 2;
    previous_minimum_bytes_ = std::exchange(current_minimum_bytes_, byte_count);
  }
  current_minimum_bytes_ = std::min(current_minimum_bytes_, byte_count);
  required_bytes_ = static_cast<uint64_t>(std::min(previous_minimum_bytes_, current_minimum_bytes_));
}

void ResourceMonitor::UpdateAllocatorMode(double resident_bytes) {
  const bool is_fast =
      allocator_mode_ == AllocatorMode::kFast
          ? resident_bytes < kFastModeEndFraction * limit_bytes_
          : resident_bytes > kMinFastModeBytes && resident_bytes < kFastModeStartFraction * limit_bytes_;
  const AllocatorMode mode = is_fast ? AllocatorMode::kFast : AllocatorMode::kCompact;
  if (std::exchange(allocator_mode_, mode) != mode) SetAllocatorMode(mode);
}

}  // namespace snapknn::row_store
