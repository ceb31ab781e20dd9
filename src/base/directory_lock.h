// Gives one process the exclusive use of a data directory.
#pragma once

#include <chrono>
#include <filesystem>
#include <thread>

namespace snapknn {

// A killed process holds its lock until the kernel has finished its disk writes and freed its memory and its
// unlinked files. Memory alone takes about 1 s per 6 GB.
constexpr std::chrono::milliseconds kDirectoryLockTimeout = std::chrono::minutes(3);

class DirectoryLock {
 public:
  // Blocks while another instance or process holds the lock. Throws Error(kStorage), also once the holder has
  // kept running for 5 s, or after `timeout`.
  explicit DirectoryLock(const std::filesystem::path& directory,
                         std::chrono::milliseconds timeout = kDirectoryLockTimeout);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

  // A child process that inherits this descriptor holds the lock too.
  int GetDescriptor() const { return descriptor_; }

 private:
  const int descriptor_;
  std::jthread heartbeat_thread_;
};

}  // namespace snapknn
