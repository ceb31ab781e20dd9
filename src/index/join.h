// The inputs and the output of an exact join between users and items.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/parallel.h"
#include "base/space.h"
#include "index/tag.h"

namespace snapknn::index {

// Items with distinct IDs. `vectors` is row-major.
struct ItemSpan {
  std::span<const uint64_t> ids;
  std::span<const float> vectors;
  std::span<const Tag> labels = {};  // See GetRowTag.
};

// Users with distinct IDs. An item is inside user i's ball if it passes filters[i] and its key is at most
// bounds[i].
struct BallSpan {
  std::span<const uint64_t> ids;
  std::span<const float> vectors;
  std::span<const Neighbor> bounds;
  std::span<const Tag> filters = {};  // See GetRowTag.
};

// Requests the best `limit` items that pass `filter` and whose keys are above `after` and at most `bound`.
struct ItemQuery {
  bool ExcludesItem(uint64_t id) const { return std::ranges::binary_search(excluded_ids, id); }

  const float* vector;
  uint32_t limit;  // It must be positive.
  Neighbor bound = kUnbounded;
  std::optional<Neighbor> after;
  std::span<const uint64_t> excluded_ids;  // These are in ascending order.
  TagView filter = {};
};

struct Hit {
  uint64_t user_id;
  Neighbor neighbor;
};

// This key replaces the hits of a user whose ball may contain a burst. It precedes the key of every item.
constexpr Neighbor kBurstMarker{-std::numeric_limits<double>::infinity(), 0};

struct JoinOptions {
  // Each user gets the best `limit` items inside its ball, or all of them if there are fewer. It must be
  // positive.
  uint32_t limit;
  ParallelRunner& runner;
  // When a stop is requested, the join returns early with an incomplete result.
  std::stop_token stop = {};
  // If this is set, a match omits no hit silently: a user gets either all of its hits, at most `limit`, or
  // only kBurstMarker. Some users get the marker although they have few hits or none. A marker costs neither
  // a vector read nor a score, however many items the ball contains.
  bool marks_bursts = false;
};

struct JoinResult {
  // A user's hits are adjacent and ascending. The order of the users depends only on the inputs.
  std::vector<Hit> hits;
  uint64_t scanned_pair_count = 0;  // The codes of this many pairs were compared.
  uint64_t read_vector_count = 0;   // This many vectors were read from the row store.
};

}  // namespace snapknn::index
