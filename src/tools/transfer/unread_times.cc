#include "tools/transfer/unread_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <regex>
#include <utility>

#include "base/error.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {
namespace {

using formats::QuoteText;

std::string ConvertToSnakeCase(std::string_view name) {
  std::string result;
  char previous = 0;
  for (const char character : name) {
    if (absl::ascii_islower(previous) && absl::ascii_isupper(character)) result += '_';
    result += absl::ascii_tolower(character);
    previous = character;
  }
  return result;
}

bool ResemblesExpireTime(std::string_view column) {
  constexpr size_t kMaxMatchedBytes = 200;
  // std::regex is too slow for every key of JSON text. Each match of kPattern starts at one of kStems, or one
  // character before it.
  constexpr std::array<std::string_view, 9> kStems = {"exp",       "deadline", "time", "not", "valid",
                                                      "available", "visible",  "live", "ttl"};
  static const std::regex kPattern(
      "expir|deadline|time.?to.?live|not.?after|(valid|available|visible|live).?(until|till|to|thru|through)("
      "[^a-z]|$)|"
      "(^|[^a-z])ttl([^a-z]|$)|(^|[.])exp([^a-z]?(at|date|time|ts|ms)([^a-z]|$)|$)");
  const std::string name = ConvertToSnakeCase(column.substr(0, kMaxMatchedBytes));
  const auto matches_at = [&](size_t start) {
    namespace flags = std::regex_constants;
    return std::regex_search(
        name.data() + start, name.data() + name.size(), kPattern,
        flags::match_continuous | (start > 0 ? flags::match_not_bol : flags::match_default));
  };
  for (const std::string_view stem : kStems) {
    for (size_t start = name.find(stem); start != std::string::npos; start = name.find(stem, start + 1)) {
      if (matches_at(start) || (start > 0 && matches_at(start - 1))) return true;
    }
  }
  return false;
}

// Every time or duration has a digit near its start, unlike a Boolean or any spelling of null.
bool HasDigit(std::string_view text) {
  constexpr size_t kSearchedBytes = 40;
  text = text.substr(0, kSearchedBytes);
  return std::ranges::any_of(text.substr(0, text.find_first_of(",}")), absl::ascii_isdigit);
}

// Recognizes ISO 8601 dates, and Unix seconds or milliseconds from the year 2001 to 2286.
bool ResemblesTimeValue(std::string_view text) {
  double number = 0;
  const char* const end = std::from_chars(text.begin(), text.end(), number).ptr;
  if (end == text.end()) return (number >= 1e9 && number < 1e10) || (number >= 1e12 && number < 1e13);
  return text.size() >= 10 && end == text.begin() + 4 && text[4] == '-' && text[7] == '-';
}

void InsertName(NameSet& names, std::string_view name) {
  if (names.size() < kMaxUnreadColumnCount && !names.contains(name)) names.emplace(name);
}

// The items of a file without the column would never expire, although the column may only have been renamed.
void CheckEveryFileHasExpireColumn(const SummariesByPath& files, std::string_view column, bool is_required) {
  const auto has_column = [](const auto& entry) { return entry.second.has_column; };
  const auto file_without = std::ranges::find_if_not(files, has_column);
  if (file_without == files.end()) return;
  if (const auto file_with = std::ranges::find_if(files, has_column); file_with != files.end()) {
    throw Error(ErrorCode::kInvalid,
                "{}: no row has the column {}, but {} has it; add it (-1: never), or import the files "
                "without it in a separate command",
                file_without->first, QuoteText(column), file_with->first);
  }
  if (is_required) {
    throw Error(ErrorCode::kInvalid, "{}: no row has the column {}; correct or omit --expire-column",
                file_without->first, QuoteText(column));
  }
}

}  // namespace

void ExpireTimeSummary::MergeFrom(ExpireTimeSummary other) {
  has_column |= other.has_column;
  has_time |= other.has_time;
  dropping_names.merge(other.dropping_names);
  for (const std::string& name : other.columns_with_time) InsertName(columns_with_time, name);
  for (const std::string& name : other.columns_without_time) InsertName(columns_without_time, name);
  if (abbreviated_time.empty()) abbreviated_time = std::move(other.abbreviated_time);
  has_full_mantissa |= other.has_full_mantissa;
}

const std::string* FindEnclosingName(const NameSet& names, std::string_view column) {
  const auto match = std::ranges::find_if(names, [&](const std::string& name) {
    return column.starts_with(name) && (column.size() == name.size() || column[name.size()] == '.');
  });
  return match == names.end() ? nullptr : &*match;
}

void UnreadTimeChecker::CheckRow(const formats::TableRow& row) {
  if (!row.has_expire_column) {
    for (const std::string_view column : row.unread_columns) {
      if (IsUnreadExpireColumn(column)) ThrowUnreadExpireTime(column);
    }
    CheckPartitionColumns();
  }
  if (!row.expire_time_ms) {
    for (const formats::UnreadValue& value : row.unread_values) {
      if (row.has_expire_column && HasDigit(value.text) && IsUnreadExpireColumn(value.column))
        ThrowUnreadExpireTime(value.column,
                              fmt::format("copy it into {}, which is null", QuoteText(expire_column_)));
      CheckEmbeddedFields(value);
    }
  } else if (source_.kind == RowKind::kUser) {
    ThrowUnreadExpireTime(expire_column_);
  }
  if (source_.kind == RowKind::kItem) SummarizeRow(row);
}

bool UnreadTimeChecker::IsUnreadExpireColumn(std::string_view column) {
  if (checked_columns_.contains(column)) return false;
  const bool is_expire_column =
      !column.empty() && absl::EqualsIgnoreCase(std::string(column), expire_column_);
  if (FindEnclosingName(source_.ignored_columns, column) == nullptr &&
      (is_expire_column || ResemblesExpireTime(column))) {
    const std::string* const name = FindEnclosingName(ignored_columns_, column);
    if (name == nullptr) return true;
    summary_.dropping_names.insert(*name);
  }
  InsertName(checked_columns_, column);
  return false;
}

void UnreadTimeChecker::CheckPartitionColumns() {
  if (std::exchange(has_checked_partition_columns_, true)) return;
  for (const std::string& column : source_.partition_columns) {
    if (IsUnreadExpireColumn(column)) {
      ThrowUnreadExpireTime(
          column, "it is stored only in directory names, so write the table without partitioning by it");
    }
  }
}

// A JSON parser would reject the text of a Python dict, and text that still has the escapes of its CSV file.
// A key is therefore any quoted text before a colon.
void UnreadTimeChecker::CheckEmbeddedFields(const formats::UnreadValue& value) {
  constexpr std::string_view kQuotes = "\"'";
  constexpr std::string_view kPadding = "\"'\\ \t\r\n";
  const std::string_view text = value.text;
  const size_t start = text.find_first_not_of(kPadding);
  if (start == std::string_view::npos || (text[start] != '{' && text[start] != '[')) return;
  std::string column;
  for (size_t colon = text.find(':'); colon != std::string_view::npos; colon = text.find(':', colon + 1)) {
    const size_t key_end = text.find_last_not_of(kPadding, colon - 1) + 1;
    if (text.substr(key_end, colon - key_end).find_first_of(kQuotes) == std::string_view::npos ||
        !HasDigit(text.substr(colon + 1)))
      continue;
    const size_t key_start = text.find_last_of(kQuotes, key_end - 1) + 1;
    column.assign(value.column).append(1, '.').append(text.substr(key_start, key_end - key_start));
    if (IsUnreadExpireColumn(column))
      ThrowUnreadExpireTime(column, "it is within text or a list, so write it as a column of its own");
  }
}

void UnreadTimeChecker::SummarizeRow(const formats::TableRow& row) {
  summary_.has_column |= row.has_expire_column;
  summary_.has_time |= row.expire_time_ms.has_value();
  for (const auto& [column, text] : row.unread_values) {
    // The keys of another object may be data, such as one user ID per timestamp.
    const bool is_sibling = expire_column_.starts_with(column.substr(0, column.rfind('.') + 1));
    if (is_sibling && ResemblesTimeValue(formats::StripWhitespace(text)) &&
        FindEnclosingName(ignored_columns_, column) == nullptr &&
        FindEnclosingName(source_.ignored_columns, column) == nullptr)
      InsertName(row.expire_time_ms ? summary_.columns_with_time : summary_.columns_without_time, column);
  }
  // printf's %g and %e round to this notation. Java's exact notation has no plus sign.
  const size_t mantissa_size = row.expire_text.find("e+");
  if (mantissa_size == std::string_view::npos || !row.expire_time_ms || *row.expire_time_ms <= 0) return;
  const size_t digit_count =
      std::ranges::count_if(row.expire_text.substr(0, mantissa_size), absl::ascii_isdigit);
  if (digit_count >= fmt::format_int(*row.expire_time_ms).size()) {
    summary_.has_full_mantissa = true;
  } else if (summary_.abbreviated_time.empty()) {
    summary_.abbreviated_time = fmt::format("{} of ID {}", QuoteText(row.expire_text), row.id);
  }
}

void UnreadTimeChecker::ThrowUnreadExpireTime(std::string_view column, std::string_view remedy) const {
  const std::string name = QuoteText(column);
  if (source_.kind == RowKind::kUser) {
    throw Error(ErrorCode::kInvalid,
                "a user cannot have {0}, because users do not expire; pass {1} {0} to drop it", name,
                source_.ignore_flag);
  }
  throw Error(ErrorCode::kInvalid, "{0} looks like an expire time; {1}, or pass {2} {0} to drop it", name,
              remedy.empty() ? fmt::format("pass --expire-column {} to read it", name) : std::string(remedy),
              source_.ignore_flag);
}

void CheckExpireTimeSummaries(const SummariesByPath& item_files, const ExpireTimeSummary& users,
                              std::string_view expire_column, bool is_column_required) {
  ExpireTimeSummary items;
  for (const auto& [path, file] : item_files) items.MergeFrom(file);
  for (const std::string& name : items.dropping_names) {
    if (!users.dropping_names.contains(name)) continue;
    throw Error(
        ErrorCode::kInvalid,
        "--ignore-column {0} would drop the expire times of the items as well as those of the users; "
        "replace it with --user-ignore-column {0}, and add --item-ignore-column {0} only if the items "
        "must not expire",
        QuoteText(name));
  }
  CheckEveryFileHasExpireColumn(item_files, expire_column, is_column_required);
  for (const auto& [path, file] : item_files) {
    if (!file.abbreviated_time.empty() && !file.has_full_mantissa) {
      throw Error(ErrorCode::kInvalid,
                  "{}: the expire time {} may be rounded; write the column as integers, with all digits",
                  path, file.abbreviated_time);
    }
    for (const std::string& column : file.columns_without_time) {
      if (!items.has_time || items.columns_with_time.contains(column)) continue;
      throw Error(
          ErrorCode::kInvalid,
          "{0}: {1} looks like an expire time, because it holds times only in rows without {2}; copy it "
          "into {2}, or pass --ignore-column {1} to drop it",
          path, QuoteText(column), QuoteText(expire_column));
    }
  }
}

}  // namespace snapknn::transfer
