// An array with one element per row, whose growth never copies more than one page.
#pragma once

#include <algorithm>
#include <vector>

namespace snapknn::row_store {

// These arrays cannot be spilled, so the unused capacity is at most an eighth of the size, and at most a
// page.
template <typename T>
class PagedVector {
 public:
  static constexpr size_t kPageSize = 1 << 16;

  size_t GetSize() const { return size_; }
  T& operator[](size_t index) { return pages_[index / kPageSize][index % kPageSize]; }
  const T& operator[](size_t index) const { return pages_[index / kPageSize][index % kPageSize]; }

  // Appends copies of `value` until there are at least `size` elements. References may become invalid.
  void GrowToSize(size_t size, const T& value = {}) {
    while (size_ < size) {
      if (size_ % kPageSize == 0) pages_.emplace_back();
      std::vector<T>& page = pages_.back();
      const size_t page_size = std::min(kPageSize, page.size() + size - size_);
      if (page_size > page.capacity()) page.reserve(std::min(kPageSize, page_size + size / 8));
      size_ += page_size - page.size();
      page.resize(page_size, value);
    }
  }
  void AppendValue(const T& value) { GrowToSize(size_ + 1, value); }

 private:
  std::vector<std::vector<T>> pages_;
  size_t size_ = 0;
};

}  // namespace snapknn::row_store
