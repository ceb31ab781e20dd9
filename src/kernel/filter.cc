#include "kernel/filter.h"

#include <cpuid.h>

#include <cstdlib>
#include <vector>

#include "base/error.h"
#include "kernel/filter_loop.h"

namespace snapknn {
namespace {

struct Portable {
  using Ints [[gnu::vector_size(16)]] = int32_t;
  using Floats [[gnu::vector_size(16)]] = float;
  static constexpr size_t kColumnCount = 1;

  static Ints AddProducts(Ints sums, Ints rows, Ints probes) {
    for (int shift = 0; shift < 32; shift += 8)
      sums += ((rows >> shift) & 0xff) * static_cast<int8_t>(probes[0] >> shift);
    return sums;
  }
  static Floats MultiplyAdd(Floats left, Floats right, Floats addend) { return left * right + addend; }
  static uint64_t CompareAtLeast(Floats left, Floats right) {
    const Ints bits = (left >= right) & Ints{1, 2, 4, 8};
    return bits[0] | bits[1] | bits[2] | bits[3];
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
  if (__builtin_cpu_supports("avx512vnni")) kernels.push_back({"avx512_vnni", 127, FindBlockAvx512Vnni});
  if (has_avx2 && HasAvxVnni()) kernels.push_back({"avx_vnni", 127, FindBlockAvxVnni});
  if (has_avx2) kernels.push_back({"avx2", 63, FindBlockAvx2});
  kernels.push_back({"portable", 127, FindBlock<Portable>});
  return kernels;
}

const FilterKernel& ChooseKernel() {
  const char* name = std::getenv("SNAPKNN_KERNEL");
  std::string names;
  for (const FilterKernel& kernel : ListFilterKernels()) {
    if (name == nullptr || kernel.name == name) return kernel;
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

}  // namespace snapknn
