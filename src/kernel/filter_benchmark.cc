// The filter's pairs per second on one core, beside the issue rate of vpdpbusd, which covers one
// 64-dimensional pair.
#include <benchmark/benchmark.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <numeric>
#include <random>
#include <vector>

#include "kernel/filter.h"

namespace snapknn::kernel {
namespace {

#ifdef __x86_64__
constexpr int kSumCount = 24;
constexpr int kRepeatCount = 4096;

[[gnu::target("avx512f,avx512vnni")]] void IssueProducts() {
  __m512i sums[kSumCount] = {};
  const __m512i codes = _mm512_set1_epi32(0x5a3c7e19);
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
#pragma unroll
    for (__m512i& sum : sums) asm volatile("vpdpbusd %1, %1, %0" : "+v"(sum) : "v"(codes));
  }
}

void MeasureRoofline(benchmark::State& state) {
  if (!__builtin_cpu_supports("avx512vnni")) return state.SkipWithError("the CPU lacks AVX-512 VNNI");
  for (auto iteration : state) IssueProducts();
  state.SetItemsProcessed(state.iterations() * kRepeatCount * kSumCount);
}
BENCHMARK(MeasureRoofline);
#endif

void MeasureFilter(benchmark::State& state) {
  constexpr size_t kWordCount = 16;
  constexpr size_t kQueryCount = 2000;
  constexpr size_t kCapacity = kQueryCount + kListPadding;
  if (static_cast<size_t>(state.range(0)) >= ListFilterKernels().size())
    return state.SkipWithError("no such kernel");
  const FilterKernel& kernel = ListFilterKernels()[state.range(0)];
  std::mt19937 generator(1);
  alignas(64) static uint32_t codes[kWordCount * kCapacity];
  for (uint32_t& word : codes) word = generator() & 0x0f0f0f0f;
  alignas(64) static float tolerances[kBlockRowCount];
  // No query passes, which leaves the list as it is.
  const std::vector<int32_t> thresholds(kCapacity, kMaxThreshold);
  const bool uses_tiles = kernel.filter_block_by_tiles != nullptr;
  const auto filter_block = uses_tiles ? kernel.filter_block_by_tiles : kernel.filter_block;
  const size_t stride = uses_tiles ? kWordCount : kCapacity;
  const CodeTest test{
      codes, stride, thresholds.data(), codes, tolerances, state.range(1) / kCodesPerWord, 1, 0, 1, 1};
  std::vector<uint32_t> indices(kCapacity);
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<uint32_t> passing_indices(kCapacity);
  std::vector<QueryList> strip_lists(kStripCount, {passing_indices.data(), 0});
  for (auto iteration : state) filter_block(test, {indices.data(), kQueryCount}, strip_lists.data());
  state.SetLabel(kernel.name);
  state.SetItemsProcessed(state.iterations() * kQueryCount * kBlockRowCount);
}

BENCHMARK(MeasureFilter)->ArgsProduct({{0, 1, 2, 3, 4}, {64, 32, 16}})->ArgNames({"kernel", "width"});

}  // namespace
}  // namespace snapknn::kernel
