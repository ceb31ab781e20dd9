// The filters, written once for all instruction sets. Each filter_*.cc instantiates them with its own
// compiler flags, so nothing here may call an inline function that other files share.
#pragma once

#ifdef __AVX2__
#include <immintrin.h>
#endif

#include <utility>

#include "kernel/filter.h"
#include "kernel/pair_collector.h"

namespace snapknn::kernel {

FilterKernel CreateAmxKernel();
FilterKernel CreateAvx512VnniKernel();
FilterKernel CreateAvxVnniKernel();
FilterKernel CreateAvx2Kernel();
FilterKernel CreateNeonKernel();

// The part of an Isa whose sums have 32 bits.
struct WideSums {
  static constexpr CodeLimits kRowLimits{127, 1e4F};
  static constexpr CodeLimits kQueryLimits{127, 1e4F};

  // `zero_sums` is what AddProducts gives for a query whose codes are 0 before their offset.
  [[gnu::always_inline]] static auto StartSums(auto zero_sums, auto biases) { return biases - zero_sums; }
  [[gnu::always_inline]] static auto FinishSums(auto sums, auto /*biases*/) { return sums; }
};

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

#ifdef __AVX2__
// The part of an Isa whose vectors have 256 bits.
struct AvxVectors {
  using Ints [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr bool kHasUnsignedRows = false;
  static constexpr size_t kTileSize = 6;
  static constexpr size_t kTileColumnCount = 2;
  static constexpr size_t kMaxBlockWordCount = 0;
  static constexpr size_t kMaxStripWordCount = 16;

  [[gnu::always_inline]] static Ints LoadQuarters(const uint32_t* values, size_t stride) {
    const auto load_half = [&](const uint32_t* first) {
      return _mm_unpacklo_epi64(_mm_loadu_si64(first), _mm_loadu_si64(first + stride));
    };
    return _mm256_set_m128i(load_half(values + 2 * stride), load_half(values));
  }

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

// Isa has the members of WideSums and of AvxVectors, and AddProducts, whose first factor is unsigned. A
// column is the rows that share one vector. The sums of a tile of kTileSize queries and kTileColumnCount
// columns fit in the registers. Blocks and strips have an unrolled loop for each word count up to their
// maximum.
template <typename Isa>
class FilterLoops {
 public:
  static FilterKernel CreateKernel(const char* name) {
    return {name,
            Isa::kRowLimits,
            Isa::kQueryLimits,
            Isa::kHasUnsignedRows,
            FilterByBox,
            FilterBlock,
            FilterStrip,
            EstimatePairs<>,
            PairCollector<Isa>::CollectPairs,
            ClassifyByBox,
            FindNearestAxes};
  }

 private:
  using Ints = typename Isa::Ints;
  using Floats = typename Isa::Floats;
  using Bytes [[gnu::vector_size(sizeof(Ints))]] = uint8_t;
  using SignedBytes [[gnu::vector_size(sizeof(Ints))]] = int8_t;
  static constexpr size_t kLaneCount = sizeof(Ints) / sizeof(int32_t);
  static constexpr size_t kStripColumnCount = kStripRowCount / kLaneCount;
  static constexpr size_t kLanesPerStrip = kLaneCount / kStripCount;
  // As a template argument, this value means that the word count is known only at run time.
  static constexpr size_t kAnyWordCount = 0;
  static constexpr int32_t kRows[kStripRowCount] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

  // The rows of a block or a strip, prepared for any number of queries.
  template <size_t kColumnCount, size_t kWordCount>
  struct Rows {
    Ints codes[kWordCount == kAnyWordCount ? kMaxPointWidth / kCodesPerWord : kWordCount][kColumnCount];
    Ints starts[kColumnCount];
    Ints biases[kColumnCount];
    Floats squared_lengths[kColumnCount];
  };

  template <size_t kWordCount>
  [[gnu::always_inline]] static void VisitWords(const CodeTest& test, const auto& visit) {
    if constexpr (kWordCount == kAnyWordCount) {
      size_t word = 0;
      // Unrolling this loop makes the compiler spill the sums.
#pragma nounroll
      do {
        visit(word);
      } while (++word < test.word_count);
    } else {
#pragma unroll
      for (size_t word = 0; word < kWordCount; ++word) visit(word);
    }
  }

  template <typename Vector>
  static Vector LoadVector(const void* source) {
    Vector values;
    __builtin_memcpy(&values, source, sizeof(values));
    return values;
  }
  static Floats FillLanes(float value) { return value - Floats{}; }
  static Ints FillLanes(uint32_t value) { return static_cast<int32_t>(value) + Ints{}; }

  // `left` has no offset, and no byte of `right` exceeds 127. An Isa whose AddProducts removes kCodeOffset
  // from its first factor has its own function for this.
  [[gnu::always_inline]] static Ints AddUnsignedProducts(Ints sums, Ints left, Ints right) {
    if constexpr (requires { Isa::AddUnsignedProducts(sums, left, right); }) {
      return Isa::AddUnsignedProducts(sums, left, right);
    } else {
      return Isa::AddProducts(sums, left, right);
    }
  }

  static void StoreSelectedLanes(Ints values, uint32_t mask, void* output) {
    const Ints selected = Isa::CompressLanes(values, mask);
    __builtin_memcpy(output, &selected, sizeof(selected));
  }

  // Writes the selected ones of `count` values. select_lanes(first, values) loads one vector of them, and
  // returns the mask of the selected lanes.
  [[gnu::always_inline]] static size_t CompressValues(size_t count, uint32_t* output,
                                                      const auto& select_lanes) {
    size_t size = 0;
    const auto copy_lanes = [&](size_t first, uint32_t valid_lanes) {
      Ints values;
      const uint32_t mask = select_lanes(first, values) & valid_lanes;
      StoreSelectedLanes(values, mask, output + size);
      size += __builtin_popcount(mask);
    };
    size_t first = 0;
    for (; first + kLaneCount <= count; first += kLaneCount) copy_lanes(first, UINT32_MAX);
    if (first < count) copy_lanes(first, (1U << (count - first)) - 1);
    return size;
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
    values = values * (static_cast<float>(sign) / scale) + (kCodeOffset + 1.51F);
    values =
        __builtin_elementwise_min(__builtin_elementwise_max(values, Coordinates{} + 1), Coordinates{} + 255);
    const Codes codes = __builtin_convertvector(
        (__builtin_convertvector(values, WideCodes) - kCodeOffset) * sign + kCodeOffset, Codes);
    for (size_t word = 0; word < kBoxWordCount; ++word)
      words[word] = Bytes(FillLanes(static_cast<uint32_t>(__builtin_bit_cast(uint64_t, codes) >> 32 * word)));
  }

  [[gnu::always_inline]] static Floats MeasureConeDistances(const BoxTest& test, const BoundingBox& box,
                                                            size_t first) {
    Floats squares[kConeWidth];
#pragma unroll
    for (size_t axis = 0; axis < kConeWidth; ++axis) {
      const auto values = LoadVector<Floats>(test.cone_coordinates[axis] + first);
      Floats nearest = values > box.cone_lower[axis] ? values : FillLanes(box.cone_lower[axis]);
      nearest = nearest < box.cone_upper[axis] ? nearest : FillLanes(box.cone_upper[axis]);
      squares[axis] = (values - nearest) * (values - nearest);
    }
    return (squares[0] + squares[1]) * test.cone_factor;
  }

  // Calls visit(index of the first query, sums of the tolerances, squared distances to the box in its leading
  // coordinates) for each vector of queries.
  [[gnu::always_inline]] static void VisitBoxDistances(const BoxTest& test, const BoundingBox& box,
                                                       const auto& visit) {
    Bytes lower[kBoxWordCount];
    Bytes upper[kBoxWordCount];
    EncodeCorner(box.lower, test.query_scale, -1, lower);
    EncodeCorner(box.upper, test.query_scale, 1, upper);
    const float row_tolerance = test.tolerance_factor * box.max_tolerance;
    const float squared_scale = test.query_scale * test.query_scale;
    for (size_t first = 0; first < test.query_count; first += kLaneCount) {
      Ints sums{};
#pragma unroll
      for (size_t word = 0; word < kBoxWordCount; ++word) {
        const auto codes = LoadVector<Bytes>(test.query_codes[word] + first);
        const Bytes gaps = __builtin_elementwise_sub_sat(lower[word], codes) |
                           __builtin_elementwise_sub_sat(codes, upper[word]);
        // The second factor is signed. Its limit, like an overflow of 16-bit sums, only lowers the result.
        sums = AddUnsignedProducts(sums, Ints(gaps), Ints(__builtin_elementwise_min(gaps, Bytes{} + 127)));
      }
      visit(first, LoadVector<Floats>(test.query_tolerances + first) + row_tolerance,
            __builtin_convertvector(Isa::FinishSums(sums, Ints{}), Floats) * squared_scale);
    }
  }

  static size_t FilterByBox(const BoxTest& input, const BoundingBox& box, uint32_t* indices) {
    if (input.cone_coordinates[0] != nullptr) {
      constexpr float kMinSlack = 0;
      QueryList list{indices, 0};
      ClassifyByBox(input, box, &kMinSlack, 1, &list);
      return list.size;
    }
    const BoxTest test = input;
    // A separate pass lists the queries, so that no vector instruction waits for a mask.
    uint16_t masks[kMaxListSize / kLaneCount];
    VisitBoxDistances(test, box, [&](size_t first, Floats tolerances, Floats distances) {
      masks[first / kLaneCount] = Isa::CompareAtLeast(tolerances, distances);
    });
    return CompressValues(test.query_count, indices, [&](size_t first, Ints& values) {
      values = LoadVector<Ints>(test.query_indices + first);
      return masks[first / kLaneCount];
    });
  }

  static void ClassifyByBox(const BoxTest& input, const BoundingBox& input_box, const float* min_slacks,
                            size_t list_count, QueryList* lists) {
    const BoxTest test = input;
    const BoundingBox box = input_box;
    Floats slacks[kMaxListSize / kLaneCount];
    VisitBoxDistances(test, box, [&](size_t first, Floats tolerances, Floats distances) {
      const Floats cone_slacks = tolerances - MeasureConeDistances(test, box, first);
      slacks[first / kLaneCount] = tolerances >= distances ? cone_slacks : FillLanes(-1.0F);
    });
    for (size_t list = 0; list < list_count; ++list) {
      const Floats lower = FillLanes(min_slacks[list]);
      // No slack reaches NaN.
      const Floats upper = FillLanes(list + 1 < list_count ? min_slacks[list + 1] : __builtin_nanf(""));
      lists[list].size =
          CompressValues(test.query_count, lists[list].indices, [&](size_t first, Ints& values) {
            values = LoadVector<Ints>(test.query_indices + first);
            const Floats lanes = slacks[first / kLaneCount];
            return Isa::CompareAtLeast(lanes, lower) & ~Isa::CompareAtLeast(lanes, upper);
          });
    }
  }

  // Returns a column of the block's rows, whose values start at `rows`. The columns of a strip are
  // consecutive rows. The columns of a block give each strip a quarter of the lanes, so that the maximum over
  // all columns still tells which strips pass.
  template <size_t kColumnCount>
  [[gnu::always_inline]] static Ints LoadColumn(const void* rows, size_t column) {
    const auto* values = static_cast<const uint32_t*>(rows);
    if (kColumnCount == kStripColumnCount) return LoadVector<Ints>(values + column * kLaneCount);
    return Isa::LoadQuarters(values + column * kLanesPerStrip, kStripRowCount);
  }

  // Moves the rows' terms into the start values of the integer sums. The squared lengths are computed here
  // instead of being stored, which saves 4 bytes per row and prefix.
  template <size_t kColumnCount, size_t kWordCount>
  [[gnu::always_inline]] static void PrepareRows(const CodeTest& test, size_t first_row,
                                                 Rows<kColumnCount, kWordCount>& rows) {
    Ints zero_sums[kColumnCount] = {};
    Ints squares[kColumnCount] = {};
    VisitWords<kWordCount>(test, [&](size_t word) __attribute__((always_inline)) {
#pragma unroll
      for (size_t column = 0; column < kColumnCount; ++column) {
        const Ints codes =
            LoadColumn<kColumnCount>(test.row_codes + word * kBlockRowCount + first_row, column);
        const auto magnitudes = Ints(__builtin_elementwise_abs(SignedBytes(codes)));
        squares[column] = AddUnsignedProducts(squares[column], magnitudes, magnitudes);
        rows.codes[word][column] = Isa::kHasUnsignedRows ? codes ^ FillLanes(kWordOffset) : codes;
        if (!Isa::kHasUnsignedRows)
          zero_sums[column] = Isa::AddProducts(zero_sums[column], FillLanes(kWordOffset), codes);
      }
    });
    const float inverse_scale = 1 / test.product_scale;
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      rows.squared_lengths[column] =
          __builtin_convertvector(Isa::FinishSums(squares[column], Ints{}), Floats) * test.squared_row_scale;
      const auto tolerances = Floats(LoadColumn<kColumnCount>(test.row_tolerances + first_row, column));
      Floats values =
          (tolerances * test.tolerance_factor + test.tolerance_offset - rows.squared_lengths[column]) *
          inverse_scale;
      values = values > -1.0F * kMaxThreshold ? values : FillLanes(-1.0F * kMaxThreshold);
      values = values < 2.0F * kMaxThreshold ? values : FillLanes(2.0F * kMaxThreshold);
      rows.biases[column] = __builtin_convertvector(values, Ints);
      rows.starts[column] = Isa::StartSums(zero_sums[column], rows.biases[column]);
    }
  }

  // Calls visit(query of the tile, column, dot products plus biases).
  template <bool kHasAdjacentWords, size_t kTileSize, size_t kColumnCount, size_t kWordCount>
  [[gnu::always_inline]] static void MultiplyTile(const CodeTest& test,
                                                  const uint32_t* const (&query_codes)[kTileSize],
                                                  const Rows<kColumnCount, kWordCount>& rows,
                                                  const auto& visit) {
    constexpr size_t kStep = kColumnCount < Isa::kTileColumnCount ? kColumnCount : Isa::kTileColumnCount;
#pragma unroll
    for (size_t first = 0; first < kColumnCount; first += kStep) {
      Ints sums[kTileSize * kStep];
#pragma unroll
      for (size_t index = 0; index < kTileSize * kStep; ++index)
        sums[index] = rows.starts[first + index % kStep];
      VisitWords<kWordCount>(test, [&](size_t word) __attribute__((always_inline)) {
#pragma unroll
        for (size_t index = 0; index < kTileSize * kStep; ++index) {
          const Ints query =
              FillLanes(query_codes[index / kStep][kHasAdjacentWords ? word : word * test.query_stride]);
          const Ints row = rows.codes[word][first + index % kStep];
          sums[index] = Isa::kHasUnsignedRows ? Isa::AddProducts(sums[index], row, query)
                                              : Isa::AddProducts(sums[index], query, row);
        }
      });
#pragma unroll
      for (size_t index = 0; index < kTileSize * kStep; ++index) {
        const size_t column = first + index % kStep;
        visit(index / kStep, column, Isa::FinishSums(sums[index], rows.biases[column]));
      }
    }
  }

  // Writes for each query of a tile a mask of the lanes in which a row passes.
  template <bool kHasAdjacentWords, size_t kTileSize>
  [[gnu::always_inline]] static void TestTile(const CodeTest& test, const uint32_t* indices, const auto& rows,
                                              uint16_t* masks) {
    const uint32_t* query_codes[kTileSize];
#pragma unroll
    for (size_t query = 0; query < kTileSize; ++query)
      query_codes[query] = test.query_codes + indices[query] * (kHasAdjacentWords ? test.query_stride : 1);
    Ints maxima[kTileSize];
    MultiplyTile<kHasAdjacentWords>(test, query_codes, rows, [&](size_t query, size_t column, Ints sums) {
      maxima[query] = column == 0 ? sums : __builtin_elementwise_max(maxima[query], sums);
    });
#pragma unroll
    for (size_t query = 0; query < kTileSize; ++query)
      masks[query] = Isa::CompareGreater(maxima[query], test.query_thresholds[indices[query]] + Ints{});
  }

  template <bool kHasAdjacentWords, size_t kColumnCount, size_t kWordCount>
  static void TestList(const CodeTest& input, size_t first_row, QueryList list, uint16_t* masks) {
    constexpr bool kIsStrip = kColumnCount == kStripColumnCount;
    // With a fixed word count the rows stay in registers, which leaves few for the sums.
    constexpr size_t kTileSize = kWordCount == kAnyWordCount ? Isa::kTileSize : kIsStrip ? 4 : 1;
    constexpr size_t kLastTileSize = kIsStrip ? kTileSize : 1;
    const CodeTest test = input;
    Rows<kColumnCount, kWordCount> rows;
    PrepareRows(test, first_row, rows);
    for (size_t index = 1; index < kLastTileSize; ++index)
      list.indices[list.size - 1 + index] = list.indices[list.size - 1];
    size_t first = 0;
#pragma nounroll
    for (; first + kTileSize < list.size + kLastTileSize; first += kTileSize)
      TestTile<kHasAdjacentWords, kTileSize>(test, list.indices + first, rows, masks + first);
    for (; kLastTileSize < kTileSize && first < list.size; ++first)
      TestTile<kHasAdjacentWords, 1>(test, list.indices + first, rows, masks + first);
  }

  // Calls the instance of TestList for the test's word count, if that is one of kWordCounts.
  template <bool kHasAdjacentWords, size_t kColumnCount, size_t... kWordCounts>
  [[gnu::always_inline]] static void DispatchTest(const CodeTest& test, size_t first_row, QueryList list,
                                                  uint16_t* masks,
                                                  std::index_sequence<kWordCounts...> /*word_counts*/) {
    static constexpr decltype(&TestList<kHasAdjacentWords, kColumnCount, kAnyWordCount>) kInstances[] = {
        TestList<kHasAdjacentWords, kColumnCount, kWordCounts>...};
    kInstances[test.word_count < sizeof...(kWordCounts) ? test.word_count : kAnyWordCount](test, first_row,
                                                                                           list, masks);
  }

  static Ints LoadMasks(const uint16_t* masks) {
    using Masks [[gnu::vector_size(kLaneCount * sizeof(uint16_t))]] = uint16_t;
    return __builtin_convertvector(LoadVector<Masks>(masks), Ints);
  }

  static void FilterBlock(const CodeTest& test, QueryList list, QueryList* strip_lists) {
    uint16_t masks[kMaxListSize + kListPadding];
    constexpr auto kWordCounts = std::make_index_sequence<Isa::kMaxBlockWordCount + 1>();
    // A step that is known only at run time would cost the other layout registers.
    if (test.block_query_step != 1) {
      CodeTest sparse_test = test;
      sparse_test.query_stride = test.block_query_step;
      DispatchTest<true, kStripCount * kStripColumnCount>(sparse_test, 0, list, masks, kWordCounts);
    } else {
      DispatchTest<false, kStripCount * kStripColumnCount>(test, 0, list, masks, kWordCounts);
    }
    // Few queries pass, so they are first listed once, each with its mask in the bits above its index.
    static_assert((kMaxListSize & (kMaxListSize - 1)) == 0 && kMaxListSize << kLaneCount <= INT32_MAX);
    constexpr int32_t kMaskUnit = kMaxListSize;
    uint32_t entries[kMaxListSize + kListPadding];
    const size_t entry_count = CompressValues(list.size, entries, [&](size_t first, Ints& values) {
      const Ints lanes = LoadMasks(masks + first);
      values = LoadVector<Ints>(list.indices + first) | lanes * kMaskUnit;
      return Isa::CompareGreater(lanes, Ints{});
    });
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      const int32_t strip_bits = kMaskUnit * ((1 << kLanesPerStrip) - 1) << strip * kLanesPerStrip;
      strip_lists[strip].size =
          CompressValues(entry_count, strip_lists[strip].indices, [&](size_t first, Ints& values) {
            const auto bits = LoadVector<Ints>(entries + first);
            values = bits & (kMaskUnit - 1);
            return Isa::CompareGreater(bits & strip_bits, Ints{});
          });
    }
  }

  static void FilterStrip(const CodeTest& test, size_t strip, QueryList& list) {
    uint16_t masks[kMaxListSize + kListPadding];
    DispatchTest<true, kStripColumnCount>(test, strip * kStripRowCount, list, masks,
                                          std::make_index_sequence<Isa::kMaxStripWordCount + 1>());
    list.size =
        CompressValues(list.size, list.indices, [&, indices = list.indices](size_t first, Ints& values) {
          values = LoadVector<Ints>(indices + first);
          return Isa::CompareGreater(LoadMasks(masks + first), Ints{});
        });
  }

  template <size_t kWordCount = kAnyWordCount>
  static size_t EstimatePairs(const CodeTest& input, const FineCodes& fine_input, size_t strip,
                              QueryList list, PairEstimates output) {
    // The default dimension has 16 words.
    if (kWordCount == kAnyWordCount && input.word_count == 16)
      return EstimatePairs<16>(input, fine_input, strip, list, output);
    const CodeTest test = input;
    const FineCodes fine_codes = fine_input;
    const size_t first_row = strip * kStripRowCount;
    Rows<kStripColumnCount, kWordCount> rows;
    PrepareRows(test, first_row, rows);
    size_t size = 0;
    for (size_t index = 0; index < list.size; ++index) {
      const uint32_t query = list.indices[index];
      const size_t offset = query * test.query_stride;
      Ints sums[2][kStripColumnCount];
      MultiplyTile<true>(test, {test.query_codes + offset, fine_codes.codes + offset}, rows,
                         [&](size_t part, size_t column, Ints values) { sums[part][column] = values; });
#pragma unroll
      for (size_t column = 0; column < kStripColumnCount; ++column) {
        const uint32_t mask = Isa::CompareGreater(sums[0][column], test.query_thresholds[query] + Ints{});
        const auto get_products = [&](size_t part) {
          return __builtin_convertvector(
              sums[part][column] - rows.biases[column] - fine_codes.offset_products[2 * query + part],
              Floats);
        };
        const Floats values = rows.squared_lengths[column] -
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

  static void FindNearestAxes(const AxisSearch& search, const uint32_t* row_codes, size_t row_count,
                              uint32_t* axes) {
    constexpr size_t kStep = Isa::kTileColumnCount;
    constexpr size_t kSumCount = Isa::kTileSize * kStep;
    const size_t word_count = search.word_count;
    const auto get_column = [&](size_t axis) {
      return search.axis_codes + axis / kBlockRowCount * word_count * kBlockRowCount + axis % kBlockRowCount;
    };
    // The rows get kCodeOffset, which the start values cancel.
    Ints starts[kMaxAxisCount / kLaneCount];
    for (size_t axis = 0; axis < search.axis_count; axis += kLaneCount) {
      Ints sums{};
      for (size_t word = 0; word < word_count; ++word)
        sums = Isa::AddProducts(sums, FillLanes(kWordOffset),
                                LoadVector<Ints>(get_column(axis) + word * kBlockRowCount));
      starts[axis / kLaneCount] = Isa::StartSums(sums, Ints{});
    }
    for (size_t first_row = 0; first_row < row_count; first_row += Isa::kTileSize) {
      const size_t count = row_count - first_row < Isa::kTileSize ? row_count - first_row : Isa::kTileSize;
      uint32_t codes[kMaxPointWidth / kCodesPerWord][Isa::kTileSize];
      // A key is a dot product, which is below 2^18, followed by the axis.
      Ints keys[Isa::kTileSize];
      for (size_t row = 0; row < Isa::kTileSize; ++row) {
        keys[row] = INT32_MIN + Ints{};
        for (size_t word = 0; word < word_count; ++word)
          codes[word][row] = row_codes[(first_row + row % count) * word_count + word] ^ kWordOffset;
      }
      for (size_t first = 0; first < search.axis_count; first += kStep * kLaneCount) {
        Ints sums[kSumCount];
#pragma unroll
        for (size_t index = 0; index < kSumCount; ++index)
          sums[index] = starts[first / kLaneCount + index % kStep];
        size_t word = 0;
#pragma nounroll
        do {
#pragma unroll
          for (size_t index = 0; index < kSumCount; ++index) {
            sums[index] = Isa::AddProducts(
                sums[index], FillLanes(codes[word][index / kStep]),
                LoadVector<Ints>(get_column(first) + word * kBlockRowCount + index % kStep * kLaneCount));
          }
        } while (++word < word_count);
#pragma unroll
        for (size_t index = 0; index < kSumCount; ++index) {
          const Ints values = Isa::FinishSums(sums[index], Ints{}) * int32_t{kMaxAxisCount} +
                              LoadVector<Ints>(kRows) +
                              static_cast<int32_t>(first + index % kStep * kLaneCount);
          keys[index / kStep] = __builtin_elementwise_max(keys[index / kStep], values);
        }
      }
      for (size_t row = 0; row < count; ++row)
        axes[first_row + row] = static_cast<uint32_t>(__builtin_reduce_max(keys[row])) % kMaxAxisCount;
    }
  }
};

}  // namespace snapknn::kernel
