// Measures the row cache with the chunk count of a large node, and the rate at which it reloads real chunks.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <random>
#include <thread>

#include "base/runtime.h"
#include "base/thread_pool.h"
#include "row_store/row_store.h"

namespace snapknn::row_store {
namespace {

using Clock = std::chrono::steady_clock;

// Stores nothing, which is correct for rows of zeros. Only the cache's own work remains.
class ZeroScratchFile : public ScratchFile {
 public:
  void WriteBytes(uint64_t /*offset*/, std::span<const std::byte> /*bytes*/) override {}
  void ReadRanges(std::span<const FileRange> ranges, std::byte* output) override {
    for (const FileRange& range : ranges) output = std::fill_n(output, range.size, std::byte{0});
  }
  void DiscardRange(FileRange /*range*/) override {}
};

// The chunks of a node with 25M users and 167M items, shrunk to one row of 64 bytes each.
struct LargeNode {
  static constexpr size_t kRowBytes = 64;
  static constexpr size_t kStoreCount = 32;
  static constexpr size_t kChunksPerStore = 100'000;
  static constexpr size_t kResidentChunkCount = 900'000;

  LargeNode() {
    cache.SetBudget(kResidentChunkCount * kRowBytes);
    for (size_t index = 0; index < kStoreCount; ++index)
      stores.emplace_back(cache, kRowBytes, RowStoreOptions{static_cast<Priority>(index % 3)});
    for (size_t row = 0; row < kChunksPerStore; ++row) {
      for (RowStore& store : stores) store.AddRow(zero_row);
    }
  }

  const std::array<std::byte, kRowBytes> zero_row{};
  RowCache cache{std::make_unique<ZeroScratchFile>(), kRowBytes};
  std::deque<RowStore> stores;
};

// The argument is the number of random reads between two calls.
void MeasureRebalance(benchmark::State& state) {
  LargeNode node;
  std::mt19937_64 generator(1);
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    for (int64_t count = 0; count < state.range(0); ++count)
      node.stores[generator() % LargeNode::kStoreCount].ReadRow(generator() % LargeNode::kChunksPerStore);
    state.ResumeTiming();
    node.cache.RebalanceChunks();
  }
}
BENCHMARK(MeasureRebalance)->Arg(0)->Arg(100'000)->Iterations(20)->Unit(benchmark::kMillisecond);

// Each of the argument's threads allocates a chunk about every millisecond, which evicts another, while the
// cache is rebalanced once per second. Reports the durations of the allocations.
void MeasureAllocation(benchmark::State& state) {
  LargeNode node;
  std::vector<std::vector<double>> durations_ms(state.range(0));
  {
    std::vector<std::jthread> writers;
    for (size_t index = 0; index < durations_ms.size(); ++index) {
      writers.emplace_back([&, index](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
          const Clock::time_point start_time = Clock::now();
          node.stores[index].AddRow(node.zero_row);
          durations_ms[index].push_back((Clock::now() - start_time) / 1.0ms);
        }
      });
    }
    for ([[maybe_unused]] auto iteration : state) {
      node.cache.RebalanceChunks();
      std::this_thread::sleep_for(1s);
    }
  }
  std::vector<double> sorted_ms;
  for (const auto& durations : durations_ms)
    sorted_ms.insert(sorted_ms.end(), durations.begin(), durations.end());
  std::ranges::sort(sorted_ms);
  state.counters["p99_ms"] = sorted_ms[sorted_ms.size() * 99 / 100];
  state.counters["p999_ms"] = sorted_ms[sorted_ms.size() * 999 / 1000];
  state.counters["max_ms"] = sorted_ms.back();
}
BENCHMARK(MeasureAllocation)->Arg(32)->Iterations(5)->Unit(benchmark::kMillisecond);

// 2 GiB of spilled lists displace as many bytes of vectors, on the argument's number of threads, with a real
// file. Run it in a memory cgroup of 2.6 GB, or the page cache hides the disk, and with MALLOC_ARENA_MAX=1,
// so that the threads reuse the memory that the others free.
void MeasureReload(benchmark::State& state) {
  constexpr size_t kBudgetBytes = size_t{2} << 30;
  RowCache cache(CreateScratchFile(std::filesystem::temp_directory_path()));
  RowStore lists(cache, 1408, {Priority::kLow});
  RowStore vectors(cache, 256, {.erases_freed_rows = false});
  cache.SetBudget(kBudgetBytes);
  for (RowStore* store : {&lists, &vectors}) {
    const std::vector row(store->GetRowBytes(), std::byte{1});
    while (store->GetRowCount() * row.size() < kBudgetBytes) store->AddRow(row);
  }
  lists.SetPriority(Priority::kHigh);
  ThreadPool pool(state.range(0));
  for ([[maybe_unused]] auto iteration : state) cache.RebalanceChunks(pool, [] { return true; });
  state.counters["chunks"] = {static_cast<double>(cache.GetStatistics().loaded_chunk_count),
                              benchmark::Counter::kIsRate};
}
BENCHMARK(MeasureReload)
    ->Arg(1)
    ->Arg(2)
    ->Arg(8)
    ->Iterations(1)
    ->UseRealTime()
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace snapknn::row_store
