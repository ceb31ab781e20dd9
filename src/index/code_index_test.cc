// The maintenance of an index follows its changes and a budget, not its size.
#include "index/code_index.h"

#include <gtest/gtest.h>

#include "testing/test_vectors.h"

namespace snapknn::index::code_index_test {
namespace {

constexpr Space kSpace{16, Metric::kL2};
constexpr size_t kRowCount = 100'000;
constexpr ViewSet kViews = GetViewBit(kCurrentView);

class CodeIndexTest : public testing::Test {
 protected:
  void CreateIndex(const IndexTuning& tuning) {
    codes_.emplace(kSpace, RowKind::kItem, kernel::GetDefaultFilterKernel(), tuning);
    InsertRows(kRowCount);
  }

  void InsertRows(size_t count) {
    AppendRows(count);
    codes_->IndexNewRows(table_, runner_);
  }

  void AppendRows(size_t count) {
    std::vector<uint64_t> ids(count);
    std::iota(ids.begin(), ids.end(), std::exchange(next_id_, next_id_ + count));
    const std::vector<float> vectors = generator_.DrawVectors(count);
    std::vector<NewEntry> entries;
    for (size_t row = 0; row < count; ++row)
      entries.push_back(
          {ids[row], reinterpret_cast<const std::byte*>(&vectors[row * kSpace.dimension]), kViews});
    table_.AddEntries(entries, runner_);
    codes_->ApplyChanges(table_);
  }

  std::vector<const TreeNode*> ListLeaves() const {
    std::vector<const TreeNode*> nodes;
    for (const CodeGeneration* generation : codes_->ListGenerations()) {
      for (const Cell& cell : generation->GetCellSet().GetCells()) {
        for (const auto& [key, tree] : cell.trees) nodes.push_back(&tree.GetRoot());
      }
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index]->IsLeaf()) continue;
      for (const auto& child : nodes[index]->children) nodes.push_back(child.get());
    }
    std::erase_if(nodes, [](const TreeNode* node) { return !node->IsLeaf(); });
    return nodes;
  }

  size_t CountRowsOfChangedLeaves() const {
    size_t row_count = 0;
    for (const TreeNode* leaf : ListLeaves()) row_count += leaf->changed_row_count > 0 ? leaf->row_count : 0;
    return row_count;
  }

  // Returns the number of a subtree's rows that lie in their cell's sphere and in all of their boxes, or 0
  // if a node's row_count differs from it.
  size_t CountBoundedRows(const CodeGeneration& generation, const Cell& cell, const TreeNode& node) const {
    size_t row_count = 0;
    for (const auto& child : node.children)
      row_count += child ? CountBoundedRows(generation, cell, *child) : 0;
    for (const CodeBlock& block : node.blocks) {
      for (size_t column = 0; column < kernel::kBlockRowCount; ++column) {
        if (block.rows[column] == kNoRow) continue;
        const CoordinateTransform& transform = generation.GetTransform();
        const RowPoints point =
            StoredRows(table_, {&block.rows[column], 1}, kSpace, RowKind::kItem).MapRows(transform);
        ResidualBuffer buffer;
        const kernel::Residual residual =
            cell.ComputeResidual(transform.GetShape(), point.points.data(), buffer);
        const auto contains_row = [&](const kernel::BoundingBox& box) {
          for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
            const float value = residual.point[axis] - residual.center[axis];
            if (value < box.lower[axis] || value > box.upper[axis]) return false;
          }
          return true;
        };
        bool is_bounded =
            contains_row(block.box) &&
            kernel::MeasureResidual(residual, generation.GetKernel().row_limits).length <= cell.radius;
        for (const TreeNode* ancestor = &node; ancestor != nullptr; ancestor = ancestor->parent)
          is_bounded &= contains_row(ancestor->box);
        row_count += is_bounded ? 1 : 0;
      }
    }
    return row_count == node.row_count ? row_count : 0;
  }

  VectorGenerator generator_{kClusters, kSpace.dimension, 1};
  ParallelRunner runner_;
  RowTable table_{row_store::GetUnlimitedRowCache(), GetStoredRowBytes(kSpace, RowKind::kItem), {}};
  std::optional<CodeIndex> codes_;
  uint64_t next_id_ = 0;
};

TEST_F(CodeIndexTest, PagesNeedOnlyOneFit) {
  constexpr size_t kPageRowCount = kRowCount / 10;
  codes_.emplace(kSpace, RowKind::kItem, kernel::GetDefaultFilterKernel(), IndexTuning());
  std::vector<const CodeGeneration*> first_generations;
  for (size_t row_count = kPageRowCount; row_count <= kRowCount; row_count += kPageRowCount) {
    AppendRows(kPageRowCount);
    codes_->IndexPage(table_, kRowCount - row_count, runner_);
    if (first_generations.empty()) first_generations = codes_->ListGenerations();
    ASSERT_EQ(codes_->ListGenerations(), first_generations) << row_count;
  }
  EXPECT_EQ(first_generations.at(0)->CountRows(), kRowCount);
}

TEST_F(CodeIndexTest, MigratesABoundedNumberOfRowsPerCall) {
  constexpr size_t kBudget = 5000;
  constexpr size_t kNewRowCount = 200;
  CreateIndex({.max_turnover = 0.001, .migrated_rows_per_thread = kBudget});
  const CodeGeneration* old_generation = codes_->ListGenerations().front();
  InsertRows(kNewRowCount);
  EXPECT_GE(old_generation->CountRows(), kRowCount - kBudget - kNewRowCount);
  size_t call_count = 1;
  for (size_t old_count = 0; codes_->ListGenerations().size() == 2; ++call_count) {
    const std::vector<const CodeGeneration*> generations = codes_->ListGenerations();
    ASSERT_EQ(generations[0]->CountRows() + generations[1]->CountRows(), next_id_);
    ASSERT_LE(old_count, old_generation->CountRows() + kBudget);
    old_count = old_generation->CountRows();
    // The old generation's holes are freed as the migration goes.
    size_t position_count = 0;
    for (const TreeNode* leaf : ListLeaves()) position_count += leaf->end_position;
    ASSERT_LT(position_count, kRowCount * 6 / 5);
    InsertRows(0);
  }
  EXPECT_NEAR(call_count * kBudget, kRowCount, kBudget);
  EXPECT_EQ(codes_->ListGenerations().front()->CountRows(), next_id_);
}

TEST_F(CodeIndexTest, BoundsEveryRowOfRotatedCellsDuringARefit) {
  CreateIndex({.min_rows_per_component = 1, .max_turnover = 0.001, .migrated_rows_per_thread = 20'000});
  for (size_t call = 0; call < 2; ++call) InsertRows(200);
  ASSERT_EQ(codes_->ListGenerations().size(), 2);
  size_t row_count = 0;
  for (const CodeGeneration* generation : codes_->ListGenerations()) {
    const std::span<const Cell> cells = generation->GetCellSet().GetCells();
    EXPECT_TRUE(std::ranges::any_of(cells, [](const Cell& cell) { return cell.rotation.has_value(); }));
    for (const Cell& cell : cells) {
      for (const auto& [key, tree] : cell.trees)
        row_count += CountBoundedRows(*generation, cell, tree.GetRoot());
    }
  }
  EXPECT_EQ(row_count, next_id_);
}

TEST_F(CodeIndexTest, BoundsEveryRowWithSmallBuffers) {
  CreateIndex({.min_rows_per_component = 64, .max_buffer_bytes = 200'000});
  const CodeGeneration& generation = *codes_->ListGenerations().front();
  const std::span<const Cell> cells = generation.GetCellSet().GetCells();
  EXPECT_TRUE(std::ranges::any_of(cells, [](const Cell& cell) { return cell.rotation.has_value(); }));
  size_t row_count = 0;
  for (const Cell& cell : cells) {
    for (const auto& [key, tree] : cell.trees)
      row_count += CountBoundedRows(generation, cell, tree.GetRoot());
  }
  EXPECT_EQ(row_count, next_id_);
}

TEST_F(CodeIndexTest, DropsBothGenerationsWithTheLastRow) {
  CreateIndex({.max_turnover = 0.001, .migrated_rows_per_thread = 1000});
  InsertRows(200);
  ASSERT_EQ(codes_->ListGenerations().size(), 2);
  table_.EraseIdsIf([](uint64_t) { return true; });
  codes_->ApplyChanges(table_);
  EXPECT_TRUE(codes_->ListGenerations().empty());
  InsertRows(10);
  ASSERT_EQ(codes_->ListGenerations().size(), 1);
  EXPECT_EQ(codes_->ListGenerations().front()->CountRows(), 10);
}

TEST_F(CodeIndexTest, SortsTheLeavesThatSlowTheScansWithinABudget) {
  CreateIndex({.migrated_rows_per_thread = 1000});
  ASSERT_EQ(CountRowsOfChangedLeaves(), 0);
  InsertRows(2000);
  const size_t changed_count = CountRowsOfChangedLeaves();
  ASSERT_GT(changed_count, kRowCount / 2);
  for (const TreeNode* leaf : ListLeaves()) leaf->RecordScan(10'000'000);
  InsertRows(0);
  EXPECT_LT(CountRowsOfChangedLeaves(), changed_count);
  EXPECT_GT(CountRowsOfChangedLeaves(), changed_count - kRowCount / 8);
  for (size_t call = 0; call < 15; ++call) InsertRows(0);
  EXPECT_EQ(CountRowsOfChangedLeaves(), 0);
}

}  // namespace
}  // namespace snapknn::index::code_index_test
