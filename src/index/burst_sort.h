// Sorts the hits of a burst search.
#pragma once

#include <span>

#include "base/space.h"

namespace snapknn::index {

// Sorts about 100 hits in random order several times faster than std::sort.
void SortBurstHits(std::span<Neighbor> hits);

}  // namespace snapknn::index
