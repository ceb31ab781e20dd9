#include "rpc/speed_test_service.h"

#include "base/hash.h"

namespace snapknn::rpc {
namespace {

// The payload travels to the node and back. Each way takes 0.26 s at 2 Mbit/s.
constexpr size_t kPayloadBytes = 64 << 10;

}  // namespace

SpeedTestService::SpeedTestService(Runtime& runtime, Rpc& rpc, const Tuning& tuning)
    : runtime_(runtime), rpc_(rpc), hash_count_(tuning.speed_test_hash_count) {
  rpc.ServeInline(Method::kPing, [](const std::string&) { return std::string(); });
  rpc.ServeBytes(Method::kRunSpeedTest, [this](std::string payload) { return RunTest(std::move(payload)); });
  rpc.Serve<pb::TimeSpeedTestsRequest>(Method::kTimeSpeedTests, [this](pb::TimeSpeedTestsRequest request) {
    return TimeTests(std::move(request));
  });
}

Task<std::string> SpeedTestService::RunTest(std::string payload) {
  if (payload.empty()) co_return payload;
  co_await RunJob(runtime_, Pool::kSpeedTest, [&] {
    uint64_t hash = payload.size();
    for (uint32_t index = 0; index < hash_count_; ++index) hash = MixBits(hash);
    AppendValue(payload, hash);
  });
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
