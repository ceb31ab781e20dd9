// The longest time that a lookup waits while its shard grows, and the time of a promotion.
#include <benchmark/benchmark.h>

#include <chrono>
#include <thread>

#include "base/thread_pool.h"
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

// Arguments: the threads, and whether the lists are spilled. The shard has the users of one at the full size.
void BuildReverseTable(benchmark::State& state) {
  constexpr uint64_t kUserCount = 780'000;
  row_store::RowCache cache(row_store::CreateScratchFile(std::filesystem::temp_directory_path()));
  if (state.range(1) != 0) cache.SetBudget(1 << 20);
  const std::vector<float> vector(1);
  UserShard shard(cache, vector.size(), 50, 0);
  NeighborList list{.entries = std::vector<Neighbor>(82)};
  for (uint64_t id = 0; id < kUserCount; ++id) {
    shard.BeginRound(1, 0);
    for (size_t rank = 0; rank < list.GetSize(); ++rank)
      list.entries[rank] = {1.0 * rank, MixBits(id << 8 | rank)};
    shard.PutUser(id, vector);
    shard.SetList(*shard.FindSlot(id), list);
    shard.TakeChanges();
  }
  ThreadPool pool(state.range(0));
  while (state.KeepRunning()) {
    shard.BuildReverseTable(pool);
    shard.SetIsPrimary(false);
  }
}

BENCHMARK(BuildReverseTable)
    ->ArgsProduct({{1, 5}, {0, 1}})
    ->Iterations(3)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn::engine
