#include "index/selection.h"

#include <bit>
#include <cstdint>
#include <numeric>

namespace snapknn::index {
namespace {

// Flipping the magnitudes of negative floats gives integers of the same order, and vice versa.
int32_t FlipNegativeBits(int32_t bits) { return bits ^ ((bits >> 31) & INT32_MAX); }

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] float BisectValues(const float* values,
                                                                               size_t size, size_t count) {
  int32_t low = INT32_MAX;
  int32_t high = INT32_MIN;
#pragma clang loop vectorize_width(16) interleave_count(1) vectorize_predicate(enable)
  for (size_t index = 0; index < size; ++index) {
    const int32_t key = FlipNegativeBits(std::bit_cast<int32_t>(values[index]));
    low = std::min(low, key);
    high = std::max(high, key);
  }
  for (size_t high_count = size; low < high && high_count > count + count / 16;) {
    const int32_t middle = std::midpoint(low, high);
    const auto limit = std::bit_cast<float>(FlipNegativeBits(middle));
    uint32_t middle_count = 0;
#pragma clang loop vectorize_width(16) interleave_count(1) vectorize_predicate(enable)
    for (size_t index = 0; index < size; ++index) middle_count += values[index] <= limit ? 1 : 0;
    const bool is_enough = middle_count >= count;
    high_count = is_enough ? middle_count : high_count;
    high = is_enough ? middle : high;
    low = is_enough ? low : middle + 1;
  }
  return std::bit_cast<float>(FlipNegativeBits(high));
}

}  // namespace

float FindCoveringValue(std::span<const float> values, size_t count) {
  return BisectValues(values.data(), values.size(), count);
}

}  // namespace snapknn::index
