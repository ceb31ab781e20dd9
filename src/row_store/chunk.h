// A run of consecutive rows of one store, which moves between memory and the scratch file as a unit.
#pragma once

#include <atomic>
#include <bitset>
#include <new>
#include <utility>

#include "row_store/scratch_file.h"

namespace snapknn::row_store {

enum class Priority : uint8_t {
  kLow,     // These rows are spilled before all others, however often they are read.
  kNormal,  // These rows compete for memory by their recent reads.
  kHigh,    // A client waits for these rows, so their reads count several times.
};

// One atomic word with a chunk's pin count, its exclusive lock and its read count. A pin keeps the chunk
// where it is, in memory or in the file. The cache locks a chunk to move it and skips the chunks that are
// pinned, so a thread may hold any number of pins without the risk of a deadlock.
class ChunkLatch {
 public:
  // Adds a pin and `read_count` reads. Returns false, without a pin, if the chunk is locked.
  bool TryPin(uint32_t read_count) {
    if ((word_.fetch_add(kPin + read_count * kRead, std::memory_order_acquire) & kLock) == 0) [[likely]]
      return true;
    Unpin();
    return false;
  }
  void Pin(uint32_t read_count) {
    while (!TryPin(std::exchange(read_count, 0))) WaitForUnlock();
  }
  void Unpin() { word_.fetch_sub(kPin, std::memory_order_release); }

  // Returns false if the chunk is pinned or locked.
  bool TryLock();
  void Unlock();

  void WaitForUnlock() const;
  bool IsLocked() const { return (word_.load(std::memory_order_relaxed) & kLock) != 0; }
  bool IsPinnedOrLocked() const { return word_.load(std::memory_order_relaxed) % kRead != 0; }
  uint32_t GetReadCount() const { return word_.load(std::memory_order_relaxed) / kRead; }
  uint32_t TakeReadCount() {
    return GetReadCount() == 0 ? 0 : word_.fetch_and(kRead - 1, std::memory_order_relaxed) / kRead;
  }

 private:
  static constexpr uint64_t kLock = 1;
  static constexpr uint64_t kPin = 2;
  static constexpr uint64_t kRead = uint64_t{1} << 32;

  std::atomic<uint64_t> word_ = 0;
};

// The state that a RowStore and its RowCache share. A chunk is resident if it has `rows`, spilled if it has
// `checksums`, and unallocated if it has neither. A slot is the position of a row within its chunk.
struct alignas(64) Chunk {
  static constexpr size_t kMaxSlotCount = 256;
  using SlotSet = std::bitset<kMaxSlotCount>;

  size_t GetBytes() const { return size_t{slot_count} * row_bytes; }
  // Returns the first free slot, or `slot_count` if there is none.
  size_t FindFreeSlot() const { return (~live_slots)._Find_first(); }
  bool IsResident() const { return rows.load(std::memory_order_relaxed) != nullptr; }
  bool IsSpilled() const { return checksums != nullptr; }
  std::byte* GetResidentRow(size_t slot) const {
    return rows.load(std::memory_order_relaxed) + slot * row_bytes;
  }
  FileRange GetSpilledRow(size_t slot) const { return {file_offset + slot * row_bytes, row_bytes}; }

  // The next two methods need a spilled chunk and a pin. VerifyRow throws Error(kStorage).
  void SetChecksum(size_t slot, const std::byte* row);
  void VerifyRow(size_t slot, const std::byte* row) const;

  // The remaining methods need the lock. Those that take a file throw Error(kStorage) and then change
  // nothing.
  void AllocateRows();
  void FreeRows();
  void SpillRows(ScratchFile& file, uint64_t offset);
  void LoadRows(ScratchFile& file);
  void EraseStaleRows(ScratchFile& file);

  ChunkLatch latch;
  // This pointer is atomic only because a CPU prefetch reads it without a pin.
  std::atomic<std::byte*> rows = nullptr;
  // The checksums stay in memory, so that they also expose a write that the disk has lost.
  std::unique_ptr<uint32_t[]> checksums;
  uint64_t file_offset = 0;
  uint32_t row_bytes = 0;
  uint16_t slot_count = 0;
  std::atomic<Priority> priority = Priority::kNormal;
  // The chunk has free slots and has recently received a row, so more rows are likely to follow.
  std::atomic<bool> is_filling = false;
  std::atomic<bool> has_stale_rows = false;
  bool erases_freed_rows = true;
  bool is_open = false;  // The store lists the chunk as a target for new rows.

  uint32_t entry_index = 0;  // The cache's mutex guards this field.

  // The store's writer changes these sets while it holds a pin.
  SlotSet live_slots;
  SlotSet stale_slots;  // These slots are free, but their last rows are still in the file.
};

struct ChunkUnpinner {
  void operator()(Chunk* chunk) const { chunk->latch.Unpin(); }
};
// Owns one pin of a chunk.
using ChunkPin = std::unique_ptr<Chunk, ChunkUnpinner>;

inline ChunkPin PinChunk(Chunk& chunk, uint32_t read_count) {
  chunk.latch.Pin(read_count);
  return ChunkPin(&chunk);
}

}  // namespace snapknn::row_store
