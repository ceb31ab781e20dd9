// One shard's search for the lists that hold removed items: through the reverse table, and by a scan.
#include <benchmark/benchmark.h>

#include <chrono>
#include <random>

#include "base/hash.h"
#include "base/thread_pool.h"
#include "engine/shard/reverse_table.h"

namespace snapknn::engine {
namespace {

constexpr size_t kListLength = 82;
constexpr size_t kUsersPerNode = 1 << 20;  // Enough that the lists of a node's shards exceed the caches.

using Clock = std::chrono::steady_clock;

// Arguments: users per shard, live items, removed items per round, and whether the table is used. Each round
// also replaces twice as many entries as it removes, since searches replace whole lists.
void FindPostings(benchmark::State& state) {
  const size_t user_count = state.range(0);
  const uint64_t item_count = state.range(1);
  std::mt19937_64 generator(1);
  std::vector<std::array<uint64_t, kListLength>> lists(kUsersPerNode);
  for (auto& list : lists) std::ranges::generate(list, [&] { return generator() % item_count; });
  std::vector<uint64_t> ids(state.range(2));
  std::ranges::generate(ids, [&] { return generator() % item_count; });
  const IdFilter removed(ids);

  struct Replacement {
    uint32_t slot;
    uint64_t old_id;
    uint64_t new_id;
  };
  std::vector<Replacement> replacements(2 * ids.size() * user_count * kListLength / item_count);
  std::vector<ReverseTable> tables(kUsersPerNode / user_count);
  std::vector<uint16_t> indices;
  // Returns the seconds that the round took.
  const auto run_round = [&](size_t shard) {
    const auto shard_lists = std::span(lists).subspan(shard * user_count, user_count);
    const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
      for (uint32_t slot = 0; slot < user_count; ++slot) visit(slot, shard_lists[slot]);
    };
    for (auto& [slot, old_id, new_id] : replacements) {
      slot = generator() % user_count;
      new_id = generator() % item_count;
      old_id = std::exchange(shard_lists[slot][generator() % kListLength], new_id);
    }
    const Clock::time_point start = Clock::now();
    if (state.range(3) == 0) {
      scan_lists([&](uint32_t, std::span<const uint64_t> list) { removed.FindMembers(list, indices); });
    } else {
      for (const auto& [slot, old_id, new_id] : replacements) {
        tables[shard].RemoveEntry(slot, old_id);
        tables[shard].AddEntry(slot, new_id);
      }
      benchmark::DoNotOptimize(tables[shard].FindPostings(removed, user_count, scan_lists));
    }
    return std::chrono::duration<double>(Clock::now() - start).count();
  };
  double first_seconds = 0;
  for (size_t shard = 0; shard < tables.size(); ++shard) first_seconds = run_round(shard);
  double max_seconds = 0;
  for (size_t round = 0; state.KeepRunning(); ++round) {
    const double seconds = run_round(round % tables.size());
    state.SetIterationTime(seconds);
    max_seconds = std::max(max_seconds, seconds);
  }
  state.counters["first_ms"] = 1e3 * first_seconds;
  state.counters["max_ms"] = 1e3 * max_seconds;
}

BENCHMARK(FindPostings)
    ->ArgNames({"users", "items", "removed", "table"})
    ->ArgsProduct({{1'172}, {2'000'000}, {100}, {0, 1}})                               // Scaled 0.001.
    ->ArgsProduct({{5'860}, {20'000'000}, {3'333, 15'000, 40'000, 100'000}, {0, 1}})   // Slice 0.01.
    ->ArgsProduct({{780'000}, {2'000'000'000}, {25'000, 100'000, 1'400'000}, {0, 1}})  // Full size.
    ->UseManualTime()
    ->MinTime(2)
    ->Unit(benchmark::kMicrosecond);

// Argument: the threads that build the table of a full-size shard, as after the promotion of a backup.
void BuildTable(benchmark::State& state) {
  ThreadPool pool(state.range(0), 0);
  const auto scan_lists = [](ReverseTable::ListVisitor visit) {
    std::array<uint64_t, kListLength> ids;
    for (uint64_t slot = 0, entry = 0; slot < 780'000; ++slot) {
      std::ranges::generate(ids, [&] { return MixBits(++entry) % 2'000'000'000; });
      visit(slot, ids);
    }
  };
  while (state.KeepRunning()) ReverseTable().BuildTable(scan_lists, pool);
}

BENCHMARK(BuildTable)->Arg(1)->Arg(8)->Iterations(1)->Repetitions(3)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn::engine
