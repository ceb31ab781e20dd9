#include "base/spare_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/directories.h"
#include "base/posix_file.h"

namespace snapknn {
namespace {

using std::filesystem::path;

constexpr uint64_t kMinFileBytes = 4096;

// Each size class gets the same number of bytes, except that most requests fit into the smallest files.
size_t ComputeTargetCount(size_t size_class, uint64_t data_bytes) {
  constexpr uint64_t kMaxCount = 128;
  const uint64_t class_bytes = std::bit_floor(std::clamp<uint64_t>(data_bytes / 128, 128 << 10, 64 << 20));
  return size_class == 0 ? kMaxCount : std::min(kMaxCount, class_bytes / (kMinFileBytes << size_class));
}

// Returns nothing for a file without a block, or with a second name.
std::optional<size_t> FindSizeClass(const path& file, size_t class_count) {
  struct stat status{};
  if (lstat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1)
    return std::nullopt;
  const uint64_t block_count = status.st_blocks * S_BLKSIZE / kMinFileBytes;
  if (block_count == 0) return std::nullopt;
  return std::min<size_t>(std::bit_width(block_count), class_count) - 1;
}

}  // namespace

SpareFiles::SpareFiles(path directory) : directory_(std::move(directory)) {
  std::error_code error;
  uint64_t last_number = 0;
  for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
       entry.increment(error)) {
    uint64_t number = 0;
    if (!absl::SimpleAtoi(entry->path().filename().string(), &number)) continue;
    last_number = std::max(last_number, number);
    AddFile(entry->path());
  }
  const MutexLock lock(mutex_);
  last_file_number_ = last_number;
  std::ranges::transform(files_, target_counts_.begin(), std::ranges::size);
}

uint64_t SpareFiles::ComputeTargetBytes(uint64_t data_bytes) {
  uint64_t byte_count = 0;
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class)
    byte_count += ComputeTargetCount(size_class, data_bytes) * (kMinFileBytes << size_class);
  return byte_count;
}

uint64_t SpareFiles::GetTotalBytes() const {
  const MutexLock lock(mutex_);
  uint64_t byte_count = 0;
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class)
    byte_count += files_[size_class].size() * (kMinFileBytes << size_class);
  return byte_count;
}

path SpareFiles::CreateName() { return directory_ / std::to_string(++last_file_number_); }

void SpareFiles::ShrinkSizeClass(size_t size_class, size_t file_count) {
  target_counts_[size_class] = file_count;
  for (std::vector<path>& files = files_[size_class]; files.size() > file_count; files.pop_back())
    unlink(files.back().c_str());
}

void SpareFiles::AdjustFiles(uint64_t data_bytes) {
  const MutexLock lock(mutex_);
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    ShrinkSizeClass(size_class, ComputeTargetCount(size_class, data_bytes));
    while (files_[size_class].size() < target_counts_[size_class]) {
      mkdir(directory_.c_str(), S_IRWXU);
      const path file = CreateName();
      try {
        PosixFile(file, O_WRONLY | O_CREAT | O_EXCL).AllocateBlocks(kMinFileBytes << size_class);
      } catch (const Error&) {
        unlink(file.c_str());
        return;
      }
      files_[size_class].push_back(file);
    }
  }
}

void SpareFiles::RemoveFiles() {
  const MutexLock lock(mutex_);
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) ShrinkSizeClass(size_class, 0);
}

std::optional<path> SpareFiles::TakeFile(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    std::vector<path>& files = files_[size_class];
    if (files.empty() || (kMinFileBytes << size_class) < byte_count) continue;
    path file = std::move(files.back());
    files.pop_back();
    return file;
  }
  return std::nullopt;
}

bool SpareFiles::TryRecycleFile(const path& file) {
  const std::optional<size_t> size_class = FindSizeClass(file, kSizeClassCount);
  path spare_file;
  {
    const MutexLock lock(mutex_);
    if (!size_class || files_[*size_class].size() >= target_counts_[*size_class]) return false;
    spare_file = CreateName();
  }
  if (rename(file.c_str(), spare_file.c_str()) != 0) return false;
  AddFile(spare_file);
  return true;
}

void SpareFiles::AddFile(const path& file) {
  std::optional<size_t> size_class = FindSizeClass(file, kSizeClassCount);
  try {
    if (const PosixFile opened_file(file, O_WRONLY); size_class && opened_file.GetSize() > 0) {
      // A power loss must not restore the file's previous name with other contents.
      SyncPath(directory_);
      SyncPath(directory_.parent_path());
      // The contents may be those of a deleted user.
      opened_file.OverwriteWithZeros();
      opened_file.Sync();
    }
  } catch (const Error&) {
    size_class.reset();
  }
  if (!size_class) {
    unlink(file.c_str());
    return;
  }
  const MutexLock lock(mutex_);
  files_[*size_class].push_back(file);
}

}  // namespace snapknn
