// Order statistics.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace snapknn::index {

// Returns the value that the fraction `quantile` of `values` precedes. Reorders `values`, which must not be
// empty.
template <typename T>
T FindQuantile(std::vector<T>& values, double quantile) {
  const auto position = values.begin() + std::min<size_t>(quantile * values.size(), values.size() - 1);
  std::ranges::nth_element(values, position);
  return *position;
}

// Returns a limit that at least `count` of `values` do not exceed, and at most a sixteenth more unless values
// are equal. `count` must be between 1 and the number of values, none of which may be NaN. Vectorized
// counting makes this several times faster than a selection.
float FindCoveringValue(std::span<const float> values, size_t count);

// Moves the `count` smallest values to the front, in any order. This quickselect avoids the unpredictable
// branches of std::nth_element.
template <typename T, typename Less>
void SelectSmallest(std::span<T> values, size_t count, Less is_less) {
  constexpr size_t kMaxPassCount = 48;  // Bounds the time for bad pivots and equal values.
  for (size_t pass = 0; count > 0 && count < values.size(); ++pass) {
    if (pass == kMaxPassCount)
      return std::nth_element(values.begin(), values.begin() + count, values.end(), is_less);
    const auto [low, high] = std::minmax(values.front(), values.back(), is_less);
    // With two values, the middle one is the larger, so that every pass splits distinct values.
    const T pivot = values.size() == 2 ? high : std::clamp(values[values.size() / 2], low, high, is_less);
    size_t lower_count = 0;
    for (T& entry : values) {
      const T value = entry;
      entry = values[lower_count];
      values[lower_count] = value;
      lower_count += is_less(value, pivot) ? 1 : 0;
    }
    values = count < lower_count ? values.first(lower_count) : values.subspan(lower_count);
    if (count >= lower_count) count -= lower_count;
  }
}

}  // namespace snapknn::index
