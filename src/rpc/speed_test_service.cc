#include "rpc/speed_test_service.h"

#include <atomic>

#include "base/hash.h"
#include "rpc/loss_test_service.h"

namespace snapknn::rpc {
namespace {

// The payload travels to the node and back. Each way takes 0.26 s at 2 Mbit/s.
constexpr size_t kPayloadBytes = 64 << 10;

}  // namespace

SpeedTestService::SpeedTestService(Runtime& runtime, Rpc& rpc, const Tuning& tuning)
    : runtime_(runtime),
      rpc_(rpc),
      hash_count_(tuning.speed_test_hash_count),
      thread_count_(tuning.speed_test_thread_count) {
  ServeLossTests(runtime, rpc);
  rpc.ServeInline(Method::kPing, [](const std::string&) { return std::string(); });
  rpc.ServeBytes(Method::kRunSpeedTest, [this](std::string payload) { return RunTest(std::move(payload)); });
  rpc.Serve<pb::TimeSpeedTestsRequest>(Method::kTimeSpeedTests, [this](pb::TimeSpeedTestsRequest request) {
    return TimeTests(std::move(request));
  });
}

Task<std::string> SpeedTestService::RunTest(std::string payload) {
  if (payload.empty()) co_return payload;
  // Without this, the tests of a node that is short of CPU time would queue up and take all of it.
  std::atomic<bool> has_timed_out = false;
  const Runtime::TimerId timer = runtime_.StartTimer(kSpeedTestTimeout, [&] { has_timed_out = true; });
  std::atomic<uint64_t> hash_sum = 0;
  const auto compute_hash = [&] {
    uint64_t hash = payload.size();
    for (uint32_t index = 0; index < hash_count_ && (index % 4096 != 0 || !has_timed_out); ++index)
      hash = MixBits(hash);
    hash_sum += hash;
  };
  co_await RunConcurrently(runtime_, thread_count_,
                           [&](size_t) { return RunJob(runtime_, Pool::kSpeedTest, compute_hash); });
  runtime_.CancelTimer(timer);
  AppendValue(payload, hash_sum.load());
  co_return payload;
}

Task<pb::TimeSpeedTestsReply> SpeedTestService::TimeTests(pb::TimeSpeedTestsRequest request) {
  const SharedBytes payload = ShareBytes(std::string(request.is_ping() ? 0 : kPayloadBytes, '\0'));
  pb::TimeSpeedTestsReply reply;
  for (int index = 0; index < request.destinations_size(); ++index) reply.add_tests();
  co_await RunConcurrently(runtime_, request.destinations_size(), [&](size_t task) -> Task<> {
    const auto index = static_cast<int>(task);
    const Duration start_time = runtime_.GetMonotonicTime();
    const Result<std::string> result = co_await CatchError(rpc_.CallBytes(
        DecodeDestination(request.destinations(index)), Method::kRunSpeedTest, payload, {kSpeedTestTimeout}));
    const Duration duration = std::min(runtime_.GetMonotonicTime() - start_time, kSpeedTestTimeout);
    pb::TimeSpeedTestsReply::Test& test = *reply.mutable_tests(index);
    if (result.IsOk() || duration == kSpeedTestTimeout) test.set_duration_us(duration / 1us);
    if (!result.IsOk()) test.set_error(result.GetError().what());
  });
  co_return reply;
}

}  // namespace snapknn::rpc
