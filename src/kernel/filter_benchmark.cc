// The filter's pairs per second on one core, beside the issue rate of vpdpbusd, which covers one
// 64-dimensional pair.
#include <benchmark/benchmark.h>
#include <immintrin.h>

#include <random>
#include <vector>

#include "kernel/filter.h"

namespace snapknn {
namespace {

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

void MeasureFilter(benchmark::State& state) {
  constexpr size_t kDimension = 64;
  constexpr size_t kRowCount = 2048;
  if (static_cast<size_t>(state.range(0)) >= ListFilterKernels().size())
    return state.SkipWithError("no such kernel");
  const FilterKernel& kernel = ListFilterKernels()[state.range(0)];
  std::mt19937 generator(1);
  alignas(64) static uint8_t codes[kRowCount * kDimension];
  for (uint8_t& code : codes) code = generator() % 128;
  alignas(64) static float terms[kRowCount];
  std::ranges::fill(terms, 1);
  ProbeTile tile{};
  for (size_t probe = 0; probe < kTileProbeCount; ++probe) {
    tile.codes[probe] = reinterpret_cast<const int8_t*>(&codes[probe * kDimension]);
    tile.scales[probe] = 1;
    tile.thresholds[probe] = 1e9;
  }
  const RowBlocks rows{
      codes, kBlockRowCount * kDimension, kRowCount / kBlockRowCount, state.range(1) / kGroupWidth, terms,
      terms};
  uint64_t masks[kTileProbeCount];
  for (auto iteration : state) benchmark::DoNotOptimize(kernel.find_block(tile, rows, 0, masks));
  state.SetLabel(std::string(kernel.name));
  state.SetItemsProcessed(state.iterations() * kRowCount * kTileProbeCount);
}

BENCHMARK(MeasureRoofline);
BENCHMARK(MeasureFilter)->ArgsProduct({{0, 1, 2, 3}, {64, 32, 16}})->ArgNames({"kernel", "width"});

}  // namespace
}  // namespace snapknn
