#include "rpc/backpressure.h"

#include "base/probe.h"

namespace snapknn::rpc {

void ServeWithinBudget(Rpc& rpc, Method method, size_t budget_bytes,
                       std::function<Task<std::string>(std::string)> handler) {
  const auto running_bytes = std::make_shared<size_t>(0);
  rpc.ServeBytes(method, [=, handler = std::move(handler)](std::string request) -> Task<std::string> {
    if (*running_bytes >= budget_bytes) {
      CountProbe("peer_request_refused");
      throw Error(ErrorCode::kBusy, "{} bytes of requests wait for the disk, and the limit is {}",
                  *running_bytes, budget_bytes);
    }
    const size_t byte_count = request.size();
    *running_bytes += byte_count;
    Result<std::string> reply = co_await CatchError(handler(std::move(request)));
    *running_bytes -= byte_count;
    co_return std::move(reply.GetValue());
  });
}

Task<std::string> CallUntilAdmitted(Runtime& runtime, Rpc& rpc, net::Destination destination, Method method,
                                    SharedBytes request, CallOptions options) {
  constexpr Duration kMaxDelay = 50ms;
  const Duration deadline = runtime.GetMonotonicTime() + options.timeout;
  for (Duration delay = 2ms;; delay = std::min(2 * delay, kMaxDelay)) {
    Result<std::string> reply = co_await CatchError(rpc.CallBytes(destination, method, request, options));
    if (reply.IsOk() || reply.GetError().GetCode() != ErrorCode::kBusy) co_return std::move(reply.GetValue());
    co_await SleepFor(runtime, delay, options.stop);
    options.timeout = deadline - runtime.GetMonotonicTime();
    if (options.timeout <= 0s) {
      throw Error(ErrorCode::kUnreachable, "the call to {} timed out: {}", destination.address,
                  reply.GetError().what());
    }
  }
}

}  // namespace snapknn::rpc
