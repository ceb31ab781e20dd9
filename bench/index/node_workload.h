// What one node of a cluster holds, and what it receives in one snapshot, under the planner's regions.
#pragma once

#include <filesystem>
#include <string>

#include "index/join.h"

namespace snapknn {

constexpr uint32_t kBallItemCount = 100;

// Row i has the ID i. Items have no bounds.
struct RowSet {
  index::BallSpan GetRows(size_t first, size_t count, uint32_t dimension) const;

  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Neighbor> bounds;
};

struct NodeWorkloadOptions {
  std::string data;     // A distribution, or a directory with users.npy and items.npy.
  Space space;          // Files have their own dimension.
  double slice = 0.01;  // Of 300 million users and 2 billion items. Files are used whole.
  uint32_t node_count = 16;
  uint32_t region_count = 0;  // 0 lets the planner choose.
  uint32_t region = 0;
  double length_spread = 0;  // The standard deviation of the logarithm of an item's length.
};

struct NodeWorkload {
  struct Shape {
    Space space;
    uint32_t group_size;
    // The node's equal share of the cluster's unpruned pairs.
    double match_pair_count;
    double search_pair_count;
  };

  Shape shape;
  RowSet items;
  RowSet balls;
  RowSet new_items;
  RowSet home_queries;     // Unbounded.
  RowSet remote_queries;   // Bounded by their home regions.
  RowSet initial_queries;  // More home queries.
};

NodeWorkload CreateNodeWorkload(const NodeWorkloadOptions& options, ParallelRunner& runner);

// The file is a cache for one build; it has no version.
void WriteNodeWorkload(const NodeWorkload& workload, const std::filesystem::path& path);
NodeWorkload ReadNodeWorkload(const std::filesystem::path& path);

}  // namespace snapknn
