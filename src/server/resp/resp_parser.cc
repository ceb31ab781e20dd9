#include "server/resp/resp_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <utility>

namespace snapknn::server {
namespace {

constexpr size_t kMaxLineBytes = 256 << 10;
constexpr size_t kRetainedArgumentCount = 128;

std::optional<size_t> ParseLength(std::string_view line, char marker) {
  size_t length = 0;
  if (!line.starts_with(marker)) return std::nullopt;
  const auto [end, error] = std::from_chars(line.data() + 1, line.data() + line.size(), length);
  return error == std::errc() && end == line.data() + line.size() ? std::optional(length) : std::nullopt;
}

// Consumes a line of `marker` and at most 4 digits, and returns their value.
std::optional<size_t> ConsumeShortLength(std::string_view& input, char marker) {
  constexpr size_t kMaxDigitCount = 4;
  if (!input.starts_with(marker)) return std::nullopt;
  size_t length = 0;
  size_t end = 1;
  for (; end <= kMaxDigitCount && end < input.size() && absl::ascii_isdigit(input[end]); ++end)
    length = 10 * length + (input[end] - '0');
  if (end == 1 || !input.substr(end).starts_with("\r\n")) return std::nullopt;
  input.remove_prefix(end + 2);
  return length;
}

}  // namespace

RespParser::Status RespParser::ReportProblem(Status status, std::string problem) {
  problem_ = std::move(problem);
  DiscardCommand();
  return status;
}

size_t RespParser::GetPartialByteCount() const {
  if (state_ == State::kCommandLine || is_skipping_) return 0;
  return byte_count_ - GetMissingByteCount();
}

size_t RespParser::GetMissingByteCount() const {
  return state_ == State::kPayload && !is_skipping_ ? payload_size_ - payload_.GetReceivedByteCount() : 0;
}

void RespParser::DiscardCommand() {
  if (state_ == State::kPayload)
    payload_size_ -= std::exchange(payload_, net::PayloadBuffer()).GetReceivedByteCount();
  is_skipping_ = true;
  arguments_.clear();
  if (arguments_.capacity() > kRetainedArgumentCount) arguments_.shrink_to_fit();
}

bool RespParser::ParseSmallCommand(std::string_view& input, Limits limits) {
  std::string_view rest = input;
  const size_t count = ConsumeShortLength(rest, '*').value_or(0);
  if (count == 0 || count > limits.argument_count) return false;
  arguments_.clear();
  while (arguments_.size() < count) {
    const std::optional<size_t> size = ConsumeShortLength(rest, '$');
    if (!size || *size > rest.size() || !rest.substr(*size).starts_with("\r\n")) return false;
    arguments_.emplace_back(rest.substr(0, *size));
    rest.remove_prefix(*size + 2);
  }
  byte_count_ = input.size() - rest.size();
  if (byte_count_ > limits.byte_count) return false;
  input = rest;
  is_inline_command_ = false;
  return true;
}

RespParser::Status RespParser::ParseCommand(std::string_view& input, Limits limits) {
  if (state_ == State::kCommandLine && partial_line_.empty() && ParseSmallCommand(input, limits))
    return Status::kCommand;
  while (!input.empty()) {
    if (state_ == State::kPayload && is_skipping_) {
      const size_t size = std::min(payload_size_, input.size());
      input.remove_prefix(size);
      if ((payload_size_ -= size) == 0) state_ = State::kPayloadEnd;
    } else if (state_ == State::kPayload) {
      if (!payload_.Append(input)) break;
      arguments_.push_back(payload_.TakeBytes());
      state_ = State::kPayloadEnd;
    } else {
      const size_t end = input.find('\n');
      std::string_view line = input.substr(0, end);
      input.remove_prefix(std::min(line.size() + 1, input.size()));
      if (end == std::string_view::npos || !partial_line_.empty()) line = partial_line_.append(line);
      if (const size_t max_bytes = std::min(kMaxLineBytes, limits.byte_count); line.size() > max_bytes) {
        return ReportProblem(Status::kMalformed, fmt::format("a line exceeds {} bytes", max_bytes));
      }
      if (end == std::string_view::npos) break;
      if (line.ends_with('\r')) line.remove_suffix(1);
      const Status status = HandleLine(line, limits);
      if (!partial_line_.empty()) std::string().swap(partial_line_);
      if (status != Status::kIncomplete) return status;
    }
  }
  return Status::kIncomplete;
}

// A web page can make a browser speak HTTP, TLS or STUN to this port, and chooses later bytes of the stream,
// which would parse as commands. The first line of each of these protocols therefore ends the connection.
RespParser::Status RespParser::HandleInlineCommand(std::string_view line) {
  if (std::ranges::any_of(line, [](char byte) { return absl::ascii_iscntrl(byte) && byte != '\t'; }))
    return ReportProblem(Status::kMalformed, "an inline command has a control character");
  arguments_ =
      absl::StrSplit(absl::string_view(line.data(), line.size()), absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (arguments_.empty()) return Status::kIncomplete;
  if (arguments_.size() == 3 && arguments_[2].starts_with("HTTP/"))
    return ReportProblem(Status::kMalformed, "this port speaks the Redis protocol, not HTTP");
  return Status::kCommand;
}

RespParser::Status RespParser::HandleLine(std::string_view line, Limits limits) {
  if (state_ == State::kPayloadEnd) {
    if (!line.empty())
      return ReportProblem(Status::kMalformed, "a bulk string is longer than its declared length");
    state_ = --remaining_argument_count_ > 0 ? State::kLengthLine : State::kCommandLine;
    return state_ == State::kCommandLine && !is_skipping_ ? Status::kCommand : Status::kIncomplete;
  }
  if (state_ == State::kLengthLine) {
    const std::optional<size_t> size = ParseLength(line, '$');
    if (!size) return ReportProblem(Status::kMalformed, "expected '$' and a length");
    state_ = State::kPayload;
    payload_size_ = *size;
    if (is_skipping_) return Status::kIncomplete;
    if (*size > limits.byte_count - byte_count_) {
      return ReportProblem(Status::kTooLarge,
                           fmt::format("the request has an argument of {} bytes after {} others, but the "
                                       "limit is {} bytes",
                                       *size, byte_count_, limits.byte_count));
    }
    byte_count_ += *size;
    payload_ = net::PayloadBuffer(*size);
    return Status::kIncomplete;
  }

  arguments_.clear();
  byte_count_ = 0;
  is_skipping_ = false;
  is_inline_command_ = !line.starts_with('*');
  if (is_inline_command_) return HandleInlineCommand(line);
  const std::optional<size_t> count = ParseLength(line, '*');
  if (!count) return ReportProblem(Status::kMalformed, "expected a number of arguments after '*'");
  remaining_argument_count_ = *count;
  if (*count > 0) state_ = State::kLengthLine;
  if (*count <= limits.argument_count) return Status::kIncomplete;
  return ReportProblem(Status::kTooLarge, fmt::format("the request has {} arguments, but the limit is {}",
                                                      *count, limits.argument_count));
}

}  // namespace snapknn::server
