#include "row_store/spilled_rows.h"

#include <algorithm>

namespace snapknn::row_store {
namespace {

// Copying this many unneeded bytes costs less than another system call.
constexpr size_t kMaxGapBytes = 4096;
constexpr size_t kMaxQueuedRangeCount = 256;
constexpr size_t kMaxQueuedBytes = 512 << 10;

}  // namespace

size_t AppendRange(std::vector<FileRange>& ranges, FileRange range) {
  if (ranges.empty() || range.offset + range.size < ranges.back().offset + ranges.back().size ||
      range.offset < ranges.back().offset ||
      range.offset > ranges.back().offset + ranges.back().size + kMaxGapBytes) {
    ranges.push_back(range);
    return range.size;
  }
  const size_t size = range.offset + range.size - ranges.back().offset;
  return size - std::exchange(ranges.back().size, size);
}

void SpilledRowReader::AddRow(ChunkPin pin, size_t slot, size_t index) {
  const FileRange range = pin->GetSpilledRow(slot);
  queued_bytes_ += AppendRange(ranges_, range);
  rows_.push_back({std::move(pin), slot, index, queued_bytes_ - range.size});
  if (ranges_.size() >= kMaxQueuedRangeCount || queued_bytes_ >= kMaxQueuedBytes) VisitQueuedRows();
}

void SpilledRowReader::VisitQueuedRows() {
  if (rows_.empty()) return;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(queued_bytes_);
  file_.ReadRanges(ranges_, buffer.get());
  for (QueuedRow& row : rows_) {
    row.pin->VerifyRow(row.slot, &buffer[row.buffer_offset]);
    row.pin.reset();
    visit_(row.index, &buffer[row.buffer_offset]);
  }
  rows_.clear();
  ranges_.clear();
  queued_bytes_ = 0;
}

void SpilledRowWriter::AddRow(Chunk& chunk, size_t slot, const std::byte* row) {
  chunk.SetChecksum(slot, row);
  if (pins_.empty() || pins_.back().get() != &chunk) pins_.push_back(PinChunk(chunk, 0));
  const FileRange range = chunk.GetSpilledRow(slot);
  if (!ranges_.empty() && ranges_.back().offset + ranges_.back().size == range.offset &&
      sources_.back() + ranges_.back().size == row) {
    ranges_.back().size += range.size;
    return;
  }
  ranges_.push_back(range);
  sources_.push_back(row);
}

void SpilledRowWriter::WriteQueuedRows() const {
  for (size_t index = 0; index < ranges_.size(); ++index) {
    if (index % kMaxQueuedRangeCount == 0 && ranges_.size() > 1) {
      file_->PrefetchRanges(
          std::span(ranges_).subspan(index, std::min(kMaxQueuedRangeCount, ranges_.size() - index)));
    }
    file_->WriteBytes(ranges_[index].offset, {sources_[index], ranges_[index].size});
  }
}

}  // namespace snapknn::row_store
