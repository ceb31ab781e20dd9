#include "server/connection_slot.h"

#include "base/memory_pressure.h"
#include "net/socket_memory.h"

namespace snapknn::server {
namespace {

// Covers a TLS handshake, and after it the commands and replies of an unauthenticated client.
constexpr size_t kAuthenticationBytes = 64 << 10;
// A wait ignores the end of the input for this long.
constexpr Duration kGracePeriod = 2s;
// The cluster's capacity falls once a node requires 75% of its limit.
constexpr double kMaxRequiredFraction = 0.7;
// An inspection takes about 0.5 ms, and each of 10,000 connections gets one per second.
constexpr Duration kInspectionPeriod = 100ms;
constexpr size_t kConnectionsPerInspection = 1024;
constexpr size_t kMinFrozenBufferBytes = 32 << 10;
// The kernel enlarges a receive buffer up to this size by default.
constexpr size_t kMaxReceiveBufferBytes = 32 << 20;

// Includes the kernel's socket, and the few kilobytes of buffers that every connection is guaranteed.
size_t EstimateStateBytes(ConnectionSlot::Protocol protocol, bool uses_tls) {
  if (protocol == ConnectionSlot::Protocol::kResp) return uses_tls ? 40 << 10 : 12 << 10;
  return uses_tls ? 96 << 10 : 20 << 10;
}

}  // namespace

// Memory that connections have held for some seconds is also part of the required memory, and then counts
// twice.
bool HasSpareMemory(const FrontEnd& front_end, size_t byte_count) {
  const ClientConnections& connections = front_end.connections;
  const ResourceUsage usage = front_end.runtime.GetResourceUsage();
  const size_t total_bytes = usage.required_memory_bytes + connections.state_bytes +
                             connections.kernel_bytes + connections.read_ahead_bytes + byte_count;
  return total_bytes <= kMaxRequiredFraction * usage.memory_limit_bytes && !IsMemoryNearLimit();
}

ConnectionSlot::ConnectionSlot(FrontEnd& front_end, Protocol protocol,
                               std::function<net::TcpSocket&()> get_socket,
                               std::function<void()> close_connection)
    : front_end_(front_end),
      get_socket_(std::move(get_socket)),
      close_connection_(std::move(close_connection)) {
  const bool uses_tls = front_end.tls != nullptr;
  const bool must_authenticate = uses_tls || front_end.credentials.IsRequired();
  const size_t byte_count =
      EstimateStateBytes(protocol, uses_tls) + (must_authenticate ? kAuthenticationBytes : 0);
  refusal_ = MakeRoom(byte_count);
  if (refusal_) {
    ConnectionQueue& queue =
        protocol == Protocol::kResp ? connections_.excess_resp : connections_.excess_http;
    while (!queue.slots.empty() && (queue.slots.size() >= front_end.connection_limits.excess_count ||
                                    queue.byte_count >= front_end.max_buffered_bytes / 4))
      queue.slots.front()->EvictConnection();
    JoinQueue(queue, byte_count);
  } else {
    ++front_end.connection_count;
    SetStateBytes(byte_count);
    if (must_authenticate) JoinQueue(connections_.unauthenticated, byte_count);
  }
  if (connections_.open_slots.empty()) ScheduleInspection(front_end);
  open_position_ = connections_.open_slots.insert(connections_.open_slots.end(), this);
}

ConnectionSlot::~ConnectionSlot() {
  RecordClose();
  SetStateBytes(0);
  SetReadAheadBytes(0);
}

std::optional<Error> ConnectionSlot::MakeRoom(size_t byte_count) {
  const size_t share_bytes = front_end_.max_buffered_bytes;
  const size_t max_count = front_end_.connection_limits.client_count;
  const ConnectionQueue& queue = connections_.unauthenticated;
  while (true) {
    const bool is_at_limit = front_end_.connection_count >= max_count;
    if (!is_at_limit &&
        (connections_.state_bytes + byte_count <= share_bytes || HasSpareMemory(front_end_, byte_count)))
      return std::nullopt;
    if (queue.slots.empty()) {
      const char* reason = "and its --memory-limit leaves no room for another";
      if (is_at_limit) {
        reason = max_count < kMaxClientConnections
                     ? "and its limit on open files (RLIMIT_NOFILE) leaves no room for another"
                     : "which is the limit";
      }
      return Error(ErrorCode::kBusy, "the node has {} connections, {}", front_end_.connection_count, reason);
    }
    queue.slots.front()->EvictConnection();
  }
}

void ConnectionSlot::JoinQueue(ConnectionQueue& queue, size_t byte_count) {
  queue_ = &queue;
  queue_position_ = queue.slots.insert(queue.slots.end(), this);
  queued_bytes_ = byte_count;
  queue.byte_count += byte_count;
}

void ConnectionSlot::LeaveQueue() {
  queue_->slots.erase(queue_position_);
  std::exchange(queue_, nullptr)->byte_count -= queued_bytes_;
}

void ConnectionSlot::RecordAuthentication() {
  if (queue_ != &connections_.unauthenticated) return;
  LeaveQueue();
  SetStateBytes(state_bytes_ - kAuthenticationBytes);
}

void ConnectionSlot::RecordClose() {
  if (!open_position_) return;
  connections_.open_slots.erase(*open_position_);
  open_position_.reset();
  if (connections_.open_slots.empty()) front_end_.runtime.CancelTimer(connections_.inspection_timer);
  if (queue_ != nullptr) LeaveQueue();
  if (!IsExcess()) --front_end_.connection_count;
  connections_.kernel_bytes -= kernel_bytes_;
  connections_.draining_bytes -= draining_bytes_;
  SetSocketBufferBytes(connections_.kernel_bytes);
  wait_stop_.request_stop();
}

void ConnectionSlot::EvictConnection() {
  if (!IsExcess()) net::DiscardBuffersOnClose(get_socket_());
  RecordClose();
  SetStateBytes(0);
  close_connection_();
}

void ConnectionSlot::SetStateBytes(size_t byte_count) {
  connections_.state_bytes += byte_count - std::exchange(state_bytes_, byte_count);
}

void ConnectionSlot::LimitReceiveBuffer() {
  if (front_end_.max_buffered_bytes < kMaxReceiveBufferBytes &&
      !std::exchange(is_receive_buffer_limited_, true))
    net::FreezeReceiveBuffer(get_socket_());
}

void ConnectionSlot::SetReadAheadBytes(size_t byte_count) {
  connections_.read_ahead_bytes += byte_count - std::exchange(read_ahead_bytes_, byte_count);
}

bool ConnectionSlot::CanReadAhead() const {
  return connections_.read_ahead_bytes < front_end_.max_buffered_bytes / 2 || HasSpareMemory(front_end_, 0);
}

Task<pb::SnapshotRecord> ConnectionSlot::WaitWhileConnected(
    std::function<Task<pb::SnapshotRecord>(std::stop_token)> wait) {
  wait_start_time_ = front_end_.runtime.GetMonotonicTime();
  Result<pb::SnapshotRecord> record = co_await CatchError(wait(wait_stop_.get_token()));
  wait_start_time_.reset();
  if (wait_stop_.stop_requested() && !record.IsOk() && record.GetError().GetCode() == ErrorCode::kTryAgain)
    throw Error(ErrorCode::kTryAgain, "the client closed its side of the connection, which ends the wait");
  co_return std::move(record.GetValue());
}

void ConnectionSlot::InspectSocket(Duration now) {
  const net::KernelBufferBytes buffers = net::ReadKernelBufferBytes(get_socket_());
  const size_t byte_count = buffers.GetTotal();
  const size_t draining_bytes = is_reading_ && queue_ == nullptr ? buffers.input_bytes : 0;
  connections_.draining_bytes += draining_bytes - std::exchange(draining_bytes_, draining_bytes);
  connections_.kernel_bytes += byte_count - std::exchange(kernel_bytes_, byte_count);
  // A connection that the node reads promptly buffers little, and keeps the throughput of a growing window.
  if (connections_.kernel_bytes > front_end_.max_buffered_bytes / 4 && byte_count >= kMinFrozenBufferBytes)
    net::FreezeReceiveBuffer(get_socket_());
  if (wait_start_time_ && now - *wait_start_time_ >= kGracePeriod && net::HasPeerEndedOutput(get_socket_()))
    wait_stop_.request_stop();
}

void ConnectionSlot::ScheduleInspection(FrontEnd& front_end) {
  front_end.connections.inspection_timer =
      front_end.runtime.StartTimer(kInspectionPeriod, [&front_end] { InspectConnections(front_end); });
}

// The kernel accepts input without asking, so only a reset can free the buffers of a socket.
void ConnectionSlot::InspectConnections(FrontEnd& front_end) {
  ScheduleInspection(front_end);
  ClientConnections& connections = front_end.connections;
  std::list<ConnectionSlot*>& open_slots = connections.open_slots;
  const Duration now = front_end.runtime.GetMonotonicTime();
  std::vector<ConnectionSlot*> slots(std::min(open_slots.size(), kConnectionsPerInspection));
  for (ConnectionSlot*& slot : slots) {
    slot = open_slots.front();
    slot->InspectSocket(now);
    open_slots.splice(open_slots.end(), open_slots, open_slots.begin());
  }
  SetSocketBufferBytes(connections.kernel_bytes);
  const auto exceeds_share = [&] {
    const size_t upload_bytes = front_end.admission_queue.kernel_bytes +
                                std::min(connections.draining_bytes, front_end.GetMaxRequestBytes());
    return connections.kernel_bytes > front_end.max_buffered_bytes + upload_bytes &&
           !HasSpareMemory(front_end, 0);
  };
  if (!exceeds_share()) return;
  const size_t fair_share_bytes = front_end.max_buffered_bytes / open_slots.size();
  std::ranges::sort(slots, std::greater(), [](const ConnectionSlot* slot) {
    return std::pair(slot->queue_ != nullptr, slot->GetStalledKernelBytes());
  });
  for (ConnectionSlot* slot : slots) {
    if (slot->GetStalledKernelBytes() <= fair_share_bytes) continue;
    slot->EvictConnection();
    if (!exceeds_share()) break;
  }
}

}  // namespace snapknn::server
