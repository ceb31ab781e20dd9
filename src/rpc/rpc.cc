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
    case Method::kGetManifest:
    case Method::kDeliverRows:
    case Method::kWriteSegment:
    case Method::kReadSegment:
    case Method::kListSegments:
    case Method::kGetOffsets:
      return net::Channel::kBulk;
    case Method::kWriteBackgroundSegment:
    case Method::kReadBackgroundSegment:
    case Method::kFindErasableVectors:
    case Method::kEraseVectors:
      return net::Channel::kBackground;
    default:
      return net::Channel::kControl;
  }
}

}  // namespace

Rpc::Rpc(Runtime& runtime, net::Transport& transport, std::string own_address, Duration failure_timeout)
    : runtime_(runtime),
      transport_(transport),
      own_address_(std::move(own_address)),
      failure_timeout_(failure_timeout) {
  transport_.SetHandler([this](uint8_t method, std::string request, Callback<std::string> reply) {
    DispatchRequest(static_cast<Method>(method), std::move(request), std::move(reply));
  });
}

Duration Rpc::GetTransferTimeout(uint64_t byte_count) const {
  constexpr Duration kTimePerByte = 500ns;
  return 3 * failure_timeout_ + kTimePerByte * byte_count;
}

void Rpc::ObservePlacement(const pb::Placement& placement) {
  for (const pb::Member& member : placement.members()) {
    if (std::exchange(incarnations_[member.peer_address()], member.incarnation()) != member.incarnation())
      transport_.CloseIdleConnections(member.peer_address());
  }
}

void Rpc::DispatchRequest(Method method, std::string request, Callback<std::string> reply) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) {
    return reply(
        Error(ErrorCode::kTryAgain, "{} does not serve method {}", own_address_, static_cast<int>(method)));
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

Task<std::string> Rpc::CallBytes(std::string address, Method method, SharedBytes request,
                                 CallOptions options) {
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
    throw Error(ErrorCode::kUnreachable, "the call to {} was cancelled", address);
  std::optional<net::Transport::CallId> call;
  if (address == own_address_) {
    DispatchRequest(method, *request, std::move(callback));
  } else {
    call = transport_.StartCall(address, GetChannel(method), static_cast<uint8_t>(method), std::move(request),
                                std::move(callback));
  }
  const std::stop_callback on_stop(options.stop, [&] { state->changed.NotifyAll(); });
  co_await state->changed.WaitUntil([&] { return state->result || options.stop.stop_requested(); },
                                    options.timeout);
  if (state->result) co_return std::move(state->result->GetValue());
  if (call) transport_.CancelCall(*call);
  throw Error(ErrorCode::kUnreachable, "the call to {} {}", address,
              options.stop.stop_requested() ? "was cancelled" : "timed out");
}

}  // namespace snapknn::rpc
