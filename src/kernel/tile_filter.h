// The block filter on matrix tiles, written once for AMX and for its model in the tests. One tile product
// covers 16 queries, one strip and 64 coordinates. As in filter_loop.h, nothing here may call an inline
// function that other files share.
#pragma once

#include <utility>

#include "kernel/filter.h"

namespace snapknn::kernel {

constexpr size_t kTileRowCount = 16;
using TileRow [[gnu::vector_size(64)]] = int32_t;
struct Tile {
  TileRow rows[kTileRowCount];
};

// The operand of ldtilecfg.
struct alignas(64) TileConfiguration {
  uint8_t palette;
  uint8_t start_row;
  uint8_t reserved[14];
  uint16_t row_bytes[16];
  uint8_t row_counts[16];
};
constexpr TileConfiguration kTileConfiguration{.palette = 1,
                                               .row_bytes = {64, 64, 64, 64, 64, 64, 64, 64},
                                               .row_counts = {16, 16, 16, 16, 16, 16, 16, 16}};

// Filters one block. A step is the kTileWordCount words of one tile product, and a group is the queries of
// one tile.
template <typename Isa, size_t kStepCapacity>
class TilePipeline {
  using Ints = TileRow;
  using Floats [[gnu::vector_size(sizeof(Ints))]] = float;

 public:
  [[gnu::always_inline]] TilePipeline(const CodeTest& test, QueryList list, QueryList* strip_lists)
      : test_(test),
        list_(list),
        strip_lists_(strip_lists),
        group_count_((list.size + kGroupSize - 1) / kGroupSize) {}

  [[gnu::always_inline]] void FilterQueries() {
    Tile rows[kStepCapacity][kStripCount];
    Tile queries[kBufferCount][kStepCapacity];
    Tile sums[kBufferCount][kStripCount];
    StoreVector(list_.indices + list_.size, static_cast<int32_t>(list_.indices[list_.size - 1]) + Ints{});
    for (size_t group = 0; group < kPipelineDistance; ++group)
      GatherQueries<0, kGroupSize>(group, queries[group]);
    PrepareRows(rows);
    if constexpr (kStepCapacity == 1)
      VisitIndices<kStripCount>([&](auto strip) { Isa::template LoadTile<4 + strip>(rows[0][strip]); });
    for (size_t first = 0; first < group_count_; first += kBufferCount) {
      VisitIndices<kBufferCount>([&](auto phase) __attribute__((always_inline)) {
        if (first + phase < group_count_) MultiplyGroup<phase>(first + phase, rows, queries, sums);
      });
    }
    for (size_t group = group_count_ < kPipelineDistance ? 0 : group_count_ - kPipelineDistance;
         group < group_count_; ++group) {
      if (CompareSums<0, kGroupSize>(group, sums[group % kBufferCount], UINT16_MAX) != UINT16_MAX)
        AppendQueries(group, sums[group % kBufferCount]);
    }
  }

 private:
  static constexpr size_t kGroupSize = kTileRowCount;
  // Tile loads and stores have no store forwarding, so a group is gathered this many groups before its
  // products, and is compared this many groups after them.
  static constexpr size_t kPipelineDistance = 2;
  static constexpr size_t kBufferCount = kPipelineDistance + 1;
  static_assert(kGroupSize <= kListPadding);

  // Calls visit(index) for each index below kCount, as a compile-time constant.
  template <size_t kCount>
  [[gnu::always_inline]] static void VisitIndices(const auto& visit) {
    [&]<size_t... kIndices>(std::index_sequence<kIndices...>) __attribute__((always_inline)) {
      (visit(std::integral_constant<size_t, kIndices>()), ...);
    }(std::make_index_sequence<kCount>());
  }

  [[gnu::always_inline]] static Ints LoadVector(const void* source) {
    Ints values;
    __builtin_memcpy(&values, source, sizeof(values));
    return values;
  }
  [[gnu::always_inline]] static void StoreVector(void* destination, Ints values) {
    __builtin_memcpy(destination, &values, sizeof(values));
  }

  size_t GetStepCount() const {
    return kStepCapacity == 1 ? 1 : (test_.word_count + kTileWordCount - 1) / kTileWordCount;
  }

  // Writes the codes with kCodeOffset, and computes the biases. The words from word_count on are 0, so the
  // queries' words at those positions do not matter.
  [[gnu::always_inline]] void PrepareRows(Tile (*rows)[kStripCount]) {
    Ints squares[kStripCount] = {};
    for (size_t word = 0; word < GetStepCount() * kTileWordCount; ++word) {
#pragma unroll
      for (size_t strip = 0; strip < kStripCount; ++strip) {
        Ints unsigned_codes{};
        if (word < test_.word_count) {
          const Ints codes = LoadVector(test_.row_codes + word * kBlockRowCount + strip * kStripRowCount);
          squares[strip] = Isa::AddSquares(squares[strip], codes);
          unsigned_codes = codes ^ static_cast<int32_t>(kWordOffset);
        }
        rows[word / kTileWordCount][strip].rows[word % kTileWordCount] = unsigned_codes;
      }
    }
    const float inverse_scale = 1 / test_.product_scale;
#pragma unroll
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      const auto tolerances = Floats(LoadVector(test_.row_tolerances + strip * kStripRowCount));
      Floats values = (tolerances * test_.tolerance_factor + test_.tolerance_offset -
                       __builtin_convertvector(squares[strip], Floats) * test_.squared_row_scale) *
                      inverse_scale;
      values = values > -1.0F * kMaxThreshold ? values : -1.0F * kMaxThreshold - Floats{};
      values = values < 2.0F * kMaxThreshold ? values : 2.0F * kMaxThreshold - Floats{};
      biases_[strip] = __builtin_convertvector(values, Ints);
    }
  }

  // Copies kCount queries of `group`, if that exists, to the rows of `tiles` from kFirst on.
  template <size_t kFirst, size_t kCount>
  [[gnu::always_inline]] void GatherQueries(size_t group, Tile* tiles) const {
    if (group >= group_count_) return;
#pragma unroll
    for (size_t row = kFirst; row < kFirst + kCount; ++row) {
      const uint32_t* codes =
          test_.query_codes + list_.indices[group * kGroupSize + row] * test_.query_stride;
#pragma nounroll
      for (size_t step = 0; step < GetStepCount(); ++step)
        tiles[step].rows[row] = LoadVector(codes + step * kTileWordCount);
    }
  }

  // Clears the lanes of `failing_lanes` in which a row of any strip passes with one of kCount queries.
  template <size_t kFirst, size_t kCount>
  [[gnu::always_inline]] uint16_t CompareSums(size_t group, const Tile* sums, uint16_t failing_lanes) const {
#pragma unroll
    for (size_t row = kFirst; row < kFirst + kCount; ++row) {
      const Ints maxima = __builtin_elementwise_max(
          __builtin_elementwise_max(sums[0].rows[row] + biases_[0], sums[1].rows[row] + biases_[1]),
          __builtin_elementwise_max(sums[2].rows[row] + biases_[2], sums[3].rows[row] + biases_[3]));
      failing_lanes = Isa::CompareAtMost(
          failing_lanes, maxima, test_.query_thresholds[list_.indices[group * kGroupSize + row]] + Ints{});
    }
    return failing_lanes;
  }

  // Appends the queries of `group` to the lists of the strips in which they pass.
  [[gnu::always_inline]] void AppendQueries(size_t group, const Tile* sums) const {
    const size_t first = group * kGroupSize;
    alignas(32) uint16_t masks[kStripCount][kGroupSize];
#pragma unroll 4
    for (size_t row = 0; row < kGroupSize; ++row) {
      const Ints threshold = test_.query_thresholds[list_.indices[first + row]] + Ints{};
#pragma unroll
      for (size_t strip = 0; strip < kStripCount; ++strip)
        masks[strip][row] = Isa::CompareGreater(sums[strip].rows[row] + biases_[strip], threshold);
    }
    const uint16_t valid_queries =
        list_.size - first < kGroupSize ? (1U << (list_.size - first)) - 1 : UINT16_MAX;
    const Ints indices = LoadVector(list_.indices + first);
#pragma unroll
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      const uint16_t passing_queries = Isa::FindNonzeroMasks(valid_queries, masks[strip]);
      QueryList& output = strip_lists_[strip];
      StoreVector(output.indices + output.size, Isa::CompressLanes(indices, passing_queries));
      output.size += __builtin_popcount(passing_queries);
    }
  }

  // Multiplies `group`, and meanwhile gathers a later group and compares an earlier one. kPhase is `group`
  // modulo kBufferCount.
  template <size_t kPhase>
  [[gnu::always_inline]] void MultiplyGroup(size_t group, const Tile (*rows)[kStripCount],
                                            Tile (*queries)[kStepCapacity], Tile (*sums)[kStripCount]) const {
    constexpr size_t kPrevious = (kPhase + 2) % kBufferCount;
    constexpr size_t kOldest = (kPhase + 1) % kBufferCount;
    constexpr size_t kPartSize = kGroupSize / kStripCount;
    const size_t last_step = GetStepCount() - 1;
    if constexpr (kStepCapacity == 1) {
      // Registers 0 to 2 hold sums in rotation, 3 the queries, and 4 to 7 the strips.
      Isa::template LoadTile<3>(queries[kPhase][0]);
    } else {
      // Registers 0 to 3 hold the sums, 4 and 5 the queries, and 6 and 7 the strips.
      VisitIndices<kStripCount>([](auto strip) { Isa::template ZeroTile<strip>(); });
      for (size_t step = 0; step < last_step; ++step) {
        Isa::template LoadTile<4>(queries[kPhase][step]);
        VisitIndices<kStripCount>([&](auto strip) {
          Isa::template LoadTile<6 + strip % 2>(rows[step][strip]);
          Isa::template MultiplyTiles<strip, 4, 6 + strip % 2>();
        });
      }
      Isa::template LoadTile<5>(queries[kPhase][last_step]);
    }
    uint16_t failing_lanes = UINT16_MAX;
    VisitIndices<kStripCount>([&](auto strip) __attribute__((always_inline)) {
      if constexpr (kStepCapacity == 1) {
        Isa::template ZeroTile<(kPhase + strip) % 3>();
        Isa::template MultiplyTiles<(kPhase + strip) % 3, 3, 4 + strip>();
        // This stores the product before the previous one, whose latency has passed.
        if (strip >= 2 || group > 0)
          Isa::template StoreTile<(kPhase + strip + 1) % 3>(
              sums[strip >= 2 ? kPhase : kPrevious][(strip + 2) % kStripCount]);
      } else {
        Isa::template LoadTile<6 + strip % 2>(rows[last_step][strip]);
        Isa::template MultiplyTiles<strip, 5, 6 + strip % 2>();
        if constexpr (strip >= 2) Isa::template StoreTile<strip - 2>(sums[kPhase][strip - 2]);
      }
      if (group >= kPipelineDistance)
        failing_lanes = CompareSums<strip * kPartSize, kPartSize>(group - kPipelineDistance, sums[kOldest],
                                                                  failing_lanes);
      GatherQueries<strip * kPartSize, kPartSize>(group + kPipelineDistance, queries[kPrevious]);
    });
    if (kStepCapacity > 1 || group + 1 == group_count_) {
      Isa::template StoreTile<kStepCapacity == 1 ? (kPhase + 2) % 3 : 2>(sums[kPhase][2]);
      Isa::template StoreTile<kStepCapacity == 1 ? kPhase % 3 : 3>(sums[kPhase][3]);
    }
    if (failing_lanes != UINT16_MAX) [[unlikely]]
      AppendQueries(group - kPipelineDistance, sums[kOldest]);
  }

  const CodeTest test_;
  const QueryList list_;
  QueryList* const strip_lists_;
  const size_t group_count_;
  Ints biases_[kStripCount];
};

// Isa has the members of Amx in filter_amx.cc.
template <typename Isa>
class TileFilter {
 public:
  // Returns `base`, which must have unsigned rows, with the tile filter added.
  static FilterKernel CreateKernel(const char* name, FilterKernel base) {
    base.name = name;
    base.filter_block_by_tiles = FilterBlock;
    base.release_tiles = ReleaseTiles;
    return base;
  }

 private:
  template <size_t kStepCapacity>
  [[gnu::noinline]] static void RunPipeline(const CodeTest& test, QueryList list, QueryList* strip_lists) {
    TilePipeline<Isa, kStepCapacity>(test, list, strip_lists).FilterQueries();
  }

  static void FilterBlock(const CodeTest& test, QueryList list, QueryList* strip_lists) {
    if (!are_tiles_configured) Isa::ConfigureTiles(kTileConfiguration);
    are_tiles_configured = true;
    for (size_t strip = 0; strip < kStripCount; ++strip) strip_lists[strip].size = 0;
    if (test.word_count <= kTileWordCount) return RunPipeline<1>(test, list, strip_lists);
    if (test.word_count <= 5 * kTileWordCount) return RunPipeline<5>(test, list, strip_lists);
    RunPipeline<kMaxPointWidth / kCodesPerWord / kTileWordCount>(test, list, strip_lists);
  }

  // A context switch saves 8 KB of tile registers until they are released.
  static void ReleaseTiles() {
    if (are_tiles_configured) Isa::ReleaseTiles();
    are_tiles_configured = false;
  }

  static inline thread_local bool are_tiles_configured = false;
};

}  // namespace snapknn::kernel
