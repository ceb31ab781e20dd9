// An open file of a data directory.
#pragma once

#include <filesystem>
#include <string>

namespace snapknn {

// Methods throw Error(kStorage).
class PosixFile {
 public:
  PosixFile(std::filesystem::path path, int flags);
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile();

  void Write(std::string_view contents) const;
  std::string Read(uint64_t offset, uint64_t size) const;
  void Sync() const;
  void DropCache() const;
  uint64_t GetSize() const;
  // Leaves a smaller file alone, including the blocks beyond its end.
  void LimitSize(uint64_t size) const;
  // Keeps the file's size.
  void AllocateBlocks(uint64_t byte_count) const;
  // No Write may precede this call.
  void OverwriteWithZeros() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace snapknn
