#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn {
namespace {

struct Avx2 {
  using Ints [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr size_t kColumnCount = 1;

  // maddubs saturates at 16 bits, so this kernel takes 7-bit codes.
  static Ints AddProducts(Ints sums, Ints rows, Ints probes) {
    return _mm256_add_epi32(sums,
                            _mm256_madd_epi16(_mm256_maddubs_epi16(rows, probes), _mm256_set1_epi16(1)));
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
    return _mm256_fmadd_ps(left, right, addend);
  }
  static uint64_t CompareAtLeast(Floats left, Floats right) {
    return _mm256_movemask_ps(_mm256_cmp_ps(left, right, _CMP_GE_OQ));
  }
};

}  // namespace

size_t FindBlockAvx2(const ProbeTile& tile, const RowBlocks& rows, size_t first_block, uint64_t* masks) {
  return FindBlock<Avx2>(tile, rows, first_block, masks);
}

}  // namespace snapknn
