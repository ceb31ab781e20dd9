// The input and output buffers of a connection.
#pragma once

#include <sys/uio.h>

#include <list>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace snapknn::net {

// Collects a payload whose size the sender has declared. The capacity stays within a constant factor of the
// bytes that have arrived.
class PayloadBuffer {
 public:
  explicit PayloadBuffer(size_t declared_size = 0) : declared_size_(declared_size) {}

  size_t GetReceivedByteCount() const { return received_count_; }
  // Returns the space for the next bytes if many are missing. Append does not copy bytes that were read into
  // it.
  std::span<char> GetFreeSpace();
  // Moves bytes from `input` until the payload is complete, and returns whether it is.
  bool Append(std::string_view& input);
  std::string TakeBytes() { return std::exchange(*this, PayloadBuffer()).bytes_; }

 private:
  void Reserve(size_t size);

  std::string bytes_;
  size_t declared_size_;
  size_t received_count_ = 0;
};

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
