#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct AvxVnni : WideSums, AvxVectors {
  static Ints AddProducts(Ints sums, Ints unsigned_codes, Ints signed_codes) {
    return _mm256_dpbusd_avx_epi32(sums, unsigned_codes, signed_codes);
  }
};

}  // namespace

FilterKernel CreateAvxVnniKernel() { return FilterLoops<AvxVnni>::CreateKernel("avx_vnni"); }

}  // namespace snapknn::kernel
