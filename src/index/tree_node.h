// The nodes and blocks of a CodeTree, and the map from a row to its position in them.
#pragma once

#include <atomic>
#include <limits>

#include "base/mutex.h"
#include "base/parallel.h"
#include "index/aligned_vector.h"
#include "index/cone_set.h"
#include "index/row_table.h"
#include "kernel/filter.h"

namespace snapknn::index {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

kernel::BoundingBox CreateEmptyBox();
// Enlarges `box` so that it includes `other`.
void ExtendBox(kernel::BoundingBox& box, const kernel::BoundingBox& other);

// Up to kBlockRowCount encoded rows, one per column. An unused column has the row kNoRow, a tolerance of
// -infinity and no view.
struct CodeBlock {
  explicit CodeBlock(size_t word_count);

  ViewSet GetViews(size_t column) const;
  void SetViews(size_t column, ViewSet views);

  kernel::BoundingBox box = CreateEmptyBox();
  std::array<uint64_t, kSearchableViewCount> visible_columns = {};
  AlignedVector<uint32_t> codes;  // The layout is [word][column].
  std::array<float, kernel::kBlockRowCount> tolerances;
  std::array<RowId, kernel::kBlockRowCount> rows;
  // These bound the distance between each row and its codes, in units of GetErrorUnit.
  std::array<uint8_t, kernel::kBlockRowCount> errors = {};
};

// Rows whose feature number `axis` is below `value` belong to the first child of an inner node.
struct Split {
  size_t axis;
  float value;
};

// A split with this axis compares a row's cone with its value. Such splits are above all others, and never
// change.
constexpr size_t kConeSplitAxis = SIZE_MAX;

// A removal from a leaf leaves a hole and an insertion appends, until the leaf is built again.
struct TreeNode {
  bool IsLeaf() const { return children[0] == nullptr; }
  // These methods set a flag of the node and of its ancestors. Calls may run concurrently.
  void MarkStale();
  void MarkUnsorted() const;
  // Accounts for an insertion into a leaf or a removal from it, after row_count has changed.
  void RecordChange();
  // Accounts for a scan of a leaf. Calls may run concurrently.
  void RecordScan(size_t query_count) const;

  kernel::BoundingBox box = CreateEmptyBox();
  size_t row_count = 0;
  TreeNode* parent = nullptr;
  uint32_t cone = kNoCone;  // All rows below the node belong to this cone.
  // These flags lead from the root to the leaves that need work, so that no step walks the whole tree. A
  // stale node's subtree has changed since CodeTree::RefreshNodes. An unsorted leaf's changes have cost as
  // much scan time or memory as a rebuild is worth.
  std::atomic<bool> is_stale = false;
  mutable std::atomic<bool> has_unsorted_leaf = false;

  // These fields belong to an inner node.
  Split split = {};
  std::array<std::unique_ptr<TreeNode>, 2> children;

  // The remaining fields belong to a leaf.
  std::vector<CodeBlock> blocks;
  uint32_t leaf_index = 0;
  uint32_t end_position = 0;       // No column from this position on has been used.
  uint32_t changed_row_count = 0;  // This many rows were inserted or removed since the leaf was built.
  // Scans have paired a query with a hole or an appended row this many times.
  mutable std::atomic<uint64_t> wasted_pair_count = 0;
};

// Turns an empty, unregistered leaf into a subtree with such a leaf for each cone from `first` to `end`.
void SplitIntoCones(TreeNode& node, uint32_t first, uint32_t end);
// Returns the node with all rows of `cone`, which is `root` if the tree has no cones.
inline TreeNode& FindConeRoot(TreeNode& root, uint32_t cone) {
  TreeNode* node = &root;
  while (node->cone != cone)
    node = node->children[static_cast<float>(cone) < node->split.value ? 0 : 1].get();
  return *node;
}

// Finds the leaf and the column of each indexed row, for all trees of an index.
class RowLocator {
 public:
  // A leaf may be larger for a moment, but its rows cannot be located until it is built again.
  static constexpr size_t kMaxLeafSize = 4096;

  void SetRowIdLimit(size_t limit) { locations_.GrowToSize(limit); }
  bool IsIndexed(RowId row) const { return row < locations_.GetSize() && locations_[row] != 0; }

  // These three methods may run concurrently for different leaves.
  void RegisterLeaf(TreeNode& leaf);
  void UnregisterLeaf(const TreeNode& leaf);
  void SetLocation(RowId row, const TreeNode& leaf, size_t position) {
    locations_[row] = leaf.leaf_index * kMaxLeafSize + position % kMaxLeafSize;
  }

  // These methods need an indexed row, and SetViews may run concurrently. After a removal, the row's tree
  // needs CodeTree::RefreshNodes.
  void SetViews(RowId row, ViewSet views);
  void PrefetchViews(RowId row) const { __builtin_prefetch(&GetBlock(row).visible_columns, 1); }
  void RemoveRow(RowId row);
  void RemoveRows(std::span<const RowId> rows, ParallelRunner& runner);

 private:
  CodeBlock& GetBlock(RowId row) const {
    const uint32_t location = locations_[row];
    return leaves_[location / kMaxLeafSize]->blocks[location % kMaxLeafSize / kernel::kBlockRowCount];
  }

  row_store::PagedVector<uint32_t> locations_;
  // This mutex orders concurrent registrations of leaves. No other method runs beside them and reads the
  // lists.
  Mutex mutex_;
  std::vector<TreeNode*> leaves_ = {nullptr};  // Index 0 is unused, so that no row has the location 0.
  std::vector<uint32_t> free_leaf_indices_;
};

}  // namespace snapknn::index
