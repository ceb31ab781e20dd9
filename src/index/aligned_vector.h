// Arrays that start on a cache line, and helpers for their memory.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>
#include <vector>

namespace snapknn::index {

// New elements are uninitialized, unless a value is given.
template <typename T>
using AlignedVector = std::vector<T, boost::noinit_adaptor<boost::alignment::aligned_allocator<T, 64>>>;

inline size_t RoundUp(size_t value, size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

// The rows dominate a node's memory, so capacities grow by an eighth instead of doubling, and shrink.
template <typename Vector>
void ResizeTightly(Vector& values, size_t size) {
  if (size > values.capacity()) values.reserve(size + size / 8);
  values.resize(size);
  if (2 * size < values.capacity()) values.shrink_to_fit();
}

[[gnu::always_inline]] inline void PrefetchFloats(const void* values, size_t count) {
  for (size_t offset = 0; offset < count * sizeof(float); offset += 64)
    __builtin_prefetch(static_cast<const char*>(values) + offset);
}

}  // namespace snapknn::index
