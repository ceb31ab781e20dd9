#include "rpc/step_forwarder.h"

#include "base/probe.h"

namespace snapknn::rpc {

StepForwarder::StepForwarder(Runtime& runtime, Rpc& rpc) : runtime_(runtime), rpc_(rpc) {
  rpc.Serve<pb::ForwardStepRequest>(Method::kForwardStep, [this](pb::ForwardStepRequest request) {
    return ForwardStep(std::move(request));
  });
}

Task<pb::ForwardStepReply> StepForwarder::ForwardStep(pb::ForwardStepRequest request) {
  CountProbe("step_forwarded");
  if (request.epoch() > epoch_) {
    epoch_ = request.epoch();
    std::exchange(epoch_stop_, {}).request_stop();
  }
  std::stop_source stop;
  const std::stop_callback on_epoch_end(epoch_stop_.get_token(), [&] { stop.request_stop(); });
  const SharedBytes step = ShareBytes(std::move(*request.mutable_step()));
  pb::ForwardStepReply reply;
  for (int index = 0; index < request.destinations_size(); ++index) reply.add_step_replies();

  co_await RunConcurrently(runtime_, request.destinations_size(), [&](size_t task) -> Task<> {
    const auto index = static_cast<int>(task);
    Result<std::string> result = co_await CatchError(rpc_.CallBytes(
        DecodeDestination(request.destinations(index)), Method::kRunStep, step, {.stop = stop.get_token()}));
    if (result.IsOk()) {
      reply.set_step_replies(index, std::move(result.GetValue()));
    } else if (!reply.has_failure()) {
      CountProbe("forwarded_step_failed");
      reply.mutable_failure()->set_index(index);
      reply.mutable_failure()->set_error_code(static_cast<uint32_t>(result.GetError().GetCode()));
      reply.mutable_failure()->set_message(result.GetError().what());
      stop.request_stop();
    }
  });
  co_return reply;
}

}  // namespace snapknn::rpc
