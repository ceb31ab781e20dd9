// Checks the rows of every input format against what the cluster requires.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/space.h"
#include "tools/formats/table.h"
#include "tools/import/row_source.h"
#include "tools/import/unread_times.h"

namespace snapknn::transfer {

// Returns the size of an item with an expire time in a write request.
constexpr size_t ComputeRowBytes(size_t dimension) {
  return dimension * sizeof(float) + 2 * sizeof(uint64_t);
}

struct RowRules {
  Space space;
  bool has_window = false;
  bool is_on_unix_time = false;
  bool is_restore = false;  // Expire times outside the range of the cluster are converted, not refused.
  bool reads_only_vectors = false;  // A backup has the other columns.
  std::string expire_column;        // Error messages name it.
  NameSet ignored_columns;          // The user has confirmed that these hold no expire times.
  std::string dimension_origin;
};

struct RowBatch {
  LabelColumn GetLabels() const { return {label_ends, labels}; }

  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<int64_t> expire_times;  // It is empty, or has one time per row.
  std::vector<bool> lacks_expire_time;
  std::string label_ends;  // These two are the column of the items' labels or the users' filters.
  std::string labels;
  bool has_label_column = false;  // It is true if any row has that column.
  std::string path;               // It names the file of the rows.
  ExpireTimeSummary time_summary;
  NameSet unread_columns;  // It omits the ignored columns.
};

// Returns the time to send for an expire time of a backup.
int64_t ConvertRestoredTime(const RowRules& rules, int64_t time_ms);

// Throws Error(kInvalid), naming the file and the first invalid row. `row_count_hint` only saves
// reallocations.
RowBatch ReadRowBatch(const RowSource& source, const formats::TableChunk& chunk, const RowRules& rules,
                      size_t row_count_hint);

}  // namespace snapknn::transfer
