// The 8-bit filter. A pair of a probe and a row passes if
//   (probe.offset + dot(probe codes, row codes)) * row scale * probe.scale + row bias >= probe.threshold.
// docs/kernel.md shows how the terms are chosen so that no true hit fails.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace snapknn {

constexpr size_t kTileProbeCount = 6;
constexpr size_t kBlockRowCount = 64;
constexpr size_t kGroupWidth = 4;  // Consecutive codes of one row.

struct ProbeTile {
  const int8_t* codes[kTileProbeCount];
  int32_t offsets[kTileProbeCount];
  float scales[kTileProbeCount];
  float thresholds[kTileProbeCount];
};

struct RowBlocks {
  const uint8_t* codes;  // [block][group][kBlockRowCount][kGroupWidth]
  size_t block_bytes;
  size_t block_count;
  size_t group_count;  // The leading groups that take part.
  const float* scales;
  const float* biases;
};

// Returns the first block from `first_block` on in which a pair passes, or rows.block_count. Sets the bits of
// the passing rows of that block in masks[probe].
using FilterFunction = size_t(const ProbeTile& tile, const RowBlocks& rows, size_t first_block,
                              uint64_t* masks);

struct FilterKernel {
  std::string_view name;
  // Probe codes are within +-max_code. Row codes are too, and are stored plus max_code + 1.
  int32_t max_code;
  FilterFunction* find_block;
};

// Returns the kernels that this CPU can run, fastest first.
std::span<const FilterKernel> ListFilterKernels();

// Returns the kernel that $SNAPKNN_KERNEL names, or else the fastest. Throws Error(kInvalid).
const FilterKernel& GetDefaultFilterKernel();

}  // namespace snapknn
