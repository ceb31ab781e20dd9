#include "rpc/rpc.h"

namespace snapknn::rpc {
namespace {

net::Channel GetChannel(Method method) {
  switch (method) {
    case Method::kLookup:
    case Method::kInspect:
    case Method::kReadSearchSubjects:
    case Method::kSearchItems:
      return net::Channel::kLookup;
    case Method::kHeartbeat:
    case Method::kPing:
    case Method::kGetMemberReport:
    case Method::kRecordCommit:
    case Method::kObservePublication:
      return net::Channel::kHeartbeat;
    case Method::kGetManifest:
    case Method::kDeliverRows:
    case Method::kWriteSegment:
    case Method::kReadSegment:
    case Method::kListSegments:
    case Method::kGetOffsets:
      return net::Channel::kBulk;
    case Method::kWriteBackgroundSegment:
    case Method::kReadBackgroundSegment:
    case Method::kCompactShard:
    case Method::kWriteDeltaRun:
      return net::Channel::kBackground;
    default:
      return net::Channel::kControl;
  }
}

}  // namespace

Rpc::Rpc(Runtime& runtime, net::Transport& transport, net::Destination self, Duration failure_timeout,
         const Release& release)
    : runtime_(runtime),
      transport_(transport),
      self_(std::move(self)),
      failure_timeout_(failure_timeout),
      version_gate_(release) {
  SetClusterId(0);
  transport_.SetHandler([this](uint8_t method, std::string request, Callback<std::string> reply) {
    DispatchRequest(static_cast<Method>(method), std::move(request), std::move(reply));
  });
}

void Rpc::SetClusterId(uint64_t cluster_id) {
  transport_.SetIdentity({cluster_id, self_.name, self_.incarnation});
}

Duration Rpc::GetTransferTimeout(uint64_t byte_count) const {
  constexpr Duration kTimePerByte = 500ns;
  return 3 * failure_timeout_ + kTimePerByte * byte_count;
}

uint64_t Rpc::CountRetransmissions(const net::Destination& destination, Method method) {
  return transport_.CountRetransmissions(destination, GetChannel(method));
}

uint64_t Rpc::CountUnsentReplyBytes(Method method) const {
  return transport_.CountUnsentReplyBytes(GetChannel(method));
}

void Rpc::ObservePlacement(const pb::Placement& placement) {
  version_gate_.ObserveVersion(placement.cluster_version());
  for (const pb::Member& member : placement.members()) {
    const net::Destination current = GetDestination(member);
    const net::Destination previous = std::exchange(members_[member.name()], current);
    if (previous == current) continue;
    // Any member may become the coordinator, or take over shards, while the DNS server is down.
    if (current.incarnation != 0) transport_.PrefetchAddress(current);
    for (const net::Destination* destination : {&previous, &current}) {
      if (destination->incarnation != 0) transport_.CloseIdleConnections(*destination);
    }
  }
}

void Rpc::DispatchRequest(Method method, std::string request, Callback<std::string> reply) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) {
    return reply(
        Error(ErrorCode::kTryAgain, "{} does not serve method {}", self_.address, static_cast<int>(method)));
  }
  handler->second(std::move(request), std::move(reply));
}

void Rpc::ServeInline(Method method, std::function<std::string(std::string)> handler) {
  handlers_[method] = [handler = std::move(handler)](std::string request,
                                                     const Callback<std::string>& reply) {
    const auto run_handler = [&]() -> Result<std::string> {
      try {
        return handler(std::move(request));
      } catch (const Error& error) {
        return error;
      }
    };
    reply(run_handler());
  };
}

void Rpc::ServeBytes(Method method, std::function<Task<std::string>(std::string)> handler) {
  handlers_[method] = [this, handler = std::move(handler)](std::string request, Callback<std::string> reply) {
    SpawnTask(runtime_,
              [&handler, request = std::move(request), reply = std::move(reply)]() mutable -> Task<> {
                reply(co_await CatchError(handler(std::move(request))));
              });
  };
}

Task<std::string> Rpc::CallBytes(net::Destination destination, Method method, SharedBytes request,
                                 CallOptions options) {
  version_gate_.RequireMethod(method);
  struct State {
    Signal changed;
    std::optional<Result<std::string>> result;
  };
  const auto state = std::make_shared<State>(State{Signal(runtime_), std::nullopt});
  Callback<std::string> callback = [state](Result<std::string> result) {
    state->result.emplace(std::move(result));
    state->changed.NotifyAll();
  };
  if (options.stop.stop_requested())
    throw Error(ErrorCode::kUnreachable, "the call to {} was cancelled", destination.address);
  std::optional<net::Transport::CallId> call;
  if (destination == self_) {
    DispatchRequest(method, *request, std::move(callback));
  } else {
    call = transport_.StartCall(destination, GetChannel(method), static_cast<uint8_t>(method),
                                std::move(request), std::move(callback));
  }
  const std::stop_callback on_stop(options.stop, [&] { state->changed.NotifyAll(); });
  co_await state->changed.WaitUntil([&] { return state->result || options.stop.stop_requested(); },
                                    options.timeout);
  if (state->result) co_return std::move(state->result->GetValue());
  if (call) transport_.CancelCall(*call);
  throw Error(ErrorCode::kUnreachable, "the call to {} {}", destination.address,
              options.stop.stop_requested() ? "was cancelled" : "timed out");
}

}  // namespace snapknn::rpc
