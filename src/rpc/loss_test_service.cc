#include "rpc/loss_test_service.h"

namespace snapknn::rpc {
namespace {

// One ping is in flight at a time, so a single interruption of the link counts as one loss.
Task<> TestLink(Runtime& runtime, Rpc& rpc, const pb::LossTestsRequest& request, net::Destination destination,
                pb::LossTestsReply::Test& test) {
  const Duration deadline = runtime.GetMonotonicTime() + kLossTestTimeout;
  while (test.ping_count() < request.max_ping_count() && test.loss_count() < request.max_loss_count()) {
    const uint64_t previous_count = rpc.CountRetransmissions(destination, Method::kPing);
    const Result<pb::Empty> reply = co_await CatchError(rpc.Call<pb::Empty>(
        destination, Method::kPing, pb::Empty(), {deadline - runtime.GetMonotonicTime()}));
    test.set_ping_count(test.ping_count() + 1);
    if (rpc.CountRetransmissions(destination, Method::kPing) > previous_count)
      test.set_loss_count(test.loss_count() + 1);
    if (!reply.IsOk()) break;
  }
}

Task<pb::LossTestsReply> RunLossTests(Runtime& runtime, Rpc& rpc, pb::LossTestsRequest request) {
  pb::LossTestsReply reply;
  for (int index = 0; index < request.destinations_size(); ++index) reply.add_tests();
  co_await RunConcurrently(runtime, request.destinations_size(), [&](size_t task) {
    const auto index = static_cast<int>(task);
    return TestLink(runtime, rpc, request, DecodeDestination(request.destinations(index)),
                    *reply.mutable_tests(index));
  });
  co_return reply;
}

}  // namespace

void ServeLossTests(Runtime& runtime, Rpc& rpc) {
  rpc.Serve<pb::LossTestsRequest>(Method::kRunLossTests,
                                  std::bind_front(RunLossTests, std::ref(runtime), std::ref(rpc)));
}

}  // namespace snapknn::rpc
