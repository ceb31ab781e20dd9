// Divides the scan of an index among threads. Each thread takes some subtrees and all of their queries, so a
// batch reads each block once, however many threads there are.
#pragma once

#include "index/cell_set.h"

namespace snapknn::index {

enum class TreeSelection : uint8_t { kSampleTrees, kMainTrees, kAllTrees };

struct Subtree {
  const CodeTree* tree;
  const TreeNode* node;
  bool is_sample;
};

// The subtrees of one cell for which one thread encodes the queries. Those of one tree are adjacent.
struct ScanTask {
  size_t cell;
  std::vector<Subtree> subtrees;
};

struct ScanPlan {
  std::vector<ScanTask> tasks;  // Each row belongs to one task.
  size_t worker_count = 0;      // More threads than this would cost more than they save.
};

// Returns the number of threads among which `row_count` rows can be divided at a small cost.
size_t GetMaxTaskCount(size_t row_count);

// Plans the scan of those cells for which `selection` has queries.
ScanPlan PlanScan(std::span<const Cell> cells, const CellSelection& selection, TreeSelection trees,
                  size_t thread_count);

}  // namespace snapknn::index
