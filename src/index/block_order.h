// Orders rows as the leaves of a k-d tree, so that each block has a small bounding box and similar
// tolerances.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace snapknn::index {

// Returns a permutation of the rows. `points` is row-major, and a tolerance may be infinite.
std::vector<uint32_t> OrderRowsIntoBlocks(size_t width, std::span<const float> points,
                                          std::span<const double> tolerances);

}  // namespace snapknn::index
