#include "base/large_strings.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/allocator.h"
#include "base/scheduling.h"

namespace snapknn {

void PrefixReleaser::ReleaseStep(size_t offset) {
  offset -= reinterpret_cast<uintptr_t>(bytes_.data() + offset) % getpagesize();
  ReleasePages(std::span(bytes_).first(offset).subspan(std::exchange(released_byte_count_, offset)));
}

void ReserveAdditionalBytes(std::string& bytes, size_t byte_count) {
  const size_t size = bytes.size() + byte_count;
  if (size <= bytes.capacity()) return;
  std::string larger;
  larger.reserve(std::max(size, 2 * bytes.size()));
  MoveBytes(std::move(bytes), larger);
  bytes = std::move(larger);
}

void MoveBytes(std::string source, std::string& destination) {
  ReserveAdditionalBytes(destination, source.size());
  PrefixReleaser releaser(source);
  for (size_t offset = 0; offset < source.size(); offset += kLargeStringBytes) {
    if (releaser.ReleasePrefix(offset)) YieldIfDue();
    destination.append(source, offset, kLargeStringBytes);
  }
}

}  // namespace snapknn
