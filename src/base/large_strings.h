// Copies and grows strings of many megabytes without holding their bytes twice.
#pragma once

#include <string>

#include "base/bytes.h"

namespace snapknn {

// Smaller strings are copied as usual.
constexpr size_t kLargeStringBytes = 256 << 10;

// Returns the pages of a string to the system while a reader passes over it once.
class PrefixReleaser {
 public:
  explicit PrefixReleaser(std::string& bytes) : bytes_(bytes) {}

  // The bytes before `offset` become unspecified. Pages are released in steps of kLargeStringBytes, and the
  // result is whether this call has taken a step.
  bool ReleasePrefix(size_t offset) {
    if (offset - released_byte_count_ < kLargeStringBytes) return false;
    ReleaseStep(offset);
    return true;
  }

 private:
  void ReleaseStep(size_t offset);

  std::string& bytes_;
  size_t released_byte_count_ = 0;
};

// Makes room for `byte_count` further bytes. The unused capacity takes no memory, since nothing touches it.
void ReserveAdditionalBytes(std::string& bytes, size_t byte_count);

template <typename T>
void AppendToLargeString(std::string& bytes, const T& value) {
  ReserveAdditionalBytes(bytes, sizeof(T));
  AppendValue(bytes, value);
}

// Appends `source` to `destination`, and frees it meanwhile.
void MoveBytes(std::string source, std::string& destination);

}  // namespace snapknn
