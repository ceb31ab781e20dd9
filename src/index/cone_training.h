// Decides whether the rows of the background cell are worth grouping into cones, and chooses the axes.
// journal/design/cones.md has the measurements behind the thresholds.
#pragma once

#include "index/code_generation.h"

namespace snapknn::index {

struct ConeTraining {
  std::shared_ptr<const ConeSet> cones;  // This is null if cones would not pay.
  bool suits_cones = false;              // If this is false, they would not pay in a larger index either.
};

// `sample` has points of `generation`, which is being fitted for `row_count` rows like those of `table`.
// Throws Error(kStorage).
ConeTraining TrainCones(const CodeGeneration& generation, const IndexTuning& tuning, const RowTable& table,
                        const RowPoints& sample, size_t row_count, ParallelRunner& runner);

// Returns whether an index that suits cones has outgrown a fit for `fitted_row_count` rows.
bool HasOutgrownCones(const IndexTuning& tuning, size_t fitted_row_count, size_t row_count);

}  // namespace snapknn::index
