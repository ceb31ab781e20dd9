// Rows of one size with stable IDs, each of which is either in memory or in the scratch file of a RowCache.
#pragma once

#include <array>
#include <bit>
#include <optional>
#include <queue>

#include "base/error.h"
#include "base/parallel.h"
#include "row_store/row_cache.h"

namespace snapknn::row_store {

class SpilledRowWriter;

using RowId = uint32_t;
constexpr RowId kNoRow = UINT32_MAX;

// Read access to one row. It pins the chunk of a resident row, so it should be short-lived, and it owns a
// copy of a spilled row. It must not outlive its store.
class RowReference {
 public:
  template <typename T = std::byte>
  const T* GetData() const {
    return reinterpret_cast<const T*>(data_);
  }

 private:
  friend class RowStore;

  std::byte* data_ = nullptr;
  ChunkPin pin_;
  std::unique_ptr<std::byte[]> copy_;
};

struct RowStoreOptions {
  Priority priority = Priority::kNormal;
  // If this flag is set, the bytes of a freed row leave the scratch file. Users' vectors need that.
  bool erases_freed_rows = true;
  // If this flag is set, a new row gets the smallest free ID, even if that needs a small write to the file.
  // Otherwise new rows go to memory, and up to a third of the IDs in spilled chunks stay unused.
  bool keeps_ids_dense = true;
  // The store sets this flag if it loses rows. The default is RowCache::GetSharedLossFlag().
  std::atomic<bool>* loss_flag = nullptr;
};

// One thread at a time may call the non-const methods. Const methods may run beside them on any thread,
// provided that no row is read while it is modified or freed. Every RowId that is passed must be live.
//
// A method that needs the scratch file throws Error(kStorage) if the file fails or a checksum is wrong. The
// rows of that call are then lost; no later read returns wrong bytes. A row is aligned to 16 bytes, or to the
// largest power of 2 that divides `row_bytes` if that is smaller. Adding rows fails in the same way if they
// fit neither into the memory nor into the file.
class RowStore {
 public:
  // Receives a row's index in the requested batch and its bytes, which are valid during the call.
  using RowVisitor = absl::FunctionRef<void(size_t index, const std::byte* row)>;

  RowStore(RowCache& cache, size_t row_bytes, RowStoreOptions options = {});

  RowCache& GetCache() const { return *cache_; }
  size_t GetRowBytes() const { return row_bytes_; }
  size_t GetRowCount() const { return row_count_; }
  // Returns a number above every RowId that was ever returned.
  size_t GetRowIdLimit() const { return row_id_limit_; }
  void SetPriority(Priority priority);

  // `bytes` has GetRowBytes() bytes.
  RowId AddRow(std::span<const std::byte> bytes);
  // Adds the consecutive rows of `bytes` and writes their IDs to `rows`.
  void AddRows(std::span<const std::byte> bytes, std::span<RowId> rows);
  // Adds the row that each of `sources` points to. The tasks of `runner` copy them, and take the page faults
  // of the new memory. No new row can be spilled during the call.
  void AddRows(std::span<const std::byte* const> sources, std::span<RowId> rows, ParallelRunner& runner);
  // Never uses the file and never throws.
  void FreeRow(RowId row);

  // Calls modify(std::byte* row), which may change the row in place. A spilled row is read and written back.
  template <typename Modifier>
  void ModifyRow(RowId row, Modifier modify) {
    const RowReference reference = ReadRow(row);
    modify(reference.data_);
    if (reference.copy_) WriteRow(row, {reference.data_, row_bytes_});
  }
  // Replaces a row without reading it.
  void WriteRow(RowId row, std::span<const std::byte> bytes);

  RowReference ReadRow(RowId row) const {
    const auto [chunk, slot] = LocateRow(row);
    RowReference reference;
    reference.pin_ = PinChunk(chunk, 1);
    if (chunk.IsResident()) [[likely]] {
      reference.data_ = chunk.GetResidentRow(slot);
    } else {
      CopySpilledRow(slot, reference);
    }
    return reference;
  }
  // Never blocks. Returns nothing if the row is spilled or its chunk is being moved.
  std::optional<RowReference> ReadRowIfResident(RowId row) const;
  // Visits each of `rows`, which may repeat, in an unspecified order. The reads of spilled rows are sorted,
  // merged and overlapped, with a buffer of bounded size. The visitor may use this store.
  void VisitRows(std::span<const RowId> rows, RowVisitor visit) const;
  // Copies `rows` to `output` in their order, with the reads of VisitRows.
  void ReadRows(std::span<const RowId> rows, std::span<std::byte> output) const;

  // The answer is a hint, because the cache may move the row at any time.
  bool IsResident(RowId row) const { return LocateRow(row).chunk.IsResident(); }
  // Starts to load `size` bytes at `offset` of a resident row into the CPU's cache.
  [[gnu::always_inline]] void PrefetchRow(RowId row, size_t offset = 0, size_t size = UINT32_MAX) const {
    const auto [chunk, slot] = LocateRow(row);
    const std::byte* rows = chunk.rows.load(std::memory_order_relaxed);
    if (rows == nullptr) return;
    const size_t end = slot * row_bytes_ + std::min(row_bytes_, offset + size);
    for (size_t line = (slot * row_bytes_ + offset) / 64; line * 64 < end; ++line)
      __builtin_prefetch(rows + line * 64);
  }
  // Starts the disk reads of the spilled ones among `rows`, so that later calls for single rows do not wait.
  void PrefetchSpilledRows(std::span<const RowId> rows) const;

 private:
  struct Location {
    Chunk& chunk;
    size_t slot;
  };
  // Returns the chunks of a segment to the cache before it deletes them.
  struct SegmentDeleter {
    void operator()(Chunk* chunks) const;

    RowCache* cache;
    size_t chunk_count;
  };

  // The first chunks have 1, 1, 2, 4, ... slots, so that a small store reserves little memory. All chunks
  // from row 2^slot_bit_count_ on have that many slots.
  size_t GetChunkIndex(RowId row) const {
    return row >> slot_bit_count_ == 0 ? std::bit_width(row) : (row >> slot_bit_count_) + slot_bit_count_;
  }
  size_t GetFirstRow(size_t chunk_index) const {
    return chunk_index > slot_bit_count_ ? (chunk_index - slot_bit_count_) << slot_bit_count_
                                         : (size_t{1} << chunk_index) / 2;
  }
  Chunk& GetChunk(size_t chunk_index) const {
    const size_t segment = std::bit_width(chunk_index + 1) - 1;
    return segments_[segment][chunk_index + 1 - (size_t{1} << segment)];
  }
  Location LocateRow(RowId row) const {
    const size_t chunk_index = GetChunkIndex(row);
    return {GetChunk(chunk_index), row - GetFirstRow(chunk_index)};
  }

  std::atomic<bool>& GetLossFlag() const;
  // Sets the loss flag if `error` is a failure of the file, and throws it.
  [[noreturn]] void ReportLoss(const Error& error) const;
  void AppendChunk();
  // Returns a pin of the first open chunk, which is then allocated and has a free slot.
  ChunkPin PinOpenChunk();
  void CloseFirstChunk();
  // Fills `rows` with the IDs of new rows. Calls write_rows(ChunkPin, first, end) for each range of them that
  // lies in one chunk.
  void AllocateRows(std::span<RowId> rows, absl::FunctionRef<void(ChunkPin, size_t, size_t)> write_rows);
  // The chunk of `row` must be pinned.
  void WriteNewRow(RowId row, const std::byte* source, SpilledRowWriter& writer) const;
  // Replaces the pin of `reference` with a copy of the row.
  void CopySpilledRow(size_t slot, RowReference& reference) const;

  RowCache* cache_;
  size_t row_bytes_;
  size_t slot_bit_count_;
  // Segment s has 2^s chunks. Chunks therefore never move, and readers need no lock while the store grows.
  std::array<std::unique_ptr<Chunk[], SegmentDeleter>, 32> segments_;
  RowStoreOptions options_;
  size_t chunk_count_ = 0;
  size_t row_count_ = 0;
  size_t row_id_limit_ = 0;
  // These are the indices of the chunks that new rows may go to.
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> open_chunks_;
};

}  // namespace snapknn::row_store
