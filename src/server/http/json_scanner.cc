#include "server/http/json_scanner.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <cmath>

#include "base/memory_pressure.h"
#include "server/decimal_text.h"

namespace snapknn::server {
namespace {

constexpr size_t kQuotedBytes = 24;
// No field takes a longer string, and decoding would copy it twice.
constexpr size_t kMaxStringBytes = 256 << 10;

bool IsSpace(char byte) { return byte == ' ' || byte == '\t' || byte == '\r' || byte == '\n'; }

bool IsPunctuation(char byte) {
  return byte == ',' || byte == ':' || byte == '[' || byte == ']' || byte == '{' || byte == '}';
}

// `text` does not start with a space.
size_t MeasureToken(std::string_view text) {
  if (text.empty()) return 0;
  size_t size = 1;
  if (text[0] == '"') {
    while (size < text.size() && text[size] != '"') size += text[size] == '\\' ? 2 : 1;
    if (size++ >= text.size()) throw JsonScanner::SyntaxError();
  } else if (!IsPunctuation(text[0])) {
    while (size < text.size() && !IsPunctuation(text[size]) && !IsSpace(text[size])) ++size;
  }
  return size;
}

}  // namespace

std::string_view JsonScanner::PeekToken() {
  if (!token_.empty()) return token_;
  while (offset_ < text_.size() && IsSpace(text_[offset_])) ++offset_;
  return token_ = text_.substr(offset_, MeasureToken(text_.substr(offset_)));
}

bool JsonScanner::AcceptToken(char punctuation) {
  if (!PeekToken().starts_with(punctuation)) return false;
  SkipToken();
  return true;
}

void JsonScanner::RequireToken(char punctuation) {
  if (!AcceptToken(punctuation)) throw SyntaxError();
}

void JsonScanner::ReleaseSkippedText() {
  if (releaser_.ReleasePrefix(offset_ - std::min(offset_, kQuotedBytes)) && IsMemoryNearLimit())
    throw CreateMemoryPressureError();
}

std::string JsonScanner::DescribeLocation() const {
  const size_t quoted_size = std::min(offset_, kQuotedBytes);
  return fmt::format("near byte {}, after '{}'", offset_, text_.substr(offset_ - quoted_size, quoted_size));
}

std::string DecodeJsonString(std::string_view token) {
  if (!token.starts_with('"')) throw JsonScanner::SyntaxError();
  const std::string_view text = token.substr(1, token.size() - 2);
  if (text.size() > kMaxStringBytes)
    throw Error(ErrorCode::kInvalid, "a string has {} bytes, which is more than any field takes",
                text.size());
  if (std::ranges::all_of(text, [](char byte) { return absl::ascii_isprint(byte) && byte != '\\'; }))
    return std::string(text);
  boost::system::error_code error;
  const boost::json::value value = boost::json::parse(token, error);
  if (error) throw JsonScanner::SyntaxError();
  return std::string(value.as_string());
}

// ConvertToDouble also accepts leading zeros, and a point without a digit on one side.
double DecodeJsonNumber(std::string_view token) {
  const auto has_digit = [&](size_t index) {
    return index < token.size() && absl::ascii_isdigit(token[index]);
  };
  const size_t start = token.starts_with('-') ? 1 : 0;
  size_t end = start;
  while (has_digit(end)) ++end;
  const bool is_valid = end > start && (token[start] != '0' || end == start + 1) &&
                        (!token.substr(end).starts_with('.') || has_digit(end + 1));
  return is_valid ? ConvertToDouble(token) : NAN;
}

}  // namespace snapknn::server
