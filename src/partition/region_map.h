// The division of space into regions, each served by a group of nodes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/join.h"

namespace snapknn {

// Immutable and thread-safe.
class RegionMap {
 public:
  // Creates one region that covers all of space.
  explicit RegionMap(Space space) : space_(space) {}

  // The encoding is stored and carries a version. Parse throws Error(kStorage).
  static RegionMap Parse(Space space, std::string_view bytes);
  std::string Serialize() const;

  uint32_t GetRegionCount() const { return 1; }

  // Returns the region of each row. It is a function of the row alone: the same in every batch, on every
  // CPU, and after Serialize and Parse.
  std::vector<uint32_t> LocateItems(std::span<const float> vectors, ParallelRunner& runner) const;

  // Returns for each row the region most likely to hold its nearest items. Any answer is correct.
  std::vector<uint32_t> FindHomeRegions(std::span<const float> user_vectors, ParallelRunner& runner) const;

  // Returns for each region the ascending row indices of the balls that may cross it. If any finite vector
  // is inside a ball, the ball is listed for the region that LocateItems gives for that vector.
  std::vector<std::vector<uint32_t>> FindCrossingBalls(BallSpan balls, ParallelRunner& runner) const;

 private:
  Space space_;
};

}  // namespace snapknn
