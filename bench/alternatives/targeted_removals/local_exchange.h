// Runs the row exchange of a whole cluster on one thread, with the engine's Outbox, Inbox and relays.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/system_runtime.h"
#include "engine/steps/step_context.h"

namespace snapknn::alternatives {

// A message is copied once, as a socket would do it. No system call is made.
class LocalExchange : private net::Transport {
 public:
  using NodeStep = absl::FunctionRef<void(rpc::NodeId, engine::StepContext&)>;

  // The shard count is the engine's default. Shard s has the primary s % node_count.
  explicit LocalExchange(uint32_t node_count);

  const rpc::Topology& GetTopology() const { return topology_; }
  // Returns the bytes of all messages between different nodes, without the transport's framing.
  uint64_t GetSentByteCount() const override { return byte_count_; }
  uint64_t GetMessageCount() const { return message_count_; }

  // Runs `send` on every node, and then `receive` on every node once its rows have arrived.
  void ExchangeRows(NodeStep send, NodeStep receive);

 private:
  // No call can time out here, and a real timer would cost system calls.
  struct RuntimeWithoutTimers : SystemRuntime {
    using SystemRuntime::SystemRuntime;
    TimerId StartTimer(Duration /*delay*/, std::function<void()> /*callback*/) override { return 0; }
  };

  void RunStep(rpc::NodeId node, NodeStep step);

  CallId StartCall(const net::Destination& destination, net::Channel channel, uint8_t method,
                   SharedBytes request, Callback<std::string> callback) override;
  void SetHandler(Handler /*handler*/) override {}
  void CancelCall(CallId /*call*/) override {}
  void CloseIdleConnections(const net::Destination& /*destination*/) override {}

  const rpc::Topology topology_;
  std::vector<engine::Inbox> inboxes_;
  boost::asio::io_context io_context_;
  RuntimeWithoutTimers runtime_{io_context_, 1};
  rpc::Rpc rpc_{runtime_, *this, {"sender"}, 1h};
  uint64_t byte_count_ = 0;
  uint64_t message_count_ = 0;
};

}  // namespace snapknn::alternatives
