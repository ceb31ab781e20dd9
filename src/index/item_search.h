// The exact nearest-neighbor search of an item index.
#pragma once

#include "index/code_index.h"
#include "index/join.h"

namespace snapknn::index {

// Receives a query's index and its hits in ascending order.
using HitVisitor = absl::FunctionRef<void(size_t query, std::span<const Neighbor> hits)>;

struct SearchCounts {
  uint64_t scanned_pair_count = 0;
  uint64_t read_vector_count = 0;
};

// Answers each query once, in an unspecified order, on the calling thread. The memory is proportional to the
// sum of the queries' limits. `codes` must not be empty. Throws Error(kStorage).
SearchCounts SearchItems(const RowTable& table, const CodeIndex& codes, View view,
                         std::span<const ItemQuery> queries, const std::stop_token& stop, HitVisitor visit);

}  // namespace snapknn::index
