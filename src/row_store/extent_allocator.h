// Assigns ranges of the scratch file to spilled chunks.
#pragma once

#include <array>
#include <set>

#include "row_store/scratch_file.h"

namespace snapknn::row_store {

// Chunks have few distinct sizes and the file is sparse, so a free extent is reused only at its own size. The
// class is not thread-safe.
class ExtentAllocator {
 public:
  // What a free extent contains. Extents are reused in this order.
  enum Contents : uint8_t {
    kRowsToErase,
    kObsoleteRows,  // These rows may stay in the file.
    kNothing,       // The extent is a hole, and takes no disk space.
  };

  // Adjacent free extents of one size.
  struct ExtentRun {
    FileRange range;
    size_t extent_size;
  };

  explicit ExtentAllocator(size_t alignment) : alignment_(alignment) {}

  uint64_t GetDiskBytes() const { return end_offset_ - GetFreeBytes(kNothing); }
  uint64_t GetFreeBytes(Contents contents) const { return free_lists_[contents].byte_count; }
  size_t GetFreeCount(Contents contents) const { return free_lists_[contents].extents.size(); }

  // Returns the offset of an extent. The caller must overwrite all `size` bytes, which may hold freed rows.
  uint64_t AllocateExtent(size_t size);
  void FreeExtent(FileRange extent, Contents contents);

  // Removes a run of bounded length from a free list that is not empty, so that the caller can discard it
  // and then call FreeRun.
  ExtentRun TakeRun(Contents contents);
  void FreeRun(ExtentRun run, Contents contents);

 private:
  struct FreeList {
    std::set<std::pair<size_t, uint64_t>> extents;  // An entry is a size and an offset.
    uint64_t byte_count = 0;
  };

  size_t AlignSize(size_t size) const { return (size + alignment_ - 1) / alignment_ * alignment_; }

  size_t alignment_;
  uint64_t end_offset_ = 0;
  std::array<FreeList, kNothing + 1> free_lists_;
};

}  // namespace snapknn::row_store
