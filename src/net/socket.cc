#include "net/socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <poll.h>

#include <csignal>

#include "base/error.h"
#include "net/tls.h"

namespace snapknn::net {
namespace {

// A failure means that the connection is already lost, which the next transfer reports.
void SetOption(TcpSocket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

tcp_info ReadTcpInfo(TcpSocket& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Socket::Socket(TcpSocket tcp, TlsContext* tls, Side side) : tcp_(std::move(tcp)) {
  boost::system::error_code ignored;
  std::ignore = tcp_.native_non_blocking(true, ignored);
  SetOption(tcp_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (tls == nullptr) return;

  // OpenSSL writes without MSG_NOSIGNAL.
  [[maybe_unused]] static const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  tls_.reset(SSL_new(tls->native_handle()));
  SNAPKNN_CHECK(tls_ != nullptr && SSL_set_fd(tls_.get(), tcp_.native_handle()) == 1);
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                               SSL_MODE_RELEASE_BUFFERS);
  // Both protocols delimit their own messages, so a missing close_notify cannot truncate one.
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Without this, each record takes one system call for its header and one for its body.
  SSL_set_read_ahead(tls_.get(), 1);
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(tls_.get());
}

Socket::Status Socket::ContinueHandshake() {
  if (!tls_) return Status::kOk;
  ERR_clear_error();
  const int return_value = SSL_do_handshake(tls_.get());
  return return_value == 1 ? Status::kOk : ClassifyTlsError(return_value);
}

Socket::Transfer Socket::Read(std::span<char> buffer) {
  if (!tls_) {
    const ssize_t count = recv(tcp_.native_handle(), buffer.data(), buffer.size(), 0);
    if (count > 0) return {Status::kOk, static_cast<size_t>(count)};
    return {count == 0 ? Status::kEndOfInput : ClassifySystemError(Status::kNeedsRead)};
  }
  ERR_clear_error();
  size_t total = 0;
  size_t count = 0;
  do {
    if (SSL_read_ex(tls_.get(), &buffer[total], buffer.size() - total, &count) != 1) {
      return {ClassifyTlsError(0), total};
    }
    total += count;
  } while (total < buffer.size() && (count == SSL3_RT_MAX_PLAIN_LENGTH || SSL_has_pending(tls_.get())));
  return {Status::kOk, total};
}

size_t Socket::CountUnreadBytes() {
  const bool has_tls_input = tls_ && SSL_has_pending(tls_.get());
  return net::CountUnreadBytes(tcp_) + (has_tls_input ? 2 * SSL3_RT_MAX_PACKET_SIZE : 0);
}

Socket::Transfer Socket::Write(std::span<const iovec> buffers) {
  if (!tls_) {
    const msghdr message{.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
    const ssize_t count = buffers.size() == 1 ? send(tcp_.native_handle(), buffers[0].iov_base,
                                                     buffers[0].iov_len, MSG_NOSIGNAL)
                                              : sendmsg(tcp_.native_handle(), &message, MSG_NOSIGNAL);
    if (count < 0) return {ClassifySystemError(Status::kNeedsWrite)};
    return {Status::kOk, static_cast<size_t>(count)};
  }
  ERR_clear_error();
  size_t total = 0;
  for (const iovec& buffer : buffers) {
    for (size_t offset = 0, count = 0; offset < buffer.iov_len; offset += count, total += count) {
      const char* data = static_cast<const char*>(buffer.iov_base) + offset;
      if (SSL_write_ex(tls_.get(), data, buffer.iov_len - offset, &count) != 1)
        return {ClassifyTlsError(0), total};
    }
  }
  return {Status::kOk, total};
}

void Socket::ShutDownOutput() {
  if (tls_) SSL_shutdown(tls_.get());
  shutdown(tcp_.native_handle(), SHUT_WR);
}

Socket::Status Socket::ClassifySystemError(Status blocked_status) {
  if (errno == EAGAIN || errno == EINTR) return blocked_status;
  failure_ = std::system_category().message(errno);
  return Status::kFailed;
}

Socket::Status Socket::ClassifyTlsError(int return_value) {
  switch (SSL_get_error(tls_.get(), return_value)) {
    case SSL_ERROR_WANT_READ:
      return Status::kNeedsRead;
    case SSL_ERROR_WANT_WRITE:
      return Status::kNeedsWrite;
    case SSL_ERROR_ZERO_RETURN:
      return Status::kEndOfInput;
    case SSL_ERROR_SYSCALL:
      return ClassifySystemError(Status::kFailed);
    default:
      failure_ = DescribeTlsFailure(tls_.get(), ERR_get_error());
      return Status::kFailed;
  }
}

size_t CountUnreadBytes(TcpSocket& socket) {
  boost::system::error_code ignored;
  return socket.available(ignored);
}

bool HasPeerEndedOutput(TcpSocket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLRDHUP};
  return !socket.is_open() || poll(&descriptor, 1, 0) > 0;
}

std::chrono::milliseconds GetTimeSinceLastSend(TcpSocket& socket) {
  return std::chrono::milliseconds(ReadTcpInfo(socket).tcpi_last_data_sent);
}

uint64_t CountRetransmissions(TcpSocket& socket) { return ReadTcpInfo(socket).tcpi_total_retrans; }

void SetKeepAlive(TcpSocket& socket, std::chrono::seconds idle_time) {
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_time.count());
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

// The kernel doubles the requested size.
void LimitSendBuffer(TcpSocket& socket) { SetOption(socket, SOL_SOCKET, SO_SNDBUF, 256 << 10); }

void SetSilenceTimeout(TcpSocket& socket, std::chrono::milliseconds timeout) {
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout.count());
}

}  // namespace snapknn::net
