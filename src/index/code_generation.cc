#include "index/code_generation.h"

#include <numeric>

#include "base/hash.h"
#include "base/probe.h"
#include "index/cone_training.h"
#include "index/row_inserter.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// Drops the empty trees and recomputes the fields that summarize the others.
void SummarizeTrees(Cell& cell) {
  std::erase_if(cell.trees, [](const auto& entry) { return entry.second.GetRoot().row_count == 0; });
  cell.radius = 0;
  cell.max_tolerance = -kInfinity;
  cell.row_count = 0;
  for (const auto& [key, tree] : cell.trees) {
    cell.radius =
        std::max(cell.radius, (tree.GetMaxCodeLength() + tree.GetMaxErrors().back()) * tree.GetScale());
    cell.max_tolerance = std::max(cell.max_tolerance, tree.GetRoot().box.max_tolerance);
    cell.row_count += tree.GetRoot().row_count;
  }
}

CellOptions GetCellOptions(const GenerationOptions& options) {
  return {kernel::PointShape::FitDimension(options.space.dimension), options.kernel->row_limits,
          options.kind == RowKind::kItem};
}

size_t GetMaxBufferedRowCount(const GenerationOptions& options) {
  constexpr size_t kBytesBesideCodes = 128;
  return options.tuning.max_buffer_bytes / (options.space.dimension + kBytesBesideCodes) + 1;
}

}  // namespace

std::unique_ptr<CodeGeneration> CodeGeneration::FitSample(const GenerationOptions& options,
                                                          const RowTable& table,
                                                          std::span<const RowId> sampled_rows,
                                                          size_t row_count, AxisConditioning conditioning,
                                                          std::shared_ptr<RowLocator> locator,
                                                          ParallelRunner& runner) {
  std::optional<StoredRows> sample(std::in_place, table, sampled_rows, options.space, options.kind);
  CoordinateTransform transform(options.space, options.kind, std::move(conditioning), sample->vectors,
                                sample->bound_distances, row_count);
  const RowPoints points = std::exchange(sample, std::nullopt)->MapRows(transform);
  auto generation = std::make_unique<CodeGeneration>(
      options, std::move(transform), TrainCells(points, row_count, GetCellOptions(options), runner),
      std::move(locator));
  ConeTraining training = TrainCones(*generation, options.tuning, table, points, row_count, runner);
  Cell& background = generation->cell_set_.GetCells().front();
  background.cones = std::move(training.cones);
  background.suits_cones = training.suits_cones;
  return generation;
}

bool CodeGeneration::NeedsMoreCones(size_t fitted_row_count, size_t row_count) const {
  return cell_set_.GetCells().front().suits_cones &&
         HasOutgrownCones(options_.tuning, fitted_row_count, row_count);
}

size_t CodeGeneration::CountRows() const {
  size_t row_count = 0;
  for (const Cell& cell : cell_set_.GetCells()) row_count += cell.row_count;
  return row_count;
}

float CodeGeneration::InsertRows(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner) {
  constexpr size_t kMinBatchRowCount = 32768;
  constexpr size_t kMaxBatchCount = 256;
  constexpr size_t kRotatedRowsPerInsertedRow = 4;
  // The first batch decides the upper splits of new trees, so each batch consists of random runs of the rows.
  std::vector<size_t> runs((rows.size() + kRunRowCount - 1) / kRunRowCount);
  std::iota(runs.begin(), runs.end(), 0);
  std::ranges::sort(runs, {}, MixBits);
  // A large index needs large batches, so that the rows of a leaf share the cache misses of their appends.
  const size_t batch_size =
      std::min(GetMaxBufferedRowCount(options_),
               std::max({kMinBatchRowCount, rows.size() / kMaxBatchCount,
                         std::min(CountRows() / 4, kMinBatchRowCount * runner.GetThreadCount())}));
  RowInserter inserter(table, transform_, GetKernel(), cell_set_, *locator_);
  std::vector<RowId> batch;
  std::vector<float> distances;
  for (const size_t run : runs) {
    const auto first = rows.begin() + run * kRunRowCount;
    batch.insert(batch.end(), first, first + std::min<size_t>(kRunRowCount, rows.end() - first));
    if (batch.size() < batch_size && run != runs.back()) continue;
    distances.push_back(inserter.InsertBatch(batch, runner));
    RebuildStaleNodes(runner);
    // The budget spreads the work if many cells become large at once.
    batch = RotateCells(table, kRotatedRowsPerInsertedRow * batch.size(), runner);
    for (std::span<const RowId> remainder = batch; !remainder.empty();) {
      const size_t count = std::min(remainder.size(), GetMaxBufferedRowCount(options_));
      inserter.InsertBatch(remainder.first(count), runner);
      RebuildStaleNodes(runner);
      remainder = remainder.subspan(count);
    }
    batch.clear();
  }
  return FindQuantile(distances, 0.5);
}

std::vector<RowId> CodeGeneration::RotateCells(const RowTable& table, size_t row_budget,
                                               ParallelRunner& runner) {
  const size_t min_row_count =
      options_.tuning.min_rows_per_component * CellRotation::GetComponentCount(transform_.GetPointWidth());
  std::vector<Cell*> cells;
  size_t row_count = 0;
  // The background cell gets the queries of all cells, which the global components suit best.
  for (Cell& cell : cell_set_.GetCells().subspan(1)) {
    if (cell.is_rotation_tested || cell.row_count < min_row_count || row_count >= row_budget) continue;
    cell.is_rotation_tested = true;
    cells.push_back(&cell);
    row_count += cell.row_count;
  }
  std::vector<std::vector<RowId>> cell_rows(cells.size());
  std::vector<std::optional<Cell>> replacements(cells.size());
  runner.RunTasks(cells.size(), [&](size_t index) {
    for (const auto& [key, tree] : cells[index]->trees) tree.ListRows(cell_rows[index]);
    std::vector<RowId> sample = cell_rows[index];
    const auto end = sample.begin() + std::min(sample.size(), CellRotation::kSampleSize);
    std::ranges::partial_sort(sample, end, {}, MixBits);
    replacements[index] =
        CreateRotatedCell(*cells[index], ReadPoints(table, {sample.begin(), end}), GetCellOptions(options_));
  });
  std::vector<RowId> rows;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (!replacements[index]) continue;
    CountProbe("cell_rotated");
    rows.insert(rows.end(), cell_rows[index].begin(), cell_rows[index].end());
    *cells[index] = std::move(*replacements[index]);
  }
  std::ranges::sort(rows);
  return rows;
}

void CodeGeneration::RefreshTrees(size_t sorted_row_budget, ParallelRunner& runner) {
  RebuildStaleNodes(runner);
  SortLeaves(sorted_row_budget, runner);
  dense_samples_.clear();
}

void CodeGeneration::ImproveLayout(const RowTable& table, size_t sorted_row_budget, size_t inserted_row_count,
                                   ParallelRunner& runner) {
  constexpr size_t kMaxDenseNestingDepth = 4;
  // A dense group is noticed once it fills a leaf. A sphere with more old rows covers ordinary ones.
  constexpr size_t kMaxOldDenseRowCount = 32768;
  for (size_t depth = 0; depth <= kMaxDenseNestingDepth; ++depth) {
    SortLeaves(sorted_row_budget, runner);
    if (depth == kMaxDenseNestingDepth) break;
    const std::vector<RowId> rows = CreateDenseCells(table, inserted_row_count + kMaxOldDenseRowCount);
    if (rows.empty()) break;
    InsertRows(table, rows, runner);
  }
  dense_samples_.clear();
}

void CodeGeneration::MarkChangedLeavesUnsorted() {
  for (Cell& cell : cell_set_.GetCells()) {
    for (auto& [key, tree] : cell.trees) tree.MarkChangedLeavesUnsorted();
  }
}

void CodeGeneration::RebuildStaleNodes(ParallelRunner& runner) {
  const std::span<Cell> cells = cell_set_.GetCells();
  std::vector<TreeNodes> trees;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    for (auto& [key, tree] : cells[cell].trees) {
      if (tree.GetRoot().is_stale) trees.push_back({cell, &tree});
    }
  }
  const size_t max_row_count = GetMaxBufferedRowCount(options_) / runner.GetThreadCount();
  runner.RunTasks(trees.size(), [&](size_t index) {
    trees[index].nodes = trees[index].tree->RefreshNodes(max_row_count, runner);
  });
  RebuildNodes(trees, runner);
  for (const TreeNodes& entry : trees) {
    Cell& cell = cells[entry.cell];
    SummarizeTrees(cell);
    // A sample that starts late is too small, which only makes the guesses larger.
    cell.has_sample |= options_.kind == RowKind::kItem && cell.row_count >= kMinSampledCellSize;
  }
}

void CodeGeneration::SortLeaves(size_t row_budget, ParallelRunner& runner) {
  const std::span<Cell> cells = cell_set_.GetCells();
  std::vector<TreeNodes> trees;
  for (size_t cell = 0; cell < cells.size() && row_budget > 0; ++cell) {
    for (auto& [key, tree] : cells[cell].trees) {
      if (tree.GetRoot().has_unsorted_leaf)
        trees.push_back({cell, &tree, tree.TakeUnsortedLeaves(row_budget)});
    }
  }
  RebuildNodes(trees, runner);
}

void CodeGeneration::RebuildNodes(std::span<const TreeNodes> trees, ParallelRunner& runner) {
  std::vector<std::pair<const TreeNodes*, TreeNode*>> tasks;
  for (const TreeNodes& entry : trees) {
    for (TreeNode* node : entry.nodes) tasks.emplace_back(&entry, node);
  }
  std::vector<std::vector<std::vector<RowId>>> samples(tasks.size());
  runner.RunTasks(tasks.size(), [&](size_t index) {
    samples[index] = tasks[index].first->tree->RebuildNode(*tasks[index].second);
  });
  for (size_t index = 0; index < tasks.size(); ++index) {
    const TreeNodes& entry = *tasks[index].first;
    for (std::vector<RowId>& rows : samples[index])
      dense_samples_.push_back({entry.cell, entry.tree->GetScale(), std::move(rows)});
  }
}

std::vector<RowId> CodeGeneration::CreateDenseCells(const RowTable& table, size_t max_row_count) {
  // Every query is compared with every center, so their number is limited.
  constexpr size_t kMaxCellCount = 4096;
  constexpr float kMinScaleRatio = 4;
  const CellOptions options = GetCellOptions(options_);
  const std::span<const Cell> cells = cell_set_.GetCells();
  const size_t used_count = std::ranges::count_if(cells, [](const Cell& cell) { return cell.row_count > 0; });
  std::vector<Cell> new_cells;
  std::vector<RowId> rows;
  for (const DenseSample& sample : std::exchange(dense_samples_, {})) {
    if (used_count + new_cells.size() >= kMaxCellCount) break;
    const Cell& source = cells[sample.cell];
    Cell cell = CreateDenseCell(ReadPoints(table, sample.rows), options);
    const auto contains_center = [&](const Cell& other) {
      return kernel::MeasureResidual({options.shape, cell.center.data(), other.center.data()}, options.limits)
                 .length <= other.max_distance;
    };
    if (kMinScaleRatio * cell.base_scale > sample.scale || cell.max_distance >= source.max_distance ||
        std::ranges::any_of(new_cells, contains_center))
      continue;
    ResidualBuffer buffer;
    const kernel::Residual residual = source.ComputeResidual(options.shape, cell.center.data(), buffer);
    const size_t first = rows.size();
    for (const auto& [key, tree] : source.trees)
      tree.ListRowsNear(residual, cell.max_distance, max_row_count, rows);
    if (rows.size() > max_row_count) {
      rows.resize(first);
      continue;
    }
    for (const RowId row : std::span(rows).subspan(first)) locator_->RemoveRow(row);
    new_cells.push_back(std::move(cell));
  }
  if (!new_cells.empty()) cell_set_.AddCells(std::move(new_cells));
  std::ranges::sort(rows);
  return rows;
}

}  // namespace snapknn::index
