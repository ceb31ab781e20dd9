// Thresholds of an index. No value affects a result; tests lower them to reach rare paths.
#pragma once

#include <cstddef>

namespace snapknn::index {

struct IndexTuning {
  // A cluster may get its own principal components once it has this many rows per component. A smaller
  // cluster gains less from the pruning than it loses by coarser codes (journal/cluster-rotation.md).
  size_t min_rows_per_component = 4096;
};

}  // namespace snapknn::index
