#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct Avx512Vnni : WideSums {
  using Ints [[gnu::vector_size(64)]] = int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  // Only the signed factor of vpdpbusd can be broadcast from memory, which saves one instruction per product.
  static constexpr bool kHasUnsignedRows = true;
  static constexpr size_t kTileSize = 6;
  static constexpr size_t kTileColumnCount = 4;
  static constexpr size_t kMaxBlockWordCount = 5;
  static constexpr size_t kMaxStripWordCount = 16;

  static Ints LoadQuarters(const uint32_t* values, size_t stride) {
    const auto load = [&](size_t index) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(values + index * stride));
    };
    return _mm512_inserti64x4(_mm512_castsi256_si512(_mm256_set_m128i(load(1), load(0))),
                              _mm256_set_m128i(load(3), load(2)), 1);
  }
  static Ints AddProducts(Ints sums, Ints unsigned_codes, Ints signed_codes) {
    return _mm512_dpbusd_epi32(sums, unsigned_codes, signed_codes);
  }
  static Ints CompressLanes(Ints values, uint32_t mask) {
    return _mm512_mask_compress_epi32(values, mask, values);
  }
  static uint32_t CompareGreater(Ints left, Ints right) { return _mm512_cmpgt_epi32_mask(left, right); }
  static uint32_t CompareAtLeast(Floats left, Floats right) {
    return _mm512_cmp_ps_mask(left, right, _CMP_GE_OQ);
  }
};

}  // namespace

FilterKernel CreateAvx512VnniKernel() { return FilterLoops<Avx512Vnni>::CreateKernel("avx512_vnni"); }

}  // namespace snapknn::kernel
