// One asynchronous RESP connection, over TCP or TLS.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/async.h"
#include "tools/client/client_options.h"
#include "tools/client/resp_reply.h"

namespace snapknn::client {

// One Send and one Receive may be pending at a time. Operations throw Error(kUnreachable) if the connection
// fails, and Error(kInvalid) if a retry cannot help: a bad endpoint, certificate, password or cluster ID.
class ClientConnection {
 public:
  ClientConnection(const boost::asio::any_io_executor& executor, std::string endpoint, ClientOptions options);
  ~ClientConnection();

  // Calls OpenSession and CheckClusterId.
  Task<> Connect();
  // Connects, verifies the certificate against the endpoint's host, and authenticates.
  Task<> OpenSession();
  // Compares the node's cluster ID with that of the options' other connections. Throws Error(kTryAgain) if
  // the node cannot learn its cluster ID yet.
  Task<> CheckClusterId();

  Task<> Send(std::string_view bytes);
  Task<RespReply> Receive();

  // Returns a reply that has already arrived, without a system call.
  std::optional<RespReply> TakeBufferedReply() { return parser_.TakeReply(); }

  // Makes the pending operations fail. They must complete before the connection is destroyed.
  void Close();

 private:
  struct Streams;

  Task<> StartTls(const std::string& host);
  Task<RespReply> ExchangeCommand(std::vector<std::string_view> arguments);
  void CheckResult(const boost::system::error_code& error) const;

  std::string endpoint_;
  ClientOptions options_;
  std::unique_ptr<Streams> streams_;
  RespReplyParser parser_;
};

}  // namespace snapknn::client
