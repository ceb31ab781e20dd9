#include "net/frame.h"

namespace snapknn::net {
namespace {

constexpr uint64_t kHelloMagic = 0x006e6e6b70616e73;
constexpr size_t kMaxHelloBytes = 16 << 10;

}  // namespace

Frame CreateHello(Channel channel, const Identity& identity) {
  std::string payload = EncodeIdentity(identity);
  const FrameHeader header{.call_id = kHelloMagic,
                           .payload_size = static_cast<uint32_t>(payload.size()),
                           .code = static_cast<uint8_t>(channel)};
  return {header, std::move(payload)};
}

ErrorCode DecodeErrorCode(uint8_t code) {
  return code <= static_cast<uint8_t>(ErrorCode::kStorage) ? ErrorCode{code} : ErrorCode::kUnreachable;
}

std::optional<Frame> FrameParser::Parse(std::string_view& input) {
  if (input.empty()) return std::nullopt;
  if (header_byte_count_ < sizeof(FrameHeader)) {
    char* destination = reinterpret_cast<char*>(&header_) + header_byte_count_;
    const size_t count = input.copy(destination, sizeof(FrameHeader) - header_byte_count_);
    input.remove_prefix(count);
    header_byte_count_ += count;
    if (header_byte_count_ < sizeof(FrameHeader)) return std::nullopt;
    ValidateHeader();
    has_hello_ = true;
    payload_ = PayloadBuffer(header_.payload_size);
  }
  if (!payload_.Append(input)) return std::nullopt;
  header_byte_count_ = 0;
  return Frame{header_, payload_.TakeBytes()};
}

void FrameParser::ValidateHeader() const {
  const FrameHeader& header = header_;
  if (!has_hello_ && header.call_id != kHelloMagic) {
    throw Error(ErrorCode::kInvalid, "the other side is not a snapknn peer port, or only one side uses TLS");
  }
  if (header.version != kPeerProtocolVersion) {
    throw Error(ErrorCode::kInvalid,
                "peer protocol version is {}, but this node requires {}: the nodes run different releases, "
                "so stop all of them and start them with one release",
                header.version, kPeerProtocolVersion);
  }
  const bool is_valid_hello = header.type == FrameType::kHello && header.code < kChannelCount;
  const bool is_valid_error = header.type == FrameType::kError && header.code != 0;
  const bool is_message =
      header.type == FrameType::kRequest || header.type == FrameType::kReply || is_valid_error;
  if (has_hello_ ? !is_message : !is_valid_hello) {
    throw Error(ErrorCode::kInvalid, "unexpected frame of type {} with code {}",
                static_cast<int>(header.type), header.code);
  }
  const size_t max_bytes = has_hello_ ? kMaxPeerMessageBytes : kMaxHelloBytes;
  if (header.payload_size > max_bytes) {
    throw Error(ErrorCode::kInvalid, "frame payload has {} bytes, but the limit is {}", header.payload_size,
                max_bytes);
  }
}

}  // namespace snapknn::net
