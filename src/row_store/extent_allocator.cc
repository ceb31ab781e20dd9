#include "row_store/extent_allocator.h"

#include <utility>

namespace snapknn::row_store {

uint64_t ExtentAllocator::AllocateExtent(size_t size) {
  for (auto& [extents, byte_count] : free_lists_) {
    const auto extent = extents.lower_bound({size, 0});
    if (extent == extents.end() || extent->first != size) continue;
    byte_count -= AlignSize(size);
    return extents.extract(extent).value().second;
  }
  return std::exchange(end_offset_, end_offset_ + AlignSize(size));
}

void ExtentAllocator::FreeExtent(FileRange extent, Contents contents) {
  free_lists_[contents].extents.emplace(extent.size, extent.offset);
  free_lists_[contents].byte_count += AlignSize(extent.size);
}

ExtentAllocator::ExtentRun ExtentAllocator::TakeRun(Contents contents) {
  // The file's reads wait while a run is discarded.
  constexpr size_t kMaxRunExtentCount = 64;
  auto& [extents, byte_count] = free_lists_[contents];
  const auto [size, offset] = *extents.begin();
  FileRange range{offset, 0};
  for (size_t count = 0; count < kMaxRunExtentCount && extents.erase({size, offset + range.size}) > 0;
       ++count)
    range.size += AlignSize(size);
  byte_count -= range.size;
  return ExtentRun{range, size};
}

void ExtentAllocator::FreeRun(ExtentRun run, Contents contents) {
  for (size_t offset = 0; offset < run.range.size; offset += AlignSize(run.extent_size))
    FreeExtent({run.range.offset + offset, run.extent_size}, contents);
}

}  // namespace snapknn::row_store
