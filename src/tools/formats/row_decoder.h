// Turns the fields of a Parquet or CSV row into a TableRow.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "tools/formats/table.h"

namespace snapknn::formats {

struct RowFields {
  std::string_view id;
  std::string_view expire_time;
  std::string_view vector;
  bool is_vector_text = true;  // Otherwise `vector` holds float32 values.
  std::span<const std::string_view> filled_columns;
  std::string_view labels;
};

// Decodes the rows of one chunk.
class RowDecoder {
 public:
  // `first_row` has the members that do not depend on a row's fields. `unit` is "row" or "line".
  RowDecoder(const TableOptions& options, const TableRow& first_row, std::string_view unit)
      : options_(options), row_(first_row), unit_(unit) {}

  // Throws Error(kInvalid), naming the file, the row's `number` and the column, if the row is invalid or
  // `visit` throws an Error.
  void VisitRow(const RowFields& fields, uint64_t number, RowVisitor visit);

 private:
  const TableOptions& options_;
  TableRow row_;
  std::string_view unit_;
  std::vector<float> values_;
  std::string labels_;
};

}  // namespace snapknn::formats
