// One shard's search for the lists that hold removed items: through the reverse table, and by a scan.
#include <benchmark/benchmark.h>

#include <random>

#include "base/bytes.h"
#include "engine/reverse_table.h"

namespace snapknn::engine {
namespace {

constexpr size_t kListLength = 100;
constexpr size_t kUsersPerNode = 1 << 20;  // Enough that the lists of a node's shards exceed the caches.

// Arguments: users per shard, live items, removed items per round, and whether the table is used. Each round
// also adds twice as many entries as it removes, since searches replace whole lists.
void FindPostings(benchmark::State& state) {
  const size_t user_count = state.range(0);
  const uint64_t item_count = state.range(1);
  std::mt19937_64 generator(1);
  std::vector<std::vector<uint64_t>> lists(kUsersPerNode, std::vector<uint64_t>(kListLength));
  for (std::vector<uint64_t>& list : lists) {
    for (uint64_t& id : list) id = generator() % item_count;
  }
  std::vector<uint64_t> ids(state.range(2));
  for (uint64_t& id : ids) id = generator() % item_count;
  const IdFilter removed(ids);
  const size_t added_count = 2 * ids.size() * user_count * kListLength / item_count;

  std::vector<ReverseTable> tables(kUsersPerNode / user_count);
  std::vector<uint16_t> indices;
  const auto run_round = [&](size_t shard) {
    const auto get_list = [&](uint32_t slot) { return std::span(lists[shard * user_count + slot]); };
    if (state.range(3) == 0) {
      for (uint32_t slot = 0; slot < user_count; ++slot) removed.FindMembers(get_list(slot), indices);
      return;
    }
    const auto scan_lists = [&](ReverseTable::ListVisitor visit) {
      for (uint32_t slot = 0; slot < user_count; ++slot) visit(slot, get_list(slot));
    };
    benchmark::DoNotOptimize(tables[shard].FindPostings(removed, user_count, scan_lists));
    for (size_t count = 0; count < added_count; ++count) {
      const Neighbor entry{0, generator() % item_count};
      tables[shard].AddEntries(generator() % user_count, ViewBytes(std::span(&entry, 1)));
    }
  };
  for (size_t shard = 0; shard < tables.size(); ++shard) run_round(shard);
  for (size_t round = 0; state.KeepRunning(); ++round) run_round(round % tables.size());
}

BENCHMARK(FindPostings)
    ->ArgNames({"users", "items", "removed", "table"})
    ->ArgsProduct({{1'172}, {2'000'000}, {100}, {0, 1}})                              // Scaled 0.001.
    ->ArgsProduct({{5'860}, {20'000'000}, {3'333, 15'000, 40'000, 100'000}, {0, 1}})  // Slice 0.01.
    ->ArgsProduct({{187'500}, {2'000'000'000}, {100'000, 1'400'000}, {0, 1}})         // Full size.
    ->MinTime(2)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace snapknn::engine
