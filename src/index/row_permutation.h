// Visits the row IDs of a table in a scattered order, without memory per row.
#pragma once

#include "base/golden_stride.h"
#include "base/scheduling.h"
#include "index/row_table.h"

namespace snapknn::index {

// The order consists of runs of consecutive IDs. Any prefix of the runs is spread evenly over the table.
class RowPermutation {
 public:
  RowPermutation(size_t row_id_limit, size_t run_length)
      : run_length_(run_length),
        run_count_((row_id_limit + run_length - 1) / run_length),
        stride_(ComputeGoldenStride(run_count_)) {}

  bool IsFinished() const { return position_ == run_count_ * run_length_; }
  // Returns the next ID. The last run may extend beyond the limit.
  RowId TakeRow() {
    const size_t position = position_++;
    return position / run_length_ * stride_ % run_count_ * run_length_ + position % run_length_;
  }

 private:
  size_t run_length_;
  size_t run_count_;
  size_t stride_;
  size_t position_ = 0;
};

// Returns `sample_size` live rows in ascending order. The table must have that many.
inline std::vector<RowId> SampleLiveRows(const RowTable& table, size_t sample_size) {
  std::vector<RowId> rows;
  for (RowPermutation candidates(table.GetStore().GetRowIdLimit(), 1); rows.size() < sample_size;) {
    CountIterationAndYield();
    if (const RowId row = candidates.TakeRow(); table.IsLive(row)) rows.push_back(row);
  }
  std::ranges::sort(rows);
  return rows;
}

}  // namespace snapknn::index
