// The test of all queries against a block of rows that no bound prunes. It is written once for the
// instruction sets of filter_loop.h, so nothing here may call an inline function that other files share.
#pragma once

#include "kernel/filter.h"

namespace snapknn::kernel {

// A group is the rows of one tile. A record is the mask of the rows of a group that pass with a query. No
// branch depends on a single sum.
template <typename Isa>
class PairCollector {
 public:
  static size_t CollectPairs(const CodeTest& input, QueryList list, uint32_t* pairs) {
    const CodeTest test = input;
    for (size_t index = 1; index < Isa::kTileSize; ++index)
      list.indices[list.size - 1 + index] = list.indices[list.size - 1];
    size_t pair_count = 0;
    Group group;
    Records records;
    for (size_t first_row = 0; first_row < kBlockRowCount; first_row += kGroupRowCount) {
      PrepareGroup(test, first_row, group);
      for (size_t first = 0; first < list.size; first += kMaxRecordCount) {
        const size_t count = list.size - first < kMaxRecordCount ? list.size - first : kMaxRecordCount;
        const QueryList queries{list.indices + first, count};
        pair_count += ListPairs(queries, first_row, records, MultiplyGroup(test, group, queries, records),
                                pairs + pair_count);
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
  static constexpr size_t kMaxRecordCount = 32 * Isa::kTileSize;

  struct Group {
    Ints codes[kMaxPointWidth / kCodesPerWord][kColumnCount];
    Ints starts[kColumnCount];
    Ints biases[kColumnCount];
  };

  struct Records {
    uint64_t masks[kMaxRecordCount];
    uint32_t list_indices[kMaxRecordCount];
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

  // Returns the number of records.
  [[gnu::noinline]] static size_t MultiplyGroup(const CodeTest& test, const Group& group, QueryList list,
                                                Records& __restrict records) {
    size_t record_count = 0;
    for (size_t first = 0; first < list.size; first += Isa::kTileSize) {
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
        uint64_t mask = 0;
#pragma unroll
        for (size_t column = 0; column < kColumnCount; ++column) {
          const Ints values = Isa::FinishSums(sums[query * kColumnCount + column], group.biases[column]);
          mask |= uint64_t{Isa::CompareGreater(values, threshold)} << column * kLaneCount;
        }
        records.masks[record_count] = mask;
        records.list_indices[record_count] = first + query;
        record_count += mask != 0;
      }
    }
    while (record_count > 0 && records.list_indices[record_count - 1] >= list.size) --record_count;
    return record_count;
  }

  // Each pass takes one pair of every record, and most records have only one.
  [[gnu::always_inline]] static size_t ListPairs(QueryList list, size_t first_row, Records& records,
                                                 size_t record_count, uint32_t* pairs) {
    size_t pair_count = 0;
    while (record_count > 0) {
      const size_t count = record_count;
      record_count = 0;
      for (size_t index = 0; index < count; ++index) {
        const uint64_t mask = records.masks[index];
        const uint32_t list_index = records.list_indices[index];
        pairs[pair_count++] = list.indices[list_index] * kBlockRowCount + first_row + __builtin_ctzll(mask);
        records.list_indices[record_count] = list_index;
        records.masks[record_count] = mask & (mask - 1);
        record_count += (mask & (mask - 1)) != 0;
      }
    }
    return pair_count;
  }
};

}  // namespace snapknn::kernel
