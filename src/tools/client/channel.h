// Blocking command execution with timeouts, retries and failover.
#pragma once

#include <boost/asio/io_context.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/client/client_options.h"
#include "tools/client/connection.h"

namespace snapknn::client {

// Connects on first use. Not thread-safe.
class ClientChannel {
 public:
  explicit ClientChannel(ClientOptions options);

  // Returns the reply to a command that is safe to repeat. Retries BUSY, UNKNOWN, TRYAGAIN, timeouts and lost
  // connections on the next endpoint, with backoff. Throws Error with the last code once the retry timeout
  // has passed; kUnknown if the command is a write and any attempt may have been applied. Throws at once for
  // other error replies, and if no endpoint has ever accepted a connection.
  //
  // `wait_timeout` is the TIMEOUT argument of a command that blocks in the server. It replaces the retry
  // timeout and extends the request timeout; 0 is unlimited.
  RespReply RunCommand(const std::vector<std::string_view>& arguments,
                       std::optional<std::chrono::milliseconds> wait_timeout = std::nullopt);

  // Connects to all endpoints at once, and throws Error(kInvalid) if they belong to several clusters or one
  // refuses the credentials. An endpoint that does not answer within a second is checked when it is used.
  void CheckEndpoints();

 private:
  // Runs one operation of the connection. Throws Error(kUnreachable) after `timeout`.
  void RunOperation(Task<> operation, std::chrono::milliseconds timeout);
  void Connect();
  Task<> ExchangeCommand(std::string_view command, RespReply& reply);

  ClientOptions options_;
  boost::asio::io_context event_loop_{1};
  std::unique_ptr<ClientConnection> connection_;
  size_t endpoint_index_ = 0;
  bool has_connected_ = false;
};

}  // namespace snapknn::client
