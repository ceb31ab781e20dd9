// Grows the arrays that have one element per user or item.
#pragma once

#include <vector>

namespace snapknn::engine {

// Resizes `values` to at least `size`. These arrays cannot be spilled, so their capacity grows by an eighth
// instead of doubling.
template <typename T>
void GrowVector(std::vector<T>& values, size_t size, const T& value = {}) {
  if (size > values.capacity()) values.reserve(size + size / 8);
  if (size > values.size()) values.resize(size, value);
}

}  // namespace snapknn::engine
