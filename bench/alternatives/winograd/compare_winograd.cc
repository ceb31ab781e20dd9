// Winograd's inner product, (a0 + b1)(a1 + b0) = a0 b0 + a1 b1 + terms of one side, replaces two vpdpbusd
// by one and two additions. Zen 5 has twice as many adders as multipliers, but a tile gains only 4%:
// journal/design/kernel.md. The terms of one side are omitted, so this is an upper bound on the speed.
// coarse_filter.patch, for commit a20d780, adds the complete filter to the join.
#include <benchmark/benchmark.h>
#include <immintrin.h>

namespace snapknn {
namespace {

constexpr size_t kProbeCount = 960;
constexpr size_t kProbeStride = kProbeCount + 16;
constexpr size_t kGroupCount = 15;
constexpr size_t kTileSize = 4;  // Probes, and vectors of 16 rows.

// One group in three is always multiplied directly, which balances the two kinds of units.
template <bool kIsPaired>
[[gnu::target("avx512f,avx512bw,avx512vnni")]] void MultiplyBlock(const int* probes, const __m512i* rows,
                                                                  __m512i* maxima) {
  for (size_t first = 0; first < kProbeCount; first += kTileSize) {
    __m512i sums[kTileSize][kTileSize] = {};
#pragma nounroll
    for (size_t group = 0; group < kGroupCount; group += kIsPaired ? 3 : 1) {
      const int* codes = probes + group * kProbeStride + first;
      const __m512i* row_codes = rows + group * kTileSize;
#pragma unroll
      for (size_t index = 0; index < kTileSize * kTileSize; ++index) {
        __m512i& sum = sums[index / kTileSize][index % kTileSize];
        sum = _mm512_dpbusd_epi32(sum, _mm512_set1_epi32(codes[index / kTileSize]),
                                  row_codes[index % kTileSize]);
      }
#pragma unroll
      for (size_t index = 0; index < (kIsPaired ? kTileSize * kTileSize : 0); ++index) {
        const size_t probe = index / kTileSize;
        const size_t column = index % kTileSize;
        sums[probe][column] =
            _mm512_dpbusd_epi32(sums[probe][column],
                                _mm512_add_epi8(_mm512_set1_epi32(codes[kProbeStride + probe]),
                                                row_codes[2 * kTileSize + column]),
                                _mm512_add_epi8(_mm512_set1_epi32(codes[2 * kProbeStride + probe]),
                                                row_codes[kTileSize + column]));
      }
    }
#pragma unroll
    for (const auto& row : sums)
      *maxima = _mm512_max_epi32(
          *maxima, _mm512_max_epi32(_mm512_max_epi32(row[0], row[1]), _mm512_max_epi32(row[2], row[3])));
  }
}

template <bool kIsPaired>
void MeasureTile(benchmark::State& state) {
  if (!__builtin_cpu_supports("avx512vnni")) return state.SkipWithError("the CPU lacks AVX-512 VNNI");
  alignas(64) static int probes[kGroupCount * kProbeStride];
  alignas(64) static __m512i rows[kGroupCount * kTileSize];
  alignas(64) static __m512i maxima;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(&probes);
    benchmark::DoNotOptimize(&rows);
    MultiplyBlock<kIsPaired>(probes, rows, &maxima);
    benchmark::DoNotOptimize(&maxima);
  }
  state.SetItemsProcessed(state.iterations() * kProbeCount * kTileSize * 16);
}

BENCHMARK(MeasureTile<false>);
BENCHMARK(MeasureTile<true>);

}  // namespace
}  // namespace snapknn
