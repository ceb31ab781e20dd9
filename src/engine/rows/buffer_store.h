// Holds the byte strings whose total size follows a round's hits or the size of a shard, such as messages and
// deltas. Beyond a budget they become rows of the row cache, which spills them if memory is short.
#pragma once

#include <atomic>

#include "base/bytes.h"
#include "row_store/row_store.h"

namespace snapknn::engine {

// An immutable byte string. Its copies share the bytes.
class Buffer {
 public:
  explicit Buffer(SharedBytes bytes) : size_(bytes->size()), heap_bytes_(std::move(bytes)) {}
  // Copies the nonempty `bytes` into `cache`, and may wait for the disk. See RowStoreOptions::loss_flag.
  Buffer(row_store::RowCache& cache, std::string_view bytes, std::atomic<bool>* loss_flag = nullptr);

  size_t GetSize() const { return size_; }
  bool IsOnHeap() const { return heap_bytes_ != nullptr; }
  // Unless the buffer is on the heap, this method may wait for the disk and throw Error(kStorage).
  SharedBytes ReadBytes() const;

 private:
  size_t size_;
  SharedBytes heap_bytes_;
  std::shared_ptr<row_store::RowStore> rows_;
};

// The methods are thread-safe, and the copies of a store share its budget.
class BufferStore {
 public:
  // Keeps every buffer on the heap.
  BufferStore() = default;
  BufferStore(row_store::RowCache& cache, size_t budget_bytes)
      : cache_(&cache), budget_bytes_(budget_bytes) {}

  size_t GetBudgetBytes() const { return budget_bytes_; }
  // A step reads about this many bytes of buffers at a time.
  size_t GetPageBytes() const { return budget_bytes_ / 4; }

  // Takes `bytes` if they fit into the budget. Never blocks.
  std::optional<Buffer> TryStoreOnHeap(std::string& bytes) const;
  // May wait for the disk, and throws like RowCache::RequireCapacity.
  Buffer StoreBytes(std::string bytes) const;

 private:
  row_store::RowCache* cache_ = nullptr;
  size_t budget_bytes_ = SIZE_MAX;
  // The transport may release a message after the store is destroyed.
  std::shared_ptr<std::atomic<size_t>> heap_bytes_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace snapknn::engine
