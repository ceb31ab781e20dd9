#include "net/connection.h"

#include <array>
#include <boost/asio/post.hpp>

namespace snapknn::net {
namespace {

// These bound the time for which one connection occupies the event loop.
constexpr size_t kMaxReadBytes = 64 << 10;
constexpr size_t kMaxWriteBytes = 256 << 10;
constexpr size_t kMaxWriteBuffers = 16;

constexpr std::string_view kClosedByPeer = "the peer closed the connection";

}  // namespace

void Connection::Start(TcpSocket socket, TlsContext* tls, Socket::Side side) {
  socket_.emplace(std::move(socket), tls, side);
  state_ = State::kHandshaking;
  ContinueHandshake();
}

void Connection::Close(std::string_view reason) {
  if (IsClosed()) return;
  const auto self = shared_from_this();
  CloseSilently();
  HandleClose(reason);
}

void Connection::CloseSilently() {
  state_ = State::kClosed;
  output_.RemovePrefix(output_.GetByteCount());
  boost::system::error_code ignored;
  if (socket_) std::ignore = GetTcpSocket().close(ignored);
}

void Connection::ContinueHandshake() {
  if (IsClosed()) return;
  const Socket::Status status = socket_->ContinueHandshake();
  if (status == Socket::Status::kOk) {
    state_ = State::kOpen;
    ScheduleTurn();
  } else if (status == Socket::Status::kNeedsRead || status == Socket::Status::kNeedsWrite) {
    GetTcpSocket().async_wait(
        status == Socket::Status::kNeedsRead ? TcpSocket::wait_read : TcpSocket::wait_write,
        [self = shared_from_this()](boost::system::error_code) { self->ContinueHandshake(); });
  } else {
    Close(status == Socket::Status::kFailed ? socket_->GetFailure() : kClosedByPeer);
  }
}

void Connection::ScheduleTurn() {
  if (!IsEstablished() || std::exchange(is_turn_pending_, true)) return;
  boost::asio::post(GetTcpSocket().get_executor(), [self = shared_from_this()] {
    self->is_turn_pending_ = false;
    self->RunTurn();
  });
}

void Connection::RunTurn() {
  if (IsClosed()) return;
  const bool is_posted = std::exchange(is_turn_pending_, true);
  const std::string_view input = CanRead() ? ReadInput() : std::string_view();
  const bool is_blocked = !IsClosed() && !OfferInput(input);
  is_turn_pending_ = is_posted;
  const bool has_written = !IsClosed() && WriteOutput();
  if (IsClosed()) return;

  const bool has_output = output_.GetByteCount() > 0;
  if (!is_blocked && backlog_.empty() && !has_output && !HasPendingReplies()) {
    if (has_input_ended_) return Close(kClosedByPeer);
    if (is_closing_ && !std::exchange(has_output_ended_, true)) socket_->ShutDownOutput();
  }
  const bool can_consume = is_blocked ? has_written : !backlog_.empty();
  if (CanRead() || can_consume || (has_output && !is_waiting_for_output_)) ScheduleTurn();
  HandleEndOfTurn();
}

void Connection::HandleReadable() {
  if (IsClosed()) return;
  // The turn is posted last, so that it follows the handlers that the protocol posts to complete its replies.
  const bool is_posted = std::exchange(is_turn_pending_, true);
  if (CanRead()) {
    const std::string_view input = ReadInput();
    if (!IsClosed()) OfferInput(input);
  }
  is_turn_pending_ = is_posted;
  ScheduleTurn();
}

void Connection::SetReadAheadLimit(size_t byte_count) {
  if (std::exchange(read_ahead_limit_, byte_count) < byte_count && CanRead()) ScheduleTurn();
}

bool Connection::CanRead() const {
  return !is_waiting_for_input_ && !has_input_ended_ &&
         (backlog_.empty() || (is_waiting_for_output_ && backlog_byte_count_ < read_ahead_limit_));
}

std::string_view Connection::ReadInput() {
  thread_local const auto shared_buffer = std::make_unique_for_overwrite<char[]>(kMaxReadBytes);
  std::span<char> buffer = backlog_.empty() ? GetPayloadSpace() : std::span<char>();
  if (buffer.empty()) buffer = {shared_buffer.get(), std::min(kMaxReadBytes, GetMaxReadBytes())};
  const auto [status, byte_count] = socket_->Read(buffer);
  if (status == Socket::Status::kFailed) {
    Close(socket_->GetFailure());
  } else if (status == Socket::Status::kEndOfInput) {
    has_input_ended_ = true;
    WaitForSocket(TcpSocket::wait_error, is_waiting_for_error_);
  } else if (byte_count < buffer.size()) {
    WaitForSocket(TcpSocket::wait_read, is_waiting_for_input_);
  }
  transferred_byte_count_ += byte_count;
  return {buffer.data(), byte_count};
}

bool Connection::OfferInput(std::string_view input) {
  bool is_consumed = true;
  if (!is_closing_ && backlog_.empty()) {
    is_consumed = ConsumeInput(input);
  } else if (!is_closing_) {
    std::string_view rest = backlog_.front();
    is_consumed = ConsumeInput(rest);
    const size_t consumed_count = backlog_.front().size() - rest.size();
    backlog_byte_count_ -= consumed_count;
    if (backlog_.front().erase(0, consumed_count).empty()) backlog_.pop_front();
  }
  if (is_closing_) {
    backlog_.clear();
    backlog_byte_count_ = 0;
    return true;
  }
  if (!input.empty()) {
    if (backlog_.empty() || backlog_.back().size() + input.size() > kMaxReadBytes) backlog_.emplace_back();
    backlog_.back() += input;
    backlog_byte_count_ += input.size();
  }
  return is_consumed;
}

bool Connection::WriteOutput() {
  if (is_waiting_for_output_ || output_.GetByteCount() == 0) return false;
  std::array<iovec, kMaxWriteBuffers> buffers;
  const auto [status, byte_count] = socket_->Write(output_.PeekBuffers(buffers, kMaxWriteBytes));
  output_.RemovePrefix(byte_count);
  transferred_byte_count_ += byte_count;
  if (status == Socket::Status::kNeedsWrite) {
    WaitForSocket(TcpSocket::wait_write, is_waiting_for_output_);
  } else if (status != Socket::Status::kOk) {
    Close(status == Socket::Status::kFailed ? socket_->GetFailure() : kClosedByPeer);
  }
  return byte_count > 0;
}

void Connection::WaitForSocket(TcpSocket::wait_type event, bool& is_waiting) {
  if (std::exchange(is_waiting, true)) return;
  GetTcpSocket().async_wait(event,
                            [self = shared_from_this(), event, &is_waiting](boost::system::error_code) {
                              is_waiting = false;
                              if (event == TcpSocket::wait_error) return self->Close(kClosedByPeer);
                              event == TcpSocket::wait_read ? self->HandleReadable() : self->RunTurn();
                            });
}

}  // namespace snapknn::net
