// A listening TCP socket.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "net/address.h"
#include "net/socket.h"

namespace snapknn::net {

class Listener {
 public:
  // Binds `address`, where port 0 selects a free port, and calls `handler` on the event loop with each
  // accepted socket. Throws Error(kInvalid) if the address cannot be resolved or bound.
  Listener(const boost::asio::any_io_executor& executor, const Address& address,
           std::function<void(TcpSocket)> handler);

  uint16_t GetPort() const { return acceptor_.local_endpoint().port(); }

 private:
  void AcceptNext();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::function<void(TcpSocket)> handler_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Expires with this object.
};

}  // namespace snapknn::net
