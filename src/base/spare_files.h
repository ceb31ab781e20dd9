// Files whose blocks are allocated in advance. On a full file system, a write goes into one of them. That
// frees no block which another program could take first.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/mutex.h"

namespace snapknn {

// The sizes of the files are powers of two. All methods are thread-safe, and none throws: a file that cannot
// be created or erased is only missing.
class SpareFiles {
 public:
  // Adopts the files that an earlier process has left in `directory`, which need not exist.
  explicit SpareFiles(std::filesystem::path directory);

  // Returns the total size of the spare files that `data_bytes` of other files get.
  static uint64_t ComputeTargetBytes(uint64_t data_bytes);
  uint64_t GetTotalBytes() const;

  // Creates the files that are missing for `data_bytes`, as far as they fit, and removes the surplus.
  void AdjustFiles(uint64_t data_bytes);
  void RemoveFiles();

  // Passes the smallest file with room for `byte_count` to the caller, who must rename, add or remove it.
  std::optional<std::filesystem::path> TakeFile(uint64_t byte_count);
  // Moves the obsolete `file` here if a spare file of its size has been taken, and returns whether it did.
  bool TryRecycleFile(const std::filesystem::path& file);
  // Overwrites the contents of `file`, whose name is from TakeFile, and makes it a spare file.
  void AddFile(const std::filesystem::path& file);

 private:
  static constexpr size_t kSizeClassCount = 15;  // From 4 KiB to 64 MiB.

  std::filesystem::path CreateName() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ShrinkSizeClass(size_t size_class, size_t file_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::filesystem::path directory_;
  mutable Mutex mutex_;
  std::array<std::vector<std::filesystem::path>, kSizeClassCount> files_ ABSL_GUARDED_BY(mutex_);
  std::array<size_t, kSizeClassCount> target_counts_ ABSL_GUARDED_BY(mutex_) = {};
  uint64_t last_file_number_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace snapknn
