// The port to which a switch redirects Redis Cluster clients.
//
// Such a client adopts the nodes that a redirection names, and a write names no cluster. So it is given ports
// that take no writes, and that name only each other.
#pragma once

#include "net/listener.h"
#include "server/front_end.h"

namespace snapknn::server {

// The port is open only on the target of a switch. A node tries to bind it once per switch, and once after
// its start: with retries, it would take the port of another process while that restarts.
class ReadOnlyListener {
 public:
  ReadOnlyListener(FrontEnd& front_end, boost::asio::any_io_executor executor,
                   const net::Address& client_address);

 private:
  Task<> WatchReadSetting();
  void UpdateListener();

  FrontEnd& front_end_;
  const boost::asio::any_io_executor executor_;
  const net::Address address_;
  std::string switch_id_;   // The ReadSetting.received_switch_id of the last update.
  std::string bind_error_;  // Empty unless that update has failed.
  std::optional<net::Listener> listener_;
};

}  // namespace snapknn::server
