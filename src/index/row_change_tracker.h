// Records the rows of a table that change while its image is written.
#pragma once

#include <bit>
#include <vector>

#include "row_store/row_store.h"

namespace snapknn::index {

// At first, every row is unsaved.
class RowChangeTracker {
 public:
  using RowId = row_store::RowId;

  explicit RowChangeTracker(size_t row_id_limit) {
    SetRowIdLimit(row_id_limit);
    std::ranges::fill(unsaved_rows_, UINT64_MAX);
    if (row_id_limit % 64 != 0) unsaved_rows_.back() >>= 64 - row_id_limit % 64;
  }

  void SetRowIdLimit(size_t limit) { unsaved_rows_.resize((limit + 63) / 64); }
  // Calls may run concurrently for different groups of 64 rows.
  void MarkUnsaved(RowId row) { unsaved_rows_[row / 64] |= uint64_t{1} << row % 64; }
  void MarkFreed(RowId row) { freed_rows_.push_back(row); }

  // Returns up to `max_count` unsaved rows from `first_row` on, and marks them as saved.
  std::vector<RowId> TakeUnsavedRows(RowId first_row, size_t max_count) {
    std::vector<RowId> rows;
    for (size_t word = first_row / 64; word < unsaved_rows_.size() && rows.size() < max_count; ++word) {
      uint64_t bits = unsaved_rows_[word] & UINT64_MAX << (word == first_row / 64 ? first_row % 64 : 0);
      for (; bits != 0 && rows.size() < max_count; bits &= bits - 1) {
        rows.push_back(64 * word + std::countr_zero(bits));
        unsaved_rows_[word] ^= bits & -bits;
      }
    }
    return rows;
  }
  // The saved codes of these rows may be those of other vectors. A row may repeat.
  const std::vector<RowId>& GetFreedRows() const { return freed_rows_; }

 private:
  std::vector<uint64_t> unsaved_rows_;  // This is a bitmap.
  std::vector<RowId> freed_rows_;
};

}  // namespace snapknn::index
