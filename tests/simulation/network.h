// The network between machines, and the Transport of each process.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "net/transport.h"
#include "simulation/process.h"

namespace snapknn::simulation {

std::string GetMachineAddress(size_t machine);

struct NetworkConditions {
  Duration max_latency = 1ms;
  double straggler_probability = 0;  // That a message takes up to several seconds.
  double reset_probability = 0;      // That a connection fails under a request or a reply.
};

class SimulatedTransport;

class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkConditions& GetConditions() { return conditions_; }
  // Adds `change` to the number of partitions that block messages from `source` to `destination`.
  void ChangeCutCount(size_t source, size_t destination, int change);

  // Makes the calls of `source` to the address of `machine` reach `other_machine`, as a stale DNS record or a
  // reused IP address does. The transport's identity check must keep that from doing harm.
  void RedirectAddress(size_t source, size_t machine, size_t other_machine) {
    redirections_[{source, machine}] = other_machine;
  }
  void RestoreAddress(size_t source, size_t machine) { redirections_.erase({source, machine}); }
  // Fails each call to `machine` after `failure_delay`, as a missing DNS record or a firewall does. The
  // machine's own calls still get their replies.
  void BlockCalls(size_t machine, Duration failure_delay) { blocked_callees_[machine] = failure_delay; }
  void UnblockCalls(size_t machine) { blocked_callees_.erase(machine); }
  // Drops each packet to `machine` with `probability`. As in TCP, it is sent again after a doubling timeout.
  void SetLossProbability(size_t machine, double probability) { loss_probabilities_[machine] = probability; }
  // Acknowledges the selected requests without serving them. No real network does that, so it stands for a
  // bug.
  using RequestPredicate = std::function<bool(size_t callee, uint8_t method, std::string_view request)>;
  void DiscardRequestsIf(RequestPredicate predicate) { is_discarded_ = std::move(predicate); }

 private:
  friend class SimulatedTransport;

  struct Call {
    size_t caller;
    size_t callee;
    net::Channel channel;
    uint64_t serving_incarnation = 0;  // Of the callee, from the request's delivery until its reply.
    bool has_replied = false;
  };

  // Runs `deliver` when a message arrives, or fails `call`. Messages wait at a cut, as with TCP.
  void TransmitMessage(size_t source, size_t destination, net::Transport::CallId call,
                       std::function<void()> deliver);
  Duration DrawRetransmissionDelay(size_t destination, net::Transport::CallId call);
  void FailCall(net::Transport::CallId call, Duration delay);
  void CompleteCall(net::Transport::CallId call, Result<std::string> result);
  Duration DrawFailureDelay();

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  std::map<std::pair<size_t, size_t>, int> cut_counts_;
  std::map<std::pair<size_t, size_t>, size_t> redirections_;
  std::map<size_t, Duration> blocked_callees_;
  std::map<size_t, double> loss_probabilities_;
  RequestPredicate is_discarded_;
  std::map<size_t, SimulatedTransport*> transports_;  // By machine.
  std::map<net::Transport::CallId, Call> calls_;
  uint64_t last_id_ = 0;
};

// Attached to the network from its construction until Disconnect.
class SimulatedTransport : public net::Transport {
 public:
  SimulatedTransport(Network& network, size_t machine, Process& process);

  void SetHandler(Handler handler) override { handler_ = std::move(handler); }
  CallId StartCall(const net::Destination& destination, net::Channel channel, uint8_t method,
                   SharedBytes request, Callback<std::string> callback) override;
  void CancelCall(CallId call) override { callbacks_.erase(call); }
  void CloseIdleConnections(const net::Destination& /*destination*/) override {
  }  // Calls share no connection.
  uint64_t GetSentByteCount() const override { return sent_byte_count_; }
  uint64_t CountRetransmissions(const net::Destination& destination, net::Channel channel) override;

  // Drops the handler and the callbacks, and fails the calls that this process is serving.
  void Disconnect();

 private:
  friend class Network;

  void ServeRequest(CallId call, net::Identity expected_identity, uint8_t method, SharedBytes request);
  void SendReply(CallId call, Result<std::string> result);

  Network& network_;
  size_t machine_;
  Process& process_;
  uint64_t incarnation_;
  Handler handler_;
  std::map<CallId, Callback<std::string>> callbacks_;
  uint64_t sent_byte_count_ = 0;
  std::map<std::pair<size_t, net::Channel>, uint64_t> retransmission_counts_;  // By callee and channel.
};

}  // namespace snapknn::simulation
