// Chooses the regions and the size of each region's group from a sample of the data.
#pragma once

#include <limits>

#include "partition/region_map.h"

namespace snapknn::partition {

struct PlannerInput {
  Space space;
  uint32_t node_count = 1;
  uint32_t region_count = 0;  // 0 lets the planner choose.
  uint64_t item_count = 0;
  uint64_t user_count = 0;
  std::span<const float> item_sample;
  index::BallSpan ball_sample;  // It is empty until users have been searched.
  uint64_t seed = 0;
  // The memory, summed over all nodes, that may pay for more copies of the balls than a square grid has.
  uint64_t spare_memory_bytes = 0;
  // The measured fraction of all user-item pairs that the joins scan, or 1 if it is unknown.
  double scan_share = 1;
  // The mean copies of a ball for which the cluster has room. This limit overrides region_count.
  double max_ball_copies = std::numeric_limits<double>::infinity();
  // The items and balls for which one node has room. This limit and the next also override region_count.
  double max_node_row_count = std::numeric_limits<double>::infinity();
  uint32_t max_region_count = UINT32_MAX;
};

struct PlannerOutput {
  RegionMap regions;
  std::vector<uint32_t> group_sizes;  // Each region has one, and their sum is node_count.
  double copies_per_ball = 1;         // This is the mean over the sample.
};

struct SampleSizes {
  size_t item_count;
  size_t ball_count;
};

// Returns the memory that an item or a copy of a ball always takes in an index: one code per component, its
// ID, and its share of the tables and of the unused columns.
inline size_t GetIndexRowBytes(Space space) { return size_t{space.dimension} + 76; }
// Returns the memory that one copy of a ball takes while its vector is cached.
inline size_t GetBallCopyBytes(Space space) {
  return GetIndexRowBytes(space) + sizeof(float) * space.dimension;
}

// Returns the sample sizes that CreatePlan can use. It accepts any smaller sample, including an empty one.
// The rows of the sample take at most `max_bytes`.
SampleSizes GetSampleSizes(Space space, uint32_t node_count, uint64_t max_bytes = UINT64_MAX);

// The result depends only on the input. There are at most node_count regions, fewer than requested if the
// sample has too few distinct items, and one if it has none. Without balls, there are about sqrt(node_count).
// docs/internals/partitioning.md has the cost model.
PlannerOutput CreatePlan(const PlannerInput& input, ParallelRunner& runner);

}  // namespace snapknn::partition
