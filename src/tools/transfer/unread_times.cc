#include "tools/transfer/unread_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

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

constexpr std::string_view kQuotes = "\"'";
constexpr std::string_view kPadding = "\"'\\ \t\r\n";
// This limit on the search around each key keeps the time linear in the size of the text.
constexpr size_t kMaxFieldBytes = 256;

std::string_view SkipPadding(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(kPadding), text.size()));
}

std::string_view StripTrailingPadding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kPadding) + 1);
}

// Returns whether `text` starts with an object or a list that contains a number.
bool HasNestedNumber(std::string_view text) {
  int depth = 0;
  char previous = 0;
  for (const char character : SkipPadding(text)) {
    if (character == '{' || character == '[') ++depth;
    if (character == '}' || character == ']') --depth;
    if (depth <= 0) return false;
    if (absl::ascii_isdigit(character) && !absl::ascii_isalnum(previous)) return true;
    previous = character;
  }
  return false;
}

// Is stricter than HasDigit, for syntax that also holds tags such as "35mm" and scores such as 0.9.
bool StartsWithTimeOrDuration(std::string_view text) {
  text = SkipPadding(text);
  text = StripTrailingPadding(text.substr(0, text.find_first_of("\"',)]}")));
  double number = 0;
  return (std::from_chars(text.begin(), text.end(), number).ptr == text.end() && number >= 1) ||
         ResemblesTimeValue(text) || text.starts_with("datetime.") || text.starts_with("Timestamp(");
}

// Returns KEY if the text around a colon is {"key": "KEY", "value": TIME}, in either order of the fields.
std::string_view FindEntryKey(std::string_view before, std::string_view after) {
  after = SkipPadding(after);
  const std::string_view key = after.substr(0, after.find_first_of(kQuotes));
  after.remove_prefix(key.size());
  for (const std::string_view fields :
       {after.substr(0, after.find('}')), before.substr(before.rfind('{') + 1)}) {
    for (size_t colon = fields.find(':'); colon != std::string_view::npos;
         colon = fields.find(':', colon + 1)) {
      if (absl::EndsWithIgnoreCase(std::string(StripTrailingPadding(fields.substr(0, colon))), "value") &&
          StartsWithTimeOrDuration(fields.substr(colon + 1)))
        return key;
    }
  }
  return {};
}

// Returns the key of the field that `separator` divides, or an empty string if its value cannot be a time.
std::string_view FindTimeKey(std::string_view before, char separator, std::string_view after) {
  const std::string_view prefix = StripTrailingPadding(before);
  const bool is_quoted = before.find_first_of(kQuotes, prefix.size()) != std::string_view::npos;
  if (!is_quoted && separator != '=') return {};
  const std::string_view key = prefix.substr(prefix.find_last_of(is_quoted ? kQuotes : "\"'{, ") + 1);
  std::string_view context = StripTrailingPadding(prefix.substr(0, prefix.size() - key.size()));
  if (separator == ':') {
    if (key == "key" || key == "Key" || key == "name" || key == "Name") return FindEntryKey(before, after);
    return HasDigit(after) || HasNestedNumber(after) ? key : "";
  }
  if (separator == ',') {
    // Only a pair within a list is a map entry.
    if (!context.ends_with('[') && !context.ends_with('(')) return {};
    context = StripTrailingPadding(context.substr(0, context.size() - 1));
    if (!context.ends_with('[') && !context.ends_with(',')) return {};
  } else if (after.starts_with('>')) {
    after.remove_prefix(1);
  } else if ((!context.ends_with('{') && !context.ends_with(',')) ||
             key.find_first_of("?&/") != std::string_view::npos) {
    return {};  // It is prose, or a parameter of a URL.
  }
  return StartsWithTimeOrDuration(after) ? key : "";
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
// A field is therefore recognized by its separator: {"KEY": 1}, [("KEY", 1)], {KEY=1} or hstore's "KEY"=>"1".
void UnreadTimeChecker::CheckEmbeddedFields(const formats::UnreadValue& value) {
  std::string_view text = value.text;
  std::string unescaped_text;
  if (text.find('\\') != std::string_view::npos) {
    unescaped_text = absl::StrReplaceAll(
        std::string(text),
        {{"\\n", " "}, {"\\r", " "}, {"\\t", " "}, {"\\u0022", "\""}, {"\\u0027", "'"}, {"\\", ""}});
    text = unescaped_text;
  }
  text = SkipPadding(text);
  if (!text.starts_with('{') && !text.starts_with('[') && text.find("\"=>") == std::string_view::npos) return;
  const size_t object_start = text.find('{');
  std::string column;
  for (size_t index = 0; index < text.size(); ++index) {
    const char separator = text[index];
    if (separator != ',' && separator != '=' && (separator != ':' || index < object_start)) continue;
    const size_t prefix_size = std::min(index, kMaxFieldBytes);
    const std::string_view key = FindTimeKey(text.substr(index - prefix_size, prefix_size), separator,
                                             text.substr(index + 1, kMaxFieldBytes));
    if (key.empty()) continue;
    column.assign(value.column).append(1, '.').append(key);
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
