// Parses the input as a peer's byte stream, whole and byte by byte. The frames must reproduce the stream.
#include "base/bytes.h"
#include "base/error.h"
#include "net/frame.h"

namespace snapknn {
namespace {

// Returns the encoding of the frames before the first invalid header.
std::string ParseStream(std::string_view stream, size_t chunk_size) {
  net::FrameParser parser;
  std::string encoding;
  try {
    for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
      for (std::string_view chunk = stream.substr(offset, chunk_size); !chunk.empty();) {
        if (const std::optional<net::Frame> frame = parser.Parse(chunk)) {
          AppendValue(encoding, frame->header);
          encoding += frame->payload;
        }
      }
    }
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kInvalid);
  }
  return encoding;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view stream(data, size);
  const std::string encoding = ParseStream(stream, size);
  SNAPKNN_CHECK(stream.starts_with(encoding));
  SNAPKNN_CHECK(encoding == ParseStream(stream, 1));
  return 0;
}

}  // namespace snapknn
