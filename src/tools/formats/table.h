// The form in which every input format delivers its rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/label_json.h"

namespace snapknn::formats {

// An unnamed index whose first value is longer holds IDs, not row numbers.
constexpr size_t kMaxRowNumberDigitCount = 10;

// How a CSV file writes a value that contains a double quote.
enum class CsvQuoting : uint8_t {
  kRfc4180,    // The value is enclosed in quotes, and its own quotes are doubled.
  kBackslash,  // The value is enclosed in quotes, and a backslash precedes its own quotes.
  kNone,       // A quote is an ordinary character.
};

// The name of a nested column is its path, such as "meta.expires_at".
struct TableOptions {
  std::string id_column = "id";
  std::string vector_column = "vector";
  std::string expire_column = "expire_time_ms";  // If it is empty, no expire times are read.
  std::string flag_prefix = "--";                // Errors put it before "id-column" and "vector-column".
  bool has_signed_ids = false;
  bool has_header = true;             // Without one, the names of CSV columns are their positions from 1.
  std::optional<CsvQuoting> quoting;  // If it is unset, kRfc4180 is assumed and ambiguous rows are refused.
  bool may_infer_ids = true;          // A pandas index may replace a missing `id_column`.
  std::vector<std::string> ignored_columns;  // Parquet does not decode these.
  std::string label_column;  // It holds values of `label_kind`. If it is empty, none are read.
  LabelKind label_kind = LabelKind::kLabels;
};

// Limits the size of a chunk. Binary formats count rows, and text formats count both bytes and rows.
struct ChunkSize {
  size_t row_count = 1;
  size_t text_bytes = 1;
  size_t text_row_count = SIZE_MAX;
};

// The spans are valid only during the visit of the row.
struct TableRow {
  std::string_view path;
  uint64_t id = 0;
  std::span<const float> vector;          // Every value is finite.
  std::optional<int64_t> expire_time_ms;  // It is at least -1, which means never.
  bool has_expire_column = false;         // It is also true if the value is null.
  // A format whose rows all have the same columns reports these names only with the first row of a chunk.
  std::span<const std::string_view> unread_columns;
  // The unread columns that are not null in this row. Parquet reports only those with expire time names.
  std::span<const std::string_view> filled_columns;
  std::string_view expire_text;   // It is empty for arrays.
  std::string_view labels;        // The labels or the filter, in the encoding of protocol/labels.h.
  bool has_label_column = false;  // It is also true if the value is null.
};

using RowVisitor = absl::FunctionRef<void(const TableRow&)>;

// Parses consecutive rows of one file, and calls the visitor for each. Chunks can run concurrently and
// outlive their reader. A chunk throws Error(kInvalid), naming the file and the row or line, if a row is
// invalid or the visitor throws an Error.
using TableChunk = std::function<void(RowVisitor)>;

// Divides its input into chunks. It does only the work that must be sequential, such as decompression.
class TableReader {
 public:
  virtual ~TableReader() = default;

  // Returns an empty function at the end of the input. Throws Error(kInvalid) for an unreadable file.
  virtual TableChunk ReadChunk() = 0;
};

}  // namespace snapknn::formats
