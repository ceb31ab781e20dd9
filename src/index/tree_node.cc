#include "index/tree_node.h"

#include "base/error.h"

namespace snapknn::index {

using kernel::kBlockRowCount;

kernel::BoundingBox CreateEmptyBox() {
  kernel::BoundingBox box{.max_tolerance = -kInfinity};
  std::ranges::fill(box.lower, kInfinity);
  std::ranges::fill(box.upper, -kInfinity);
  std::ranges::fill(box.cone_lower, kInfinity);
  std::ranges::fill(box.cone_upper, -kInfinity);
  return box;
}

void ExtendBox(kernel::BoundingBox& box, const kernel::BoundingBox& other) {
  kernel::BoundingBox result{.max_tolerance = std::max(box.max_tolerance, other.max_tolerance)};
  for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
    result.lower[axis] = std::min(box.lower[axis], other.lower[axis]);
    result.upper[axis] = std::max(box.upper[axis], other.upper[axis]);
  }
  for (size_t axis = 0; axis < kernel::kConeWidth; ++axis) {
    result.cone_lower[axis] = std::min(box.cone_lower[axis], other.cone_lower[axis]);
    result.cone_upper[axis] = std::max(box.cone_upper[axis], other.cone_upper[axis]);
  }
  box = result;
}

CodeBlock::CodeBlock(size_t word_count) : codes(word_count * kBlockRowCount, 0) {
  tolerances.fill(-kInfinity);
  rows.fill(kNoRow);
}

ViewSet CodeBlock::GetViews(size_t column) const {
  ViewSet views = 0;
  for (size_t view = 0; view < kSearchableViewCount; ++view)
    views |= (visible_columns[view] >> column & 1) << view;
  return views;
}

void CodeBlock::SetViews(size_t column, ViewSet views) {
  const uint64_t changed_views = views ^ GetViews(column);
  for (size_t view = 0; view < kSearchableViewCount; ++view)
    visible_columns[view] ^= (changed_views >> view & 1) << column;
}

void TreeNode::MarkStale() {
  for (TreeNode* node = this; node != nullptr && !node->is_stale; node = node->parent) node->is_stale = true;
}

void TreeNode::MarkUnsorted() const {
  for (const TreeNode* node = this; node != nullptr && !node->has_unsorted_leaf; node = node->parent)
    node->has_unsorted_leaf = true;
}

void TreeNode::RecordChange() {
  constexpr size_t kRowsPerChangedRow = 6;
  MarkStale();
  if (kRowsPerChangedRow * ++changed_row_count > row_count + kBlockRowCount) MarkUnsorted();
}

void TreeNode::RecordScan(size_t query_count) const {
  // Scanning this many pairs takes as long as sorting one row.
  constexpr uint64_t kPairsPerSortedRow = 2000;
  const uint64_t pair_count = query_count * changed_row_count;
  if (pair_count > 0 && (wasted_pair_count += pair_count) > kPairsPerSortedRow * row_count) MarkUnsorted();
}

void SplitIntoCones(TreeNode& node, uint32_t first, uint32_t end) {
  if (end - first == 1) {
    node.cone = first;
    return;
  }
  const uint32_t bounds[] = {first, (first + end) / 2, end};
  node.split = {kConeSplitAxis, static_cast<float>(bounds[1])};
  for (size_t side = 0; side < 2; ++side) {
    node.children[side] = std::make_unique<TreeNode>();
    node.children[side]->parent = &node;
    SplitIntoCones(*node.children[side], bounds[side], bounds[side + 1]);
  }
}

void RowLocator::RegisterLeaf(TreeNode& leaf) {
  const MutexLock lock(mutex_);
  if (free_leaf_indices_.empty()) {
    SNAPKNN_CHECK(leaves_.size() <= UINT32_MAX / kMaxLeafSize);
    free_leaf_indices_.push_back(leaves_.size());
    leaves_.emplace_back();
  }
  leaf.leaf_index = free_leaf_indices_.back();
  free_leaf_indices_.pop_back();
  leaves_[leaf.leaf_index] = &leaf;
}

void RowLocator::UnregisterLeaf(const TreeNode& leaf) {
  const MutexLock lock(mutex_);
  free_leaf_indices_.push_back(leaf.leaf_index);
}

void RowLocator::SetViews(RowId row, ViewSet views) {
  CodeBlock& block = GetBlock(row);
  const size_t column = locations_[row] % kBlockRowCount;
  for (size_t view = 0; view < kSearchableViewCount; ++view) {
    const std::atomic_ref columns(block.visible_columns[view]);
    if ((columns.load(std::memory_order_relaxed) >> column & 1) != (views >> view & 1))
      columns.fetch_xor(uint64_t{1} << column, std::memory_order_relaxed);
  }
}

void RowLocator::RemoveRow(RowId row) {
  const uint32_t location = std::exchange(locations_[row], 0);
  TreeNode& leaf = *leaves_[location / kMaxLeafSize];
  CodeBlock& block = leaf.blocks[location % kMaxLeafSize / kBlockRowCount];
  const size_t column = location % kBlockRowCount;
  block.SetViews(column, 0);
  block.tolerances[column] = -kInfinity;
  block.rows[column] = kNoRow;
  --leaf.row_count;
  leaf.RecordChange();
}

void RowLocator::RemoveRows(std::span<const RowId> rows, ParallelRunner& runner) {
  constexpr size_t kTaskRowCount = 2048;
  // Each leaf belongs to one task.
  std::vector<std::vector<RowId>> tasks(rows.size() / kTaskRowCount + 1);
  for (const RowId row : rows) tasks[locations_[row] / kMaxLeafSize % tasks.size()].push_back(row);
  runner.RunTasks(tasks.size(), [&](size_t task) {
    for (const RowId row : tasks[task]) RemoveRow(row);
  });
}

}  // namespace snapknn::index
