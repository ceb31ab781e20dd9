// Keeps the requests and replies that a node buffers within FrontEnd::max_buffered_bytes.
//
// Each connection is charged for the bytes that it holds, and for a reply before that reply is computed.
// Large requests and replies may fill three quarters of the limit. The rest is reserved for small ones, so
// clients that read slowly cannot stop the lookups of others.
//
// A large request that does not fit waits in a queue, and later ones leave room for the oldest. Otherwise a
// request that needs most of the limit would never find it free
// (journal/fixes/requests/large-request-starvation.md).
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

// Returns the refusal of a request or reply that would take the process too near its memory limit.
inline std::optional<Error> FindMemoryPressure(size_t message_bytes) {
  constexpr size_t kMinMeasuredBytes = 1 << 20;
  if (message_bytes >= kMinMeasuredBytes && IsMemoryNearLimit()) return CreateMemoryPressureError();
  return std::nullopt;
}

// One connection's share of FrontEnd::buffered_byte_count. Each `added_bytes` is what a request or reply
// needs beyond the bytes that the connection holds.
class BufferCharge {
 public:
  using AdmissionCallback = std::function<void(std::optional<Error> refusal)>;

  explicit BufferCharge(FrontEnd& front_end) : front_end_(front_end) {}
  BufferCharge(const BufferCharge&) = delete;
  BufferCharge& operator=(const BufferCharge&) = delete;
  ~BufferCharge();

  size_t GetByteCount() const { return held_bytes_; }
  void SetByteCount(size_t byte_count);
  void AddByteCount(size_t byte_count) { SetByteCount(held_bytes_ + byte_count); }

  // Returns whether any connection's request is in the queue.
  bool HasQueue() const { return !queue_.charges.empty(); }
  // While this holds, the connection must buffer little input.
  bool IsMemoryShort() const {
    return front_end_.buffered_byte_count > GetLargeRequestCapacity() ||
           charged_bytes_ == GetMaxChargedBytes() || HasQueue();
  }
  bool IsLimitExceeded() const { return front_end_.buffered_byte_count > front_end_.max_buffered_bytes; }

  // Returns whether a request or reply of `message_bytes` fits, regardless of the queue.
  bool HasRoom(size_t message_bytes, size_t added_bytes = 0) const {
    return message_bytes <= kGuaranteedBufferBytes ||
           PredictTotal(added_bytes) <= (message_bytes <= kSmallRequestBytes ? front_end_.max_buffered_bytes
                                                                             : GetLargeRequestCapacity());
  }

  // Returns whether the following functions decide on such a request, instead of HasRoom.
  bool NeedsAdmission(size_t message_bytes, bool is_write) const;
  // Call this whenever the request grows. If it returns false, call WaitForAdmission.
  bool TryAdmitRequest(size_t added_bytes);
  // The connection must read no input until the callback, which may run inside this call. `kernel_bytes` is
  // the input that the kernel may buffer meanwhile. An admission reserves `added_bytes`.
  void WaitForAdmission(size_t added_bytes, size_t kernel_bytes, AdmissionCallback callback);
  bool IsWaiting() const { return wait_.has_value(); }
  // Call this once the request needs no more memory. Ends its reservation, or its wait without a callback.
  void FinishRequest();

  Error CreateShortageError() const {
    return {ErrorCode::kBusy,
            "the node buffers {} bytes of requests and unread replies, which leaves no room for this request "
            "within the limit of {}",
            front_end_.buffered_byte_count, front_end_.max_buffered_bytes};
  }

 private:
  struct Wait {
    size_t added_bytes;
    Duration start_time;
    AdmissionCallback callback;
  };

  static void ScheduleService(FrontEnd& front_end);
  // Returns null unless the requests behind the oldest one exceed the waiting capacity. Then returns the
  // youngest that holds at least half of their mean.
  static BufferCharge* FindExcessRequest(const AdmissionQueue& queue);

  size_t GetLargeRequestCapacity() const { return front_end_.max_buffered_bytes / 4 * 3; }
  // The requests that wait behind the oldest one hold at most this much.
  size_t GetWaitingCapacity() const { return front_end_.max_buffered_bytes / 8; }
  size_t GetOldestRequestCapacity() const { return GetLargeRequestCapacity() + GetWaitingCapacity(); }
  // A connection is charged at most this much. A valid request that exceeds a small limit by itself is
  // therefore admitted alone, instead of being refused forever.
  size_t GetMaxChargedBytes() const { return front_end_.max_buffered_bytes / 8 * 5; }
  size_t PredictChargedBytes(size_t added_bytes) const {
    return std::min(std::max(held_bytes_ + added_bytes, reserved_bytes_), GetMaxChargedBytes());
  }
  size_t PredictTotal(size_t added_bytes) const {
    return front_end_.buffered_byte_count - charged_bytes_ + PredictChargedBytes(added_bytes);
  }
  const BufferCharge& GetOldestCharge() const { return *queue_.charges.begin()->second; }
  bool IsOldest() const { return !HasQueue() || sequence_number_ <= GetOldestCharge().sequence_number_; }
  bool HasWaitedLong() const;
  // Returns the room that younger requests leave for this one.
  size_t EstimateMissingBytes() const;
  bool TryReserveBytes(size_t added_bytes);
  // Ends the wait or the reservation if that is due.
  void ServeRequest(Duration now);
  void RefuseRequest(const AdmissionCallback& callback);
  void RecordProgress();
  void SetKernelBytes(size_t byte_count);
  void LeaveQueue();

  FrontEnd& front_end_;
  AdmissionQueue& queue_ = front_end_.admission_queue;
  size_t held_bytes_ = 0;
  size_t charged_bytes_ = 0;
  uint64_t overtaking_generation_ = 0;
  uint64_t refused_sequence_number_ = 0;  // The next large request inherits it, unless it is zero.

  // The state of the current large request.
  uint64_t sequence_number_ = 0;  // Zero if there is none.
  size_t admitted_bytes_ = 0;     // A charge up to this size needs no further room.
  size_t reserved_bytes_ = 0;
  size_t kernel_bytes_ = 0;
  bool is_queued_ = false;  // From its first wait until it is complete or stalls.
  std::optional<Wait> wait_;
  Duration progress_time_{};
  size_t progress_bytes_ = 0;
};

}  // namespace snapknn::server
