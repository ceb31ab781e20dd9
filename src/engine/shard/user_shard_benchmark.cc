// The longest time that a lookup waits while its shard grows.
#include <benchmark/benchmark.h>

#include <chrono>
#include <thread>

#include "engine/shard/user_shard.h"

namespace snapknn::engine {
namespace {

// Argument: the users that are added to an empty shard.
void ReadWhileShardGrows(benchmark::State& state) {
  using Clock = std::chrono::steady_clock;
  const std::vector<float> vector(64);
  Clock::duration max_latency{};
  while (state.KeepRunning()) {
    row_store::RowCache cache;
    UserShard shard(cache, vector.size(), 50, 0);
    shard.BeginRound(1, 0);
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const UserShard::Query query{&shard, UINT64_MAX, 0, 0};
        const Clock::time_point start = Clock::now();
        UserShard::ReadResidentUsers({&query, 1}, [](size_t, ReadStatus, const UserView&) {});
        max_latency = std::max(max_latency, Clock::now() - start);
        std::this_thread::sleep_for(std::chrono::microseconds(50));
      }
    });
    for (int64_t id = 0; id < state.range(0); ++id) shard.PutUser(id, vector);
  }
  state.counters["max_lookup_ms"] = std::chrono::duration<double, std::milli>(max_latency).count();
}

BENCHMARK(ReadWhileShardGrows)->Arg(780'000)->Iterations(1)->Repetitions(5)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn::engine
