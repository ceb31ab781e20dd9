#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct Avx512Vnni : WideSums {
  using Ints [[gnu::vector_size(64)]] = int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  static constexpr size_t kProbeCount = 6;
  static constexpr size_t kColumnCount = 4;

  static Ints AddProducts(Ints sums, Ints probes, Ints rows) {
    return _mm512_dpbusd_epi32(sums, probes, rows);
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
    return _mm512_fmadd_ps(left, right, addend);
  }
  static uint32_t CompareAtLeast(Floats left, Floats right) {
    return _mm512_cmp_ps_mask(left, right, _CMP_GE_OQ);
  }
};

}  // namespace

FilterKernel CreateAvx512VnniKernel() { return FilterLoops<Avx512Vnni>::CreateKernel("avx512_vnni"); }

}  // namespace snapknn::kernel
