// Bounds how long a client's input has waited in its socket, which the time of a read does not show.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

#include "base/runtime.h"
#include "net/socket.h"

namespace snapknn::server {

// Follows the progress of the event loop with a periodic timer. The kernel reports ready descriptors in
// order, the timer's included, so a tick runs only after the reads of all sockets that were ready when it was
// armed.
class ArrivalClock {
 public:
  explicit ArrivalClock(Runtime& runtime);
  ArrivalClock(const ArrivalClock&) = delete;
  ArrivalClock& operator=(const ArrivalClock&) = delete;
  ~ArrivalClock() { runtime_.CancelTimer(timer_); }

  // Input that the event loop has just reported arrived no earlier than this time.
  Duration GetEarliestArrivalTime() const { return tick_times_.front(); }
  // Returns the same for the input that came while `socket` was in the listen backlog, if there is any.
  std::optional<Duration> GetBacklogArrivalTime(net::TcpSocket& socket) const;
  // Returns whether the event loop has stood still after `time` for longer than clients commonly wait.
  bool HasPausedSince(Duration time) const;

 private:
  void RecordTick();

  Runtime& runtime_;
  std::array<Duration, 3> tick_times_{};  // Ascending.
  Duration pause_end_time_ = Duration::min();
  Runtime::TimerId timer_ = 0;
};

// Dates the requests of one connection. Each `now` is a monotonic time.
class ArrivalTracker {
 public:
  explicit ArrivalTracker(const ArrivalClock& clock, std::optional<Duration> backlog_arrival_time)
      : clock_(clock), arrival_time_(backlog_arrival_time) {}

  // Call this when the protocol sees input, and again for the `byte_count` bytes that it consumes.
  void RecordInput(size_t byte_count);
  // Call this when all input has been consumed, and the connection waits for more.
  void RecordDrain(Duration now, bool has_partial_request);
  // Call this between two requests of a stream that may never drain. `count_waiting_bytes` returns an upper
  // bound on the input that has arrived but has not been consumed.
  void RecordRequestEnd(Duration now, absl::FunctionRef<size_t()> count_waiting_bytes);

  // Returns a lower bound on when the current request arrived. Valid from RecordInput until RecordDrain.
  Duration GetArrivalTime() const { return arrival_time_.value(); }
  // Returns whether input has become stale that may have filled the socket's buffer. The client may then hold
  // any amount of equally old input, so every later request of the connection counts as stale too.
  bool IsPermanentlyStale() const { return is_permanently_stale_; }

 private:
  // Returns the new value of IsPermanentlyStale.
  bool UpdateStaleness(Duration now);

  // All input after the next `byte_count` bytes has arrived after `time`.
  struct Mark {
    Duration time;
    size_t byte_count;
  };

  const ArrivalClock& clock_;
  std::optional<Duration> arrival_time_;
  std::optional<Duration> silence_start_time_;  // Set while the client owes the rest of a request.
  std::optional<Mark> mark_;
  size_t undrained_byte_count_ = 0;  // Consumed since the connection was last drained.
  bool is_permanently_stale_ = false;
};

}  // namespace snapknn::server
