// Matches new items with the balls that have no codes, starting from their filters.
//
// A filter that few items pass has a ball that covers most of the space, so the codes would make every new
// item a candidate. Each distinct filter instead looks up the new items that pass it.
#pragma once

#include "index/ball_index.h"

namespace snapknn::index {

// Matches the rows of `table` that are not indexed. The other parameters and the result are those of
// BallIndex::MatchItems.
JoinResult MatchByLabels(const RowTable& table, Space space, ItemSpan items, const JoinOptions& options,
                         size_t thread_bytes, const HitHandler& handle_hits);

}  // namespace snapknn::index
