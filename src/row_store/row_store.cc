#include "row_store/row_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "row_store/spilled_rows.h"

namespace snapknn::row_store {

RowStore::RowStore(RowCache& cache, size_t row_bytes, RowStoreOptions options)
    : cache_(&cache), row_bytes_(row_bytes), options_(options) {
  SNAPKNN_CHECK(row_bytes > 0 && row_bytes <= UINT32_MAX);
  slot_bit_count_ =
      std::bit_width(std::clamp<size_t>(cache.chunk_bytes_ / row_bytes, 1, Chunk::kMaxSlotCount)) - 1;
}

void RowStore::SegmentDeleter::operator()(Chunk* chunks) const {
  for (Chunk& chunk : std::span(chunks, chunk_count)) SNAPKNN_CHECK(cache->ReleaseChunk(chunk));
  delete[] chunks;
}

void RowStore::SetPriority(Priority priority) {
  options_.priority = priority;
  for (size_t index = 0; index < chunk_count_; ++index) GetChunk(index).priority = priority;
}

std::atomic<bool>& RowStore::GetLossFlag() const {
  return options_.loss_flag != nullptr ? *options_.loss_flag : cache_->GetSharedLossFlag();
}

void RowStore::ReportLoss(const Error& error) const {
  if (error.GetCode() == ErrorCode::kStorage && !GetLossFlag().exchange(true)) {
    ++cache_->loss_count_;
    spdlog::error("rows are lost and must be loaded again: {}", error.what());
  }
  throw Error(error);
}

void RowStore::AppendChunk() {
  const size_t index = chunk_count_++;
  SNAPKNN_CHECK(GetFirstRow(index + 1) <= kNoRow);
  if (std::has_single_bit(chunk_count_))
    segments_[std::bit_width(index)] = {new Chunk[chunk_count_], SegmentDeleter{cache_, chunk_count_}};
  Chunk& chunk = GetChunk(index);
  chunk.row_bytes = row_bytes_;
  chunk.slot_count = GetFirstRow(index + 1) - GetFirstRow(index);
  chunk.priority = options_.priority;
  chunk.erases_freed_rows = options_.erases_freed_rows;
  chunk.is_open = true;
  open_chunks_.push(index);
}

ChunkPin RowStore::PinOpenChunk() {
  constexpr size_t kSlotsPerUnusedSlot = 3;
  for (;; CloseFirstChunk()) {
    if (open_chunks_.empty()) AppendChunk();
    Chunk& chunk = GetChunk(open_chunks_.top());
    ChunkPin pin = PinChunk(chunk, 0);
    if (!chunk.IsResident() && !chunk.IsSpilled() && !cache_->TryAllocateChunk(chunk)) {
      // The caller's edit is incomplete. The file is intact, so ReportLoss must not count this loss.
      GetLossFlag() = true;
      throw RowCache::CreateCapacityError();
    }
    if (chunk.IsResident() || options_.keeps_ids_dense) return pin;
    if (kSlotsPerUnusedSlot * (chunk.slot_count - chunk.live_slots.count()) < chunk.slot_count) continue;
    pin.reset();
    chunk.is_filling = true;
    cache_->RequestLoad(chunk);
    pin = PinChunk(chunk, 0);
    if (chunk.IsResident()) return pin;
  }
}

void RowStore::CloseFirstChunk() {
  GetChunk(open_chunks_.top()).is_open = false;
  open_chunks_.pop();
}

RowId RowStore::AddRow(std::span<const std::byte> bytes) {
  RowId row = kNoRow;
  AddRows(bytes, {&row, 1});
  return row;
}

void RowStore::AllocateRows(std::span<RowId> rows,
                            absl::FunctionRef<void(ChunkPin, size_t, size_t)> write_rows) {
  for (size_t index = 0; index < rows.size();) {
    ChunkPin chunk = PinOpenChunk();
    const size_t first_index = index;
    const size_t first_row = GetFirstRow(open_chunks_.top());
    size_t slot = chunk->FindFreeSlot();
    for (; slot < chunk->slot_count && index < rows.size(); slot = chunk->FindFreeSlot(), ++index) {
      chunk->live_slots[slot] = true;
      chunk->stale_slots[slot] = false;
      rows[index] = first_row + slot;
      row_id_limit_ = std::max(row_id_limit_, first_row + slot + 1);
      ++row_count_;
    }
    chunk->is_filling.store(slot < chunk->slot_count, std::memory_order_relaxed);
    if (slot == chunk->slot_count) CloseFirstChunk();
    write_rows(std::move(chunk), first_index, index);
  }
}

void RowStore::WriteNewRow(RowId row, const std::byte* source, SpilledRowWriter& writer) const {
  const auto [chunk, slot] = LocateRow(row);
  if (chunk.IsResident()) {
    std::memcpy(chunk.GetResidentRow(slot), source, row_bytes_);
  } else {
    writer.AddRow(chunk, slot, source);
  }
}

void RowStore::AddRows(std::span<const std::byte> bytes, std::span<RowId> rows) try {
  SNAPKNN_CHECK(bytes.size() == rows.size() * row_bytes_);
  SpilledRowWriter writer(cache_->file_.get());
  AllocateRows(rows, [&](const ChunkPin&, size_t first, size_t end) {
    for (size_t index = first; index < end; ++index)
      WriteNewRow(rows[index], &bytes[index * row_bytes_], writer);
  });
  writer.WriteQueuedRows();
} catch (const Error& error) {
  ReportLoss(error);
}

void RowStore::AddRows(std::span<const std::byte* const> sources, std::span<RowId> rows,
                       ParallelRunner& runner) try {
  // Tasks that fault on the same huge page would each clear one.
  constexpr size_t kTaskBytes = 2 << 20;
  SNAPKNN_CHECK(sources.size() == rows.size());
  std::vector<ChunkPin> pins;
  AllocateRows(rows, [&](ChunkPin pin, size_t, size_t) { pins.push_back(std::move(pin)); });
  runner.VisitRanges(rows.size(), kTaskBytes / row_bytes_ + 1, [&](size_t first, size_t end) {
    SpilledRowWriter writer(cache_->file_.get());
    for (size_t index = first; index < end; ++index) WriteNewRow(rows[index], sources[index], writer);
    writer.WriteQueuedRows();
  });
} catch (const Error& error) {
  ReportLoss(error);
}

void RowStore::FreeRow(RowId row) {
  const auto [chunk, slot] = LocateRow(row);
  ChunkPin pin = PinChunk(chunk, 0);
  SNAPKNN_CHECK(chunk.live_slots[slot]);
  if (!std::exchange(chunk.is_open, true)) open_chunks_.push(GetChunkIndex(row));
  chunk.live_slots[slot] = false;
  --row_count_;
  if (chunk.IsSpilled() && chunk.erases_freed_rows) {
    chunk.stale_slots[slot] = true;
    chunk.has_stale_rows = true;
  }
  pin.reset();
  // An empty chunk that a RowReference still pins stays allocated until it is reused or evicted.
  if (chunk.live_slots.none()) cache_->ReleaseChunk(chunk);
}

void RowStore::WriteRow(RowId row, std::span<const std::byte> bytes) try {
  SNAPKNN_CHECK(bytes.size() == row_bytes_);
  const auto [chunk, slot] = LocateRow(row);
  const ChunkPin pin = PinChunk(chunk, 0);
  if (chunk.IsResident()) {
    std::ranges::copy(bytes, chunk.GetResidentRow(slot));
    return;
  }
  SpilledRowWriter writer(cache_->file_.get());
  writer.AddRow(chunk, slot, bytes.data());
  writer.WriteQueuedRows();
} catch (const Error& error) {
  ReportLoss(error);
}

void RowStore::CopySpilledRow(size_t slot, RowReference& reference) const try {
  const ChunkPin chunk = std::move(reference.pin_);
  const FileRange range = chunk->GetSpilledRow(slot);
  reference.copy_ = std::make_unique_for_overwrite<std::byte[]>(row_bytes_);
  reference.data_ = reference.copy_.get();
  ++cache_->file_read_row_count_;
  cache_->file_->ReadRanges({&range, 1}, reference.data_);
  chunk->VerifyRow(slot, reference.data_);
} catch (const Error& error) {
  ReportLoss(error);
}

std::optional<RowReference> RowStore::ReadRowIfResident(RowId row) const {
  const auto [chunk, slot] = LocateRow(row);
  if (!chunk.latch.TryPin(1)) return std::nullopt;
  RowReference reference;
  reference.pin_.reset(&chunk);
  if (!chunk.IsResident()) return std::nullopt;
  reference.data_ = chunk.GetResidentRow(slot);
  return reference;
}

void RowStore::VisitRows(std::span<const RowId> rows, RowVisitor visit) const try {
  // A chunk's header is prefetched twice as far ahead as its row, whose address it holds.
  constexpr size_t kPrefetchDistance = 8;
  constexpr size_t kMaxPrefetchBytes = 512;
  std::vector<std::pair<RowId, uint32_t>> spilled_rows;
  for (size_t step = 0; step < rows.size() + 2 * kPrefetchDistance; ++step) {
    if (step < rows.size()) __builtin_prefetch(&GetChunk(GetChunkIndex(rows[step])), 1);
    if (step - kPrefetchDistance < rows.size())
      PrefetchRow(rows[step - kPrefetchDistance], 0, kMaxPrefetchBytes);
    if (step < 2 * kPrefetchDistance) continue;
    const size_t index = step - 2 * kPrefetchDistance;
    const auto [chunk, slot] = LocateRow(rows[index]);
    const ChunkPin pin = PinChunk(chunk, 1);
    if (chunk.IsResident()) {
      visit(index, chunk.GetResidentRow(slot));
    } else {
      spilled_rows.emplace_back(rows[index], index);
    }
  }
  if (spilled_rows.empty()) return;

  std::ranges::sort(spilled_rows);
  cache_->file_read_row_count_ += spilled_rows.size();
  SpilledRowReader reader(*cache_->file_, visit);
  for (const auto& [row, index] : spilled_rows) {
    const auto [chunk, slot] = LocateRow(row);
    ChunkPin pin = PinChunk(chunk, 0);
    // The cache may have loaded the chunk since the first pass.
    if (chunk.IsResident()) {
      visit(index, chunk.GetResidentRow(slot));
    } else {
      reader.AddRow(std::move(pin), slot, index);
    }
  }
  reader.VisitQueuedRows();
} catch (const Error& error) {
  ReportLoss(error);
}

void RowStore::ReadRows(std::span<const RowId> rows, std::span<std::byte> output) const {
  SNAPKNN_CHECK(output.size() == rows.size() * row_bytes_);
  VisitRows(rows, [&](size_t index, const std::byte* row) {
    std::memcpy(&output[index * row_bytes_], row, row_bytes_);
  });
}

void RowStore::PrefetchSpilledRows(std::span<const RowId> rows) const {
  if (cache_->GetSpilledBytes() == 0) return;
  std::vector<FileRange> ranges;
  for (const RowId row : rows) {
    const auto [chunk, slot] = LocateRow(row);
    if (chunk.IsResident() || !chunk.latch.TryPin(0)) continue;
    const ChunkPin pin(&chunk);
    if (chunk.IsSpilled()) AppendRange(ranges, chunk.GetSpilledRow(slot));
  }
  if (!ranges.empty()) cache_->file_->PrefetchRanges(ranges);
}

}  // namespace snapknn::row_store
