// Counts a node's lookups by the time from their parsing to their reply.
#pragma once

#include <algorithm>
#include <array>

#include "base/runtime.h"

namespace snapknn::node {

struct LookupHistogram {
  // These are the inclusive upper bounds of all buckets but the last.
  static constexpr std::array<Duration, 10> kBounds = {100us, 250us, 500us, 1ms,   2ms,
                                                       5ms,   10ms,  50ms,  250ms, 1s};

  void AddLatency(Duration latency, uint64_t count = 1) {
    counts[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()] += count;
    sum += latency * count;
  }

  std::array<uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

}  // namespace snapknn::node
