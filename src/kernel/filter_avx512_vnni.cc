#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct Avx512Vnni : WideSums {
  using Ints [[gnu::vector_size(64)]] = int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  static constexpr size_t kBlockTileSize = 6;
  static constexpr size_t kBlockTileStripCount = 4;
  static constexpr size_t kStripTileSize = 8;

  static Ints AddProducts(Ints sums, Ints probes, Ints rows) {
    return _mm512_dpbusd_epi32(sums, probes, rows);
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
