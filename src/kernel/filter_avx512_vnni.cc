#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn {
namespace {

struct Avx512Vnni {
  using Ints [[gnu::vector_size(64)]] = int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  static constexpr size_t kColumnCount = 4;

  static Ints AddProducts(Ints sums, Ints rows, Ints probes) {
    return _mm512_dpbusd_epi32(sums, rows, probes);
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
    return _mm512_fmadd_ps(left, right, addend);
  }
  static uint64_t CompareAtLeast(Floats left, Floats right) {
    return _mm512_cmp_ps_mask(left, right, _CMP_GE_OQ);
  }
};

}  // namespace

size_t FindBlockAvx512Vnni(const ProbeTile& tile, const RowBlocks& rows, size_t first_block,
                           uint64_t* masks) {
  return FindBlock<Avx512Vnni>(tile, rows, first_block, masks);
}

}  // namespace snapknn
