// Sorts by a key that may change during the sort.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace snapknn {

// Sorts stably in ascending order, and calls `get_key` once per element. Use it for any key that reads a
// clock or an atomic variable: the standard algorithms access memory outside the range if a comparison
// changes its result.
template <typename T, typename KeyGetter>
void SortByCachedKey(std::vector<T>& elements, KeyGetter get_key) {
  using Entry = std::pair<std::decay_t<std::invoke_result_t<KeyGetter&, const T&>>, T>;
  std::vector<Entry> entries;
  entries.reserve(elements.size());
  for (T& element : elements) {
    auto key = std::invoke(get_key, std::as_const(element));
    entries.emplace_back(std::move(key), std::move(element));
  }
  std::ranges::stable_sort(entries, {}, &Entry::first);
  for (size_t index = 0; index < entries.size(); ++index) elements[index] = std::move(entries[index].second);
}

}  // namespace snapknn
