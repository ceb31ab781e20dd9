// The test of all queries against a block of rows that no bound prunes. It is written once for the
// instruction sets of filter_loop.h, so nothing here may call an inline function that other files share.
#pragma once

#include "kernel/filter.h"

namespace snapknn::kernel {

// A group is the rows of one tile. Its products with a list of queries give a bitmap of the passing pairs, in
// the layout [query][row]. No branch depends on a single sum.
template <typename Isa>
class PairCollector {
 public:
  static size_t CollectPairs(const CodeTest& input, QueryList list, PrefetchList prefetches,
                             uint32_t* pairs) {
    const CodeTest test = input;
    const size_t tile_count = kBlockRowCount / kGroupRowCount * ((list.size - 1) / Isa::kTileSize + 1);
    PrefetchQueue queue{prefetches.addresses, prefetches.addresses + prefetches.size,
                        (prefetches.size + tile_count - 1) / tile_count};
    for (size_t index = 1; index < Isa::kTileSize; ++index)
      list.indices[list.size - 1 + index] = list.indices[list.size - 1];
    size_t pair_count = 0;
    Group group;
    uint64_t bitmap[kBitmapWordCount];
    for (size_t first_row = 0; first_row < kBlockRowCount; first_row += kGroupRowCount) {
      PrepareGroup(test, first_row, group);
      for (size_t first = 0; first < list.size; first += kMaxQueryCount) {
        const size_t count = list.size - first < kMaxQueryCount ? list.size - first : kMaxQueryCount;
        const QueryList queries{list.indices + first, count};
        MultiplyGroup(test, group, queries, queue, reinterpret_cast<uint8_t*>(bitmap));
        pair_count += ListPairs(queries, first_row, bitmap, pairs + pair_count);
      }
    }
    return pair_count;
  }

 private:
  using Ints = typename Isa::Ints;
  using Floats = typename Isa::Floats;
  static constexpr size_t kLaneCount = sizeof(Ints) / sizeof(int32_t);
  static constexpr size_t kColumnCount = Isa::kTileColumnCount;
  static constexpr size_t kGroupRowCount = kColumnCount * kLaneCount;
  static constexpr size_t kMaxQueryCount = 32 * Isa::kTileSize;
  static constexpr size_t kBitmapWordCount = kMaxQueryCount * kGroupRowCount / 64;
  static_assert(kGroupRowCount % 8 == 0 && kMaxQueryCount * kGroupRowCount % 64 == 0);

  struct Group {
    Ints codes[kMaxPointWidth / kCodesPerWord][kColumnCount];
    Ints starts[kColumnCount];
    Ints biases[kColumnCount];
  };

  // A core stalls once its cache misses fill their queue, so each tile issues only a share of the prefetches.
  struct PrefetchQueue {
    const void* const* next;
    const void* const* end;
    size_t count_per_tile;
  };

  template <typename Vector>
  [[gnu::always_inline]] static Vector LoadVector(const void* source) {
    Vector values;
    __builtin_memcpy(&values, source, sizeof(values));
    return values;
  }
  [[gnu::always_inline]] static Ints FillLanes(uint32_t value) {
    return static_cast<int32_t>(value) + Ints{};
  }

  [[gnu::always_inline]] static void PrepareGroup(const CodeTest& test, size_t first_row, Group& group) {
    Ints zero_sums[kColumnCount] = {};
    for (size_t word = 0; word < test.word_count; ++word) {
#pragma unroll
      for (size_t column = 0; column < kColumnCount; ++column) {
        const auto codes =
            LoadVector<Ints>(test.row_codes + word * kBlockRowCount + first_row + column * kLaneCount);
        group.codes[word][column] = Isa::kHasUnsignedRows ? codes ^ FillLanes(kWordOffset) : codes;
        if (!Isa::kHasUnsignedRows)
          zero_sums[column] = Isa::AddProducts(zero_sums[column], FillLanes(kWordOffset), codes);
      }
    }
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      const Floats biases =
          LoadVector<Floats>(test.row_tolerances + first_row + column * kLaneCount) * test.tolerance_factor;
      group.biases[column] =
          __builtin_convertvector(__builtin_elementwise_max(biases, Floats{} - 1.0F * kMaxThreshold), Ints);
      group.starts[column] = Isa::StartSums(zero_sums[column], group.biases[column]);
    }
  }

  // Writes the bitmap up to the end of the last tile.
  [[gnu::noinline]] static void MultiplyGroup(const CodeTest& test, const Group& group, QueryList list,
                                              PrefetchQueue& __restrict queue, uint8_t* __restrict bitmap) {
    for (size_t first = 0; first < list.size; first += Isa::kTileSize) {
#pragma nounroll
      for (size_t count = 0; count < queue.count_per_tile && queue.next != queue.end; ++count)
        __builtin_prefetch(*queue.next++);
      const uint32_t* query_codes[Isa::kTileSize];
      Ints sums[Isa::kTileSize * kColumnCount];
#pragma unroll
      for (size_t index = 0; index < Isa::kTileSize * kColumnCount; ++index) {
        query_codes[index / kColumnCount] =
            test.query_codes + list.indices[first + index / kColumnCount] * test.query_stride;
        sums[index] = group.starts[index % kColumnCount];
      }
      size_t word = 0;
      // Unrolling this loop makes the compiler spill the sums.
#pragma nounroll
      do {
#pragma unroll
        for (size_t index = 0; index < Isa::kTileSize * kColumnCount; ++index) {
          const Ints query = FillLanes(query_codes[index / kColumnCount][word]);
          const Ints row = group.codes[word][index % kColumnCount];
          sums[index] = Isa::kHasUnsignedRows ? Isa::AddProducts(sums[index], row, query)
                                              : Isa::AddProducts(sums[index], query, row);
        }
      } while (++word < test.word_count);
#pragma unroll
      for (size_t query = 0; query < Isa::kTileSize; ++query) {
        const Ints threshold = test.query_thresholds[list.indices[first + query]] + Ints{};
        // Columns that fill whole bytes are stored separately, which needs no shifts.
        constexpr size_t kStoredColumnCount = kLaneCount < 8 ? kColumnCount : 1;
        constexpr size_t kStoredBytes = kStoredColumnCount * kLaneCount / 8;
        uint32_t mask = 0;
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column) {
          const Ints values = Isa::FinishSums(sums[query * kColumnCount + column], group.biases[column]);
          mask |= Isa::CompareGreater(values, threshold) << column % kStoredColumnCount * kLaneCount;
          if ((column + 1) % kStoredColumnCount != 0) continue;
          __builtin_memcpy(bitmap, &mask, kStoredBytes);
          bitmap += kStoredBytes;
          mask = 0;
        }
      }
    }
  }

  // Each pass takes one pair of every nonzero word, and most of those have only one. Overwrites `bitmap`.
  [[gnu::always_inline]] static size_t ListPairs(QueryList list, size_t first_row, uint64_t* bitmap,
                                                 uint32_t* pairs) {
    const size_t bit_count = list.size * kGroupRowCount;
    if (bit_count % 64 != 0) bitmap[bit_count / 64] &= (uint64_t{1} << bit_count % 64) - 1;
    uint32_t first_bits[kBitmapWordCount];
    size_t word_count = 0;
    for (size_t first_bit = 0; first_bit < bit_count; first_bit += 64) {
      const uint64_t word = bitmap[word_count] = bitmap[first_bit / 64];
      first_bits[word_count] = first_bit;
      word_count += word != 0;
    }
    size_t pair_count = 0;
    while (word_count > 0) {
      const size_t count = word_count;
      word_count = 0;
      for (size_t index = 0; index < count; ++index) {
        const uint64_t word = bitmap[index];
        const uint32_t first_bit = first_bits[index];
        const uint32_t bit = first_bit + __builtin_ctzll(word);
        pairs[pair_count++] =
            list.indices[bit / kGroupRowCount] * kBlockRowCount + first_row + bit % kGroupRowCount;
        first_bits[word_count] = first_bit;
        bitmap[word_count] = word & (word - 1);
        word_count += (word & (word - 1)) != 0;
      }
    }
    return pair_count;
  }
};

}  // namespace snapknn::kernel
