// Batched reads and writes of the rows of spilled chunks.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "row_store/chunk.h"

namespace snapknn::row_store {

// Appends `range` to `ranges`, or extends the last range if `range` follows it closely. Either way the last
// range ends with `range`. Returns the number of bytes by which `ranges` has grown.
size_t AppendRange(std::vector<FileRange>& ranges, FileRange range);

// Rows should be added in the order of their IDs, which lets the reader merge the reads of nearby rows.
class SpilledRowReader {
 public:
  using RowVisitor = absl::FunctionRef<void(size_t index, const std::byte* row)>;

  SpilledRowReader(ScratchFile& file, RowVisitor visit) : file_(file), visit_(visit) {}

  // Queues a row of the spilled chunk that `pin` holds. Visits the queued rows if there are enough of them.
  void AddRow(ChunkPin pin, size_t slot, size_t index);
  // Reads, verifies and visits the queued rows. Throws Error(kStorage).
  void VisitQueuedRows();

 private:
  struct QueuedRow {
    ChunkPin pin;
    size_t slot;
    size_t index;
    size_t buffer_offset;
  };

  ScratchFile& file_;
  RowVisitor visit_;
  std::vector<QueuedRow> rows_;
  std::vector<FileRange> ranges_;
  size_t queued_bytes_ = 0;
};

// A write to a part of a page makes the kernel read that page first. The writer starts all these reads at
// once.
class SpilledRowWriter {
 public:
  // `file` may be null if no row is added.
  explicit SpilledRowWriter(ScratchFile* file) : file_(file) {}

  // Queues the new contents of a slot of the spilled `chunk`, which the caller has pinned. From now on the
  // old contents fail their checksum. `row` must stay valid until WriteQueuedRows.
  void AddRow(Chunk& chunk, size_t slot, const std::byte* row);
  // Call this method once. Throws Error(kStorage).
  void WriteQueuedRows() const;

 private:
  ScratchFile* file_;
  std::vector<ChunkPin> pins_;
  std::vector<FileRange> ranges_;
  std::vector<const std::byte*> sources_;  // Each range has one source.
};

}  // namespace snapknn::row_store
