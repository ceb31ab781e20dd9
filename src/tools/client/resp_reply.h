// The client's half of RESP2: command encoding and incremental reply parsing.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace snapknn::client {

void AppendCommand(std::string& output, std::span<const std::string_view> arguments);

struct RespReply {
  enum class Type : uint8_t { kNil, kInteger, kString, kError, kArray };

  // The accessors throw Error(kInvalid) if the reply has another type.
  int64_t GetInteger() const;
  std::string& GetString();
  std::vector<RespReply>& GetElements(size_t minimum_count = 0);

  // Throws the Error that an error reply stands for. NOAUTH, NOPERM, ERR and other codes that ErrorCode lacks
  // become kInvalid, and stay in the message.
  void ThrowIfError() const;

  Type type = Type::kNil;
  int64_t integer = 0;
  std::string text;  // The contents of a string or an error.
  std::vector<RespReply> elements;
};

// Splits a byte stream into replies, in time linear in its length.
class RespReplyParser {
 public:
  // Returns the buffer for the next received bytes. CommitBytes reports how many were stored in it.
  std::span<char> GetFreeSpace();
  void CommitBytes(size_t byte_count) { end_ += byte_count; }

  // Returns the next reply if it is complete. Throws Error(kInvalid) if the stream is not RESP2.
  std::optional<RespReply> TakeReply();

 private:
  std::string buffer_;
  size_t begin_ = 0;                 // The next reply starts at this offset.
  size_t scanned_end_ = 0;           // Its complete values end here.
  size_t end_ = 0;                   // The received bytes end here.
  int64_t missing_value_count_ = 1;  // The reply has this many more values after scanned_end_.
};

}  // namespace snapknn::client
