#include "protocol/json_scanner.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>

#include "base/error.h"
#include "base/memory_pressure.h"

namespace snapknn {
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

std::string_view JsonScanner::PeekValueToken() {
  const std::string_view token = PeekToken();
  if (token.empty() || token[0] == ',' || token[0] == ':' || token[0] == ']' || token[0] == '}')
    throw SyntaxError();
  return token;
}

std::string_view JsonScanner::TakeValueText() {
  PeekValueToken();
  const size_t start = offset_;
  size_t depth = 0;
  do {
    const std::string_view token = PeekToken();
    if (token.empty()) throw SyntaxError();
    if (token[0] == '[' || token[0] == '{') ++depth;
    if (token[0] == ']' || token[0] == '}') --depth;
    SkipToken();
  } while (depth > 0);
  return text_.substr(start, offset_ - start);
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
  if (releaser_ && releaser_->ReleasePrefix(offset_ - std::min(offset_, kQuotedBytes)) && IsMemoryNearLimit())
    throw CreateMemoryPressureError();
}

std::string JsonScanner::DescribeLocation() const {
  const size_t quoted_size = std::min(offset_, kQuotedBytes);
  return fmt::format("near byte {}, after '{}'", offset_, text_.substr(offset_ - quoted_size, quoted_size));
}

std::string_view DecodeJsonString(std::string_view token, std::string& buffer) {
  if (!token.starts_with('"')) throw JsonScanner::SyntaxError();
  const std::string_view text = token.substr(1, token.size() - 2);
  if (text.size() > kMaxStringBytes)
    throw Error(ErrorCode::kInvalid, "a string has {} bytes, which is more than any field takes",
                text.size());
  if (std::ranges::all_of(text, [](char byte) { return byte >= ' ' && byte <= '~' && byte != '\\'; }))
    return text;
  boost::system::error_code error;
  const boost::json::value value = boost::json::parse(token, error);
  if (error) throw JsonScanner::SyntaxError();
  return buffer = value.as_string();
}

void AppendJsonString(std::string& json, std::string_view text) {
  json += '"';
  for (const char byte : text) {
    if (static_cast<unsigned char>(byte) < ' ') {
      json += fmt::format("\\u{:04x}", static_cast<int>(byte));
      continue;
    }
    if (byte == '"' || byte == '\\') json += '\\';
    json += byte;
  }
  json += '"';
}

}  // namespace snapknn
