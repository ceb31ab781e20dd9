// The checksum of a row's contents. It stays in memory, so that comparing two copies reads no spilled row.
#pragma once

#include <xxhash.h>

#include <span>

#include "base/space.h"

namespace snapknn::index {

// One wrong row has the right checksum with a probability of 2^-16. A ball's checksum is the exclusive or of
// those of its vector and its bound.
using RowChecksum = uint16_t;

inline RowChecksum ComputeVectorChecksum(std::span<const std::byte> vector) {
  return static_cast<RowChecksum>(XXH3_64bits(vector.data(), vector.size()));
}

inline RowChecksum ComputeBoundChecksum(Neighbor bound) {
  bound.distance += 0.0;  // A ball is not sent again if its distance changes between -0.0 and 0.0.
  return static_cast<RowChecksum>(XXH3_64bits(&bound, sizeof(bound)));
}

}  // namespace snapknn::index
