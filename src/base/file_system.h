// A flat directory of files that are immutable or only grow. Protocol code reaches the disk only through
// FileSystem.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace snapknn {

struct DiskUsage {
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = 0;  // 0: none.
};

// Writes one file in parts. The file gets its name only in CommitFile, and the destructor discards it before
// that. All three may block, and the methods throw Error(kStorage), after which only the destructor may run.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  virtual void AppendBytes(std::string_view bytes) = 0;
  // Has the guarantees of FileSystem::WriteFile.
  virtual void CommitFile() = 0;
};

// Methods block, are thread-safe, and throw Error(kStorage).
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates or replaces `name` atomically, and returns once the contents and the name are durable. After a
  // failure or a power loss the file has either its previous state or all of `contents`.
  virtual void WriteFile(const std::string& name, std::string_view contents) = 0;

  // Starts a file of `size` bytes. The default writer collects them in memory and calls WriteFile.
  virtual std::unique_ptr<FileWriter> CreateWriter(const std::string& name, uint64_t size);

  // Appends to a file of `offset` bytes, or creates it if that is 0. After a failure or a power loss, the
  // file may be missing or have any contents. `syncs` also writes it back, and drops it from the page cache.
  // The default implementation rewrites the file.
  virtual void AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool syncs);
  virtual uint64_t GetFileSize(const std::string& name) { return ReadFile(name, 0, UINT64_MAX).size(); }

  // Returns up to `size` bytes from `offset`; fewer only at the end of the file.
  virtual std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) = 0;

  // Ignores a missing file. A power loss may undo the removal.
  virtual void RemoveFile(const std::string& name) = 0;

  // Returns the names in ascending order.
  virtual std::vector<std::string> ListFiles() = 0;

  // Unlike the other methods, this one never blocks. The usage includes the node's scratch file.
  virtual DiskUsage GetDiskUsage() const { return {}; }
  // `release_space` gets the size of each extension of the scratch file beforehand, on any thread, and may
  // remove files. It may be null. The previous function has returned when this call does.
  virtual void SetScratchSpaceReleaser(std::function<void(uint64_t)> /*release_space*/) {}

 protected:
  static void RequireFileSize(const std::string& name, uint64_t size, uint64_t offset);
};

}  // namespace snapknn
