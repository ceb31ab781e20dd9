// Rows of different sizes in the node's row cache, with one RowStore for each size class.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "row_store/row_store.h"

namespace snapknn::engine {

struct [[gnu::packed]] SizedRow {
  bool IsAllocated() const { return id != row_store::kNoRow; }
  // The first 16 classes are multiples of 128 bytes. After them, each doubling has 8 classes.
  size_t GetBytes() const {
    return size_class < 16 ? size_t{128} * size_class : (size_t{8} + size_class % 8) << (size_class / 8 + 6);
  }

  friend bool operator==(SizedRow, SizedRow) = default;

  row_store::RowId id = row_store::kNoRow;
  uint8_t size_class = 0;
};

// The rows belong to users, so freed ones are erased from the scratch file. The rules for threads and errors
// are those of row_store::RowStore.
class SizeClassStore {
 public:
  // See row_store::RowStoreOptions for `loss_flag`.
  explicit SizeClassStore(row_store::RowCache& cache, std::atomic<bool>* loss_flag = nullptr)
      : cache_(cache), loss_flag_(loss_flag) {}

  // Returns the size of the smallest class that holds `byte_count` bytes.
  static size_t RoundUpSize(size_t byte_count);

  // The size of `bytes` must be a positive result of RoundUpSize.
  SizedRow AddRow(std::span<const std::byte> bytes);
  // Ignores a row that is not allocated.
  void FreeRow(SizedRow row);

  // Returns the store that holds `row`, which must be allocated.
  row_store::RowStore& GetStore(SizedRow row) { return *stores_[row.size_class]; }
  const row_store::RowStore& GetStore(SizedRow row) const { return *stores_[row.size_class]; }

  row_store::RowCache& GetCache() const { return cache_; }
  bool MayHaveSpilledRows() const { return cache_.GetSpilledBytes() > 0; }
  // Starts the disk reads of the spilled ones among `rows`.
  void PrefetchSpilledRows(std::span<const SizedRow> rows) const;

  void SetPriority(row_store::Priority priority);

 private:
  row_store::RowCache& cache_;
  std::atomic<bool>* loss_flag_;
  row_store::Priority priority_ = row_store::Priority::kNormal;
  std::array<std::unique_ptr<row_store::RowStore>, 192> stores_;
};

}  // namespace snapknn::engine
