// Keeps the number of client connections, and the memory that they hold beside their requests and replies,
// within the node's limits.
//
// The connections' state, their kernel buffers and the pipelines that they read ahead each have a guaranteed
// share. Beyond it, they use the memory that the node's data does not require.
#pragma once

#include "server/front_end.h"

namespace snapknn::server {

// Returns whether the connections may take `byte_count` further bytes beyond their shares.
bool HasSpareMemory(const FrontEnd& front_end, size_t byte_count);

// One connection's entry in FrontEnd::connections.
class ConnectionSlot {
 public:
  enum class Protocol : uint8_t { kResp, kHttp };

  // Closes the oldest unauthenticated connections if this one does not fit. The functions are not called
  // inside the constructor or after RecordClose.
  ConnectionSlot(FrontEnd& front_end, Protocol protocol, std::function<net::TcpSocket&()> get_socket,
                 std::function<void()> close_connection);
  ConnectionSlot(const ConnectionSlot&) = delete;
  ConnectionSlot& operator=(const ConnectionSlot&) = delete;
  ~ConnectionSlot();

  // An excess connection did not fit even then. It may only receive GetRefusal or the answer to a health
  // check.
  bool IsExcess() const { return refusal_.has_value(); }
  const std::optional<Error>& GetRefusal() const { return refusal_; }

  // Call this when the client has shown that it has a role. No new connection displaces it after that.
  void RecordAuthentication();
  // The memory stays counted until the destructor, since running commands may keep the connection's state.
  void RecordClose();

  // While the node reads a connection, its unread input is no reason to reset it.
  void SetReading(bool is_reading) { is_reading_ = is_reading; }
  // Call this before a large upload is read. Otherwise the kernel enlarges the receive buffer until a small
  // node cannot let the connection's next upload wait for admission.
  void LimitReceiveBuffer();

  void SetReadAheadBytes(size_t byte_count);
  bool CanReadAhead() const;

  // Awaits `wait`, and stops it once the client has closed its side. TCP does not show whether such a client
  // still reads, so a short wait completes even then.
  Task<pb::SnapshotRecord> WaitWhileConnected(std::function<Task<pb::SnapshotRecord>(std::stop_token)> wait);

 private:
  using Position = std::list<ConnectionSlot*>::iterator;

  static void ScheduleInspection(FrontEnd& front_end);
  static void InspectConnections(FrontEnd& front_end);

  std::optional<Error> MakeRoom(size_t byte_count);
  void JoinQueue(ConnectionQueue& queue, size_t byte_count);
  void LeaveQueue();
  void SetStateBytes(size_t byte_count);
  void InspectSocket(Duration now);
  size_t GetStalledKernelBytes() const { return kernel_bytes_ - draining_bytes_; }
  void EvictConnection();

  FrontEnd& front_end_;
  ClientConnections& connections_ = front_end_.connections;
  const std::function<net::TcpSocket&()> get_socket_;
  const std::function<void()> close_connection_;
  const Duration accept_time_ = front_end_.runtime.GetMonotonicTime();
  std::optional<Error> refusal_;
  std::optional<Position> open_position_;
  ConnectionQueue* queue_ = nullptr;  // Null once the connection is authenticated or closed.
  Position queue_position_;
  size_t queued_bytes_ = 0;
  size_t state_bytes_ = 0;
  size_t kernel_bytes_ = 0;
  size_t draining_bytes_ = 0;
  bool is_reading_ = false;
  bool is_receive_buffer_limited_ = false;
  size_t read_ahead_bytes_ = 0;
  std::optional<Duration> wait_start_time_;
  std::stop_source wait_stop_;
};

}  // namespace snapknn::server
