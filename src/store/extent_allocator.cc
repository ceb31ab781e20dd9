#include "store/extent_allocator.h"

#include <utility>

namespace snapknn::store {

uint64_t ExtentAllocator::AllocateExtent(size_t size) {
  auto& [written_offsets, discarded_offsets] = free_lists_[size];
  if (!written_offsets.empty()) return written_offsets.extract(written_offsets.begin()).value();
  disk_bytes_ += AlignSize(size);
  if (discarded_offsets.empty()) return std::exchange(end_offset_, end_offset_ + AlignSize(size));
  const uint64_t offset = discarded_offsets.back();
  discarded_offsets.pop_back();
  return offset;
}

bool ExtentAllocator::DiscardFreeExtents(ScratchFile& file) {
  for (auto& [size, list] : free_lists_) {
    if (list.written_offsets.empty()) continue;
    const auto first = list.written_offsets.begin();
    auto end = first;
    FileRange run{*first, 0};
    for (; end != list.written_offsets.end() && *end == run.offset + run.size; ++end)
      run.size += AlignSize(size);
    file.DiscardRange(run);
    disk_bytes_ -= run.size;
    list.discarded_offsets.insert(list.discarded_offsets.end(), first, end);
    list.written_offsets.erase(first, end);
    return true;
  }
  return false;
}

}  // namespace snapknn::store
