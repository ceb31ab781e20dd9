#include "tools/import/time_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <regex>
#include <string>
#include <vector>

namespace snapknn::transfer {
namespace {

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

std::optional<double> ParseNumber(std::string_view text) {
  double number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ptr != text.end()) return std::nullopt;
  return number;
}

bool StartsWithDate(std::string_view text) {
  return text.size() >= 10 && text[4] == '-' && text[7] == '-' && ParseNumber(text.substr(0, 4));
}

// Parses an ISO 8601 time to the hour, as UTC, or a Unix time from the year 2001 to 2286 in any unit.
std::optional<absl::Time> ParseApproximateTime(std::string_view text) {
  if (StartsWithDate(text)) {
    absl::CivilHour hour;
    if (!absl::ParseCivilTime(
            fmt::format("{}T{}", text.substr(0, 10), text.size() >= 13 ? text.substr(11, 2) : "00"), &hour))
      return std::nullopt;
    return absl::FromCivil(hour, absl::UTCTimeZone());
  }
  const double number = ParseNumber(text).value_or(0);
  for (const double units_per_second : {1.0, 1e3, 1e6, 1e9}) {
    const double seconds = number / units_per_second;
    if (seconds >= 1e9 && seconds < 1e10) return absl::FromUnixSeconds(static_cast<int64_t>(seconds));
  }
  return std::nullopt;
}

std::vector<std::string> SplitFieldName(std::string_view column) {
  return absl::StrSplit(ConvertToSnakeCase(column.substr(column.rfind('.') + 1)), absl::ByAnyChar("_- "));
}

// Returns the smallest Unix time in the unit that `word` names, or 0 unless that is finer than milliseconds.
double GetMinTimeInUnit(std::string_view word) {
  constexpr std::array kMicrosecondWords = {"us",     "usec",        "usecs",       "micro",
                                            "micros", "microsecond", "microseconds"};
  constexpr std::array kNanosecondWords = {"ns",    "nsec",       "nsecs",      "nano",
                                           "nanos", "nanosecond", "nanoseconds"};
  if (std::ranges::find(kMicrosecondWords, word) != kMicrosecondWords.end()) return 1e15;
  return std::ranges::find(kNanosecondWords, word) != kNanosecondWords.end() ? 1e18 : 0;
}

bool DenotesTime(std::string_view word) {
  constexpr std::array kTimeWords = {"at",    "on",    "after",    "until",       "till",    "end", "ends",
                                     "date",  "time",  "datetime", "timestamp",   "ts",      "dt",  "epoch",
                                     "unix",  "utc",   "sec",      "secs",        "seconds", "ms",  "msec",
                                     "msecs", "milli", "millis",   "milliseconds"};
  return std::ranges::find(kTimeWords, word) != kTimeWords.end() || GetMinTimeInUnit(word) > 0;
}

}  // namespace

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

bool HasDigit(std::string_view text) {
  constexpr size_t kSearchedBytes = 40;
  text = text.substr(0, kSearchedBytes);
  return std::ranges::any_of(text.substr(0, text.find_first_of(",}")), absl::ascii_isdigit) ||
         StartsWithWeekdayDate(text);
}

bool IsCalendarNumber(int64_t number) {
  const int64_t month = number / 100'000'000 % 100;
  const int64_t day = number / 1'000'000 % 100;
  return number / 1'000'000'000'000 == 20 && month >= 1 && month <= 12 && day >= 1 && day <= 31 &&
         number / 10'000 % 100 <= 24 && number / 100 % 100 <= 59 && number % 100 <= 60;
}

bool StartsWithWeekdayDate(std::string_view text) {
  constexpr std::array kWeekdays = {"Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"};
  constexpr size_t kMatchedBytes = 24;
  static const std::regex kPattern("^[A-Za-z]+,? ([A-Za-z]+ +)?[0-9]");
  text = text.substr(std::min(text.size(), text.find_first_not_of("\"' ")), kMatchedBytes);
  return std::ranges::find(kWeekdays, text.substr(0, 3)) != kWeekdays.end() &&
         std::regex_search(text.begin(), text.end(), kPattern);
}

bool IsTimeByNameAndValue(std::string_view column, std::string_view text) {
  return ParseApproximateTime(text) && DenotesTime(SplitFieldName(column).back());
}

bool ResemblesTimeValue(std::string_view text) {
  const double number = ParseNumber(text).value_or(0);
  return (number >= 1e9 && number < 1e10) || (number >= 1e12 && number < 1e13) || StartsWithDate(text);
}

FutureTimeCounter::FutureTimeCounter(std::string_view column) {
  constexpr std::array kStartStems = {"creat",  "updat", "modif", "upload", "publi",  "post",
                                      "releas", "start", "begin", "launch", "schedul"};
  constexpr std::array kEndStems = {"end",    "until",  "till",   "stop",    "clos",    "delet",
                                    "remov",  "purg",   "drop",   "evict",   "unpubli", "retir",
                                    "retain", "retent", "sunset", "takedown"};
  const std::vector<std::string> words = SplitFieldName(column);
  const auto has_stem = [&](const char* stem) {
    return std::ranges::any_of(words, [&](const std::string& word) { return word.starts_with(stem); });
  };
  has_time_name_ = DenotesTime(words.back());
  const bool has_end_stem = std::ranges::any_of(kEndStems, has_stem);
  has_start_name_ = !has_end_stem && std::ranges::any_of(kStartStems, has_stem);
  has_end_name_ = has_time_name_ && has_end_stem;
  const auto is_end_or_time = [&](const std::string& word) {
    return DenotesTime(word) ||
           std::ranges::any_of(kEndStems, [&](const char* stem) { return word.starts_with(stem); });
  };
  has_bare_end_name_ = has_end_name_ && std::ranges::all_of(words, is_end_or_time);
  constexpr std::array kQuantityWords = {"id",    "uid",    "key",  "hash",     "byte",
                                         "bytes", "offset", "size", "duration", "count"};
  if (has_time_name_) max_number_ = 1e19;
  if (std::ranges::find_first_of(words, kQuantityWords) != words.end()) max_number_ = 0;
  min_number_ = GetMinTimeInUnit(words.back());
}

void FutureTimeCounter::AddValue(std::string_view text, uint64_t weight) {
  constexpr absl::Duration kMaxZoneOffset = absl::Hours(14);
  // Few product codes, telephone numbers or random IDs are Unix times within this distance.
  constexpr absl::Duration kMaxDistanceOfNumbers = absl::Hours(5 * 365 * 24);
  // Tables use dates from the year 2099 on for "never".
  constexpr absl::Time kNever = absl::FromUnixSeconds(4'070'908'800);
  const std::optional<double> number = ParseNumber(text);
  if (number && *number <= 0) return;
  value_count_ += weight;
  const std::optional<absl::Time> time = ParseApproximateTime(text);
  // Such a number may be an offset within a clip, so it counts only as under a name without a meaning.
  const bool contradicts_unit = number && *number < min_number_;
  if (!time || (number && *number >= max_number_) || (contradicts_unit && !has_bare_end_name_)) return;
  if (!contradicts_unit) time_count_ += weight;
  const absl::Time end =
      (has_time_name_ && !contradicts_unit) || !number ? kNever : now_ + kMaxDistanceOfNumbers;
  if (*time > now_ + kMaxZoneOffset && *time < end) future_count_ += weight;
}

void FutureTimeCounter::MergeFrom(const FutureTimeCounter& other) {
  value_count_ += other.value_count_;
  time_count_ += other.time_count_;
  future_count_ += other.future_count_;
}

bool FutureTimeCounter::SuggestsExpireTimes() const {
  return (has_end_name_ && future_count_ > 0 && time_count_ == value_count_) ||
         (!has_start_name_ && 2 * future_count_ > value_count_);
}

}  // namespace snapknn::transfer
