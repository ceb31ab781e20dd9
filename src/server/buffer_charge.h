// Keeps the requests and replies that a node buffers within FrontEnd::max_buffered_bytes.
//
// Each connection is charged for the bytes that it holds, and for a reply before that reply is computed.
// Large requests and replies may fill three quarters of the limit. The rest is reserved for small ones, so
// clients that read slowly cannot stop the lookups of others.
#pragma once

#include "base/memory_pressure.h"
#include "server/front_end.h"

namespace snapknn::server {

constexpr size_t kSmallRequestBytes = 64 << 10;
// A connection may hold this much even while the node is at its limit.
constexpr size_t kGuaranteedBufferBytes = 4 << 10;

// Returns the memory that a running lookup holds beside its lists: an entry per user, and the attempts at
// both copies of each user. All large lookups together have only the attempts of a few slices.
inline size_t EstimateLookupStateBytes(const node::LookupRequest& request) {
  constexpr size_t kEntryBytes = 100;
  constexpr size_t kAttemptBytes = 300;
  return request.user_ids.size() * (kEntryBytes + (request.IsLarge() ? 0 : kAttemptBytes));
}

// Returns the size by which a reply is admitted. The state of its command never makes a small reply a large
// one.
constexpr size_t GetMessageBytes(size_t reply_bytes, size_t state_bytes) {
  return std::max(reply_bytes, std::min(reply_bytes + state_bytes, kSmallRequestBytes));
}

// One connection's share of FrontEnd::buffered_byte_count.
class BufferCharge {
 public:
  explicit BufferCharge(FrontEnd& front_end) : front_end_(front_end) {}
  BufferCharge(const BufferCharge&) = delete;
  BufferCharge& operator=(const BufferCharge&) = delete;
  ~BufferCharge() { SetByteCount(0); }

  size_t GetByteCount() const { return byte_count_; }
  void SetByteCount(size_t byte_count) {
    front_end_.buffered_byte_count = PredictTotal(byte_count);
    byte_count_ = std::min(byte_count, GetMaxByteCount());
  }
  void AddByteCount(size_t byte_count) { SetByteCount(byte_count_ + byte_count); }

  // While this holds, the connection must accept no large request and buffer little output.
  bool IsMemoryShort() const {
    return front_end_.buffered_byte_count > GetLargeRequestCapacity() || byte_count_ == GetMaxByteCount();
  }
  bool IsLimitExceeded() const { return front_end_.buffered_byte_count > front_end_.max_buffered_bytes; }

  // Returns whether a request or reply of `message_bytes` fits, of which `added_bytes` are not charged yet.
  bool HasRoom(size_t message_bytes, size_t added_bytes = 0) const {
    return message_bytes <= kGuaranteedBufferBytes ||
           PredictTotal(byte_count_ + added_bytes) <= (message_bytes <= kSmallRequestBytes
                                                           ? front_end_.max_buffered_bytes
                                                           : GetLargeRequestCapacity());
  }

  // Returns why such a request or reply is refused, or nothing.
  std::optional<Error> FindShortage(size_t message_bytes, size_t added_bytes = 0) const {
    constexpr size_t kMinMeasuredBytes = 1 << 20;
    if (!HasRoom(message_bytes, added_bytes)) return CreateShortageError();
    if (message_bytes >= kMinMeasuredBytes && IsMemoryNearLimit()) return CreateMemoryPressureError();
    return std::nullopt;
  }

  Error CreateShortageError() const {
    return {ErrorCode::kBusy,
            "the node buffers {} bytes of requests and unread replies, which leaves no room for this request "
            "within the limit of {}",
            front_end_.buffered_byte_count, front_end_.max_buffered_bytes};
  }

 private:
  size_t GetLargeRequestCapacity() const { return front_end_.max_buffered_bytes / 4 * 3; }
  // A connection is charged at most this much. A valid request that exceeds a small limit by itself is
  // therefore admitted alone, instead of being refused forever.
  size_t GetMaxByteCount() const { return front_end_.max_buffered_bytes / 8 * 5; }
  size_t PredictTotal(size_t byte_count) const {
    return front_end_.buffered_byte_count - byte_count_ + std::min(byte_count, GetMaxByteCount());
  }

  FrontEnd& front_end_;
  size_t byte_count_ = 0;
};

}  // namespace snapknn::server
