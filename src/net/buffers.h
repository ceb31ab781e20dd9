// The input and output buffers of a connection.
#pragma once

#include <sys/uio.h>

#include <list>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace snapknn::net {

// Moves bytes from `input` to `payload` until it has `declared_size` bytes, and returns whether it has. The
// sender declares that size, so the capacity stays within a constant factor of the bytes actually received.
bool AppendPayload(std::string& payload, size_t declared_size, std::string_view& input);

// Bytes that wait to be written. Small messages are coalesced, large ones are shared, and an empty queue
// holds no memory.
class OutputQueue {
 public:
  // Returns the buffer to append to, valid until the next call of another method.
  std::string& GetTail();
  void Append(SharedBytes bytes);
  void Append(std::string bytes);

  size_t GetByteCount() const { return sealed_byte_count_ + tail_.size(); }
  // Also counts the removed part of the first buffer, which is freed only as a whole.
  size_t GetRetainedByteCount() const { return front_offset_ + GetByteCount(); }

  // Fills `buffers` with the first bytes, at most `max_byte_count`, and returns the part that it filled.
  std::span<iovec> PeekBuffers(std::span<iovec> buffers, size_t max_byte_count) const;
  void RemovePrefix(size_t byte_count);

 private:
  void SealTail();

  std::list<SharedBytes> sealed_;
  size_t front_offset_ = 0;  // Bytes of sealed_.front() that were removed.
  size_t sealed_byte_count_ = 0;
  std::string tail_;
};

}  // namespace snapknn::net
