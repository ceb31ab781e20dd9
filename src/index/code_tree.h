// A k-d tree of rows whose codes share one center and one scale. A row's codes therefore stay valid wherever
// it moves, and the tree reorganizes itself without reading a vector.
#pragma once

#include "index/row_splitter.h"
#include "kernel/quantize.h"

namespace snapknn::index {

// A row that is in no block, without its codes.
struct TreeRow {
  RowId row;
  float tolerance;
  ViewSet views;
  uint8_t error;  // This is the row's entry in CodeBlock::errors.
};

// Returns the unit of CodeBlock::errors in units of the scale. No error exceeds half a code per coordinate.
inline float GetErrorUnit(kernel::PointShape shape) {
  return std::sqrt(static_cast<float>(shape.GetWidth())) / 500;
}

class CodeTree {
 public:
  // If `cones` is set, the tree has one subtree for each cone.
  CodeTree(kernel::PointShape shape, kernel::CodeLimits limits, float scale,
           const RowFeatures& variance_weights, RowLocator& locator,
           std::shared_ptr<const ConeSet> cones = nullptr);
  CodeTree(const CodeTree&) = delete;
  CodeTree& operator=(const CodeTree&) = delete;
  ~CodeTree();

  const TreeNode& GetRoot() const { return root_; }
  float GetScale() const { return scale_; }
  // These are upper bounds over all rows that the tree has ever had, in units of the scale.
  const kernel::LevelValues& GetMaxErrors() const { return max_errors_; }
  float GetMaxCodeLength() const { return std::sqrt(max_squared_code_length_) * 1.001F; }

  // An insertion has three steps, so that the costly ones can run on many threads. First, the tree's bounds
  // must cover the row.
  bool CoversRow(const kernel::CodeLengths& lengths) const;
  void ExtendBounds(const kernel::CodeLengths& lengths);
  // Second, FindLeaf chooses the leaf. It changes nothing. `cone` is kNoCone unless the tree has cones.
  TreeNode& FindLeaf(const uint32_t* codes, float tolerance, uint32_t cone);
  // Third, the row is appended, concurrently with rows of other leaves. RefreshNodes and the rebuilds that it
  // requests must then precede any other use.
  void InsertRow(TreeNode& leaf, TreeRow row, const uint32_t* codes) {
    AppendRow(leaf, row, codes);
    leaf.RecordChange();
  }

  // Updates the boxes and the row counts of the stale nodes. Returns disjoint subtrees that need RebuildNode,
  // because they are too large, too sparse or unbalanced.
  // A subtree of more than `max_row_count` rows stays unbalanced.
  std::vector<TreeNode*> RefreshNodes(size_t max_row_count, ParallelRunner& runner);
  // Returns unsorted leaves for RebuildNode until their rows have used up `row_budget`, which it lowers.
  std::vector<TreeNode*> TakeUnsortedLeaves(size_t& row_budget);
  void MarkChangedLeavesUnsorted();
  // Sorts the rows of a subtree into new leaves and blocks. Calls for disjoint subtrees may run concurrently.
  // Returns a sample of the rows of each new leaf whose rows are so close together that their codes barely
  // differ.
  std::vector<std::vector<RowId>> RebuildNode(TreeNode& node);

  // Appends all rows.
  void ListRows(std::vector<RowId>& rows) const;
  // Appends the rows that may be within `radius` of the point whose residual is `residual`. Returns soon
  // after `rows` has exceeded `max_row_count`.
  void ListRowsNear(const kernel::Residual& residual, float radius, size_t max_row_count,
                    std::vector<RowId>& rows) const;

 private:
  friend class IndexImageCodec;
  struct RebuildState;

  void AppendRow(TreeNode& leaf, TreeRow row, const uint32_t* codes);
  void BuildNode(TreeNode& node, RebuildState& state, size_t first, size_t end);
  // Returns a sample of a newly built leaf's rows if they are dense, and otherwise no rows.
  std::vector<RowId> SampleIfDense(const TreeNode& leaf) const;
  void DecodeRow(const CodeBlock& block, size_t column, float* residual) const;

  const kernel::PointShape shape_;
  const kernel::CodeLimits limits_;
  const float scale_;
  const RowFeatures variance_weights_;
  RowLocator& locator_;
  const std::shared_ptr<const ConeSet> cones_;
  kernel::LevelValues max_errors_ = {};
  float max_squared_code_length_ = 0;
  TreeNode root_;
};

}  // namespace snapknn::index
