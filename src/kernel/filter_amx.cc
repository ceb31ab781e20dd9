#include <immintrin.h>

#include "kernel/filter_loop.h"
#include "kernel/tile_filter.h"

namespace snapknn::kernel {
namespace {

struct Amx {
  static constexpr int64_t kTileRowBytes = sizeof(TileRow);

  // These replace the intrinsics, which need literal register numbers and do not declare their memory
  // accesses.
  template <size_t kRegister>
  [[gnu::always_inline]] static void LoadTile(const Tile& tile) {
    asm volatile("tileloadd (%0,%1,1), %%tmm%c2"
                 :
                 : "r"(&tile), "r"(kTileRowBytes), "i"(kRegister), "m"(tile));
  }
  template <size_t kRegister>
  [[gnu::always_inline]] static void StoreTile(Tile& tile) {
    asm volatile("tilestored %%tmm%c2, (%0,%1,1)"
                 :
                 : "r"(&tile), "r"(kTileRowBytes), "i"(kRegister)
                 : "memory");
  }
  template <size_t kRegister>
  [[gnu::always_inline]] static void ZeroTile() {
    asm volatile("tilezero %%tmm%c0" : : "i"(kRegister));
  }
  template <size_t kSums, size_t kSignedQueries, size_t kUnsignedRows>
  [[gnu::always_inline]] static void MultiplyTiles() {
    asm volatile("tdpbsud %%tmm%c2, %%tmm%c1, %%tmm%c0"
                 :
                 : "i"(kSums), "i"(kSignedQueries), "i"(kUnsignedRows));
  }
  static void ConfigureTiles(const TileConfiguration& configuration) {
    asm volatile("ldtilecfg %0" : : "m"(configuration));
  }
  static void ReleaseTiles() { asm volatile("tilerelease"); }

  // Adds to each lane the squares of its 4 signed codes.
  static TileRow AddSquares(TileRow sums, TileRow codes) {
    return _mm512_dpbusd_epi32(sums, _mm512_abs_epi8(codes), _mm512_abs_epi8(codes));
  }
  static uint16_t CompareGreater(TileRow left, TileRow right) { return _mm512_cmpgt_epi32_mask(left, right); }
  // These two return a subset of `lanes`.
  static uint16_t CompareAtMost(uint16_t lanes, TileRow left, TileRow right) {
    lanes = _mm512_mask_cmple_epi32_mask(lanes, left, right);
    // This keeps the compiler from replacing the masked comparisons with separate mask instructions.
    asm("" : "+Yk"(lanes));
    return lanes;
  }
  static uint16_t FindNonzeroMasks(uint16_t lanes, const uint16_t* masks) {
    const __m256i values = _mm256_loadu_epi16(masks);
    return _mm256_mask_test_epi16_mask(lanes, values, values);
  }
  static TileRow CompressLanes(TileRow values, uint16_t mask) {
    return _mm512_maskz_compress_epi32(mask, values);
  }
};

}  // namespace

FilterKernel CreateAmxKernel() { return TileFilter<Amx>::CreateKernel("amx", CreateAvx512VnniKernel()); }

}  // namespace snapknn::kernel
