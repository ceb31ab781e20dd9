// Typed calls between nodes, with timeouts and cancellation. A call to this process stays local.
#pragma once

#include <map>
#include <string>

#include "base/async.h"
#include "net/transport.h"
#include "protocol/records.h"
#include "rpc/destination.h"
#include "rpc/method.h"
#include "rpc/version_gate.h"

namespace snapknn::rpc {

struct CallOptions {
  Duration timeout = kNoTimeout;
  std::stop_token stop = {};
};

class Rpc {
 public:
  Rpc(Runtime& runtime, net::Transport& transport, net::Destination self, Duration failure_timeout,
      const Release& release = GetCurrentRelease());

  // Returns how other nodes call this process.
  const net::Destination& GetSelf() const { return self_; }
  // ObservePlacement sets its active version.
  const VersionGate& GetVersionGate() const { return version_gate_; }
  // From now on, this process exchanges calls with the nodes of `cluster_id`, and with no others.
  void SetClusterId(uint64_t cluster_id);

  // Returns a timeout that a healthy peer meets for a call that moves `byte_count` bytes.
  Duration GetTransferTimeout(uint64_t byte_count) const;
  // Returns Transport::CountRetransmissions for the connection that carries `method`.
  uint64_t CountRetransmissions(const net::Destination& destination, Method method);

  // Counts the replies of all methods that share a channel with `method`.
  uint64_t CountUnsentReplyBytes(Method method) const;

  // Closes the idle connections to each member that has failed, returned or restarted. A power loss or a
  // partition can leave them half-open, and the next call on each would fail.
  void ObservePlacement(const pb::Placement& placement);

  // A handler reports a failure by throwing Error.
  void ServeInline(Method method, std::function<std::string(std::string)> handler);
  void ServeBytes(Method method, std::function<Task<std::string>(std::string)> handler);
  // Serves a frequent method that usually replies at once. `handler` calls its callback once, and does not
  // throw.
  void ServeWithCallback(Method method, std::function<void(std::string, Callback<std::string>)> handler) {
    handlers_[method] = std::move(handler);
  }

  template <typename Request, typename Handler>
  void Serve(Method method, Handler handler) {
    ServeBytes(method, [handler = std::move(handler)](std::string bytes) -> Task<std::string> {
      co_return (co_await handler(ParseMessage<Request>(bytes))).SerializeAsString();
    });
  }

  // Throws the handler's Error, Error(kUnreachable), or the error of VersionGate::RequireMethod.
  Task<std::string> CallBytes(net::Destination destination, Method method, SharedBytes request,
                              CallOptions options);

  template <typename Reply>
  Task<Reply> Call(net::Destination destination, Method method, const google::protobuf::MessageLite& request,
                   CallOptions options) {
    return ParseReply<Reply>(CallBytes(std::move(destination), method,
                                       ShareBytes(request.SerializeAsString()), std::move(options)));
  }

 private:
  template <typename Reply>
  static Task<Reply> ParseReply(Task<std::string> call) {
    co_return ParseMessage<Reply>(co_await std::move(call));
  }

  void DispatchRequest(Method method, std::string request, Callback<std::string> reply);

  Runtime& runtime_;
  net::Transport& transport_;
  const net::Destination self_;
  Duration failure_timeout_;
  VersionGate version_gate_;
  std::map<std::string, net::Destination> members_;  // As last observed, by name.
  std::map<Method, std::function<void(std::string, Callback<std::string>)>> handlers_;
};

}  // namespace snapknn::rpc
