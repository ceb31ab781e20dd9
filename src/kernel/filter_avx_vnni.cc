#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn {
namespace {

struct AvxVnni {
  using Ints [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr size_t kColumnCount = 2;

  static Ints AddProducts(Ints sums, Ints rows, Ints probes) {
    return _mm256_dpbusd_avx_epi32(sums, rows, probes);
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
    return _mm256_fmadd_ps(left, right, addend);
  }
  static uint64_t CompareAtLeast(Floats left, Floats right) {
    return _mm256_movemask_ps(_mm256_cmp_ps(left, right, _CMP_GE_OQ));
  }
};

}  // namespace

size_t FindBlockAvxVnni(const ProbeTile& tile, const RowBlocks& rows, size_t first_block, uint64_t* masks) {
  return FindBlock<AvxVnni>(tile, rows, first_block, masks);
}

}  // namespace snapknn
