// The resident part of an index: the codes of its rows, which follow the row table.
#pragma once

#include "index/code_generation.h"
#include "index/join_history.h"
#include "index/row_permutation.h"

namespace snapknn::index {

// Every indexed row is in exactly one generation. A refit starts a new generation, and each call of
// IndexNewRows then moves a bounded number of rows to it, until the old one is empty.
class CodeIndex {
 public:
  CodeIndex(Space space, RowKind kind, const kernel::FilterKernel& kernel, const IndexTuning& tuning)
      : options_{space, kind, &kernel, tuning} {}

  Space GetSpace() const { return options_.space; }
  // Returns at most two generations, the one with more rows first.
  std::vector<const CodeGeneration*> ListGenerations() const;
  bool IsRefitting() const { return migration_.has_value(); }
  // If this holds, the transform, the cells or the boxes of the newest generation may reveal a removed row.
  bool HasRemovedRowsSinceFit() const { return generation_ && has_removed_rows_since_fit_; }
  // Makes the first IndexNewRows without a running refit start one.
  void RequestRefit() { is_refit_requested_ = true; }
  // Joins record themselves here, although they do not change the index.
  JoinHistory& GetJoinHistory() const { return *history_; }
  // Returns the row-major vectors of some rows, for AxisStatistics. Throws Error(kStorage).
  std::vector<float> SampleVectors(const RowTable& table) const;

  // Applies the changes of `table`; call it after each modification. New rows are invisible until
  // IndexNewRows.
  void ApplyChanges(RowTable& table, ParallelRunner& runner);
  void ApplyChanges(RowTable& table) {
    ParallelRunner serial_runner;
    ApplyChanges(table, serial_runner);
  }
  // Applies a change of the views of live rows. It may run concurrently for different rows.
  void UpdateViews(const RowTable& table, std::span<const RowId> rows);
  // Also advances a refit and sorts some leaves, even if no row is new. Throws Error(kStorage).
  void IndexNewRows(const RowTable& table, ParallelRunner& runner, bool sorts_leaves = true);
  // Indexes new rows that are a random sample of the `upcoming_count` rows that will follow. A fit then suits
  // the final size, so that the growth needs no refit. While the rows are too few for it, they stay
  // invisible.
  void IndexPage(const RowTable& table, size_t upcoming_count, ParallelRunner& runner);

 private:
  friend class IndexImageCodec;

  // What decides the next refit of the newest generation.
  struct FitStatistics {
    size_t fitted_row_count = 0;
    double background_share = 0;  // The background cell had this share of the rows after the migration.
    // This is the median distance between a row and its center in the first insertion.
    std::optional<float> center_distance;
    // These fields count the rows that were inserted since the fit: all, and those in batches farther from
    // the centers.
    size_t inserted_row_count = 0;
    size_t drifted_row_count = 0;
  };
  struct Migration {
    std::unique_ptr<CodeGeneration> source;
    RowPermutation remaining_rows;
    bool is_conditioning_outdated;
  };

  // Returns the number of rows that a fit is made for, if `row_count` rows are present.
  size_t GetFitRowCount(size_t row_count) const;
  size_t GetSampleSize(size_t row_count) const;
  bool NeedsFit(size_t row_count) const;
  AxisStatistics MeasureAxes(const RowTable& table) const;
  // Returns whether the conditioning is outdated, but only once per IndexTuning::refit_cost_per_row.
  bool PollConditioning(const RowTable& table);
  void StartGeneration(const RowTable& table, ParallelRunner& runner);
  // Removes the indexed ones among the next `row_id_count` row IDs of the migration, and returns them.
  std::vector<RowId> TakeMigratedRows(size_t row_id_count, ParallelRunner& runner);

  GenerationOptions options_;
  std::shared_ptr<RowLocator> locator_ = std::make_shared<RowLocator>();
  std::unique_ptr<JoinHistory> history_ = std::make_unique<JoinHistory>(options_.space);
  std::unique_ptr<CodeGeneration> generation_;
  std::optional<Migration> migration_;
  FitStatistics statistics_;
  std::vector<RowId> new_rows_;
  size_t upcoming_row_count_ = 0;
  bool has_removed_rows_since_fit_ = false;
  bool is_refit_requested_ = false;
};

}  // namespace snapknn::index
