// A member's client port. etcd listens only on a private loopback port, so that no client reaches a replica
// before the supervisor has verified it.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include "metadata/commit_witness.h"
#include "metadata/supervisor/supervisor_server.h"

namespace snapknn::metadata {

// What a new connection gets depends on the member's phase:
//
//   WAITING           Every call fails with state.obstacle(). While `find_tally` returns a tally, the
//   response
//                     also carries its query, and the nodes' reports are added to it.
//   STARTING          Only the reads with which other members compare their replicas reach etcd.
//   SERVING, STALLED  All bytes are forwarded to etcd, which also terminates TLS.
class ClientPort {
 public:
  // `state` is the live state of the member. `tls` may be null.
  ClientPort(const boost::asio::any_io_executor& executor, boost::asio::ssl::context* tls, MemberState& state,
             std::function<WitnessTally*()> find_tally);

  // Returns the address on which etcd must listen.
  net::Address GetEtcdAddress() const;

  // Returns at once, and accepts connections until `listener` is closed.
  void ServeClients(SharedListener listener);

 private:
  bool IsVerified() const;
  Task<> ForwardConnection(boost::asio::ip::tcp::socket socket);
  Task<boost::beast::http::message_generator> HandleUnverifiedRequest(HttpRequest request);
  HttpResponse HandleNodeRequest(const HttpRequest& request);

  boost::asio::ssl::context* tls_;
  MemberState& state_;
  std::function<WitnessTally*()> find_tally_;
  // This socket never listens. It keeps the kernel from assigning etcd's port to another process.
  boost::asio::ip::tcp::socket port_reservation_;
  // The supervisor's own thread blocks on its disk.
  boost::asio::thread_pool forwarding_thread_{1};
};

}  // namespace snapknn::metadata
