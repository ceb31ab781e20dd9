#include "engine/rows/buffer_store.h"

#include <numeric>

#include "base/probe.h"

namespace snapknn::engine {

// Each buffer has its own row store, so threads write without a lock. A row is one chunk of the cache.
Buffer::Buffer(row_store::RowCache& cache, std::string_view bytes, std::atomic<bool>* loss_flag)
    : size_(bytes.size()) {
  constexpr size_t kFilePageBytes = 4096;
  const auto divide_up = [](size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; };
  const size_t row_count = divide_up(size_, row_store::RowCache::kDefaultChunkBytes);
  const size_t row_bytes = std::min(size_, divide_up(size_, row_count * kFilePageBytes) * kFilePageBytes);
  rows_ = std::make_shared<row_store::RowStore>(
      cache, row_bytes,
      row_store::RowStoreOptions{.priority = row_store::Priority::kLow, .loss_flag = loss_flag});
  for (; bytes.size() > row_bytes; bytes.remove_prefix(row_bytes))
    rows_->AddRow(std::as_bytes(std::span(bytes).first(row_bytes)));
  std::string last_row(bytes);
  last_row.resize(row_bytes);
  rows_->AddRow(std::as_bytes(std::span(last_row)));
}

SharedBytes Buffer::ReadBytes() const {
  if (heap_bytes_) return heap_bytes_;
  std::vector<row_store::RowId> rows(rows_->GetRowCount());
  std::iota(rows.begin(), rows.end(), 0);
  std::string bytes(rows.size() * rows_->GetRowBytes(), '\0');
  rows_->ReadRows(rows, std::as_writable_bytes(std::span(bytes)));
  bytes.resize(size_);
  return ShareBytes(std::move(bytes));
}

std::optional<Buffer> BufferStore::TryStoreOnHeap(std::string& bytes) const {
  const size_t byte_count = bytes.capacity();
  if (*heap_bytes_ + byte_count > budget_bytes_ && !bytes.empty()) return std::nullopt;
  *heap_bytes_ += byte_count;
  return Buffer(SharedBytes(new std::string(std::move(bytes)),
                            [heap_bytes = heap_bytes_, byte_count](const std::string* stored_bytes) {
                              *heap_bytes -= byte_count;
                              delete stored_bytes;
                            }));
}

Buffer BufferStore::StoreBytes(std::string bytes) const {
  if (std::optional<Buffer> buffer = TryStoreOnHeap(bytes)) return *std::move(buffer);
  CountProbe("buffer_in_row_cache");
  cache_->RequireCapacity();
  return {*cache_, bytes};
}

}  // namespace snapknn::engine
