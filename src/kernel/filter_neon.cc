#include <arm_neon.h>

#include "kernel/filter_loop.h"

namespace snapknn::kernel {
namespace {

// This needs the dot product extension of ARMv8.2.
struct Neon : WideSums {
  using Ints [[gnu::vector_size(16)]] = int32_t;
  using Floats [[gnu::vector_size(16)]] = float;
  static constexpr bool kHasUnsignedRows = false;
  static constexpr size_t kTileSize = 6;
  static constexpr size_t kTileColumnCount = 4;
  static constexpr size_t kMaxBlockWordCount = 0;
  static constexpr size_t kMaxStripWordCount = 0;

  static Ints LoadQuarters(const uint32_t* values, size_t stride) {
    Ints quarters;
    for (size_t index = 0; index < 4; ++index) quarters[index] = static_cast<int32_t>(values[index * stride]);
    return quarters;
  }
  // Both factors of sdot are signed, so this removes kCodeOffset. The columns of a tile share that work.
  static Ints AddProducts(Ints sums, Ints offset_codes, Ints signed_codes) {
    return vdotq_s32(sums, int8x16_t(offset_codes) ^ INT8_MIN, int8x16_t(signed_codes));
  }
  static Ints AddUnsignedProducts(Ints sums, Ints left, Ints right) {
    return Ints(vdotq_u32(uint32x4_t(sums), uint8x16_t(left), uint8x16_t(right)));
  }
  static Ints CompressLanes(Ints values, uint32_t mask) {
    const auto positions = vmovl_u16(vget_low_u16(vmovl_u8(vld1_u8(kBitPositions.positions[mask]))));
    return Ints(vqtbl1q_u8(uint8x16_t(values), uint8x16_t(positions * 0x04040404U + 0x03020100U)));
  }
  static uint32_t CompareGreater(Ints left, Ints right) {
    return vaddvq_s32((left > right) & Ints{1, 2, 4, 8});
  }
  static uint32_t CompareAtLeast(Floats left, Floats right) {
    return vaddvq_s32((left >= right) & Ints{1, 2, 4, 8});
  }
};

}  // namespace

FilterKernel CreateNeonKernel() { return FilterLoops<Neon>::CreateKernel("neon"); }

}  // namespace snapknn::kernel
