// Accounts for the disk space of a data directory, and enforces --disk-limit.
#pragma once

#include <atomic>
#include <filesystem>

#include "base/file_system.h"
#include "base/mutex.h"
#include "base/spare_files.h"

namespace snapknn {

constexpr double kDiskReserveFraction = 0.125;

// The quota also holds a reserve: an unlinked file of kDiskReserveFraction of the data's size. If another
// program fills the file system, the reserve's space lets the cluster store removals, and the checkpoints
// that free more. If that program also takes the released space, the spare files remain. All methods are
// thread-safe.
class DiskQuota {
 public:
  // `directory` must exist. Throws Error(kStorage).
  DiskQuota(std::filesystem::path directory, uint64_t limit_bytes);
  DiskQuota(const DiskQuota&) = delete;
  DiskQuota& operator=(const DiskQuota&) = delete;
  ~DiskQuota();

  // Never blocks. The returned limit is lower than the configured one if the file system has less space.
  DiskUsage GetUsage() const;

  // Counts a file that is about to be written. Throws Error(kStorage) if it would exceed the limit.
  void ChargeFile(uint64_t byte_count) { ChargeBytes(file_bytes_, byte_count); }
  void AddExistingFile(uint64_t byte_count) { file_bytes_ += byte_count; }
  void ReleaseFile(uint64_t byte_count) { file_bytes_ -= byte_count; }
  // The same for a part of the scratch file.
  void ChargeScratch(uint64_t byte_count);
  void ReleaseScratch(uint64_t byte_count) { scratch_bytes_ -= byte_count; }
  // See FileSystem.
  void SetScratchSpaceReleaser(std::function<void(uint64_t)> release_space);

  // Measures the file system's free space, and resizes the reserve and the spare files. Call it about once
  // per second.
  void RefreshCapacity();
  // Frees at least `byte_count` bytes of the reserve, or all of it. Returns whether another call can free
  // more.
  bool ReleaseReserve(uint64_t byte_count);
  // Call this once the directory is known to belong to the cluster. No spare file is created before.
  void EnableSpareFiles() {
    if (!has_spare_files_.exchange(true)) RefreshCapacity();
  }
  SpareFiles& GetSpareFiles() { return spare_files_; }

 private:
  void ChargeBytes(std::atomic<uint64_t>& total_bytes, uint64_t byte_count);
  uint64_t GetUsedBytes() const { return file_bytes_ + scratch_bytes_; }
  uint64_t GetTargetReserveBytes() const;
  void ResizeReserve(uint64_t byte_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::filesystem::path directory_;
  const uint64_t limit_bytes_;
  const int reserve_descriptor_;
  SpareFiles spare_files_{directory_ / ".spare"};
  std::atomic<bool> has_spare_files_ = false;
  std::atomic<uint64_t> file_bytes_ = 0;
  std::atomic<uint64_t> scratch_bytes_ = 0;
  std::atomic<uint64_t> capacity_bytes_ = limit_bytes_;

  Mutex releaser_mutex_;  // It is locked before mutex_.
  std::function<void(uint64_t)> release_space_ ABSL_GUARDED_BY(releaser_mutex_);

  Mutex mutex_;
  uint64_t reserve_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace snapknn
