#include "tools/client/resp_reply.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/error.h"

namespace snapknn::client {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kMinFreeBytes = 16 << 10;
constexpr int kMaxDepth = 8;

// A scalar, or the header of an array.
struct Value {
  RespReply::Type type = RespReply::Type::kNil;
  int64_t number = 0;  // The integer, or the element count.
  std::string_view text;
  size_t byte_count = 0;
};

[[noreturn]] void ThrowMalformed(std::string_view line) {
  if (line.starts_with("HTTP/")) {
    throw Error(ErrorCode::kInvalid, "the endpoint is an HTTP port; expected a node's --listen address");
  }
  throw Error(ErrorCode::kInvalid, "the endpoint sent \"{}\", which is not a RESP2 reply",
              absl::CEscape(std::string(line.substr(0, 40))));
}

int64_t ParseNumber(std::string_view line) {
  int64_t number = 0;
  const char* const line_end = line.data() + line.size();
  const auto [end, error] = std::from_chars(line.data() + 1, line_end, number);
  if (error != std::errc() || end != line_end) ThrowMalformed(line);
  return number;
}

// Returns nothing if `bytes` ends inside the value.
std::optional<Value> ParseValue(std::string_view bytes) {
  using enum RespReply::Type;
  if (!bytes.empty() && std::string_view("+-:$*").find(bytes[0]) == std::string_view::npos) {
    ThrowMalformed(bytes);
  }
  const size_t line_length = bytes.find(kLineEnd);
  if (line_length == std::string_view::npos) return std::nullopt;
  const std::string_view line = bytes.substr(0, line_length);
  const size_t header_size = line_length + kLineEnd.size();
  if (line[0] == '+' || line[0] == '-') {
    return Value{line[0] == '+' ? kString : kError, 0, line.substr(1), header_size};
  }
  const int64_t number = ParseNumber(line);
  if (line[0] == ':') return Value{kInteger, number, {}, header_size};
  if (number == -1) return Value{kNil, 0, {}, header_size};
  if (number < 0 || number > (int64_t{1} << 40)) ThrowMalformed(line);
  if (line[0] == '*') return Value{kArray, number, {}, header_size};
  const size_t byte_count = header_size + number + kLineEnd.size();
  if (bytes.size() < byte_count) return std::nullopt;
  return Value{kString, 0, bytes.substr(header_size, number), byte_count};
}

// Removes one complete reply from the front of `bytes`.
RespReply ConsumeReply(std::string_view& bytes, int depth) {
  if (depth > kMaxDepth) ThrowMalformed(bytes);
  const Value value = *ParseValue(bytes);
  bytes.remove_prefix(value.byte_count);
  RespReply reply{.type = value.type, .integer = value.number, .text = std::string(value.text)};
  if (value.type == RespReply::Type::kArray) {
    reply.elements.resize(value.number);
    for (RespReply& element : reply.elements) element = ConsumeReply(bytes, depth + 1);
  }
  return reply;
}

void RequireShape(bool is_expected, std::string_view description) {
  if (!is_expected) throw Error(ErrorCode::kInvalid, "the endpoint's reply is not {}", description);
}

void AppendHeader(std::string& output, char marker, size_t count) {
  const fmt::format_int digits(count);
  output.append(1, marker).append(digits.data(), digits.size()).append(kLineEnd);
}

}  // namespace

void AppendCommand(std::string& output, std::span<const std::string_view> arguments) {
  AppendHeader(output, '*', arguments.size());
  for (const std::string_view argument : arguments) {
    AppendHeader(output, '$', argument.size());
    output.append(argument).append(kLineEnd);
  }
}

int64_t RespReply::GetInteger() const {
  RequireShape(type == Type::kInteger, "an integer");
  return integer;
}

std::string& RespReply::GetString() {
  RequireShape(type == Type::kString, "a string");
  return text;
}

std::vector<RespReply>& RespReply::GetElements(size_t minimum_count) {
  RequireShape(type == Type::kArray && elements.size() >= minimum_count, "an array of the expected length");
  return elements;
}

void RespReply::ThrowIfError() const {
  if (type != Type::kError) return;
  using enum ErrorCode;
  for (const ErrorCode code : {kInvalid, kBusy, kUnknown, kTryAgain, kGone, kConflict}) {
    const std::string prefix = fmt::format("{} ", GetErrorCodeName(code));
    if (text.starts_with(prefix)) throw Error(code, "{}", text.substr(prefix.size()));
  }
  throw Error(kInvalid, "{}{}", text, text.starts_with("NOAUTH") ? " Pass --password-file." : "");
}

std::span<char> RespReplyParser::GetFreeSpace() {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    scanned_end_ -= begin_;
    end_ -= begin_;
    begin_ = 0;
  }
  if (buffer_.size() - end_ < kMinFreeBytes) buffer_.resize(std::max(2 * buffer_.size(), 4 * kMinFreeBytes));
  return std::span(buffer_).subspan(end_);
}

std::optional<RespReply> RespReplyParser::TakeReply() {
  const std::string_view received(buffer_.data(), end_);
  while (missing_value_count_ > 0) {
    const std::optional<Value> value = ParseValue(received.substr(scanned_end_));
    if (!value) return std::nullopt;
    scanned_end_ += value->byte_count;
    missing_value_count_ += (value->type == RespReply::Type::kArray ? value->number : 0) - 1;
  }
  std::string_view bytes = received.substr(begin_);
  begin_ = scanned_end_;
  missing_value_count_ = 1;
  return ConsumeReply(bytes, 0);
}

}  // namespace snapknn::client
