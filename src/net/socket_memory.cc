#include "net/socket_memory.h"

#include <linux/sock_diag.h>
#include <netinet/tcp.h>

namespace snapknn::net {
namespace {

// Linux doubles the value of SO_RCVBUF when it is set, and Asio halves it when it is read.
constexpr size_t kReceiveBufferFactor = 2;

size_t GetReceiveBufferBytes(TcpSocket& socket) {
  boost::system::error_code ignored;
  TcpSocket::receive_buffer_size size;
  std::ignore = socket.get_option(size, ignored);
  return kReceiveBufferFactor * size.value();
}

}  // namespace

// These calls fail only if the connection is already lost, which its next transfer reports.

void LimitUnsentBytes(TcpSocket& socket) {
  const int byte_count = 64 << 10;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof(byte_count));
}

void FreezeReceiveBuffer(TcpSocket& socket) {
  boost::system::error_code ignored;
  TcpSocket::receive_buffer_size size;
  if (!socket.get_option(size, ignored)) std::ignore = socket.set_option(size, ignored);
}

KernelBufferBytes ReadKernelBufferBytes(TcpSocket& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(socket.native_handle(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return {values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_WMEM_QUEUED]};
}

size_t PredictUnreadBytes(TcpSocket& socket, size_t byte_count) {
  return std::min(byte_count, GetReceiveBufferBytes(socket));
}

void DiscardBuffersOnClose(TcpSocket& socket) {
  boost::system::error_code ignored;
  std::ignore = socket.set_option(TcpSocket::linger(true, 0), ignored);
}

}  // namespace snapknn::net
