// Finds the separator and the columns of a CSV file from its first line.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/formats/csv_records.h"

namespace snapknn::formats {

constexpr size_t kMaxFirstRowBytes = 8 << 20;

struct CsvHeader {
  CsvDialect dialect;
  std::vector<std::string> names;  // In a file without a header, the names are the positions from 1.
  size_t id_index = 0;
  size_t vector_index = 0;
  std::optional<size_t> expire_index;
  std::optional<size_t> label_index;
  bool has_inferred_ids = false;  // The IDs are an unnamed pandas index, which no flag selected.
};

// `text` starts with the file's first line. Throws Error(kInvalid) if a column is missing or not unique.
CsvHeader ParseCsvHeader(std::string_view text, const TableOptions& options);

// Returns the dimension of the vector in `field`, or 0 if it has none.
size_t CountVectorValues(std::string_view field);

}  // namespace snapknn::formats
