#include "tools/formats/csv_records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>

#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

size_t FindOrEnd(std::string_view text, char character, size_t start) {
  return std::min(text.find(character, start), text.size());
}

// Returns the size of `text` if the value that starts at `start` has no closing quote.
size_t FindClosingQuote(std::string_view text, size_t start, CsvQuoting quoting) {
  for (size_t index = FindOrEnd(text, '"', start); index < text.size();
       index = FindOrEnd(text, '"', index + 1)) {
    if (quoting == CsvQuoting::kBackslash) {
      const size_t backslash_count = index - 1 - text.find_last_not_of('\\', index - 1);
      if (backslash_count % 2 == 0) return index;
    } else if (!text.substr(index).starts_with("\"\"")) {
      return index;
    } else {
      ++index;
    }
  }
  return text.size();
}

}  // namespace

void TakeCsvRecord(std::string_view& text, const CsvDialect& dialect, CsvRecord& record) {
  record.fields.clear();
  record.line_count = 1;
  record.has_open_quote = record.has_text_after_quote = record.has_unquoted_quote = false;
  size_t line_end = FindOrEnd(text, dialect.terminator, 0);
  for (size_t start = 0; start <= line_end;) {
    const size_t opening_index = text.find_first_not_of(' ', start);
    const bool is_quoted =
        dialect.quoting != CsvQuoting::kNone && opening_index < line_end && text[opening_index] == '"';
    const size_t closing_index =
        is_quoted ? FindClosingQuote(text, opening_index + 1, dialect.quoting) : start;
    for (; line_end < closing_index; ++record.line_count)
      line_end = FindOrEnd(text, dialect.terminator, line_end + 1);
    const size_t end = FindOrEnd(text.substr(0, line_end), dialect.separator, closing_index);
    std::string_view field = text.substr(start, end - start);
    if (is_quoted) {
      if (closing_index == text.size()) {
        record.has_open_quote = true;
      } else if (text.find_first_not_of(" \r", closing_index + 1) < end) {
        record.has_text_after_quote = true;
      } else {
        field = text.substr(opening_index + 1, closing_index - opening_index - 1);
      }
    }
    while (field.ends_with('\r')) field.remove_suffix(1);
    record.has_unquoted_quote |= !is_quoted && field.ends_with('"');
    record.fields.push_back(field);
    start = end + 1;
  }
  record.text = text.substr(0, line_end);
  text.remove_prefix(std::min(line_end + 1, text.size()));
}

bool IsFieldQuoted(const CsvRecord& record, size_t index) {
  const size_t offset = record.fields[index].data() - record.text.data();
  return offset > 0 && record.text[offset - 1] == '"';
}

std::string UnescapeField(const CsvRecord& record, size_t index, CsvQuoting quoting) {
  const std::string_view field = record.fields[index];
  if (!IsFieldQuoted(record, index)) return std::string(field);
  const absl::string_view text(field.data(), field.size());
  return quoting == CsvQuoting::kBackslash ? absl::StrReplaceAll(text, {{"\\\\", "\\"}, {"\\\"", "\""}})
                                           : absl::StrReplaceAll(text, {{"\"\"", "\""}});
}

CsvBlockReader::CsvBlockReader(const std::filesystem::path& path) : lines_(path) {}

const CsvBlock& CsvBlockReader::PeekStart(size_t min_size) {
  while (!unread_.text.empty() || ExtendUnreadText(0)) {
    if (unread_.text.starts_with(kByteOrderMark)) unread_.text.remove_prefix(kByteOrderMark.size());
    if (!std::ranges::all_of(unread_.text, absl::ascii_isspace)) break;
    unread_.text = {};
    ++unread_.first_line_number;
  }
  if (unread_.text.size() < min_size) ExtendUnreadText(min_size);
  return unread_;
}

void CsvBlockReader::SkipRecord(const CsvDialect& dialect) {
  CsvRecord record;
  TakeCsvRecord(unread_.text, dialect, record);
  unread_.first_line_number += record.line_count;
}

void CsvBlockReader::BufferBackslashRecord(size_t start, CsvDialect dialect) {
  dialect.quoting = CsvQuoting::kBackslash;
  for (CsvRecord record;;) {
    std::string_view text = unread_.text.substr(start);
    TakeCsvRecord(text, dialect, record);
    const size_t size = record.text.size();
    if (!record.has_open_quote || size > kMaxLineBytes ||
        !ExtendUnreadText(std::min(size, kMaxLineBytes - size)))
      return;
  }
}

CsvBlock CsvBlockReader::ReadBlock(const CsvDialect& dialect, size_t min_size, size_t max_record_count) {
  bool has_more_text = unread_.text.size() > min_size || ExtendUnreadText(min_size);
  CsvRecord record;
  size_t size = 0;
  uint64_t line_count = 0;
  size_t record_count = 0;
  while (size <= min_size && record_count < max_record_count && size < unread_.text.size()) {
    std::string_view rest = unread_.text.substr(size);
    TakeCsvRecord(rest, dialect, record);
    if (record.has_open_quote && has_more_text && record.text.size() <= kMaxLineBytes) {
      // Doubling the record's text bounds the time of these repeated scans.
      has_more_text = ExtendUnreadText(record.text.size());
      continue;
    }
    const size_t start = std::exchange(size, unread_.text.size() - rest.size());
    if (dialect.quoting == CsvQuoting::kRfc4180 && HasBackslashQuote(record))
      BufferBackslashRecord(start, dialect);
    ++record_count;
    line_count += record.line_count;
  }
  CsvBlock block{
      {unread_.owner, unread_.text.substr(0, size)}, unread_.first_line_number, unread_.text.size() - size};
  unread_.text.remove_prefix(size);
  unread_.first_line_number += line_count;
  return block;
}

}  // namespace snapknn::formats
