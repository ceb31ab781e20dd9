// The port to which a switch redirects Redis Cluster clients.
//
// Such a client adopts the nodes that a redirection names, and a write names no cluster. So it is given ports
// that take no writes, and that name only each other.
#pragma once

#include "net/listener.h"
#include "server/front_end.h"

namespace snapknn::server {

// Only a switch needs the port, so a node also runs while it is taken, and keeps trying to bind it.
class ReadOnlyListener {
 public:
  ReadOnlyListener(FrontEnd& front_end, boost::asio::any_io_executor executor,
                   const net::Address& client_address);

 private:
  Task<> BindPort(boost::asio::any_io_executor executor, net::Address address);

  FrontEnd& front_end_;
  std::optional<net::Listener> listener_;
};

}  // namespace snapknn::server
