#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct AvxVnni : WideSums {
  using Ints [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr size_t kProbeCount = 6;
  static constexpr size_t kColumnCount = 2;

  static Ints AddProducts(Ints sums, Ints probes, Ints rows) {
    return _mm256_dpbusd_avx_epi32(sums, probes, rows);
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
    return _mm256_fmadd_ps(left, right, addend);
  }
  static uint32_t CompareAtLeast(Floats left, Floats right) {
    return _mm256_movemask_ps(_mm256_cmp_ps(left, right, _CMP_GE_OQ));
  }
};

}  // namespace

FilterKernel CreateAvxVnniKernel() { return FilterLoops<AvxVnni>::CreateKernel("avx_vnni"); }

}  // namespace snapknn::kernel
