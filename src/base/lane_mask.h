// Turns a comparison of vectors into bits, on any instruction set.
#pragma once

#include <cstdint>
#include <cstring>

namespace snapknn {

using ByteLanes [[gnu::vector_size(16)]] = uint8_t;

template <typename Vector>
[[gnu::always_inline]] inline Vector LoadLanes(const void* source) {
  Vector lanes;
  std::memcpy(&lanes, source, sizeof(lanes));
  return lanes;
}

// Returns a mask whose bit i is set if lane i of `comparison` is true.
template <typename Vector>
[[gnu::always_inline]] inline uint32_t GetLaneMask(Vector comparison) {
  constexpr int kLaneCount = sizeof(Vector) / sizeof(comparison[0]);
  static_assert(sizeof(Vector) == 16 && (kLaneCount == 4 || kLaneCount == 16));
  if constexpr (kLaneCount == 16) {
    using Bits = bool __attribute__((ext_vector_type(16)));
    return __builtin_bit_cast(uint16_t, __builtin_convertvector(comparison, Bits));
  } else {
    using Bits = bool __attribute__((ext_vector_type(8)));
    return __builtin_bit_cast(
        uint8_t,
        __builtin_convertvector(__builtin_shufflevector(comparison, Vector{}, 0, 1, 2, 3, 4, 5, 6, 7), Bits));
  }
}

}  // namespace snapknn
