// Parses the input as a segment. Since mutations rarely pass a checksum, it also encodes the input as a valid
// segment, and requires that a changed byte or a truncation is detected.
#include "base/bytes.h"
#include "base/error.h"
#include "segments/segment_format.h"

namespace snapknn {
namespace {

bool IsValidSegment(std::string_view bytes) {
  try {
    segments::VerifySegment(bytes);
    return true;
  } catch (const Error& error) {
    SNAPKNN_CHECK(error.GetCode() == ErrorCode::kStorage);
    return false;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string input(data, size);
  IsValidSegment(input);
  if (size < 4) return 0;

  const size_t split = LoadValue<uint16_t>(input, 0) % size;
  const std::vector<segments::Section> sections = {{1, input.substr(0, split)}, {2, input.substr(split)}};
  std::string segment = segments::EncodeSegment({1, size}, sections);
  SNAPKNN_CHECK(IsValidSegment(segment));
  const size_t offset = LoadValue<uint16_t>(input, 1) % segment.size();
  SNAPKNN_CHECK(!IsValidSegment(segment.substr(0, offset)));
  segment[offset] ^= 1 << (size % 8);
  SNAPKNN_CHECK(!IsValidSegment(segment));
  return 0;
}

}  // namespace snapknn
