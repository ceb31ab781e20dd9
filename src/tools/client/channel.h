// Blocking command execution with timeouts, retries and failover.
#pragma once

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/client/client_options.h"
#include "tools/client/connection.h"

namespace snapknn::client {

struct CallOptions {
  std::optional<std::chrono::milliseconds> retry_timeout;  // Replaces that of ClientOptions.
  bool returns_unpublished = false;  // A reply that ParseUnpublishedNumber accepts is not retried.
  // Each attempt that times out doubles the timeout of the next. This is for a command whose work grows with
  // the data.
  bool doubles_request_timeout = false;
};

// Returns the snapshot or the position of the coordinator's reply that it is not published yet.
std::optional<uint64_t> ParseUnpublishedNumber(const RespReply& reply);

// Connects on first use. Not thread-safe.
class ClientChannel {
 public:
  explicit ClientChannel(ClientOptions options);

  const ClientOptions& GetOptions() const { return options_; }
  void SetRequestTimeout(std::chrono::milliseconds timeout) { options_.request_timeout = timeout; }

  // Returns the reply to a command that is safe to repeat. Retries BUSY, UNKNOWN, TRYAGAIN, timeouts and lost
  // connections on the next endpoint, with backoff. Throws Error with the last code once the retry timeout
  // has passed; kUnknown if the command is a write and any attempt may have been applied. Throws at once for
  // other error replies.
  RespReply RunCommand(const std::vector<std::string_view>& arguments, const CallOptions& call = {});

  // Returns the TIMEOUT for a command that blocks in the server. A working node then answers well within the
  // request timeout, so silence means that it has failed.
  uint64_t GetWaitTimeoutMs() const { return std::max<int64_t>(options_.request_timeout.count() / 2, 1); }

  // Connects to all endpoints at once, and throws Error(kInvalid) if they belong to several clusters or one
  // refuses the credentials. An endpoint that does not answer within a second is checked when it is used.
  void CheckEndpoints();

 private:
  // Runs one operation of the connection. Throws Error(kUnreachable) after `timeout`.
  void RunOperation(Task<> operation, std::chrono::milliseconds timeout);
  void AdvanceEndpoint();
  void Connect();
  // Calls `before_last_byte` unless it is null.
  Task<> ExchangeCommand(std::string_view command, std::function<void()> before_last_byte, RespReply& reply);

  ClientOptions options_;
  boost::asio::io_context event_loop_{1};
  std::unique_ptr<ClientConnection> connection_;
  size_t endpoint_index_ = 0;
};

}  // namespace snapknn::client
