#include "tools/formats/csv_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "tools/formats/column_errors.h"
#include "tools/formats/csv_header.h"
#include "tools/formats/csv_records.h"
#include "tools/formats/field_text.h"
#include "tools/formats/row_decoder.h"

namespace snapknn::formats {
namespace {

struct CsvFile {
  std::string path;
  TableOptions options;
  CsvHeader header;
  uint64_t first_line_number = 1;
};

template <typename... Arguments>
[[noreturn]] void ThrowAtLine(const CsvFile& file, uint64_t line_number,
                              fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorCode::kInvalid, "{}: line {}: {}", file.path, line_number,
              fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool IsBlank(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isspace); }

// A writer that does not quote, or that escapes with backslashes, can produce valid RFC 4180 text by chance:
// one title starts with a quote, and a later one ends with a quote. Returns whether the text of `record`
// has several rows when it is read with `quoting`. `sets_column_count` says that `header` has its column
// count from `record`.
bool HasSeveralRows(const CsvRecord& record, const CsvHeader& header, CsvQuoting quoting,
                    bool sets_column_count) {
  CsvDialect dialect = header.dialect;
  dialect.quoting = quoting;
  std::vector<RowFields> rows;
  CsvRecord other;
  for (std::string_view text = record.text; !text.empty();) {
    TakeCsvRecord(text, dialect, other);
    if (sets_column_count ? other.fields.size() <= std::max(header.id_index, header.vector_index)
                          : other.fields.size() != header.names.size())
      continue;
    rows.push_back({.id = other.fields[header.id_index], .vector = other.fields[header.vector_index]});
  }
  if (rows.size() < 2) return false;
  const size_t dimension = CountVectorValues(record.fields[header.vector_index]);
  const auto has_vector = [&](const RowFields& row) {
    return dimension > 0 && CountVectorValues(row.vector) == dimension;
  };
  // A row whose vector is null must not get the vector of the next row.
  const auto has_id = [&](const RowFields& row) {
    return ResemblesId(row.id) && (row.vector.empty() || row.vector == "\\N" || has_vector(row));
  };
  return std::ranges::count_if(rows, has_vector) > 1 || std::ranges::count_if(rows, has_id) > 1;
}

bool HaveDifferentValues(const CsvRecord& record, const CsvRecord& other, const CsvHeader& header) {
  const auto is_different = [&](size_t index) { return other.fields[index] != record.fields[index]; };
  return is_different(header.id_index) || is_different(header.vector_index) ||
         (header.expire_index && is_different(*header.expire_index)) ||
         (header.label_index && is_different(*header.label_index));
}

// Text after a closing quote is harmless in a value such as "Night" train or "a \"b\" c". Returns whether it
// may have moved the end of the record or the columns that are read.
bool MayHaveShiftedFields(const CsvRecord& record, const CsvHeader& header) {
  if (record.line_count > 1) return true;
  CsvDialect dialect = header.dialect;
  dialect.quoting = CsvQuoting::kBackslash;
  std::string_view text = record.text;
  CsvRecord other;
  TakeCsvRecord(text, dialect, other);
  return other.has_open_quote || other.fields.size() != record.fields.size() ||
         HaveDifferentValues(record, other, header);
}

CsvRecord StripFields(CsvRecord record) {
  std::ranges::transform(record.fields, record.fields.begin(), StripWhitespace);
  return record;
}

// Returns whether backslash escapes also make a valid row of `record`, but one with other values, or one that
// includes lines that would otherwise become rows. `text` starts with the record.
bool HasOtherBackslashReading(const CsvRecord& record, const CsvHeader& header, std::string_view text) {
  CsvDialect dialect = header.dialect;
  dialect.quoting = CsvQuoting::kBackslash;
  CsvRecord other;
  TakeCsvRecord(text, dialect, other);
  if (other.has_open_quote || other.has_text_after_quote || other.fields.size() != record.fields.size() ||
      !ResemblesId(other.fields[header.id_index]) ||
      CountVectorValues(other.fields[header.vector_index]) == 0)
    return false;
  if (other.text.size() <= record.text.size())
    return HaveDifferentValues(StripFields(record), StripFields(other), header);
  // An RFC 4180 writer leaves no quote in an unquoted value, so such a quote closes the longer row's value.
  CsvRecord next;
  for (std::string_view lines = other.text.substr(record.text.size() + 1); !lines.empty();) {
    TakeCsvRecord(lines, header.dialect, next);
    if (next.has_unquoted_quote) return true;
  }
  return false;
}

void CheckRecord(const CsvFile& file, const CsvRecord& record, uint64_t line_number) {
  const uint64_t last_line_number = line_number + record.line_count - 1;
  if (record.has_open_quote) {
    ThrowAtLine(file, line_number, "a quote is not closed{}; unless the file is truncated, {}",
                record.text.size() > kMaxLineBytes ? fmt::format(" within {} MiB", kMaxLineBytes >> 20) : "",
                kQuotingRemedy);
  }
  if (record.fields.size() != file.header.names.size()) {
    const bool has_quote =
        file.header.dialect.quoting != CsvQuoting::kNone && record.text.find('"') != std::string_view::npos;
    ThrowAtLine(file, line_number,
                "expected {} columns, found {} in {}; give every row the same columns and quote values that "
                "contain the separator{}",
                file.header.names.size(), record.fields.size(), QuoteText(record.text),
                has_quote ? fmt::format(", or {}", kQuotingRemedy) : "");
  }
  if (record.has_text_after_quote && MayHaveShiftedFields(record, file.header)) {
    ThrowAtLine(
        file, line_number,
        "text follows a closing quote in the row that ends on line {}, so its values may be merged; {}",
        last_line_number, kQuotingRemedy);
  }
  const bool sets_column_count = line_number == file.first_line_number;
  if (record.line_count > 1 && !file.options.quoting &&
      (HasSeveralRows(record, file.header, CsvQuoting::kNone, sets_column_count) ||
       (HasBackslashQuote(record) &&
        HasSeveralRows(record, file.header, CsvQuoting::kBackslash, sets_column_count)))) {
    ThrowAtLine(
        file, line_number,
        "a quoted value continues to line {}, but these lines are also rows; {}, or --quoting rfc4180 "
        "if they are one row",
        last_line_number, kQuotingRemedy);
  }
}

// PostgreSQL's text format escapes backslashes and control characters, and other writers without quotes do
// not. So the same text can stand for two different labels.
void CheckLabelEscapes(const CsvFile& file, const CsvRecord& record, uint64_t line_number) {
  const size_t index = *file.header.label_index;
  if (file.options.quoting.value_or(CsvQuoting::kNone) != CsvQuoting::kNone || IsFieldQuoted(record, index))
    return;
  const std::string_view field = record.fields[index];
  const auto escape = std::ranges::adjacent_find(field, [](char first, char second) {
    return first == '\\' && std::string_view("\\bfnrtv").find(second) != std::string_view::npos;
  });
  if (escape == field.end()) return;
  ThrowAtLine(file, line_number,
              "column {} has the escape {}, which gives another label if PostgreSQL's text format added it; "
              "write the file with FORMAT csv or as JSON{}",
              QuoteText(file.header.names[index]), std::string_view(escape, escape + 2),
              file.options.quoting ? "" : ", or pass --quoting rfc4180 if a CSV writer wrote it");
}

// Appending to a file, or concatenating files, repeats the header.
bool IsRepeatedHeader(const CsvFile& file, const CsvRecord& record, uint64_t line_number) {
  const CsvHeader& header = file.header;
  if (!file.options.has_header ||
      (header.id_index < record.fields.size() && ResemblesId(record.fields[header.id_index])))
    return false;
  std::vector<std::string> names(record.fields.begin(), record.fields.end());
  for (std::string& name : names) absl::StripAsciiWhitespace(&name);
  if (names == header.names) return true;
  if (std::ranges::count(names, header.names[header.vector_index]) == 0) return false;
  ThrowAtLine(file, line_number, "this header has other columns than the first; start a new file with it");
}

void VisitRecords(const std::shared_ptr<const CsvFile>& file, const CsvBlock& block, RowVisitor visit) {
  const CsvHeader& header = file->header;
  std::vector<std::string_view> unread_columns;
  std::vector<size_t> unread_indices;
  for (size_t index = 0; index < header.names.size(); ++index) {
    if (index == header.id_index || index == header.vector_index || index == header.expire_index ||
        index == header.label_index)
      continue;
    unread_columns.push_back(header.names[index]);
    unread_indices.push_back(index);
  }
  std::vector<std::string_view> filled_columns;
  std::string labels;
  RowDecoder decoder(file->options,
                     {.path = file->path,
                      .has_expire_column = header.expire_index.has_value(),
                      .unread_columns = unread_columns,
                      .has_label_column = header.label_index.has_value()},
                     "line");
  CsvRecord record;
  uint64_t line_number = block.first_line_number;
  for (std::string_view text = block.text; !text.empty(); line_number += record.line_count) {
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    TakeCsvRecord(text, header.dialect, record);
    if (std::ranges::all_of(record.fields, IsBlank) ||
        (record.line_count == 1 && IsRepeatedHeader(*file, record, line_number)))
      continue;
    CheckRecord(*file, record, line_number);
    if (!file->options.quoting && HasBackslashQuote(record) &&
        HasOtherBackslashReading(
            record, header,
            {record.text.begin(), block.text.data() + block.text.size() + block.lookahead_size})) {
      ThrowAtLine(
          *file, line_number,
          "the row is valid with both kinds of escapes, but has other values with each; pass --quoting "
          "backslash if Spark wrote the file, or --quoting rfc4180 if quotes are doubled");
    }
    filled_columns.clear();
    for (const size_t index : unread_indices) {
      if (!IsMissingValue(record.fields[index])) filled_columns.push_back(header.names[index]);
    }
    if (header.label_index) {
      CheckLabelEscapes(*file, record, line_number);
      labels = UnescapeField(record, *header.label_index, header.dialect.quoting);
    }
    const RowFields fields{.id = record.fields[header.id_index],
                           .expire_time = header.expire_index ? record.fields[*header.expire_index] : "",
                           .vector = record.fields[header.vector_index],
                           .filled_columns = filled_columns,
                           .labels = labels};
    try {
      decoder.VisitRow(fields, line_number, visit);
    } catch (const Error& error) {
      if (file->options.quoting || (record.line_count == 1 && !HasBackslashQuote(record))) throw;
      throw Error(ErrorCode::kInvalid, "{}. If the row's values are merged, {}", error.what(),
                  kQuotingRemedy);
    }
  }
}

// Filtered or shuffled row numbers look like IDs. Throws unless the first ID is too long to be a row number.
void CheckIndexHasIds(const CsvFile& file) {
  CsvBlockReader blocks(file.path);
  blocks.PeekStart(/*min_size=*/0);
  blocks.SkipRecord(file.header.dialect);
  CsvRecord record;
  CsvBlock block;
  while (IsBlank(record.text)) {
    block = blocks.ReadBlock(file.header.dialect, /*min_size=*/0);
    if (block.text.empty()) return;
    TakeCsvRecord(block.text, file.header.dialect, record);
  }
  if (record.fields[0].size() > kMaxRowNumberDigitCount) return;
  throw Error(
      ErrorCode::kInvalid,
      "{}: no column has the IDs, and the unnamed index may only number the rows; add a column \"id\", "
      "or pass {} '' to use the index",
      file.path, GetColumnFlag(file.options, ColumnRole::kId));
}

class CsvTableReader : public TableReader {
 public:
  CsvTableReader(const std::filesystem::path& path, const TableOptions& options, ChunkSize chunk_size)
      : file_(std::make_shared<CsvFile>(path, options)), chunk_size_(chunk_size), blocks_(path) {
    // A header is one line, but the first row may have several.
    const CsvBlock& start = blocks_.PeekStart(options.has_header ? 0 : kMaxFirstRowBytes);
    if (start.text.empty()) return;
    file_->first_line_number = start.first_line_number;
    try {
      file_->header = ParseCsvHeader(start.text, options);
    } catch (const Error& error) {
      ThrowAtLine(*file_, start.first_line_number, "{}", error.what());
    }
    if (options.has_header) blocks_.SkipRecord(file_->header.dialect);
    if (file_->header.has_inferred_ids) CheckIndexHasIds(*file_);
  }

  TableChunk ReadChunk() override {
    const CsvBlock block =
        blocks_.ReadBlock(file_->header.dialect, chunk_size_.text_bytes, chunk_size_.text_row_count);
    if (block.text.empty()) return {};
    return std::bind_front(VisitRecords, file_, block);
  }

 private:
  std::shared_ptr<CsvFile> file_;
  ChunkSize chunk_size_;
  CsvBlockReader blocks_;
};

}  // namespace

std::unique_ptr<TableReader> OpenCsvTable(const std::filesystem::path& path, const TableOptions& options,
                                          ChunkSize chunk_size) {
  return std::make_unique<CsvTableReader>(path, options, chunk_size);
}

}  // namespace snapknn::formats
