// The instruction set of FilterLoops that every CPU has.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "base/lane_mask.h"
#include "kernel/filter_loop.h"

namespace snapknn::kernel {

struct Portable : WideSums {
  using Ints [[gnu::vector_size(16)]] = int32_t;
  using Floats [[gnu::vector_size(16)]] = float;
  static constexpr bool kHasUnsignedRows = false;
  static constexpr size_t kTileSize = 2;
  static constexpr size_t kTileColumnCount = 4;
  static constexpr size_t kMaxBlockWordCount = 0;
  static constexpr size_t kMaxStripWordCount = 0;

  static Ints LoadQuarters(const uint32_t* values, size_t stride) {
    Ints quarters;
    for (size_t index = 0; index < 4; ++index) quarters[index] = LoadLanes<int32_t>(values + index * stride);
    return quarters;
  }

  static Ints AddProducts(Ints sums, Ints unsigned_codes, Ints signed_codes) {
#ifdef __SSE2__
    // The even and the odd bytes are multiplied as 16-bit values.
    const __m128i even_unsigned_codes = _mm_and_si128(unsigned_codes, _mm_set1_epi16(0xff));
    const __m128i even_signed_codes = _mm_srai_epi16(_mm_slli_epi16(signed_codes, 8), 8);
    return sums + Ints(_mm_madd_epi16(even_unsigned_codes, even_signed_codes)) +
           Ints(_mm_madd_epi16(_mm_srli_epi16(unsigned_codes, 8), _mm_srai_epi16(signed_codes, 8)));
#else
#pragma unroll
    for (int shift = 0; shift < 32; shift += 8)
      sums += (unsigned_codes >> shift & 0xff) * (signed_codes << (24 - shift) >> 24);
    return sums;
#endif
  }
  static Ints CompressLanes(Ints values, uint32_t mask) {
    for (size_t lane = 0; mask != 0; mask &= mask - 1) values[lane++] = values[__builtin_ctz(mask)];
    return values;
  }
  static uint32_t CompareGreater(Ints left, Ints right) { return GetLaneMask(left > right); }
  static uint32_t CompareAtLeast(Floats left, Floats right) { return GetLaneMask(left >= right); }
};

}  // namespace snapknn::kernel
