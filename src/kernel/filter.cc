#include "kernel/filter.h"

#ifdef __x86_64__
#include <asm/prctl.h>
#include <cpuid.h>
#include <sys/syscall.h>
#include <unistd.h>
#else
#include <sys/auxv.h>
#endif

#include <cstdlib>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kernel/filter_portable.h"

namespace snapknn::kernel {
namespace {

#ifdef __x86_64__
// Debian 12's libgcc does not know this feature.
bool HasAvxVnni() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 1, &eax, &ebx, &ecx, &edx) != 0 && (eax & bit_AVXVNNI) != 0;
}

// Without this permission, which covers all threads, a tile instruction raises SIGILL. The request fails
// before Linux 5.16, if a hypervisor or a seccomp filter denies it, and if an alternate signal stack is too
// small.
bool RequestTilePermission() {
  constexpr uint64_t kTileDataFeature = 18;  // XFEATURE_XTILEDATA
  return syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, kTileDataFeature) == 0;
}
#endif

// SNAPKNN_KERNEL lets a benchmark time another CPU's kernel. It gains nothing else: journal/design/kernel.md.
const FilterKernel& ChooseKernel() {
  const char* name = std::getenv("SNAPKNN_KERNEL");
  std::string names;
  for (const FilterKernel& kernel : ListFilterKernels()) {
    if (name == nullptr || std::string_view(kernel.name) == name) return kernel;
    names.append(names.empty() ? "" : ", ").append(kernel.name);
  }
  throw Error(ErrorCode::kInvalid, "SNAPKNN_KERNEL is '{}', but this CPU and operating system support {}",
              name, names);
}

}  // namespace

#ifdef __x86_64__
bool HasAmx() {
  constexpr unsigned kFeatures = bit_AMXTILE | bit_AMXINT8;
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (edx & kFeatures) == kFeatures;
}

std::vector<FilterKernel> DetectFilterKernels(bool has_amx) {
  std::vector<FilterKernel> kernels;
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
  if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw")) {
    if (has_amx && __builtin_cpu_supports("avx512vl") && RequestTilePermission())
      kernels.push_back(CreateAmxKernel());
    kernels.push_back(CreateAvx512VnniKernel());
  }
  if (has_avx2 && HasAvxVnni()) kernels.push_back(CreateAvxVnniKernel());
  if (has_avx2) kernels.push_back(CreateAvx2Kernel());
  kernels.push_back(FilterLoops<Portable>::CreateKernel("portable"));
  return kernels;
}
#else
bool HasAmx() { return false; }

std::vector<FilterKernel> DetectFilterKernels(bool /*has_amx*/) {
  std::vector<FilterKernel> kernels;
  if ((getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0) kernels.push_back(CreateNeonKernel());
  kernels.push_back(FilterLoops<Portable>::CreateKernel("portable"));
  return kernels;
}
#endif

std::span<const FilterKernel> ListFilterKernels() {
  static const std::vector<FilterKernel> kernels = DetectFilterKernels(HasAmx());
  return kernels;
}

const FilterKernel& GetDefaultFilterKernel() {
  static const FilterKernel& kernel = ChooseKernel();
  return kernel;
}

}  // namespace snapknn::kernel
