#include "tools/formats/field_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>

#include "base/error.h"
#include "protocol/time_limits.h"
#include "tools/formats/small_decimal.h"

namespace snapknn::formats {
namespace {

template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// A decimal column with a scale prints 7 as 7.00, and 0 as 0.00 or 0E-18, whereas a floating-point column
// prints 7.0. From 2^53 on, even such text may come from a rounded float64.
std::optional<int64_t> ParseWholeDecimal(std::string_view text) {
  if (text.starts_with("0E-") && ParseNumber<double>(text)) return 0;
  const size_t point_index = text.find_last_not_of('0');
  if (!text.ends_with("00") || point_index != text.find('.')) return std::nullopt;
  const auto number = ParseNumber<int64_t>(text.substr(0, point_index));
  return number && std::abs(static_cast<double>(*number)) < 0x1p53 ? number : std::nullopt;
}

std::optional<absl::Time> MatchTimeFormats(const std::string& text,
                                           std::initializer_list<const char*> formats) {
  for (const char* format : formats) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) return time;
  }
  return std::nullopt;
}

int64_t ParseIsoTime(std::string_view text) {
  std::string terminated(text);
  std::ranges::replace(terminated, ',', '.');  // ISO 8601 allows both before the fraction of a second.
  const std::optional<absl::Time> time = MatchTimeFormats(
      terminated, {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S UTC",
                   "%Y-%m-%d %H:%M%Ez", "%Y-%m-%d%ET%H:%M%Ez", "%E4Y%m%d%ET%H%M%E*S%Ez"});
  if (!time && MatchTimeFormats(terminated, {"%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d"})) {
    throw Error(
        ErrorCode::kInvalid,
        "the expire time {} has no time zone; add one, such as Z in text or tz_localize(\"UTC\") in pandas",
        QuoteText(text));
  }
  if (!time || *time < absl::UnixEpoch()) {
    throw Error(ErrorCode::kInvalid,
                "the expire time {} must be Unix milliseconds, -1 (never), or an ISO 8601 time from 1970 on "
                "with a time zone",
                QuoteText(text));
  }
  // Tables often use the end of the year 9999 in local time, which is in the year 10000 in UTC.
  constexpr int64_t kMaxZoneOffsetMs = 86'400'000;
  const int64_t time_ms = absl::ToUnixMillis(*time);
  return time_ms <= kMaxExpireTimeMs + kMaxZoneOffsetMs ? std::min(time_ms, kMaxExpireTimeMs) : time_ms;
}

// Removes the value at the front of `text`, and returns it.
float TakeVectorValue(std::string_view& text, size_t index) {
  const auto is_separator = [](char character) { return character == ',' || absl::ascii_isspace(character); };
  float value = 0;
  const char* end = text.begin() + ParseSmallDecimal(text, value);
  if (end == text.begin() || !is_separator(*end)) {
    end = std::ranges::find_if(text, is_separator);
    value = ParseVectorValue({text.begin(), end}, index);
  }
  text = {end, text.end()};
  return value;
}

}  // namespace

std::string_view StripWhitespace(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 60;
  size_t size = std::min(text.size(), kMaxQuotedBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // Keeps UTF-8 whole.
  return fmt::format("\"{}{}\"", absl::Utf8SafeCEscape({text.data(), size}), size < text.size() ? "..." : "");
}

uint64_t ConvertSignedId(int64_t id, bool has_signed_ids) {
  if (id >= 0 || has_signed_ids) return static_cast<uint64_t>(id);
  throw Error(ErrorCode::kInvalid,
              "ID {} is negative; pass --signed-ids to read it as the uint64 with the same bits", id);
}

uint64_t ParseId(std::string_view text, bool has_signed_ids) {
  text = StripWhitespace(text);
  if (const auto id = ParseNumber<uint64_t>(text)) return *id;
  if (const auto id = ParseNumber<int64_t>(text)) return ConvertSignedId(*id, has_signed_ids);
  if (const auto id = ParseWholeDecimal(text)) return ConvertSignedId(*id, has_signed_ids);
  if (text.empty() || text == "null")
    throw Error(ErrorCode::kInvalid, "the ID is null or empty; fill or drop the row");
  const bool is_float = ParseNumber<double>(text) && text.find_first_of(".eE") != std::string_view::npos;
  throw Error(ErrorCode::kInvalid, "ID {} is not an integer of up to 64 bits; {}", QuoteText(text),
              is_float ? "a floating-point ID may be rounded, so write the column as integers"
                       : "map UUIDs and other keys to integers, or pass another --id-column");
}

bool ResemblesId(std::string_view text) {
  return std::ranges::any_of(text, absl::ascii_isdigit) &&
         text.find_first_not_of("0123456789-. ") == std::string_view::npos;
}

bool IsMissingValue(std::string_view text) {
  constexpr auto kMissingValues =
      std::to_array<std::string_view>({"", "null", "NULL", "\\N", "NA", "nan", "NaN", "NaT"});
  return std::ranges::count(kMissingValues, StripWhitespace(text)) > 0;
}

std::optional<int64_t> ParseExpireTime(std::string_view text) {
  text = StripWhitespace(text);
  if (const auto time_ms = ParseNumber<int64_t>(text); time_ms >= kNeverExpires) return time_ms;
  if (IsMissingValue(text)) return std::nullopt;
  if (text == "infinity" || text == "Infinity") return kNeverExpires;
  // pandas stores an integer column with missing values as float64, which represents a time exactly.
  const std::optional<double> number = ParseNumber<double>(text);
  if (!number || (*number != kNeverExpires && !(*number >= 0 && *number < 0x1p63))) return ParseIsoTime(text);
  // An exact mantissa has a decimal point and every digit.
  if (text.find("E+") <= fmt::format_int(static_cast<int64_t>(*number)).size()) {
    throw Error(ErrorCode::kInvalid,
                "the expire time {} is in the rounded notation of a spreadsheet; save it with all digits",
                text);
  }
  return static_cast<int64_t>(*number);
}

float ParseVectorValue(std::string_view text, size_t index) {
  text = StripWhitespace(text);
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (text.empty() || end != text.end()) {
    throw Error(ErrorCode::kInvalid, "vector[{}]: {} is not a number{}", index, QuoteText(text),
                text == "..." || text.starts_with("np.")
                    ? "; convert NumPy arrays with tolist() before writing them"
                    : "");
  }
  // Unlike from_chars, strtod distinguishes an underflow from an overflow.
  if (error == std::errc::result_out_of_range) number = std::strtod(std::string(text).c_str(), nullptr);
  const auto value = static_cast<float>(number);
  if (std::isfinite(value)) return value;
  throw Error(ErrorCode::kInvalid, "vector[{}]: {} {}", index, QuoteText(text),
              error == std::errc() && !std::isfinite(number) ? "is not finite" : "overflows float32");
}

void ParseVector(std::string_view text, std::vector<float>& vector) {
  vector.clear();
  text = StripWhitespace(text);
  for (const std::string_view brackets : {"[]", "{}", "()"}) {
    if (text.starts_with(brackets[0]) && text.ends_with(brackets[1])) {
      text = StripWhitespace(text.substr(1, text.size() - 2));
      break;
    }
  }
  const std::string_view values = text;
  size_t comma_count = 0;
  while (!text.empty()) {
    vector.push_back(TakeVectorValue(text, vector.size()));
    text = StripWhitespace(text);
    if (!text.starts_with(',')) continue;
    ++comma_count;
    text = StripWhitespace(text.substr(1));
  }
  // "0,5 1,5" has decimal commas, and must not be read as four values.
  if (comma_count > 0 && comma_count + 1 < vector.size()) {
    throw Error(
        ErrorCode::kInvalid,
        "the vector {} separates values with both commas and spaces; write decimal points and one separator",
        QuoteText(values));
  }
}

}  // namespace snapknn::formats
