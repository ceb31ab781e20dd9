// A scratch file that counts its traffic, and whose pages can be dropped from the page cache.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"
#include "row_store/scratch_file.h"

namespace snapknn::alternatives {

// The class is not thread-safe, and aborts if a system call fails.
class MeasuredFile : public row_store::ScratchFile {
 public:
  explicit MeasuredFile(const std::filesystem::path& directory)
      : descriptor_(open(directory.c_str(), O_TMPFILE | O_RDWR | O_NOATIME, 0600)) {
    SNAPKNN_CHECK(descriptor_ >= 0);
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  MeasuredFile(const MeasuredFile&) = delete;
  MeasuredFile& operator=(const MeasuredFile&) = delete;
  ~MeasuredFile() override { close(descriptor_); }

  uint64_t GetReadCount() const { return read_count_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }

  // The page cache would otherwise add to the memory budget.
  void DropPageCache() {
    if (std::exchange(synced_bytes_, written_bytes_) != written_bytes_)
      SNAPKNN_CHECK(fdatasync(descriptor_) == 0);
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  }

  void WriteBytes(uint64_t offset, std::span<const std::byte> bytes) override {
    SNAPKNN_CHECK(pwrite(descriptor_, bytes.data(), bytes.size(), offset) == std::ssize(bytes));
    written_bytes_ += bytes.size();
  }

  void ReadRanges(std::span<const row_store::FileRange> ranges, std::byte* output) override {
    for (const auto& [offset, size] : ranges)
      SNAPKNN_CHECK(
          std::cmp_equal(pread(descriptor_, std::exchange(output, output + size), size, offset), size));
    read_count_ += ranges.size();
  }

  void PrefetchRanges(std::span<const row_store::FileRange> ranges) override {
    for (const auto& [offset, size] : ranges) posix_fadvise(descriptor_, offset, size, POSIX_FADV_WILLNEED);
  }

  void DiscardRange(row_store::FileRange range) override {
    SNAPKNN_CHECK(
        fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset, range.size) == 0);
  }

 private:
  const int descriptor_;
  uint64_t read_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t synced_bytes_ = 0;
};

}  // namespace snapknn::alternatives
