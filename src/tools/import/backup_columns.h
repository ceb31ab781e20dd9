// Joins the rows of an import, which have new vectors, with the other columns of a backup.
#pragma once

#include <optional>
#include <span>

#include "tools/formats/array_file.h"
#include "tools/import/repeated_ids.h"

namespace snapknn::transfer {

// The IDs, expire times and labels of a backup's items, or the IDs and filters of its users. The files are
// mapped, and the object holds half a byte per row. It is thread-safe.
class BackupColumns {
 public:
  // Bounds the hash map of one pass of MatchRows to about 600 MB.
  static constexpr uint64_t kRowsPerPass = 28'000'000;

  struct Match {
    uint64_t unknown_row_count = 0;  // The backup lacks the IDs of these rows.
    uint64_t missing_id_count = 0;   // These IDs of the backup have no row.
    uint64_t first_missing_id = 0;
  };

  // `files` has one file of IDs, and at most one of expire times and of labels.
  BackupColumns(RowKind kind, const InputFiles& files);

  size_t GetMaxLabelLineBytes() const { return max_line_bytes_; }

  // Replaces the ID of each row that is not superseded with the index of the backup's row, or else marks the
  // row as superseded. No two such rows have the same ID.
  Match MatchRows(std::span<ChunkDigest> chunks, uint64_t rows_per_pass = kRowsPerPass) const;

  // Returns a batch with only the expire times and the labels of the backup's `rows`.
  RowBatch ReadColumns(std::span<const uint64_t> rows, const RowRules& rules) const;

 private:
  static constexpr uint64_t kLinesPerOffset = 16;

  void IndexLines();

  RowKind kind_;
  formats::ArrayFile ids_;
  std::optional<formats::ArrayFile> expire_times_;
  std::optional<formats::MappedFile> labels_;
  std::vector<uint64_t> line_offsets_;  // Of every kLinesPerOffset-th line. It is empty if no row has labels.
  size_t max_line_bytes_ = 0;
};

}  // namespace snapknn::transfer
