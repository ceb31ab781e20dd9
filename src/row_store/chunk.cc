#include "row_store/chunk.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace snapknn::row_store {
namespace {

constexpr std::align_val_t kRowAlignment{64};

uint32_t ComputeChecksum(const std::byte* row, size_t size) { return XXH3_64bits(row, size); }

}  // namespace

bool ChunkLatch::TryLock() {
  uint64_t word = word_.load(std::memory_order_relaxed);
  return word % kRead == 0 && word_.compare_exchange_strong(word, word | kLock, std::memory_order_acquire);
}

void ChunkLatch::Unlock() {
  word_.fetch_sub(kLock);
  word_.notify_all();
}

void ChunkLatch::WaitForUnlock() const {
  for (uint64_t word = word_.load(); (word & kLock) != 0; word = word_.load()) word_.wait(word);
}

void Chunk::VerifyRow(size_t slot, const std::byte* row) const {
  if (ComputeChecksum(row, row_bytes) == checksums[slot]) return;
  throw Error(ErrorCode::kStorage, "the row at offset {} of the scratch file has a wrong checksum",
              GetSpilledRow(slot).offset);
}

void Chunk::SetChecksum(size_t slot, const std::byte* row) {
  checksums[slot] = ComputeChecksum(row, row_bytes);
}

void Chunk::AllocateRows() { rows = static_cast<std::byte*>(operator new(GetBytes(), kRowAlignment)); }

void Chunk::FreeRows() { operator delete(rows.exchange(nullptr), kRowAlignment); }

void Chunk::SpillRows(ScratchFile& file, uint64_t offset) {
  auto new_checksums = std::make_unique<uint32_t[]>(slot_count);
  for (size_t slot = 0; slot < slot_count; ++slot) {
    if (live_slots[slot]) {
      new_checksums[slot] = ComputeChecksum(GetResidentRow(slot), row_bytes);
    } else {
      std::fill_n(GetResidentRow(slot), row_bytes, std::byte{0});
    }
  }
  file.WriteBytes(offset, {GetResidentRow(0), GetBytes()});
  checksums = std::move(new_checksums);
  file_offset = offset;
  stale_slots.reset();
  has_stale_rows = false;
  FreeRows();
}

void Chunk::LoadRows(ScratchFile& file) {
  AllocateRows();
  try {
    const FileRange extent{file_offset, GetBytes()};
    file.ReadRanges({&extent, 1}, GetResidentRow(0));
    for (size_t slot = 0; slot < slot_count; ++slot) {
      if (live_slots[slot]) VerifyRow(slot, GetResidentRow(slot));
    }
  } catch (const Error&) {
    FreeRows();
    throw;
  }
  checksums.reset();
}

void Chunk::EraseStaleRows(ScratchFile& file) {
  std::vector<FileRange> ranges;
  for (size_t first = 0, end = 0; first < slot_count; first = ++end) {
    while (end < slot_count && stale_slots[end]) ++end;
    if (end > first) ranges.push_back({GetSpilledRow(first).offset, (end - first) * row_bytes});
  }
  file.PrefetchRanges(ranges);
  for (const FileRange& range : ranges) file.WriteBytes(range.offset, std::vector<std::byte>(range.size));
  stale_slots.reset();
  has_stale_rows = false;
}

}  // namespace snapknn::row_store
