// Non-blocking reads and writes on a TCP socket, with optional TLS.
//
// This calls OpenSSL on the descriptor because boost::asio::ssl::stream keeps four 17 KiB buffers per
// connection, while an idle Socket keeps none.
#pragma once

#include <sys/uio.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <chrono>
#include <memory>
#include <span>
#include <string>

namespace snapknn::net {

using TcpSocket = boost::asio::ip::tcp::socket;
using TlsContext = boost::asio::ssl::context;

class Socket {
 public:
  enum class Side : uint8_t { kClient, kServer };
  enum class Status : uint8_t { kOk, kNeedsRead, kNeedsWrite, kEndOfInput, kFailed };
  struct Transfer {
    Status status = Status::kOk;
    size_t byte_count = 0;  // May be positive with any status.
  };

  // `tcp` is connected. `tls` is null for plaintext.
  Socket(TcpSocket tcp, TlsContext* tls, Side side);

  TcpSocket& GetTcpSocket() { return tcp_; }

  // Must return kOk before the first transfer.
  Status ContinueHandshake();

  // Unless this fills `buffer`, further input makes the TCP socket readable.
  Transfer Read(std::span<char> buffer);

  // Returns an upper bound on the input that has arrived, but that Read has not returned.
  size_t CountUnreadBytes();

  // After kNeedsWrite, the next call must start with the bytes that were not written.
  Transfer Write(std::span<const iovec> buffers);

  void ShutDownOutput();

  // Describes the last kFailed.
  const std::string& GetFailure() const { return failure_; }

 private:
  Status ClassifySystemError(Status blocked_status);
  Status ClassifyTlsError(int return_value);

  TcpSocket tcp_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  std::string failure_;
};

// Returns the bytes in the kernel's receive buffer.
size_t CountUnreadBytes(TcpSocket& socket);

// Returns whether `socket` is closed or its peer has ended its output, even if unread input remains.
bool HasPeerEndedOutput(TcpSocket& socket);

// For a socket that has sent nothing, this is the time since the kernel established the connection.
std::chrono::milliseconds GetTimeSinceLastSend(TcpSocket& socket);

// Returns the segments that the kernel has sent again on this connection.
uint64_t CountRetransmissions(TcpSocket& socket);

// Makes the kernel probe the peer after `idle_time` without traffic.
void SetKeepAlive(TcpSocket& socket, std::chrono::seconds idle_time);

// Keeps the bytes that the socket has in flight below about 512 KiB.
void LimitSendBuffer(TcpSocket& socket);

// Makes the kernel abort the connection once a SYN, data or a probe has been unacknowledged for `timeout`.
void SetSilenceTimeout(TcpSocket& socket, std::chrono::milliseconds timeout);

}  // namespace snapknn::net
