// A sort for elements with short integer keys.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <numeric>
#include <vector>

#include "base/scheduling.h"

namespace snapknn::engine {

// Sorts stably by get_key(element), which is at most `max_key`.
template <typename Element, typename KeyGetter>
void SortByKey(std::vector<Element>& elements, uint32_t max_key, KeyGetter get_key) {
  if (elements.size() < 2) return;
  std::vector<Element> sorted(elements.size());
  for (int shift = 0; uint64_t{max_key} >> shift != 0; shift += 8) {
    YieldIfDue();
    const auto get_digit = [&](const Element& element) {
      return std::invoke(get_key, element) >> shift & 255;
    };
    std::array<size_t, 256> offsets{};
    for (const Element& element : elements) ++offsets[get_digit(element)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
    for (const Element& element : elements) sorted[offsets[get_digit(element)]++] = element;
    elements.swap(sorted);
  }
}

}  // namespace snapknn::engine
