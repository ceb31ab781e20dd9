// Assigns ranges of the scratch file to spilled chunks.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "store/scratch_file.h"

namespace snapknn::store {

// Chunks have few distinct sizes and the file is sparse, so a free list per size suffices. Not thread-safe.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(size_t alignment) : alignment_(alignment) {}

  // Returns the bytes of the extents that are in use, or free but not yet discarded.
  uint64_t GetDiskBytes() const { return disk_bytes_; }

  // Returns the offset of an extent. The caller must overwrite all `size` bytes, which may hold freed rows.
  uint64_t AllocateExtent(size_t size);
  void FreeExtent(FileRange extent) { free_lists_[extent.size].written_offsets.insert(extent.offset); }
  // Discards one run of adjacent free extents, and returns false if there is none. Throws Error(kStorage).
  bool DiscardFreeExtents(ScratchFile& file);

 private:
  struct FreeList {
    std::set<uint64_t> written_offsets;
    std::vector<uint64_t> discarded_offsets;
  };

  size_t AlignSize(size_t size) const { return (size + alignment_ - 1) / alignment_ * alignment_; }

  size_t alignment_;
  uint64_t end_offset_ = 0;
  uint64_t disk_bytes_ = 0;
  std::map<size_t, FreeList> free_lists_;
};

}  // namespace snapknn::store
