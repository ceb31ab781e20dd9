// Keeps a real node within its memory limit, by giving the row cache the memory that nothing else needs.
// docs/internals/limits.md describes the policy.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "base/allocator.h"
#include "base/disk_quota.h"
#include "base/thread_pool.h"
#include "row_store/row_cache.h"

namespace snapknn::row_store {

// One thread follows the resident set size. Another does the work that may wait for the disk: it rebalances
// the cache, and updates the disk quota.
class ResourceMonitor {
 public:
  // The number of threads that move chunks follows `compute_thread_count`.
  ResourceMonitor(uint64_t memory_limit_bytes, size_t compute_thread_count, RowCache& cache,
                  DiskQuota& disk_quota);

  // Returns the memory outside the cache, at its lowest during the last kRequiredMemoryWindow at most. That
  // excludes the buffers of a round.
  uint64_t GetRequiredBytes() const { return required_bytes_; }

 private:
  using Clock = std::chrono::steady_clock;

  void RunMemoryChecks(const std::stop_token& stop);
  void RunDiskMaintenance(const std::stop_token& stop);
  // Returns whether the cache has spilled rows and must spill more.
  bool UpdateBudget(double resident_bytes);
  void RecordUncachedBytes(double byte_count);
  void UpdateAllocatorMode(double resident_bytes);

  const double limit_bytes_;
  const double burst_bytes_;  // The limit without its margin.
  RowCache& cache_;
  DiskQuota& disk_quota_;
  std::atomic<uint64_t> required_bytes_ = 0;

  // Only the memory thread uses these fields.
  AllocatorMode allocator_mode_ = AllocatorMode::kCompact;
  Clock::time_point half_window_end_;
  double current_minimum_bytes_ = ReadResidentBytes();
  double previous_minimum_bytes_ = 0;

  ThreadPool rebalance_pool_;
  std::jthread memory_thread_;
  std::jthread disk_thread_;
};

}  // namespace snapknn::row_store
