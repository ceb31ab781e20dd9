// Incremental parsing of Redis commands, as arrays of bulk strings or inline.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/buffers.h"

namespace snapknn::server {

class RespParser {
 public:
  enum class Status : uint8_t {
    kIncomplete,
    kCommand,
    kTooLarge,   // Reported as soon as it is known. The rest of the command is then skipped.
    kMalformed,  // The stream cannot be parsed any further.
  };

  struct Limits {
    size_t argument_count;
    size_t byte_count;
  };

  // Removes a prefix of `input`, up to the end of the next command.
  Status ParseCommand(std::string_view& input, Limits limits);
  std::span<char> GetPayloadSpace() { return payload_.GetFreeSpace(); }

  // Returns whether the client owes the rest of a command, even of one that is being skipped.
  bool IsInsideCommand() const { return state_ != State::kCommandLine || !partial_line_.empty(); }
  // Returns the bytes received of an incomplete command that is not being skipped.
  size_t GetPartialByteCount() const;
  // Returns the declared bytes that its current argument still lacks.
  size_t GetMissingByteCount() const;
  // Returns the memory that an incomplete command or line occupies.
  size_t GetBufferedByteCount() const {
    return GetPartialByteCount() + partial_line_.size() + arguments_.size() * sizeof(std::string);
  }
  // Frees the arguments, and skips the rest of an incomplete command.
  void DiscardCommand();

  // Valid after kCommand, until the next call. The caller may move from the strings.
  std::vector<std::string>& GetArguments() { return arguments_; }
  bool IsInlineCommand() const { return is_inline_command_; }
  // Returns about the size of the last command, even after its arguments have been moved or discarded.
  size_t GetCommandByteCount() const { return byte_count_; }
  // Describes the last kTooLarge or kMalformed.
  const std::string& GetProblem() const { return problem_; }

 private:
  enum class State : uint8_t { kCommandLine, kLengthLine, kPayload, kPayloadEnd };

  // The fast path for a well-formed array that `input` holds in full. Otherwise returns false and consumes
  // nothing.
  bool ParseSmallCommand(std::string_view& input, Limits limits);
  Status HandleLine(std::string_view line, Limits limits);
  Status HandleInlineCommand(std::string_view line);
  Status ReportProblem(Status status, std::string problem);

  State state_ = State::kCommandLine;
  std::string partial_line_;
  std::vector<std::string> arguments_;
  size_t remaining_argument_count_ = 0;
  net::PayloadBuffer payload_;
  size_t payload_size_ = 0;  // While skipping, the bytes that remain.
  size_t byte_count_ = 0;
  bool is_skipping_ = false;
  bool is_inline_command_ = false;
  std::string problem_;
};

}  // namespace snapknn::server
