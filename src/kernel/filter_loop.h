// The filter, written once for all instruction sets. Each filter_*.cc instantiates it with its own compiler
// flags, so nothing here may call an inline function that other files share.
#pragma once

#include "kernel/filter.h"

namespace snapknn {

FilterFunction FindBlockAvx512Vnni;
FilterFunction FindBlockAvxVnni;
FilterFunction FindBlockAvx2;

// Isa has the vector types Ints and Floats, kColumnCount (the vectors of rows that fit in registers beside a
// tile), and the functions AddProducts, MultiplyAdd and CompareAtLeast.
template <typename Isa>
size_t FindBlock(const ProbeTile& tile, const RowBlocks& rows, size_t first_block, uint64_t* masks) {
  using Ints = typename Isa::Ints;
  using Floats = typename Isa::Floats;
  constexpr size_t kLaneCount = sizeof(Ints) / sizeof(int32_t);
  constexpr size_t kColumnCount = Isa::kColumnCount;
  const auto load = []<typename T>(T& value, const void* source) {
    __builtin_memcpy(&value, source, sizeof(T));
  };

  for (size_t probe = 0; probe < kTileProbeCount; ++probe) masks[probe] = 0;
  for (size_t block = first_block; block < rows.block_count; ++block) {
    bool has_passed = false;
    for (size_t first_row = 0; first_row < kBlockRowCount; first_row += kColumnCount * kLaneCount) {
      Ints sums[kTileProbeCount][kColumnCount];
#pragma unroll
      for (size_t probe = 0; probe < kTileProbeCount; ++probe) {
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column)
          sums[probe][column] = Ints{} + tile.offsets[probe];
      }
      const uint8_t* codes = rows.codes + block * rows.block_bytes + first_row * kGroupWidth;
      // Unrolling this loop makes the compiler spill the sums.
#pragma nounroll
      for (size_t group = 0; group < rows.group_count; ++group, codes += kBlockRowCount * kGroupWidth) {
        Ints row_codes[kColumnCount];
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column)
          load(row_codes[column], codes + column * sizeof(Ints));
#pragma unroll
        for (size_t probe = 0; probe < kTileProbeCount; ++probe) {
          int32_t probe_codes;
          load(probe_codes, tile.codes[probe] + group * kGroupWidth);
#pragma unroll
          for (size_t column = 0; column < kColumnCount; ++column) {
            sums[probe][column] =
                Isa::AddProducts(sums[probe][column], row_codes[column], Ints{} + probe_codes);
          }
        }
      }

      const float* scales = rows.scales + block * kBlockRowCount + first_row;
      const float* biases = rows.biases + block * kBlockRowCount + first_row;
      const auto get_value = [&](size_t probe, size_t column) {
        Floats scale;
        Floats bias;
        load(scale, scales + column * kLaneCount);
        load(bias, biases + column * kLaneCount);
        return Isa::MultiplyAdd(__builtin_convertvector(sums[probe][column], Floats) * scale,
                                tile.scales[probe] - Floats{}, bias);
      };
      const auto compare = [&](size_t probe, Floats values) {
        return Isa::CompareAtLeast(values, tile.thresholds[probe] - Floats{});
      };
      // The sums fill the registers, so the terms must be read from memory each time instead of being kept.
      const auto forget_terms = [&] { asm volatile("" : "+r"(scales), "+r"(biases) : : "memory"); };
      uint64_t passing_lanes = 0;
#pragma unroll
      for (size_t probe = 0; probe < kTileProbeCount; ++probe) {
        forget_terms();
        Floats maximum = get_value(probe, 0);
#pragma unroll
        for (size_t column = 1; column < kColumnCount; ++column) {
          const Floats values = get_value(probe, column);
          maximum = maximum > values ? maximum : values;
        }
        passing_lanes |= compare(probe, maximum);
      }
      if (passing_lanes == 0) [[likely]]
        continue;
      has_passed = true;
#pragma unroll
      for (size_t probe = 0; probe < kTileProbeCount; ++probe) {
        forget_terms();
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column) {
          masks[probe] |= compare(probe, get_value(probe, column)) << (first_row + column * kLaneCount);
        }
      }
    }
    if (has_passed) return block;
  }
  return rows.block_count;
}

}  // namespace snapknn
