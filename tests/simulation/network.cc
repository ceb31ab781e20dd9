#include "simulation/network.h"

#include <absl/strings/numbers.h>

#include "base/probe.h"
#include "simulation/violation.h"

namespace snapknn::simulation {
namespace {

constexpr std::string_view kAddressPrefix = "machine:";

size_t ParseMachineAddress(std::string_view address) {
  size_t machine = 0;
  RequireThat(address.starts_with(kAddressPrefix) &&
                  absl::SimpleAtoi(std::string(address.substr(kAddressPrefix.size())), &machine),
              "address '{}' of a call belongs to no machine", address);
  return machine;
}

}  // namespace

std::string GetMachineAddress(size_t machine) { return fmt::format("{}{}", kAddressPrefix, machine); }

void Network::ChangeCutCount(size_t source, size_t destination, int change) {
  if ((cut_counts_[{source, destination}] += change) == 0) cut_counts_.erase({source, destination});
}

void Network::TransmitMessage(size_t source, size_t destination, net::Transport::CallId call,
                              std::function<void()> deliver) {
  Random& random = scheduler_.GetRandom();
  const bool is_slow =
      cut_counts_.contains({source, destination}) || random.DrawBool(conditions_.straggler_probability);
  const Duration latency =
      is_slow ? random.DrawDuration(50ms, 5s) : random.DrawDuration(10us, conditions_.max_latency);
  const Duration delay = latency + DrawRetransmissionDelay(destination, call);
  scheduler_.ScheduleEvent(delay, [=, this, &random, deliver = std::move(deliver)]() mutable {
    if (cut_counts_.contains({source, destination})) {
      if (random.DrawBool(0.3)) return FailCall(call, DrawFailureDelay());
      return TransmitMessage(source, destination, call, std::move(deliver));
    }
    if (random.DrawBool(conditions_.reset_probability)) {
      FailCall(call, 0ns);
      // The peer may still read a request from a connection that the caller has lost.
      if (random.DrawBool()) TransmitMessage(source, destination, call, std::move(deliver));
      return;
    }
    deliver();
  });
}

// A reply carries the acknowledgment of its request, so the caller retransmits after either is lost.
Duration Network::DrawRetransmissionDelay(size_t destination, net::Transport::CallId call) {
  const double probability = loss_probabilities_[destination];
  Duration delay{};
  for (Duration timeout = 200ms; probability > 0 && scheduler_.GetRandom().DrawBool(probability);
       timeout *= 2)
    delay += timeout;
  const auto entry = delay > 0s ? calls_.find(call) : calls_.end();
  if (entry != calls_.end() && transports_.contains(entry->second.caller))
    ++transports_[entry->second.caller]
          ->retransmission_counts_[{entry->second.callee, entry->second.channel}];
  return delay;
}

// A reset arrives at once; without one, only a keepalive timeout ends the connection.
Duration Network::DrawFailureDelay() {
  Random& random = scheduler_.GetRandom();
  return random.DrawBool() ? random.DrawDuration(10us, 1ms) : random.DrawDuration(100ms, 30s);
}

void Network::FailCall(net::Transport::CallId call, Duration delay) {
  scheduler_.ScheduleEvent(
      delay, [this, call] { CompleteCall(call, Error(ErrorCode::kUnreachable, "connection failed")); });
}

void Network::CompleteCall(net::Transport::CallId call, Result<std::string> result) {
  const auto entry = calls_.extract(call);
  if (!entry) return;
  const auto caller = transports_.find(entry.mapped().caller);
  if (caller == transports_.end() || !caller->second->callbacks_.contains(call)) return;
  SimulatedTransport& transport = *caller->second;
  transport.process_.PostCallback([&transport, call, result = std::move(result)]() mutable {
    if (const auto callback = transport.callbacks_.extract(call)) callback.mapped()(std::move(result));
  });
}

SimulatedTransport::SimulatedTransport(Network& network, size_t machine, Process& process)
    : network_(network), machine_(machine), process_(process), incarnation_(++network.last_id_) {
  network_.transports_[machine] = this;
}

net::Transport::CallId SimulatedTransport::StartCall(const net::Destination& destination,
                                                     net::Channel channel, uint8_t method,
                                                     SharedBytes request, Callback<std::string> callback) {
  RequireThat(destination.incarnation != GetIdentity().incarnation,
              "machine {} calls itself over the network with method {}", machine_, method);
  size_t callee = ParseMachineAddress(destination.address);
  if (const auto entry = network_.redirections_.find({machine_, callee});
      entry != network_.redirections_.end())
    callee = entry->second;
  const net::Identity identity = net::GetExpectedIdentity(GetIdentity(), destination);
  const CallId call = ++network_.last_id_;
  callbacks_.emplace(call, std::move(callback));
  network_.calls_.emplace(call, Network::Call{machine_, callee, channel});
  if (channel != net::Channel::kLookup) sent_byte_count_ += request->size();
  network_.scheduler_.TraceBytes(*request);
  if (const auto entry = network_.blocked_callees_.find(callee); entry != network_.blocked_callees_.end()) {
    network_.FailCall(call, entry->second);
    return call;
  }
  network_.TransmitMessage(machine_, callee, call,
                           [&network = network_, callee, channel, call, identity, method, request] {
                             const auto server = network.transports_.find(callee);
                             if (server == network.transports_.end())
                               return network.FailCall(call, network.DrawFailureDelay());
                             server->second->ServeRequest(call, identity, method, request);
                             if (channel == net::Channel::kBulk) network.scheduler_.PassFaultPoint(callee);
                           });
  return call;
}

uint64_t SimulatedTransport::CountRetransmissions(const net::Destination& destination, net::Channel channel) {
  return retransmission_counts_[{ParseMachineAddress(destination.address), channel}];
}

void SimulatedTransport::ServeRequest(CallId call, net::Identity expected_identity, uint8_t method,
                                      SharedBytes request) {
  if (const auto entry = network_.calls_.find(call); entry != network_.calls_.end()) {
    entry->second.serving_incarnation = incarnation_;
  }
  process_.PostCallback(
      [this, call, expected_identity = std::move(expected_identity), method, request = std::move(request)] {
        if (!handler_) return network_.FailCall(call, 0ns);
        if (const auto mismatch = net::FindIdentityMismatch(expected_identity, GetIdentity())) {
          CountProbe(expected_identity.name == GetIdentity().name ? "call_to_restarted_node_refused"
                                                                  : "call_to_other_node_refused");
          return SendReply(call, Error(ErrorCode::kUnreachable, "connection failed: {}", *mismatch));
        }
        if (network_.is_discarded_ && network_.is_discarded_(machine_, method, *request))
          return SendReply(call, std::string());
        handler_(method, *request,
                 [this, call](Result<std::string> result) { SendReply(call, std::move(result)); });
      });
}

void SimulatedTransport::SendReply(CallId call, Result<std::string> result) {
  const auto entry = network_.calls_.find(call);
  if (entry == network_.calls_.end()) return;
  Network::Call& state = entry->second;
  RequireThat(!std::exchange(state.has_replied, true), "machine {} replies twice to one call", machine_);
  state.serving_incarnation = 0;
  if (result.IsOk() && state.channel != net::Channel::kLookup) sent_byte_count_ += result.GetValue().size();
  network_.TransmitMessage(machine_, state.caller, call,
                           [&network = network_, call, result = std::move(result)]() mutable {
                             network.CompleteCall(call, std::move(result));
                           });
}

void SimulatedTransport::Disconnect() {
  network_.transports_.erase(machine_);
  for (const auto& [call, state] : network_.calls_) {
    if (state.serving_incarnation == incarnation_) network_.FailCall(call, network_.DrawFailureDelay());
  }
  handler_ = nullptr;
  std::exchange(callbacks_, {});
}

}  // namespace snapknn::simulation
