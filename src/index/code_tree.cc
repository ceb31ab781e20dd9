#include "index/code_tree.h"

#include <ranges>

#include "base/scheduling.h"
#include "index/kmeans.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

using kernel::kBlockRowCount;

constexpr size_t kMaxLeafSize = 2048;
static_assert(kMaxLeafSize <= RowLocator::kMaxLeafSize);
// A new leaf has room for the insertions until its next rebuild.
constexpr size_t kMaxNewLeafSize = kMaxLeafSize - 2 * kBlockRowCount;
// A rebuild copies its rows, so a larger subtree stays unbalanced until the index is fitted again.
constexpr size_t kMaxRebalancedRowCount = 1 << 16;

bool NeedsRebuild(const TreeNode& node, size_t max_row_count) {
  if (node.IsLeaf()) return node.end_position > std::min(kMaxLeafSize, 2 * node.row_count + kBlockRowCount);
  if (node.split.axis == kConeSplitAxis) return false;
  const size_t smaller_count = std::min(node.children[0]->row_count, node.children[1]->row_count);
  return node.row_count <= kMaxLeafSize * 3 / 4 ||
         (node.row_count <= max_row_count && 5 * smaller_count < node.row_count);
}

void RefreshSubtree(TreeNode& node, size_t max_row_count, ParallelRunner& runner,
                    std::vector<TreeNode*>& rebuilt_nodes) {
  constexpr size_t kMaxSerialRowCount = 1 << 20;
  if (!node.is_stale) return;
  node.is_stale.store(false, std::memory_order_relaxed);
  const size_t old_size = rebuilt_nodes.size();
  if (!node.IsLeaf()) {
    if (node.row_count > kMaxSerialRowCount) {
      std::vector<TreeNode*> child_nodes[2];
      runner.RunTasks(2, [&](size_t side) {
        RefreshSubtree(*node.children[side], max_row_count, runner, child_nodes[side]);
      });
      std::ranges::copy(child_nodes | std::views::join, std::back_inserter(rebuilt_nodes));
    } else {
      for (const auto& child : node.children) RefreshSubtree(*child, max_row_count, runner, rebuilt_nodes);
    }
    node.row_count = node.children[0]->row_count + node.children[1]->row_count;
    node.box = node.children[0]->box;
    ExtendBox(node.box, node.children[1]->box);
  }
  if (!NeedsRebuild(node, max_row_count)) return;
  rebuilt_nodes.resize(old_size);
  rebuilt_nodes.push_back(&node);
}

void TakeUnsortedLeavesBelow(TreeNode& node, size_t& row_budget, std::vector<TreeNode*>& leaves) {
  if (row_budget == 0 || !node.has_unsorted_leaf) return;
  if (node.IsLeaf()) {
    leaves.push_back(&node);
    row_budget -= std::min(row_budget, node.row_count);
    node.has_unsorted_leaf = false;
    return;
  }
  for (const auto& child : node.children) TakeUnsortedLeavesBelow(*child, row_budget, leaves);
  node.has_unsorted_leaf = node.children[0]->has_unsorted_leaf || node.children[1]->has_unsorted_leaf;
}

// Calls visit(leaf) for each leaf below `node`, and skips the subtrees for whose box is_selected returns
// false.
void VisitLeaves(auto& node, const auto& is_selected, const auto& visit) {
  if (!is_selected(node.box)) return;
  if (node.IsLeaf()) return visit(node);
  for (const auto& child : node.children) VisitLeaves(*child, is_selected, visit);
}

bool SelectAll(const kernel::BoundingBox& /*box*/) { return true; }

void CopyCodes(const CodeBlock& block, size_t column, size_t word_count, uint32_t* codes) {
  for (size_t word = 0; word < word_count; ++word) codes[word] = block.codes[word * kBlockRowCount + column];
}

}  // namespace

struct CodeTree::RebuildState {
  std::vector<TreeRow> rows;
  std::vector<uint32_t> codes;
  RowSplitter splitter;
  std::vector<std::vector<RowId>> dense_samples;
};

CodeTree::CodeTree(kernel::PointShape shape, kernel::CodeLimits limits, float scale,
                   const RowFeatures& variance_weights, RowLocator& locator,
                   std::shared_ptr<const ConeSet> cones)
    : shape_(shape),
      limits_(limits),
      scale_(scale),
      variance_weights_(variance_weights),
      locator_(locator),
      cones_(std::move(cones)) {
  if (cones_) SplitIntoCones(root_, 0, cones_->GetCount());
  VisitLeaves(root_, SelectAll, [&](TreeNode& leaf) { locator_.RegisterLeaf(leaf); });
}

CodeTree::~CodeTree() {
  VisitLeaves(root_, SelectAll, [&](const TreeNode& leaf) { locator_.UnregisterLeaf(leaf); });
}

bool CodeTree::CoversRow(const kernel::CodeLengths& lengths) const {
  return lengths.squared_code_lengths.back() <= max_squared_code_length_ &&
         std::ranges::equal(lengths.errors, max_errors_, std::less_equal());
}

void CodeTree::ExtendBounds(const kernel::CodeLengths& lengths) {
  std::ranges::transform(max_errors_, lengths.errors, max_errors_.begin(), std::ranges::max);
  max_squared_code_length_ = std::max(max_squared_code_length_, lengths.squared_code_lengths.back());
}

TreeNode& CodeTree::FindLeaf(const uint32_t* codes, float tolerance, uint32_t cone) {
  const RowFeatures features = GetRowFeatures(codes, tolerance, cones_.get(), cone);
  TreeNode* node = &FindConeRoot(root_, cone);
  while (!node->IsLeaf()) node = node->children[features[node->split.axis] < node->split.value ? 0 : 1].get();
  return *node;
}

void CodeTree::AppendRow(TreeNode& leaf, TreeRow row, const uint32_t* codes) {
  const size_t word_count = shape_.GetWordCount();
  const size_t column = leaf.end_position % kBlockRowCount;
  if (column == 0) {
    if (leaf.blocks.size() == leaf.blocks.capacity()) leaf.blocks.reserve(leaf.blocks.size() * 9 / 8 + 1);
    leaf.blocks.emplace_back(word_count);
  }
  CodeBlock& block = leaf.blocks.back();
  for (size_t word = 0; word < word_count; ++word) block.codes[word * kBlockRowCount + column] = codes[word];
  block.tolerances[column] = row.tolerance;
  block.rows[column] = row.row;
  block.errors[column] = row.error;
  block.SetViews(column, row.views);

  const kernel::BoundingBox box = CreateRowBox(GetRowFeatures(codes, row.tolerance, cones_.get(), leaf.cone),
                                               scale_, row.error * GetErrorUnit(shape_), cones_.get());
  ExtendBox(block.box, box);
  ExtendBox(leaf.box, box);
  locator_.SetLocation(row.row, leaf, leaf.end_position++);
  ++leaf.row_count;
}

std::vector<TreeNode*> CodeTree::RefreshNodes(size_t max_row_count, ParallelRunner& runner) {
  std::vector<TreeNode*> rebuilt_nodes;
  RefreshSubtree(root_, std::min(max_row_count, kMaxRebalancedRowCount), runner, rebuilt_nodes);
  return rebuilt_nodes;
}

std::vector<TreeNode*> CodeTree::TakeUnsortedLeaves(size_t& row_budget) {
  std::vector<TreeNode*> leaves;
  TakeUnsortedLeavesBelow(root_, row_budget, leaves);
  return leaves;
}

void CodeTree::MarkChangedLeavesUnsorted() {
  VisitLeaves(root_, SelectAll, [](const TreeNode& leaf) {
    if (leaf.changed_row_count > 0) leaf.MarkUnsorted();
  });
}

std::vector<std::vector<RowId>> CodeTree::RebuildNode(TreeNode& node) {
  // A typical gap between a query and a box is this fraction of the largest code.
  constexpr float kTypicalGap = 0.14F;
  const size_t word_count = shape_.GetWordCount();
  std::vector<TreeRow> rows(node.row_count);
  std::vector<uint32_t> codes(node.row_count * word_count);
  std::vector<RowFeatures> features(node.row_count);
  size_t count = 0;
  VisitLeaves(node, SelectAll, [&](TreeNode& leaf) {
    YieldIfDue();
    locator_.UnregisterLeaf(leaf);
    for (const CodeBlock& block : std::exchange(leaf.blocks, {})) {
      PrefetchFloats(block.codes.data(), block.codes.size());
      for (size_t column = 0; column < kBlockRowCount; ++column) {
        if (block.rows[column] == kNoRow) continue;
        rows[count] = {block.rows[column], block.tolerances[column], block.GetViews(column),
                       block.errors[column]};
        CopyCodes(block, column, word_count, &codes[count * word_count]);
        features[count] =
            GetRowFeatures(&codes[count * word_count], block.tolerances[column], cones_.get(), node.cone);
        ++count;
      }
    }
  });
  node.children = {};
  node.box = CreateEmptyBox();
  node.wasted_pair_count = node.row_count = node.end_position = node.changed_row_count = 0;
  node.has_unsorted_leaf = false;
  // The ancestors' boxes stay valid, and shrink with the next refresh.
  if (node.parent != nullptr) node.parent->MarkStale();
  RebuildState state{std::move(rows), std::move(codes),
                     RowSplitter(std::move(features), 2 * kTypicalGap * limits_.max_code * scale_ * scale_,
                                 variance_weights_)};
  BuildNode(node, state, 0, count);
  return std::move(state.dense_samples);
}

void CodeTree::BuildNode(TreeNode& node, RebuildState& state, size_t first, size_t end) {
  YieldIfDue();
  if (end - first > kMaxNewLeafSize) {
    const size_t bounds[] = {first, first + RoundUp((end - first) / 2, kBlockRowCount), end};
    node.split = state.splitter.SplitRange(first, bounds[1], end);
    node.row_count = end - first;
    for (size_t side = 0; side < 2; ++side) {
      node.children[side] = std::make_unique<TreeNode>();
      node.children[side]->parent = &node;
      node.children[side]->cone = node.cone;
      BuildNode(*node.children[side], state, bounds[side], bounds[side + 1]);
      ExtendBox(node.box, node.children[side]->box);
    }
    return;
  }
  locator_.RegisterLeaf(node);
  state.splitter.SplitIntoStrips(first, end);
  node.blocks.reserve((end - first + kBlockRowCount - 1) / kBlockRowCount);
  for (size_t position = first; position < end; ++position) {
    const size_t index = state.splitter.GetRow(position);
    AppendRow(node, state.rows[index], &state.codes[index * shape_.GetWordCount()]);
  }
  if (std::vector<RowId> sample = SampleIfDense(node); !sample.empty())
    state.dense_samples.push_back(std::move(sample));
}

std::vector<RowId> CodeTree::SampleIfDense(const TreeNode& leaf) const {
  constexpr size_t kMinRowCount = 256;
  constexpr size_t kSampleSize = 15;
  // Rows are dense if codes around their own median could be this many times finer.
  constexpr float kMinScaleRatio = 16;
  if (leaf.row_count < kMinRowCount) return {};
  const size_t width = shape_.GetWidth();
  std::vector<RowId> rows;
  std::vector<float> residuals(kSampleSize * width);
  for (size_t index = 0; index < kSampleSize; ++index) {
    const size_t position = (2 * index + 1) * leaf.row_count / (2 * kSampleSize);
    const CodeBlock& block = leaf.blocks[position / kBlockRowCount];
    rows.push_back(block.rows[position % kBlockRowCount]);
    DecodeRow(block, position % kBlockRowCount, &residuals[index * width]);
  }
  const std::vector<float> median = EstimateMedian(width, residuals);
  std::vector<float> scales;
  for (size_t index = 0; index < kSampleSize; ++index)
    scales.push_back(
        kernel::MeasureResidual({shape_, &residuals[index * width], median.data()}, limits_).min_scale);
  if (kMinScaleRatio * FindQuantile(scales, 0.5) > scale_) rows.clear();
  return rows;
}

void CodeTree::DecodeRow(const CodeBlock& block, size_t column, float* residual) const {
  uint32_t words[kernel::kMaxPointWidth / kernel::kCodesPerWord];
  CopyCodes(block, column, shape_.GetWordCount(), words);
  for (size_t axis = 0; axis < shape_.GetWidth(); ++axis)
    residual[axis] = scale_ * reinterpret_cast<const int8_t*>(words)[axis];
}

void CodeTree::ListRows(std::vector<RowId>& rows) const {
  VisitLeaves(root_, SelectAll, [&](const TreeNode& leaf) {
    for (const CodeBlock& block : leaf.blocks)
      std::ranges::remove_copy(block.rows, std::back_inserter(rows), kNoRow);
  });
}

void CodeTree::ListRowsNear(const kernel::Residual& residual, float radius, size_t max_row_count,
                            std::vector<RowId>& rows) const {
  std::vector<float> offset(shape_.GetWidth());
  std::transform(residual.point, residual.point + offset.size(), residual.center, offset.begin(),
                 std::minus());
  const auto is_near = [&](const kernel::BoundingBox& box) {
    for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
      if (offset[axis] + radius < box.lower[axis] || offset[axis] - radius > box.upper[axis]) return false;
    }
    return rows.size() <= max_row_count;
  };
  std::vector<float> decoded(offset.size());
  VisitLeaves(root_, is_near, [&](const TreeNode& leaf) {
    YieldIfDue();
    for (const CodeBlock& block : leaf.blocks) {
      if (!is_near(block.box)) continue;
      for (size_t column = 0; column < kBlockRowCount; ++column) {
        if (block.rows[column] == kNoRow) continue;
        DecodeRow(block, column, decoded.data());
        const float distance =
            kernel::MeasureResidual({shape_, decoded.data(), offset.data()}, limits_).length;
        if (distance <= radius + max_errors_.back() * scale_) rows.push_back(block.rows[column]);
      }
    }
  });
}

}  // namespace snapknn::index
