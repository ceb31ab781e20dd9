// Divides CSV text into records and fields. Unlike a general parser, it keeps the text of each record and
// reports irregular quotes, so that csv_table.cc can tell a quoted line break from a quote that merges rows.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "tools/formats/line_reader.h"
#include "tools/formats/table.h"

namespace snapknn::formats {

constexpr std::string_view kQuotingRemedy =
    R"(pass --quoting none if quotes are ordinary characters, as in PostgreSQL's text format, or --quoting )"
    R"(backslash if they are escaped as \", as Spark does)";

struct CsvDialect {
  char separator = ',';
  char terminator = '\n';  // It is CR only for a file whose lines end without LF.
  CsvQuoting quoting = CsvQuoting::kRfc4180;
};

struct CsvRecord {
  std::string_view text;  // It omits the final line break.
  // The enclosing quotes are removed. Escapes remain, since no ID, time or vector contains one.
  std::vector<std::string_view> fields;
  uint64_t line_count = 0;
  bool has_open_quote = false;        // The text ends within a quoted value.
  bool has_text_after_quote = false;  // A closing quote does not end its field.
  bool has_unquoted_quote = false;    // A field that does not start with a quote ends with one.
};

// Removes the first record from `text`, and stores it in `record`, whose memory is reused.
void TakeCsvRecord(std::string_view& text, const CsvDialect& dialect, CsvRecord& record);

bool IsFieldQuoted(const CsvRecord& record, size_t index);

// Returns the value of field `index` without the escapes of a quoted field.
std::string UnescapeField(const CsvRecord& record, size_t index, CsvQuoting quoting);

inline bool HasBackslashQuote(const CsvRecord& record) {
  return record.text.find("\\\"") != std::string_view::npos;
}

struct CsvBlock : TextBuffer {
  uint64_t first_line_number = 1;
  // This many bytes after `text` are valid too. With backslash escapes, each record of `text` ends within
  // them, is never closed, or exceeds kMaxLineBytes.
  size_t lookahead_size = 0;
};

// Divides a file, which may be compressed, into blocks of whole records.
class CsvBlockReader {
 public:
  explicit CsvBlockReader(const std::filesystem::path& path);

  // Skips the byte order mark and blank lines at the start of the file, and returns the text that follows,
  // without consuming it. It has whole lines, and at least `min_size` bytes unless the file ends earlier.
  const CsvBlock& PeekStart(size_t min_size);
  void SkipRecord(const CsvDialect& dialect);

  // Returns an empty block at the end of the file. A record whose quote is never closed ends its block.
  CsvBlock ReadBlock(const CsvDialect& dialect, size_t min_size, size_t max_record_count = SIZE_MAX);

 private:
  bool ExtendUnreadText(size_t min_size) { return unread_.AppendBlock(lines_.ReadBlock(min_size)); }
  // Reads until the record at `start` of the unread text is complete with backslash escapes.
  void BufferBackslashRecord(size_t start, CsvDialect dialect);

  LineReader lines_;
  CsvBlock unread_;
};

}  // namespace snapknn::formats
