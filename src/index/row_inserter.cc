#include "index/row_inserter.h"

#include "base/hash.h"
#include "base/scheduling.h"
#include "index/selection.h"
#include "index/stored_rows.h"

namespace snapknn::index {

float RowInserter::InsertBatch(std::span<const RowId> rows, ParallelRunner& runner) {
  constexpr size_t kTaskRowCount = 256;
  encoded_rows_.resize(rows.size());
  distances_.resize(rows.size());
  codes_.resize(rows.size() * transform_.GetShape().GetWordCount());
  std::vector<std::vector<DeferredRow>> deferred_rows((rows.size() + kTaskRowCount - 1) / kTaskRowCount);
  runner.RunTasks(deferred_rows.size(), [&](size_t task) {
    const size_t first = task * kTaskRowCount;
    deferred_rows[task] =
        EncodeRows(rows.subspan(first, std::min(kTaskRowCount, rows.size() - first)), first);
  });
  for (const std::vector<DeferredRow>& task_rows : deferred_rows) {
    YieldIfDue();
    for (const DeferredRow& row : task_rows) AssignDeferredRow(row);
  }
  AppendRows(runner);
  return FindQuantile(distances_, 0.5);
}

std::vector<RowInserter::DeferredRow> RowInserter::EncodeRows(std::span<const RowId> rows, size_t first) {
  const kernel::PointShape shape = transform_.GetShape();
  const RowPoints points =
      StoredRows(table_, rows, transform_.GetSpace(), transform_.GetRowKind()).MapRows(transform_);
  const std::vector<uint32_t> labels = cell_set_.AssignRows(points.points);
  std::vector<DeferredRow> deferred_rows;
  std::vector<size_t> cone_indices;
  ResidualBuffer buffer;
  for (size_t offset = 0, index = first; offset < rows.size(); ++offset, ++index) {
    const RowId row = rows[offset];
    Cell& cell = cell_set_.GetCells()[labels[offset]];
    const kernel::Residual residual =
        cell.ComputeResidual(shape, &points.points[offset * shape.GetWidth()], buffer);
    const kernel::ResidualExtent extent = kernel::MeasureResidual(residual, kernel_.row_limits);
    TreeKey key{cell.has_sample && MixBits(row + 1) % kRowsPerSampleRow == 0, 0};
    float scale = cell.base_scale;
    for (; scale < extent.min_scale; scale *= 2) ++key.scale_exponent;
    const kernel::CodeLengths lengths = kernel::QuantizeRow(residual, scale, GetCodes(index));
    const auto error = static_cast<uint8_t>(lengths.errors.back() / GetErrorUnit(shape) + 1);
    encoded_rows_[index] = {.row = {row, points.tolerances[offset], table_.GetViews(row), error},
                            .cone = kNoCone};
    if (cell.GetCones(key)) cone_indices.push_back(index);
    distances_[index] = extent.length;
    if (const auto tree = cell.trees.find(key); tree != cell.trees.end() && tree->second.CoversRow(lengths)) {
      encoded_rows_[index].tree = &tree->second;
    } else {
      deferred_rows.push_back({index, &cell, key, lengths});
    }
  }
  if (!cone_indices.empty()) AssignCones(cone_indices);
  for (size_t index = first; index < first + rows.size(); ++index) {
    if (encoded_rows_[index].tree != nullptr) AssignLeaf(index, *encoded_rows_[index].tree);
  }
  return deferred_rows;
}

void RowInserter::AssignCones(std::span<const size_t> indices) {
  std::vector<uint32_t> codes;
  for (const size_t index : indices)
    codes.insert(codes.end(), GetCodes(index), GetCodes(index) + transform_.GetShape().GetWordCount());
  const std::vector<uint32_t> cones = cell_set_.GetCells().front().cones->AssignRows(kernel_, codes);
  for (size_t position = 0; position < indices.size(); ++position)
    encoded_rows_[indices[position]].cone = cones[position];
}

void RowInserter::AssignDeferredRow(const DeferredRow& row) {
  std::map<TreeKey, CodeTree>& trees = row.cell->trees;
  if (!trees.contains(row.key)) {
    const std::optional<CellRotation>& rotation = row.cell->rotation;
    trees.try_emplace(
        row.key, transform_.GetShape(), kernel_.row_limits,
        std::ldexp(row.cell->base_scale, row.key.scale_exponent),
        ComputeVarianceWeights(rotation ? rotation->GetBoxVariances() : transform_.GetBoxVariances()),
        locator_, row.cell->GetCones(row.key));
  }
  CodeTree& tree = trees.at(row.key);
  tree.ExtendBounds(row.lengths);
  AssignLeaf(row.index, tree);
}

void RowInserter::AssignLeaf(size_t index, CodeTree& tree) {
  EncodedRow& encoded = encoded_rows_[index];
  encoded.tree = &tree;
  encoded.leaf = &tree.FindLeaf(GetCodes(index), encoded.row.tolerance, encoded.cone);
  encoded.leaf_index = encoded.leaf->leaf_index;
}

// Each leaf belongs to one task. Its rows are appended together, because they share the cache lines of a
// block.
void RowInserter::AppendRows(ParallelRunner& runner) {
  constexpr size_t kTaskRowCount = 512;
  // An entry is a leaf's index and a row's index in the batch.
  std::vector<std::vector<std::pair<uint32_t, uint32_t>>> tasks(encoded_rows_.size() / kTaskRowCount + 1);
  for (uint32_t index = 0; index < encoded_rows_.size(); ++index) {
    const uint32_t leaf_index = encoded_rows_[index].leaf_index;
    tasks[leaf_index % tasks.size()].emplace_back(leaf_index, index);
  }
  runner.RunTasks(tasks.size(), [&](size_t task) {
    std::ranges::sort(tasks[task]);
    for (const auto& [leaf_index, index] : tasks[task]) {
      CountIterationAndYield();
      const EncodedRow& encoded = encoded_rows_[index];
      encoded.tree->InsertRow(*encoded.leaf, encoded.row, GetCodes(index));
    }
  });
}

}  // namespace snapknn::index
