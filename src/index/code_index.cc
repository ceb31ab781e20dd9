#include "index/code_index.h"

#include <spdlog/spdlog.h>

#include <boost/sort/spinsort/spinsort.hpp>

#include "base/error.h"
#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

// A leaf is sorted after a sixth of it has changed. The excess pays for the leaves that slow the scans.
constexpr size_t kSortedRowsPerChangedRow = 8;

size_t CountBackgroundRows(const CodeGeneration& generation) {
  return generation.GetCellSet().GetCells().front().row_count;
}

}  // namespace

std::vector<const CodeGeneration*> CodeIndex::ListGenerations() const {
  if (!generation_) return {};
  if (!migration_) return {generation_.get()};
  CountProbe("join_during_refit");
  std::vector<const CodeGeneration*> generations = {generation_.get(), migration_->source.get()};
  std::ranges::stable_sort(generations, std::greater(), &CodeGeneration::CountRows);
  return generations;
}

void CodeIndex::ApplyChanges(RowTable& table, ParallelRunner& runner) {
  const std::vector<RowId> rows = table.TakeChangedRows();
  locator_->SetRowIdLimit(table.GetStore().GetRowIdLimit());
  bool has_removed_rows = false;
  for (const RowId row : rows) {
    CountIterationAndYield();
    // A fit also samples the rows without codes.
    has_removed_rows_since_fit_ |= !table.IsLive(row);
    if (!locator_->IsIndexed(row)) {
      if (table.NeedsCodes(row)) new_rows_.push_back(row);
    } else if (table.IsLive(row)) {
      locator_->SetViews(row, table.GetViews(row));
    } else {
      locator_->RemoveRow(row);
      has_removed_rows = true;
    }
  }
  if (has_removed_rows) generation_->RefreshTrees(0, runner);
  if (has_removed_rows && migration_) migration_->source->RefreshTrees(0, runner);
  if (table.GetStore().GetRowCount() > 0) return;
  migration_.reset();
  generation_.reset();
}

void CodeIndex::UpdateViews(const RowTable& table, std::span<const RowId> rows) {
  // The atomic updates would wait for their cache misses one at a time.
  for (const RowId row : rows) {
    if (locator_->IsIndexed(row)) locator_->PrefetchViews(row);
  }
  for (const RowId row : rows) {
    if (locator_->IsIndexed(row)) locator_->SetViews(row, table.GetViews(row));
  }
}

void CodeIndex::IndexNewRows(const RowTable& table, ParallelRunner& runner, bool sorts_leaves) {
  constexpr float kMaxDistanceGrowth = 1.12F;
  std::vector<RowId> rows = std::exchange(new_rows_, {});
  // Only the shared rows are out of order, and this algorithm is linear for nearly sorted input.
  boost::sort::spinsort(rows.begin(), rows.end());
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  std::erase_if(rows, [&](RowId row) { return !table.NeedsCodes(row); });
  if (rows.empty() && !generation_) return;

  const size_t new_row_count = rows.size();
  statistics_.inserted_row_count += new_row_count;
  const bool needs_fit =
      !generation_ || (!migration_ && (NeedsFit(table.GetStore().GetRowCount()) || PollConditioning(table)));
  if (needs_fit) StartGeneration(table, runner);
  const bool is_fitting = needs_fit || migration_;
  // A call's share of the maintenance grows with its own changes, so that a bulk load cannot outrun it.
  const size_t row_budget =
      options_.tuning.migrated_rows_per_thread * runner.GetThreadCount() + new_row_count;
  const uint64_t read_cost = JoinHistory::kCostPerRead * history_->TakeReadVectorCount();
  if (migration_) {
    // Outdated codes may make the joins read most vectors. Migrating them may then take as long as those
    // reads did.
    const size_t extra_count =
        migration_->is_conditioning_outdated ? read_cost / options_.tuning.refit_cost_per_row : 0;
    std::ranges::copy(TakeMigratedRows(row_budget + extra_count, runner), std::back_inserter(rows));
  }
  // A refit that ends in its first call is not worth a line.
  if (is_fitting && needs_fit == migration_.has_value()) {
    spdlog::info("{} the refit of an index of {} {}", needs_fit ? "started" : "finished",
                 table.GetStore().GetRowCount(), options_.kind == RowKind::kItem ? "items" : "balls");
  }

  if (!rows.empty()) {
    const float distance = generation_->InsertRows(table, rows, runner);
    if (!statistics_.center_distance) {
      statistics_.center_distance = distance;
    } else if (distance > kMaxDistanceGrowth * *statistics_.center_distance) {
      statistics_.drifted_row_count += new_row_count;
    }
  }
  if (is_fitting) {
    statistics_.background_share =
        static_cast<double>(CountBackgroundRows(*generation_)) / table.GetStore().GetRowCount();
  }
  if (needs_fit) generation_->MarkChangedLeavesUnsorted();
  generation_->ImproveLayout(table, sorts_leaves ? kSortedRowsPerChangedRow * row_budget : 0, rows.size(),
                             runner);
}

void CodeIndex::IndexPage(const RowTable& table, size_t upcoming_count, ParallelRunner& runner) {
  upcoming_row_count_ = upcoming_count;
  const size_t row_count = table.GetStore().GetRowCount();
  const bool awaits_sample = !generation_ && GetFitRowCount(row_count) < row_count + upcoming_count;
  // The later pages would undo a sort, and the budgets of the last ones suffice to sort every leaf.
  const bool sorts_leaves = upcoming_count <= row_count / (kSortedRowsPerChangedRow - 1);
  if (!awaits_sample && !new_rows_.empty()) IndexNewRows(table, runner, sorts_leaves);
}

size_t CodeIndex::GetFitRowCount(size_t row_count) const {
  const size_t final_count = row_count + upcoming_row_count_;
  return row_count >= GetSampleSize(final_count) ? final_count : row_count;
}

size_t CodeIndex::GetSampleSize(size_t row_count) const {
  const size_t row_bytes = GetStoredRowBytes(options_.space, options_.kind);
  return std::min(GetTrainingSampleSize(row_count), options_.tuning.max_buffer_bytes / row_bytes + 1);
}

bool CodeIndex::NeedsFit(size_t row_count) const {
  // From this size on, the training sample no longer grows with the index, so growth alone needs no new fit.
  constexpr size_t kFullSampleRowCount = 400'000;
  constexpr size_t kRowsPerOutlier = 16;
  constexpr size_t kMinOutlierCount = 16384;
  if (is_refit_requested_) return true;
  const auto [fitted_count, background_share, center_distance, inserted_count, drifted_count] = statistics_;
  const size_t fit_count = GetFitRowCount(row_count);
  if (fitted_count < kFullSampleRowCount && fit_count >= 2 * fitted_count) return true;
  if (generation_->NeedsMoreCones(fitted_count, fit_count)) return true;
  if (inserted_count >= options_.tuning.max_turnover * row_count) return true;
  const double outlier_count = CountBackgroundRows(*generation_) - background_share * row_count;
  const size_t max_outlier_count = kMinOutlierCount + row_count / kRowsPerOutlier;
  if (outlier_count > max_outlier_count) return inserted_count > row_count / kRowsPerOutlier;
  return 2 * inserted_count >= row_count && (3 * fit_count < fitted_count || 2 * drifted_count >= row_count);
}

std::vector<float> CodeIndex::SampleVectors(const RowTable& table) const {
  const size_t sample_size = std::min<size_t>(AxisStatistics::kSampleSize, table.GetStore().GetRowCount());
  if (sample_size == 0) return {};
  const StoredRows rows(table, SampleLiveRows(table, sample_size), options_.space, options_.kind);
  std::vector<float> vectors;
  for (const float* vector : rows.vectors)
    vectors.insert(vectors.end(), vector, vector + options_.space.dimension);
  return vectors;
}

AxisStatistics CodeIndex::MeasureAxes(const RowTable& table) const {
  if (options_.space.metric != Metric::kInnerProduct) return {options_.space, {}, {}};
  const std::vector<float> rows = SampleVectors(table);
  const std::vector<float> queries = history_->GetQuerySample();
  if (options_.kind == RowKind::kUser) return {options_.space, rows, queries};
  return {options_.space, queries, rows};
}

bool CodeIndex::PollConditioning(const RowTable& table) {
  const size_t row_count = table.GetStore().GetRowCount() + AxisStatistics::kSampleSize;
  if (history_->GetCost() < options_.tuning.refit_cost_per_row * row_count) return false;
  history_->ResetCost();
  if (!generation_->GetTransform().GetConditioning().IsOutdated(MeasureAxes(table))) return false;
  CountProbe("axis_conditioning_outdated");
  return true;
}

void CodeIndex::StartGeneration(const RowTable& table, ParallelRunner& runner) {
  const size_t row_count = GetFitRowCount(table.GetStore().GetRowCount());
  const size_t row_id_limit = table.GetStore().GetRowIdLimit();
  const AxisStatistics axes = MeasureAxes(table);
  auto generation =
      CodeGeneration::FitSample(options_, table, SampleLiveRows(table, GetSampleSize(row_count)), row_count,
                                AxisConditioning(axes), locator_, runner);
  history_->ResetCost();
  // The first rows decide the upper splits of the new trees, so the rows migrate in a scattered order.
  if (generation_) {
    const bool is_outdated = generation_->GetTransform().GetConditioning().IsOutdated(axes);
    migration_.emplace(std::move(generation_), RowPermutation(row_id_limit, kRunRowCount), is_outdated);
  }
  generation_ = std::move(generation);
  statistics_ = {.fitted_row_count = row_count};
  has_removed_rows_since_fit_ = is_refit_requested_ = false;
}

std::vector<RowId> CodeIndex::TakeMigratedRows(size_t row_id_count, ParallelRunner& runner) {
  auto& [source, remaining_rows, is_conditioning_outdated] = *migration_;
  // A row that has reused an ID since the fit is in the new generation already, and is merely encoded again.
  std::vector<RowId> rows;
  for (size_t index = 0; index < row_id_count && !remaining_rows.IsFinished(); ++index) {
    CountIterationAndYield();
    if (const RowId row = remaining_rows.TakeRow(); locator_->IsIndexed(row)) rows.push_back(row);
  }
  locator_->RemoveRows(rows, runner);
  // Sorting the old leaves frees their holes, which keeps the memory of both generations near that of one.
  source->RefreshTrees(kSortedRowsPerChangedRow * row_id_count, runner);
  SNAPKNN_CHECK(!remaining_rows.IsFinished() || source->CountRows() == 0);
  if (source->CountRows() == 0) migration_.reset();
  return rows;
}

}  // namespace snapknn::index
