#include "base/disk_quota.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/byte_size.h"
#include "base/directories.h"
#include "base/error.h"

namespace snapknn {
namespace {

constexpr uint64_t kReserveStepBytes = 1 << 20;

// The file system also allocates blocks that list the extents of a file, up to a 340th of a fragmented
// scratch file on ext4. They count toward the limit, but no caller can charge them.
uint64_t GetChargeableBytes(uint64_t limit_bytes) {
  constexpr uint64_t kStepBytes = 32 << 10;
  return limit_bytes - limit_bytes / 256 / kStepBytes * kStepBytes;
}

}  // namespace

DiskQuota::DiskQuota(std::filesystem::path directory, uint64_t limit_bytes)
    : directory_(std::move(directory)),
      limit_bytes_(limit_bytes),
      reserve_descriptor_(CreateUnlinkedFile(directory_)) {}

DiskQuota::~DiskQuota() { close(reserve_descriptor_); }

DiskUsage DiskQuota::GetUsage() const {
  return {.used_bytes = GetUsedBytes(), .limit_bytes = capacity_bytes_};
}

void DiskQuota::ChargeBytes(std::atomic<uint64_t>& total_bytes, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  const uint64_t used_bytes = GetUsedBytes();
  if (used_bytes + byte_count > GetChargeableBytes(limit_bytes_)) {
    throw Error(ErrorCode::kStorage, "cannot write {} to {}: it holds {}, and its --disk-limit is {}",
                FormatByteSize(byte_count), directory_.string(), FormatByteSize(used_bytes),
                FormatByteSize(limit_bytes_));
  }
  if (used_bytes + byte_count + reserve_bytes_ + spare_files_.GetTotalBytes() >
      GetChargeableBytes(limit_bytes_)) {
    ResizeReserve(0);
    spare_files_.RemoveFiles();
  }
  total_bytes += byte_count;
}

void DiskQuota::ChargeScratch(uint64_t byte_count) {
  const MutexLock lock(releaser_mutex_);
  if (release_space_) release_space_(byte_count);
  ChargeBytes(scratch_bytes_, byte_count);
}

void DiskQuota::SetScratchSpaceReleaser(std::function<void(uint64_t)> release_space) {
  const MutexLock lock(releaser_mutex_);
  release_space_ = std::move(release_space);
}

void DiskQuota::RefreshCapacity() {
  const MutexLock lock(mutex_);
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory_, error).available + reserve_bytes_;
  if (error) return;
  const uint64_t used_bytes = std::min(GetUsedBytes(), limit_bytes_);
  const uint64_t unused_bytes = std::min(free_bytes, limit_bytes_ - used_bytes);
  capacity_bytes_ = std::max<uint64_t>(used_bytes + unused_bytes, 1);

  // The reserve stays released while the disk is nearly full, which is when its space is needed.
  const uint64_t target_bytes = GetTargetReserveBytes();
  if (target_bytes < reserve_bytes_ || (target_bytes > reserve_bytes_ && unused_bytes >= 2 * target_bytes))
    ResizeReserve(target_bytes);
  if (has_spare_files_ && unused_bytes >= 2 * (target_bytes + SpareFiles::ComputeTargetBytes(file_bytes_)))
    spare_files_.AdjustFiles(file_bytes_);
}

// Half of the reserve is freed at once, for the scratch file and a metadata member on the same file system.
// The rest is freed only as needed, because the program that has filled the file system may still be writing.
bool DiskQuota::ReleaseReserve(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  const uint64_t remaining_bytes =
      std::min(GetTargetReserveBytes() / 2, reserve_bytes_ - std::min(byte_count, reserve_bytes_));
  ResizeReserve(remaining_bytes);
  return remaining_bytes > 0 && reserve_bytes_ == remaining_bytes;
}

uint64_t DiskQuota::GetTargetReserveBytes() const {
  return (static_cast<uint64_t>(kDiskReserveFraction * file_bytes_) / kReserveStepBytes + 1) *
         kReserveStepBytes;
}

void DiskQuota::ResizeReserve(uint64_t byte_count) {
  if (byte_count > reserve_bytes_) {
    if (fallocate(reserve_descriptor_, 0, reserve_bytes_, byte_count - reserve_bytes_) == 0) {
      reserve_bytes_ = byte_count;
      return;
    }
    byte_count = reserve_bytes_;  // A failed fallocate may keep the blocks that it has allocated.
  }
  if (ftruncate(reserve_descriptor_, byte_count) == 0) reserve_bytes_ = byte_count;
}

}  // namespace snapknn
