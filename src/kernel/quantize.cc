#include "kernel/quantize.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace snapknn {
namespace {

using Floats [[gnu::vector_size(4 * kQuantizerWidth), gnu::aligned(4)]] = float;
using Ints [[gnu::vector_size(4 * kQuantizerWidth)]] = int32_t;
using Codes [[gnu::vector_size(kQuantizerWidth)]] = int8_t;

// Below this length, the squares may have underflowed.
constexpr float kMinScale = 1e-15F;
// Adding this rounds to an integer, which then fills the low bits.
constexpr float kRoundingOffset = 0x1.8p23F;
constexpr int32_t kRoundingOffsetBits = 0x4b400000;

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] QuantizedResidual Quantize(
    const Floats* point, const Floats* center, size_t vector_count, int32_t max_code, int8_t* codes) {
  Floats squares{};
  for (size_t index = 0; index < vector_count; ++index) {
    squares += (point[index] - center[index]) * (point[index] - center[index]);
  }
  const auto halves = __builtin_shufflevector(squares, squares, 0, 1, 2, 3) +
                      __builtin_shufflevector(squares, squares, 4, 5, 6, 7);
  const float squared_length = (halves[0] + halves[2]) + (halves[1] + halves[3]);
  const float scale = std::max(std::sqrt(squared_length), kMinScale);
  const float factor = static_cast<float>(max_code) / scale;
  Ints sums{};
  for (size_t index = 0; index < vector_count; ++index) {
    const Ints values = reinterpret_cast<Ints>((point[index] - center[index]) * factor + kRoundingOffset) -
                        kRoundingOffsetBits;
    const Codes narrowed = __builtin_convertvector(values, Codes);
    std::memcpy(codes + index * kQuantizerWidth, &narrowed, sizeof(narrowed));
    sums += values;
  }
  return {squared_length, scale, __builtin_reduce_add(sums)};
}

}  // namespace

QuantizedResidual QuantizeResidual(const float* point, const float* center, size_t width, int32_t max_code,
                                   int8_t* codes) {
  return Quantize(reinterpret_cast<const Floats*>(point), reinterpret_cast<const Floats*>(center),
                  width / kQuantizerWidth, max_code, codes);
}

}  // namespace snapknn
