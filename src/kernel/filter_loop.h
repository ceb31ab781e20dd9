// The filters, written once for all instruction sets. Each filter_*.cc instantiates them with its own
// compiler flags, so nothing here may call an inline function that other files share.
#pragma once

#include <immintrin.h>

#include "kernel/filter.h"

namespace snapknn::kernel {

FilterKernel CreateAvx512VnniKernel();
FilterKernel CreateAvxVnniKernel();
FilterKernel CreateAvx2Kernel();

// The part of an Isa whose sums have 32 bits.
struct WideSums {
  static constexpr CodeLimits kRowLimits{127, 1e4F};
  static constexpr CodeLimits kQueryLimits{127, 1e4F};

  // `zero_sums` is what AddProducts gives for a query whose codes are 0 before their offset.
  [[gnu::always_inline]] static auto StartSums(auto zero_sums, auto biases) { return biases - zero_sums; }
  [[gnu::always_inline]] static auto FinishSums(auto sums, auto /*biases*/) { return sums; }
};

#ifdef __AVX2__
// The positions of the set bits of each byte.
struct BitPositions {
  constexpr BitPositions() {
    for (unsigned bits = 0; bits < 256; ++bits) {
      for (unsigned bit = 0, count = 0; bit < 8; ++bit) {
        if ((bits >> bit & 1) != 0) positions[bits][count++] = bit;
      }
    }
  }

  uint8_t positions[256][8] = {};
};
constexpr BitPositions kBitPositions;

// The part of an Isa whose vectors have 256 bits.
struct AvxVectors {
  using Ints [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr size_t kBlockTileSize = 6;
  static constexpr size_t kBlockTileStripCount = 1;
  static constexpr size_t kStripTileSize = 6;

  [[gnu::always_inline]] static uint32_t CompareGreater(Ints left, Ints right) {
    return _mm256_movemask_ps(Floats(left > right));
  }
  [[gnu::always_inline]] static uint32_t CompareAtLeast(Floats left, Floats right) {
    return _mm256_movemask_ps(Floats(left >= right));
  }
  [[gnu::always_inline]] static Ints CompressLanes(Ints values, uint32_t mask) {
    return _mm256_permutevar8x32_epi32(values,
                                       _mm256_cvtepu8_epi32(_mm_loadu_si64(kBitPositions.positions[mask])));
  }
};
#endif

// Isa has the members of WideSums and of AvxVectors, and the function AddProducts. A tile is a set of queries
// whose sums fit in the registers: kBlockTileSize queries by kBlockTileStripCount strips, or kStripTileSize
// queries by one strip. A column is the rows that share one vector.
template <typename Isa>
class FilterLoops {
 public:
  static FilterKernel CreateKernel(const char* name) {
    return {name, Isa::kRowLimits, Isa::kQueryLimits, FilterByBox, FilterBlock, FilterStrip, EstimatePairs};
  }

 private:
  using Ints = typename Isa::Ints;
  using Floats = typename Isa::Floats;
  using Bytes [[gnu::vector_size(sizeof(Ints))]] = uint8_t;
  using SignedBytes [[gnu::vector_size(sizeof(Ints))]] = int8_t;
  static constexpr size_t kLaneCount = sizeof(Ints) / sizeof(int32_t);
  static constexpr size_t kStripColumnCount = kStripRowCount / kLaneCount;
  static constexpr size_t kShortTileSize = 2;

  // What the rows of one column contribute to every query's test.
  struct ColumnTerms {
    Ints starts;
    Ints biases;
    Floats squared_lengths;
  };
  // The entry for a query of a list is nonzero if a row of the strip passes.
  using StripMasks = uint16_t[kMaxListSize + 2 * kListPadding];

  template <typename Vector>
  static Vector LoadVector(const void* source) {
    Vector values;
    __builtin_memcpy(&values, source, sizeof(values));
    return values;
  }
  static Floats FillLanes(float value) { return value - Floats{}; }
  static Ints FillLanes(uint32_t value) { return static_cast<int32_t>(value) + Ints{}; }

  static void StoreSelectedLanes(Ints values, uint32_t mask, void* output) {
    const Ints selected = Isa::CompressLanes(values, mask);
    __builtin_memcpy(output, &selected, sizeof(selected));
  }

  // Copies the entries of `input` whose bits are set. get_bits(first) returns kListPadding bits. `output` may
  // equal `input`.
  [[gnu::always_inline]] static size_t CompressList(const uint32_t* input, size_t count, uint32_t* output,
                                                    const auto& get_bits) {
    size_t size = 0;
    const auto copy_entries = [&](size_t first, uint32_t bits) {
#pragma unroll
      for (size_t lane = 0; lane < kListPadding; lane += kLaneCount) {
        const uint32_t mask = bits >> lane & ((1U << kLaneCount) - 1);
        StoreSelectedLanes(LoadVector<Ints>(input + first + lane), mask, output + size);
        size += __builtin_popcount(mask);
      }
    };
    size_t first = 0;
    for (; first + kListPadding < count; first += kListPadding) copy_entries(first, get_bits(first));
    copy_entries(first, get_bits(first) & ((1U << (count - first)) - 1));
    return size;
  }

  [[gnu::always_inline]] static size_t CopyPassingQueries(QueryList list, const StripMasks& masks,
                                                          uint32_t* output) {
    return CompressList(list.indices, list.size, output, [&](size_t first) {
      const __m128i bytes =
          _mm_packs_epi16(LoadVector<__m128i>(masks + first), LoadVector<__m128i>(masks + first + 8));
      return _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, __m128i{})) ^ 0xffff;
    });
  }

  // Writes the query codes of one corner of a box, rounded outward. `sign` is -1 for the lower corner.
  [[gnu::always_inline]] static void EncodeCorner(const float* corner, float scale, int32_t sign,
                                                  Bytes (&words)[kBoxWordCount]) {
    using Coordinates [[gnu::vector_size(kBoxWidth * sizeof(float))]] = float;
    using WideCodes [[gnu::vector_size(kBoxWidth * sizeof(int32_t))]] = int32_t;
    using Codes [[gnu::vector_size(kBoxWidth)]] = uint8_t;
    Coordinates values;
    __builtin_memcpy(&values, corner, sizeof(values));
    // The conversion rounds down, so this adds at least 0.51: the query's own error, and rounding.
    values = values * (static_cast<float>(sign) / scale) + (kQueryCodeOffset + 1.51F);
    values =
        __builtin_elementwise_min(__builtin_elementwise_max(values, Coordinates{} + 1), Coordinates{} + 255);
    const Codes codes = __builtin_convertvector(
        (__builtin_convertvector(values, WideCodes) - kQueryCodeOffset) * sign + kQueryCodeOffset, Codes);
    for (size_t word = 0; word < kBoxWordCount; ++word)
      words[word] = Bytes(FillLanes(static_cast<uint32_t>(__builtin_bit_cast(uint64_t, codes) >> 32 * word)));
  }

  static size_t FilterByBox(const BoxTest& input, const BoundingBox& box, uint32_t* indices) {
    const BoxTest test = input;
    Bytes lower[kBoxWordCount];
    Bytes upper[kBoxWordCount];
    EncodeCorner(box.lower, test.query_scale, -1, lower);
    EncodeCorner(box.upper, test.query_scale, 1, upper);
    const float row_tolerance = test.tolerance_factor * box.max_tolerance;
    const float squared_scale = test.query_scale * test.query_scale;
    // A separate pass lists the queries, so that no vector instruction waits for a mask.
    uint16_t masks[kMaxListSize / kListPadding];
    for (size_t first = 0; first < test.query_count; first += kListPadding) {
      uint32_t bits = 0;
#pragma unroll
      for (size_t lane = 0; lane < kListPadding; lane += kLaneCount) {
        Ints sums{};
#pragma unroll
        for (size_t word = 0; word < kBoxWordCount; ++word) {
          const auto codes = LoadVector<Bytes>(test.query_codes[word] + first + lane);
          const Bytes gaps = __builtin_elementwise_sub_sat(lower[word], codes) |
                             __builtin_elementwise_sub_sat(codes, upper[word]);
          // The second factor is signed. Its limit, like an overflow of 16-bit sums, only lowers the result.
          sums = Isa::AddProducts(sums, Ints(gaps), Ints(__builtin_elementwise_min(gaps, Bytes{} + 127)));
        }
        const Floats distances =
            __builtin_convertvector(Isa::FinishSums(sums, Ints{}), Floats) * squared_scale;
        const Floats tolerances = LoadVector<Floats>(test.query_tolerances + first + lane) + row_tolerance;
        bits |= Isa::CompareAtLeast(tolerances, distances) << lane;
      }
      masks[first / kListPadding] = bits;
    }
    return CompressList(test.query_indices, test.query_count, indices,
                        [&](size_t first) { return masks[first / kListPadding]; });
  }

  // Moves the rows' terms into the start values of the integer sums. The squared lengths are computed here
  // instead of being stored, which saves 4 bytes per row and prefix.
  template <size_t kColumnCount>
  [[gnu::always_inline]] static void PrepareColumns(const CodeTest& test, size_t first_row,
                                                    ColumnTerms (&terms)[kColumnCount]) {
    Ints zero_sums[kColumnCount] = {};
    Ints squares[kColumnCount] = {};
#pragma nounroll
    for (size_t word = 0; word < test.word_count; ++word) {
#pragma unroll
      for (size_t column = 0; column < kColumnCount; ++column) {
        const auto codes =
            LoadVector<Ints>(test.row_codes + word * kBlockRowCount + first_row + column * kLaneCount);
        const auto magnitudes = Ints(__builtin_elementwise_abs(SignedBytes(codes)));
        zero_sums[column] =
            Isa::AddProducts(zero_sums[column], FillLanes(kQueryCodeOffset * 0x01010101U), codes);
        squares[column] = Isa::AddProducts(squares[column], magnitudes, magnitudes);
      }
    }
    const float inverse_scale = 1 / test.product_scale;
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      auto& [starts, biases, squared_lengths] = terms[column];
      squared_lengths =
          __builtin_convertvector(Isa::FinishSums(squares[column], Ints{}), Floats) * test.squared_row_scale;
      const auto tolerances = LoadVector<Floats>(test.row_tolerances + first_row + column * kLaneCount);
      Floats values =
          (tolerances * test.tolerance_factor + test.tolerance_offset - squared_lengths) * inverse_scale;
      values = values > -1.0F * kMaxThreshold ? values : FillLanes(-1.0F * kMaxThreshold);
      values = values < 2.0F * kMaxThreshold ? values : FillLanes(2.0F * kMaxThreshold);
      biases = __builtin_convertvector(values, Ints);
      starts = Isa::StartSums(zero_sums[column], biases);
    }
  }

  // Writes the dot products plus the biases. `row_codes` points to the first word of the first column.
  template <size_t kTileSize, size_t kColumnCount>
  [[gnu::always_inline]] static void MultiplyTile(const uint32_t* const (&query_codes)[kTileSize],
                                                  const uint32_t* row_codes, size_t word_count,
                                                  const ColumnTerms* terms,
                                                  Ints (&sums)[kTileSize][kColumnCount]) {
#pragma unroll
    for (size_t index = 0; index < kTileSize * kColumnCount; ++index)
      sums[index / kColumnCount][index % kColumnCount] = terms[index % kColumnCount].starts;
    size_t word = 0;
    // Unrolling this loop makes the compiler spill the sums.
#pragma nounroll
    do {
      Ints rows[kColumnCount];
#pragma unroll
      for (size_t column = 0; column < kColumnCount; ++column)
        rows[column] = LoadVector<Ints>(row_codes + word * kBlockRowCount + column * kLaneCount);
#pragma unroll
      for (size_t query = 0; query < kTileSize; ++query) {
        const Ints codes = FillLanes(query_codes[query][word]);
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column)
          sums[query][column] = Isa::AddProducts(sums[query][column], codes, rows[column]);
      }
    } while (++word < word_count);
#pragma unroll
    for (size_t index = 0; index < kTileSize * kColumnCount; ++index) {
      Ints& sum = sums[index / kColumnCount][index % kColumnCount];
      sum = Isa::FinishSums(sum, terms[index % kColumnCount].biases);
    }
  }

  // Tests the tile of queries at `first` in `list` against kTileStripCount strips from `first_strip` on.
  // `terms` and `masks` start at that strip.
  template <size_t kTileSize, size_t kTileStripCount>
  [[gnu::always_inline]] static void TestTile(const CodeTest& test, QueryList list, size_t first,
                                              size_t first_strip, const ColumnTerms* terms,
                                              StripMasks* masks) {
    const uint32_t* query_codes[kTileSize];
#pragma unroll
    for (size_t query = 0; query < kTileSize; ++query)
      query_codes[query] = test.query_codes + list.indices[first + query] * test.query_word_count;
    Ints sums[kTileSize][kTileStripCount * kStripColumnCount];
    MultiplyTile(query_codes, test.row_codes + first_strip * kStripRowCount, test.word_count, terms, sums);
#pragma unroll
    for (size_t query = 0; query < kTileSize; ++query) {
      const Ints threshold = test.query_thresholds[list.indices[first + query]] + Ints{};
#pragma unroll
      for (size_t strip = 0; strip < kTileStripCount; ++strip) {
        uint32_t bits = 0;
#pragma unroll
        for (size_t column = 0; column < kStripColumnCount; ++column)
          bits |= Isa::CompareGreater(sums[query][strip * kStripColumnCount + column], threshold);
        masks[strip][first + query] = bits;
      }
    }
  }

  // Repeats the last query, so that the last tile is full.
  [[gnu::always_inline]] static void PadList(QueryList list, size_t count) {
    for (size_t index = 0; index < count; ++index)
      list.indices[list.size + index] = list.indices[list.size - 1];
  }

  static void FilterBlock(const CodeTest& input, QueryList list, QueryList* strip_lists) {
    constexpr size_t kStep = Isa::kBlockTileStripCount;
    const CodeTest test = input;
    ColumnTerms terms[kStripCount * kStripColumnCount];
    PrepareColumns(test, 0, terms);
    PadList(list, kShortTileSize - 1);
    StripMasks masks[kStripCount];
    size_t first = 0;
    const auto test_tiles = [&]<size_t kTileSize>() __attribute__((always_inline)) {
      for (; first + kTileSize < list.size + kShortTileSize; first += kTileSize) {
#pragma unroll
        for (size_t strip = 0; strip < kStripCount; strip += kStep)
          TestTile<kTileSize, kStep>(test, list, first, strip, terms + strip * kStripColumnCount,
                                     masks + strip);
      }
    };
    test_tiles.template operator()<Isa::kBlockTileSize>();
    test_tiles.template operator()<kShortTileSize>();
    for (size_t strip = 0; strip < kStripCount; ++strip)
      strip_lists[strip].size = CopyPassingQueries(list, masks[strip], strip_lists[strip].indices);
  }

  static void FilterStrip(const CodeTest& input, size_t strip, QueryList& output) {
    const CodeTest test = input;
    const QueryList list = output;
    ColumnTerms terms[kStripColumnCount];
    PrepareColumns(test, strip * kStripRowCount, terms);
    PadList(list, Isa::kStripTileSize - 1);
    StripMasks masks;
    for (size_t first = 0; first < list.size; first += Isa::kStripTileSize)
      TestTile<Isa::kStripTileSize, 1>(test, list, first, strip, terms, &masks);
    output.size = CopyPassingQueries(list, masks, list.indices);
  }

  static size_t EstimatePairs(const CodeTest& input, FineCodes fine_codes, size_t strip, QueryList list,
                              PairEstimates output) {
    static constexpr int32_t kRows[kStripRowCount] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const CodeTest test = input;
    const size_t first_row = strip * kStripRowCount;
    ColumnTerms terms[kStripColumnCount];
    PrepareColumns(test, first_row, terms);
    size_t size = 0;
    for (size_t index = 0; index < list.size; ++index) {
      const uint32_t query = list.indices[index];
      const size_t offset = query * test.query_word_count;
      Ints sums[2][kStripColumnCount];
      MultiplyTile({test.query_codes + offset, fine_codes.codes + offset}, test.row_codes + first_row,
                   test.word_count, terms, sums);
#pragma unroll
      for (size_t column = 0; column < kStripColumnCount; ++column) {
        const uint32_t mask = Isa::CompareGreater(sums[0][column], test.query_thresholds[query] + Ints{});
        const auto get_products = [&](size_t part) {
          return __builtin_convertvector(sums[part][column] - terms[column].biases, Floats);
        };
        const Floats values = terms[column].squared_lengths -
                              test.product_scale * (get_products(0) + fine_codes.scale * get_products(1));
        const Ints pairs = LoadVector<Ints>(kRows + column * kLaneCount) +
                           static_cast<int32_t>(query * kBlockRowCount + first_row);
        StoreSelectedLanes(pairs, mask, output.pairs + size);
        StoreSelectedLanes(Ints(values), mask, output.values + size);
        size += __builtin_popcount(mask);
      }
    }
    return size;
  }
};

}  // namespace snapknn::kernel
