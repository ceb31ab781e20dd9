#include <immintrin.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

struct Avx2 : AvxVectors {
  // vpmaddubsw saturates above 255 * 128. Each half of a sum has 16 bits and may wrap on the way, but
  // ends within +-181 * 181.
  static constexpr CodeLimits kRowLimits{127, 180.9F, 128};
  static constexpr CodeLimits kQueryLimits{127, 180.9F};

  static Ints AddProducts(Ints sums, Ints unsigned_codes, Ints signed_codes) {
    return _mm256_add_epi16(sums, _mm256_maddubs_epi16(unsigned_codes, signed_codes));
  }
  static Ints StartSums(Ints zero_sums, Ints /*biases*/) { return _mm256_sub_epi16(Ints{}, zero_sums); }
  static Ints FinishSums(Ints sums, Ints biases) {
    return Ints(_mm256_madd_epi16(sums, _mm256_set1_epi16(1))) + biases;
  }
};

}  // namespace

FilterKernel CreateAvx2Kernel() { return FilterLoops<Avx2>::CreateKernel("avx2"); }

}  // namespace snapknn::kernel
