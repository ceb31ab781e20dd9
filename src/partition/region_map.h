// The division of space into regions, each served by a group of nodes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/join.h"
#include "partition/cell_set.h"

namespace snapknn::partition {

// A region is a union of Voronoi cells. Immutable, thread-safe and cheap to copy.
class RegionMap {
 public:
  // Creates one region that covers all of space.
  explicit RegionMap(Space space) : space_(space) {}

  // Region i consists of the next cell_counts[i] cells. Every count is positive.
  RegionMap(CellSet cells, std::span<const uint32_t> cell_counts);

  // The encoding is stored and carries a version. Parse throws Error(kStorage).
  static RegionMap Parse(Space space, std::string_view bytes);
  std::string Serialize() const;

  uint32_t GetRegionCount() const { return cells_ ? cell_ends_.size() : 1; }
  size_t GetCellCount() const { return cells_ ? cells_->GetCellCount() : 0; }

  // Returns the region of each row. It is a function of the row alone: the same in every batch, on every
  // CPU, and after Serialize and Parse.
  std::vector<uint32_t> LocateItems(std::span<const float> vectors, ParallelRunner& runner) const;

  // Returns for each row the region most likely to hold its nearest items. Any answer is correct.
  std::vector<uint32_t> FindHomeRegions(std::span<const float> user_vectors, ParallelRunner& runner) const;

  // Returns for each region the ascending row indices of the balls that may cross it. If any finite vector
  // is inside a ball, the ball is listed for the region that LocateItems gives for that vector.
  std::vector<std::vector<uint32_t>> FindCrossingBalls(index::BallSpan balls, ParallelRunner& runner) const;

 private:
  Space space_;
  std::shared_ptr<const CellSet> cells_;  // Null if there is one region.
  std::vector<uint32_t> cell_ends_;       // For each region, the index after its last cell.
};

}  // namespace snapknn::partition
