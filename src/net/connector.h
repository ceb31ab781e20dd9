// Opens the TCP connections between the processes of a cluster.
#pragma once

#include <stop_token>

#include "base/async.h"
#include "net/address.h"
#include "net/socket.h"

namespace snapknn::net {

struct ConnectOptions {
  std::optional<Duration> timeout = {};  // For name resolution and connecting together.
  std::stop_token stop = {};
  // Sets the options of each socket before it connects.
  std::function<void(TcpSocket&)> configure_socket = [](TcpSocket&) {};
};

// Tries the IP addresses of `address.host` in order, without waiting long for any. If the DNS server is slow
// or fails, it tries the cached ones, and changes over if a different answer arrives meanwhile. Throws
// Error(kUnreachable) with the cause.
Task<TcpSocket> ConnectSocket(Address address, ConnectOptions options);

}  // namespace snapknn::net
