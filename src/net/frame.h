// The peer protocol's wire format: a sequence of frames, each a little-endian header and a payload.
//
// The first frame in each direction is a hello. Its payload is an Identity: the connecting side sends that of
// the process that it expects, and the accepting side its own. Each side compares the two before it takes
// another frame. The connecting side sends requests without waiting, and the accepting side sends replies and
// errors in any order.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "net/buffers.h"
#include "net/transport.h"

namespace snapknn::net {

// Nodes communicate only if their versions are equal, so this value, the header and the hello must never
// change again. The cluster version governs everything else (protocol/release.h).
constexpr uint16_t kPeerProtocolVersion = 8;

enum class FrameType : uint8_t { kHello = 0, kRequest = 1, kReply = 2, kError = 3 };

struct FrameHeader {
  uint64_t call_id = 0;  // In a hello, the bytes "snapknn\0".
  uint32_t payload_size = 0;
  uint16_t version = kPeerProtocolVersion;
  FrameType type = FrameType::kHello;
  uint8_t code = 0;  // The Channel of a hello, the method of a request, or the ErrorCode of an error.
};
static_assert(sizeof(FrameHeader) == 16);

struct Frame {
  FrameHeader header;
  std::string payload;  // An error's payload is its message.
};

Frame CreateHello(Channel channel, const Identity& identity);

// A code that this release does not know becomes kUnreachable, which promises nothing about the call.
ErrorCode DecodeErrorCode(uint8_t code);

class FrameParser {
 public:
  // Consumes `input` up to the end of the next frame and returns that frame, or consumes all of it and
  // returns nothing. Throws Error(kInvalid) for a bad header, after which the parser is unusable.
  std::optional<Frame> Parse(std::string_view& input);
  std::span<char> GetPayloadSpace() { return payload_.GetFreeSpace(); }

 private:
  void ValidateHeader() const;

  FrameHeader header_;
  PayloadBuffer payload_;
  uint8_t header_byte_count_ = 0;
  bool has_hello_ = false;
};

}  // namespace snapknn::net
