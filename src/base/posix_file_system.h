// The FileSystem of a real process.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>

#include "base/directory_lock.h"
#include "base/disk_quota.h"
#include "base/file_system.h"

namespace snapknn {

// Names that start with '.' are reserved. ListFiles omits them, and subdirectories such as lost+found.
class PosixFileSystem : public FileSystem {
 public:
  // Creates `directory` if it is missing, waits for its DirectoryLock, and removes the
  // temporary files of interrupted writes. Throws Error(kStorage).
  explicit PosixFileSystem(const std::filesystem::path& directory, uint64_t limit_bytes = UINT64_MAX);

  DiskQuota& GetQuota() { return quota_; }

  // If the final sync of the directory fails, a new file is removed again, and a replaced one may have either
  // contents after a power loss.
  void WriteFile(const std::string& name, std::string_view contents) override;
  // Allocates all blocks at once, so that no later part finds the file system full.
  std::unique_ptr<FileWriter> CreateWriter(const std::string& name, uint64_t size) override;
  // Uses neither the reserve nor a spare file.
  void AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool syncs) override;
  uint64_t GetFileSize(const std::string& name) override;
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) override;
  void RemoveFile(const std::string& name) override;
  std::vector<std::string> ListFiles() override;
  DiskUsage GetDiskUsage() const override { return quota_.GetUsage(); }
  void SetScratchSpaceReleaser(std::function<void(uint64_t)> release_space) override {
    quota_.SetScratchSpaceReleaser(std::move(release_space));
  }

 private:
  class Writer;

  static std::filesystem::path CreateDirectory(const std::filesystem::path& directory);
  // Returns `directory`.
  static std::filesystem::path RemoveTemporaryFiles(const std::filesystem::path& directory);
  std::filesystem::path GetPath(const std::string& name) const;
  // Opens a writer and passes it to `fill_file`. Both are repeated if the file system is full.
  std::unique_ptr<Writer> OpenWriter(const std::string& name, uint64_t size,
                                     absl::FunctionRef<void(Writer&)> fill_file);
  // Records the bytes that the quota counts for `name`, and releases those that it counted before.
  void SetChargedBytes(const std::string& name, uint64_t byte_count);

  const std::filesystem::path directory_;
  const DirectoryLock lock_;
  std::atomic<uint64_t> temporary_file_count_ = 0;
  DiskQuota quota_;
  Mutex mutex_;
  absl::flat_hash_map<std::string, uint64_t> charged_bytes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace snapknn
