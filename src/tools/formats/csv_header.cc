#include "tools/formats/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

using Names = std::vector<std::string>;

constexpr std::string_view kSeparators = ",;\t|";

// Some databases write upper case, so a name matches in any case unless it also matches exactly.
std::optional<size_t> FindColumn(const Names& names, const std::string& name) {
  const auto matches_any_case = [&](const std::string& other) { return absl::EqualsIgnoreCase(other, name); };
  const auto match = std::ranges::count_if(names, matches_any_case) == 1
                         ? std::ranges::find_if(names, matches_any_case)
                         : std::ranges::find(names, name);
  return match == names.end() ? std::nullopt : std::optional<size_t>(match - names.begin());
}

CsvRecord SplitFirstRecord(std::string_view text, const CsvDialect& dialect) {
  CsvRecord record;
  TakeCsvRecord(text, dialect, record);
  return record;
}

Names ListNames(const CsvRecord& record, bool has_header) {
  Names names;
  for (const std::string_view field : record.fields) {
    std::string name = has_header ? absl::StrReplaceAll(std::string(field), {{"\"\"", "\""}})
                                  : std::to_string(names.size() + 1);
    absl::StripAsciiWhitespace(&name);
    names.push_back(std::move(name));
  }
  return names;
}

// The first line break outside quotes ends every row. `dialect` has the terminator LF.
char DetectTerminator(std::string_view text, CsvDialect dialect) {
  const size_t line_size = SplitFirstRecord(text.substr(0, kMaxFirstRowBytes), dialect).text.size();
  dialect.terminator = '\r';
  const size_t break_index = SplitFirstRecord(text.substr(0, line_size), dialect).text.size();
  const size_t next_index = text.find_first_not_of('\r', break_index);
  return break_index < line_size && (next_index == std::string_view::npos || text[next_index] != '\n') ? '\r'
                                                                                                       : '\n';
}

// Prefers a separator that yields the vector column, then the ID column, and then the most columns.
CsvDialect DetectDialect(std::string_view text, const TableOptions& options) {
  const auto create_dialect = [&](char separator) {
    CsvDialect dialect{separator, '\n', options.quoting.value_or(CsvQuoting::kRfc4180)};
    dialect.terminator = DetectTerminator(text, dialect);
    return dialect;
  };
  const auto compute_rank = [&](char separator) {
    const CsvRecord record = SplitFirstRecord(text, create_dialect(separator));
    const Names names = ListNames(record, options.has_header);
    const auto id_index = FindColumn(names, options.id_column);
    const auto vector_index = FindColumn(names, options.vector_column);
    const bool has_vector =
        vector_index && (options.has_header || CountVectorValues(record.fields[*vector_index]) > 1);
    const bool has_id = id_index && (options.has_header || ResemblesId(record.fields[*id_index]));
    return std::tuple(has_vector, has_id, names.size());
  };
  return create_dialect(std::ranges::max(kSeparators, {}, compute_rank));
}

void CheckFirstLineIsNoRow(std::string_view text, CsvDialect dialect) {
  // A name may be a whole number, but not a vector or a fraction.
  const auto is_vector = [](std::string_view field) {
    return CountVectorValues(field) > (field.find('.') == std::string_view::npos ? 1 : 0);
  };
  for (const char separator : kSeparators) {
    dialect.separator = separator;
    const CsvRecord record = SplitFirstRecord(text, dialect);
    if (std::ranges::none_of(record.fields, ResemblesId) || std::ranges::none_of(record.fields, is_vector))
      continue;
    throw Error(
        ErrorCode::kInvalid,
        "the first line is a row, so the file has no header; pass --no-header, and the positions from "
        "1 to --id-column, --vector-column and --expire-column");
  }
}

void CheckFirstLineIsNoHeader(const CsvRecord& record) {
  if (std::ranges::any_of(record.fields, ResemblesId)) return;
  throw Error(ErrorCode::kInvalid, "{} has no integer ID; if it is a header, omit --no-header",
              QuoteText(record.text));
}

size_t RequireColumn(std::optional<size_t> index, const Names& names, const TableOptions& options,
                     ColumnRole role) {
  if (index) return *index;
  if (options.has_header) {
    ThrowMissingColumn("the CSV header has no column", options, role,
                       std::vector<std::string_view>(names.begin(), names.end()));
  }
  throw Error(ErrorCode::kInvalid, "{} is {}, but with --no-header it must be a position from 1 to {}",
              GetColumnFlag(options, role), QuoteText(GetColumnName(options, role)), names.size());
}

}  // namespace

CsvHeader ParseCsvHeader(std::string_view text, const TableOptions& options) {
  CsvHeader header{.dialect = DetectDialect(text, options)};
  const CsvRecord record = SplitFirstRecord(text, header.dialect);
  if (record.has_open_quote || (options.has_header && record.line_count > 1)) {
    throw Error(
        ErrorCode::kInvalid, "a quote is not closed; {}, or {}",
        options.has_header ? "write the header on one line, pass --no-header if there is none" : "close it",
        kQuotingRemedy);
  }
  header.names = ListNames(record, options.has_header);
  const Names& names = header.names;
  const auto find_unique_column = [&](const std::string& name) {
    const std::optional<size_t> index = FindColumn(names, name);
    if (index && std::ranges::count(names, names[*index]) > 1) {
      throw Error(ErrorCode::kInvalid, "the CSV header has the column {} twice; rename one of them",
                  QuoteText(name));
    }
    return index;
  };
  std::optional<size_t> id_index = find_unique_column(options.id_column);
  const std::optional<size_t> vector_index = find_unique_column(options.vector_column);
  if (!options.expire_column.empty()) header.expire_index = find_unique_column(options.expire_column);
  if (!options.label_column.empty()) header.label_index = find_unique_column(options.label_column);
  const size_t optional_count = header.expire_index.has_value() + header.label_index.has_value();
  // The index of a pandas table holds the IDs if no other column can.
  header.has_inferred_ids =
      options.may_infer_ids && !id_index && names[0].empty() && names.size() == 2 + optional_count;
  if (header.has_inferred_ids) id_index = 0;
  if (!options.has_header && id_index && vector_index) CheckFirstLineIsNoHeader(record);
  if (options.has_header && !(id_index && vector_index)) CheckFirstLineIsNoRow(text, header.dialect);
  header.id_index = RequireColumn(id_index, names, options, ColumnRole::kId);
  header.vector_index = RequireColumn(vector_index, names, options, ColumnRole::kVector);
  return header;
}

size_t CountVectorValues(std::string_view field) {
  // Most text is rejected here, without the cost of an exception.
  if (field.find_first_not_of("0123456789+-.eE,[]{}() \t\r\n") != std::string_view::npos) return 0;
  try {
    std::vector<float> vector;
    ParseVector(field, vector);
    return vector.size();
  } catch (const Error&) {
    return 0;
  }
}

}  // namespace snapknn::formats
