#include "kernel/filter.h"

#include <cpuid.h>
#include <emmintrin.h>

#include <cstdlib>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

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
    for (size_t index = 0; index < 4; ++index)
      quarters[index] = _mm_cvtsi128_si32(_mm_loadu_si32(values + index * stride));
    return quarters;
  }

  // Multiplies the even and the odd bytes as 16-bit values.
  static Ints AddProducts(Ints sums, Ints unsigned_codes, Ints signed_codes) {
    const __m128i even_unsigned_codes = _mm_and_si128(unsigned_codes, _mm_set1_epi16(0xff));
    const __m128i even_signed_codes = _mm_srai_epi16(_mm_slli_epi16(signed_codes, 8), 8);
    return sums + Ints(_mm_madd_epi16(even_unsigned_codes, even_signed_codes)) +
           Ints(_mm_madd_epi16(_mm_srli_epi16(unsigned_codes, 8), _mm_srai_epi16(signed_codes, 8)));
  }
  static Ints CompressLanes(Ints values, uint32_t mask) {
    for (size_t lane = 0; mask != 0; mask &= mask - 1) values[lane++] = values[__builtin_ctz(mask)];
    return values;
  }
  static uint32_t CompareGreater(Ints left, Ints right) { return _mm_movemask_ps(Floats(left > right)); }
  static uint32_t CompareAtLeast(Floats left, Floats right) {
    return _mm_movemask_ps(_mm_cmpge_ps(left, right));
  }
};

// Debian 12's libgcc does not know this feature.
bool HasAvxVnni() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 1, &eax, &ebx, &ecx, &edx) != 0 && (eax & bit_AVXVNNI) != 0;
}

std::vector<FilterKernel> DetectKernels() {
  std::vector<FilterKernel> kernels;
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
  if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw"))
    kernels.push_back(CreateAvx512VnniKernel());
  if (has_avx2 && HasAvxVnni()) kernels.push_back(CreateAvxVnniKernel());
  if (has_avx2) kernels.push_back(CreateAvx2Kernel());
  kernels.push_back(FilterLoops<Portable>::CreateKernel("portable"));
  return kernels;
}

// SNAPKNN_KERNEL lets a benchmark time another CPU's kernel. It gains nothing else: journal/design/kernel.md.
const FilterKernel& ChooseKernel() {
  const char* name = std::getenv("SNAPKNN_KERNEL");
  std::string names;
  for (const FilterKernel& kernel : ListFilterKernels()) {
    if (name == nullptr || std::string_view(kernel.name) == name) return kernel;
    names.append(names.empty() ? "" : ", ").append(kernel.name);
  }
  throw Error(ErrorCode::kInvalid, "SNAPKNN_KERNEL is '{}', but this CPU supports {}", name, names);
}

}  // namespace

std::span<const FilterKernel> ListFilterKernels() {
  static const std::vector<FilterKernel> kernels = DetectKernels();
  return kernels;
}

const FilterKernel& GetDefaultFilterKernel() {
  static const FilterKernel& kernel = ChooseKernel();
  return kernel;
}

}  // namespace snapknn::kernel
