// The filters, written once for all instruction sets. Each filter_*.cc instantiates them with its own
// compiler flags, so nothing here may call an inline function that other files share.
#pragma once

#include <emmintrin.h>

#include "kernel/filter.h"

namespace snapknn::kernel {

FilterKernel CreateAvx512VnniKernel();
FilterKernel CreateAvxVnniKernel();
FilterKernel CreateAvx2Kernel();

// The part of an Isa whose sums have 32 bits.
struct WideSums {
  static constexpr CodeLimits kRowLimits{127, 1e4F};
  static constexpr CodeLimits kProbeLimits{127, 1e4F};

  // `zero_sums` is what AddProducts gives for a probe whose codes are 0 before their offset.
  [[gnu::always_inline]] static auto StartSums(auto zero_sums, auto biases) { return biases - zero_sums; }
  [[gnu::always_inline]] static auto FinishSums(auto sums, auto /*biases*/) { return sums; }
};

// The positions of the set bits of each byte.
struct BitPositions {
  constexpr BitPositions() {
    for (unsigned bits = 0; bits < 256; ++bits) {
      for (unsigned bit = 0; bit < 8; ++bit) {
        if ((bits >> bit & 1) != 0) positions[bits][counts[bits]++] = bit;
      }
    }
  }

  ProbeIndex positions[256][8] = {};
  uint8_t counts[256] = {};
};
constexpr BitPositions kBitPositions;

// Isa has the members of WideSums, the vector types Ints and Floats, the functions AddProducts, MultiplyAdd
// and CompareAtLeast, and the shape of the sums that fit in registers: kProbeCount by kColumnCount vectors.
template <typename Isa>
class FilterLoops {
 public:
  static FilterKernel CreateKernel(const char* name) {
    return {name, Isa::kRowLimits, Isa::kProbeLimits, SelectProbes, FilterProbes, FindRows};
  }

 private:
  using Ints = typename Isa::Ints;
  using Floats = typename Isa::Floats;
  using Bytes [[gnu::vector_size(sizeof(Ints))]] = uint8_t;
  static constexpr size_t kBoxGroupCount = kBoxWidth / kGroupWidth;
  static constexpr size_t kLaneCount = sizeof(Ints) / sizeof(int32_t);
  static constexpr size_t kColumnCount = Isa::kColumnCount;
  static constexpr size_t kBlockColumnCount = kBlockRowCount / kLaneCount;
  static constexpr size_t kShortTileSize = 2;

  // A pair's value is (its dot product + its row's bias) * scale + offset.
  struct RowTerms {
    Ints starts[kBlockColumnCount];
    Ints biases[kBlockColumnCount];
    Floats scale;
    Floats offset;
  };

  template <typename Vector>
  static Vector LoadVector(const void* source) {
    Vector values;
    __builtin_memcpy(&values, source, sizeof(values));
    return values;
  }
  static Floats FillLanes(float value) { return value - Floats{}; }
  static Ints FillLanes(uint32_t value) { return static_cast<int32_t>(value) + Ints{}; }
  static auto GetMaximum(auto left, auto right) { return left > right ? left : right; }

  static float FindMaximum(const Floats (&columns)[kBlockColumnCount]) {
    Floats maxima = columns[0];
#pragma unroll
    for (size_t column = 1; column < kBlockColumnCount; ++column)
      maxima = GetMaximum(maxima, columns[column]);
    // Flipping the magnitudes of negative floats gives integers of the same order.
    const auto flip = [](auto bits) { return bits ^ ((bits >> 31) & INT32_MAX); };
    return __builtin_bit_cast(float, flip(__builtin_reduce_max(flip(__builtin_bit_cast(Ints, maxima)))));
  }

  // Lists the indices below `count` whose bits are set. get_bits(first) returns kListPadding of them.
  [[gnu::always_inline]] static size_t ListSetBits(size_t count, ProbeIndex* list, const auto& get_bits) {
    using Indices [[gnu::vector_size(16)]] = ProbeIndex;
    size_t size = 0;
    Indices first_indices{};
    for (size_t first = 0; first < count; first += kListPadding) {
      uint32_t bits = get_bits(first);
      if (count - first < kListPadding) bits &= (1U << (count - first)) - 1;
#pragma unroll
      for (size_t half = 0; half < 2; ++half, bits >>= 8, first_indices += 8) {
        const Indices indices = LoadVector<Indices>(kBitPositions.positions[bits & 0xff]) + first_indices;
        __builtin_memcpy(list + size, &indices, sizeof(indices));
        size += kBitPositions.counts[bits & 0xff];
      }
    }
    return size;
  }

  // Writes the probe codes of one corner of a box, rounded outward. `sign` is -1 for the lower corner.
  static void EncodeCorner(const BoxTest& test, const float* corner, int32_t sign,
                           Bytes (&groups)[kBoxGroupCount]) {
    using Coordinates [[gnu::vector_size(kBoxWidth * sizeof(float))]] = float;
    using WideCodes [[gnu::vector_size(kBoxWidth * sizeof(int32_t))]] = int32_t;
    using Codes [[gnu::vector_size(kBoxWidth)]] = uint8_t;
    Coordinates values, center;
    __builtin_memcpy(&values, corner, sizeof(values));
    __builtin_memcpy(&center, test.center, sizeof(center));
    // The conversion rounds down, so this adds at least 0.51: the probe's own error, and rounding.
    values = (values - center) * (static_cast<float>(sign) / test.scale) + (kProbeCodeOffset + 1.51F);
    values =
        __builtin_elementwise_min(__builtin_elementwise_max(values, Coordinates{} + 1), Coordinates{} + 255);
    const Codes codes = __builtin_convertvector(
        (__builtin_convertvector(values, WideCodes) - kProbeCodeOffset) * sign + kProbeCodeOffset, Codes);
    const auto words = __builtin_bit_cast(uint64_t, codes);
    for (size_t group = 0; group < kBoxGroupCount; ++group)
      groups[group] = Bytes(FillLanes(static_cast<uint32_t>(words >> 32 * group)));
  }

  static size_t SelectProbes(const BoxTest& input, size_t probe_count, ProbeIndex* list) {
    const BoxTest test = input;
    Bytes lower[kBoxGroupCount];
    Bytes upper[kBoxGroupCount];
    EncodeCorner(test, test.box->lower, -1, lower);
    EncodeCorner(test, test.box->upper, 1, upper);
    Floats row_tolerances[kBlockColumnCount];
    __builtin_memcpy(row_tolerances, test.row_tolerances, sizeof(row_tolerances));
    const float row_tolerance = FindMaximum(row_tolerances);
    const float squared_scale = test.scale * test.scale;
    // A separate pass lists the probes, so that no vector instruction waits for a mask.
    uint16_t masks[kMaxListSize / kListPadding];
    for (size_t first = 0; first < probe_count; first += kListPadding) {
      uint32_t bits = 0;
#pragma unroll
      for (size_t lane = 0; lane < kListPadding; lane += kLaneCount) {
        Ints sums{};
#pragma unroll
        for (size_t group = 0; group < kBoxGroupCount; ++group) {
          const auto codes = LoadVector<Bytes>(test.probe_codes + group * test.probe_stride + first + lane);
          const Bytes gaps = __builtin_elementwise_sub_sat(lower[group], codes) |
                             __builtin_elementwise_sub_sat(codes, upper[group]);
          // The second factor is signed. Its limit, like an overflow of 16-bit sums, only lowers the result.
          sums = Isa::AddProducts(sums, Ints(gaps), Ints(__builtin_elementwise_min(gaps, Bytes{} + 127)));
        }
        const Floats distances =
            __builtin_convertvector(Isa::FinishSums(sums, Ints{}), Floats) * squared_scale;
        const Floats tolerances = LoadVector<Floats>(test.probe_tolerances + first + lane) + row_tolerance;
        bits |= Isa::CompareAtLeast(tolerances, distances) << lane;
      }
      masks[first / kListPadding] = bits;
    }
    return ListSetBits(probe_count, list, [&](size_t first) { return masks[first / kListPadding]; });
  }

  // Moves the rows' terms into the integer sums, so that one conversion serves a probe's whole block.
  [[gnu::always_inline]] static void PrepareRows(const CodeTest& test, RowTerms& terms) {
    constexpr float kMinBias = -0x1p30F;
    Floats biases[kBlockColumnCount];
    Ints zero_sums[kBlockColumnCount] = {};
#pragma unroll
    for (size_t column = 0; column < kBlockColumnCount; ++column) {
      biases[column] = LoadVector<Floats>(test.row_tolerances + column * kLaneCount) -
                       LoadVector<Floats>(test.row_squared_lengths + column * kLaneCount);
    }
#pragma nounroll
    for (size_t group = 0; group < test.group_count; ++group) {
#pragma unroll
      for (size_t column = 0; column < kBlockColumnCount; ++column) {
        zero_sums[column] =
            Isa::AddProducts(zero_sums[column], FillLanes(kProbeCodeOffset * 0x01010101U),
                             LoadVector<Ints>(test.row_codes + group * kBlockRowCount + column * kLaneCount));
      }
    }
    const float max_bias = FindMaximum(biases);
    const float inverse_scale = 1 / test.scale;
#pragma unroll
    for (size_t column = 0; column < kBlockColumnCount; ++column) {
      // The conversion rounds up. If max_bias is infinite, the maximum discards a NaN and every pair passes.
      terms.biases[column] = __builtin_convertvector(
          GetMaximum((biases[column] - max_bias) * inverse_scale, FillLanes(kMinBias)), Ints);
      terms.starts[column] = Isa::StartSums(zero_sums[column], terms.biases[column]);
    }
    terms.scale = FillLanes(test.scale);
    terms.offset = FillLanes(max_bias + (test.margin * test.scale + 0x1p-20F * __builtin_fabsf(max_bias)));
  }

  // Calls visit(probe of the tile, column of the block, dot products plus biases).
  template <size_t kTileSize>
  [[gnu::always_inline]] static void MultiplyTile(const CodeTest& test, const RowTerms& terms,
                                                  const size_t (&probes)[kTileSize], const auto& visit) {
#pragma unroll
    for (size_t first_column = 0; first_column < kBlockColumnCount; first_column += kColumnCount) {
      Ints sums[kTileSize][kColumnCount];
#pragma unroll
      for (size_t probe = 0; probe < kTileSize; ++probe) {
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column)
          sums[probe][column] = terms.starts[first_column + column];
      }
      const uint32_t* row_codes = test.row_codes + first_column * kLaneCount;
      const uint32_t* probe_codes = test.probe_codes;
      size_t group_count = test.group_count;
      // Unrolling this loop makes the compiler spill the sums.
#pragma nounroll
      do {
        Ints rows[kColumnCount];
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column)
          rows[column] = LoadVector<Ints>(row_codes + column * kLaneCount);
#pragma unroll
        for (size_t probe = 0; probe < kTileSize; ++probe) {
          const Ints codes = FillLanes(probe_codes[probes[probe]]);
#pragma unroll
          for (size_t column = 0; column < kColumnCount; ++column)
            sums[probe][column] = Isa::AddProducts(sums[probe][column], codes, rows[column]);
        }
        row_codes += kBlockRowCount;
        probe_codes += test.probe_stride;
      } while (--group_count > 0);
#pragma unroll
      for (size_t probe = 0; probe < kTileSize; ++probe) {
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column) {
          visit(probe, first_column + column,
                Isa::FinishSums(sums[probe][column], terms.biases[first_column + column]));
        }
      }
    }
  }

  static uint32_t CompareSums(const RowTerms& terms, Ints sums, float threshold) {
    return Isa::CompareAtLeast(
        Isa::MultiplyAdd(__builtin_convertvector(sums, Floats), terms.scale, terms.offset),
        FillLanes(threshold));
  }

  // Writes a nonzero flag for each probe that passes.
  template <size_t kTileSize>
  [[gnu::always_inline]] static void FilterTile(const CodeTest& test, const RowTerms& terms,
                                                const ProbeIndex* list, uint16_t* flags) {
    size_t probes[kTileSize];
    Ints maxima[kTileSize];
#pragma unroll
    for (size_t probe = 0; probe < kTileSize; ++probe) probes[probe] = list[probe];
    MultiplyTile(test, terms, probes, [&](size_t probe, size_t column, Ints sums) {
      maxima[probe] = column == 0 ? sums : GetMaximum(maxima[probe], sums);
    });
#pragma unroll
    for (size_t probe = 0; probe < kTileSize; ++probe)
      flags[probe] = CompareSums(terms, maxima[probe], test.probe_thresholds[probes[probe]]);
  }

  static size_t FilterProbes(const CodeTest& input, ProbeIndex* list, size_t count) {
    const CodeTest test = input;
    RowTerms terms;
    PrepareRows(test, terms);
    list[count] = list[count - 1];
    uint16_t flags[kMaxListSize + kListPadding];
    size_t first = 0;
    for (; first + Isa::kProbeCount <= count + 1; first += Isa::kProbeCount)
      FilterTile<Isa::kProbeCount>(test, terms, list + first, flags + first);
    for (; first < count; first += kShortTileSize)
      FilterTile<kShortTileSize>(test, terms, list + first, flags + first);

    ProbeIndex positions[kMaxListSize + kListPadding];
    const size_t passing_count = ListSetBits(count, positions, [&](size_t offset) {
      const __m128i bytes =
          _mm_packs_epi16(LoadVector<__m128i>(flags + offset), LoadVector<__m128i>(flags + offset + 8));
      return _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, __m128i{})) ^ 0xffff;
    });
    for (size_t index = 0; index < passing_count; ++index) list[index] = list[positions[index]];
    return passing_count;
  }

  static void FindRows(const CodeTest& input, ProbeIndex* list, size_t count, uint64_t* masks) {
    const CodeTest test = input;
    RowTerms terms;
    PrepareRows(test, terms);
    list[count] = list[count - 1];
    for (size_t first = 0; first < count; first += kShortTileSize) {
      const size_t probes[kShortTileSize] = {list[first], list[first + 1]};
      uint64_t bits[kShortTileSize] = {};
      MultiplyTile(test, terms, probes, [&](size_t probe, size_t column, Ints sums) {
        bits[probe] |= uint64_t{CompareSums(terms, sums, test.probe_thresholds[probes[probe]])}
                       << (column * kLaneCount);
      });
      __builtin_memcpy(masks + first, bits, sizeof(bits));
    }
  }
};

}  // namespace snapknn::kernel
