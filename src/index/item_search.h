// The exact nearest-neighbor search of an item index.
#pragma once

#include "index/code_index.h"
#include "index/join.h"

namespace snapknn::index {

struct SearchResult {
  std::vector<std::vector<Neighbor>> hits;  // Each query has its hits here, in ascending order.
  uint64_t scanned_pair_count = 0;
  uint64_t read_vector_count = 0;
};

// After a stop, the hits are incomplete. Throws Error(kStorage).
SearchResult SearchItems(const RowTable& table, const CodeIndex& codes, View view,
                         std::span<const ItemQuery> queries, ParallelRunner& runner,
                         const std::stop_token& stop);

}  // namespace snapknn::index
