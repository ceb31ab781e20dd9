// Counts the balls that contain each item of a batch.
#pragma once

#include "index/code_index.h"
#include "index/join.h"

namespace snapknn::index {

// Returns for each item the number of rows of `table` whose balls contain it, or `max_count` if that is less.
// An item costs nothing further once it has reached that count. Throws Error(kStorage).
std::vector<uint32_t> CountContainingBalls(const RowTable& table, const CodeIndex& codes, ItemSpan items,
                                           uint32_t max_count);

}  // namespace snapknn::index
