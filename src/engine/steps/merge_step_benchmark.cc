// One node's list work in a round: the merge, and the same edits on a backup.
#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "base/probe.h"
#include "engine/steps/merge_step.h"
#include "testing/single_node.h"

namespace snapknn::engine {
namespace {

constexpr Space kSpace{64, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 50, .target_length = 82};

// Arguments: the node's shards and users, the cluster's items, and the items removed, and inserted, per
// round.
void MergeAndReplicate(benchmark::State& state) {
  const uint32_t shard_count = state.range(0);
  const uint64_t user_count = state.range(1);
  const uint64_t item_count = state.range(2);
  const uint64_t change_count = state.range(3);
  std::mt19937_64 generator(1);
  const auto draw_entry = [&](uint64_t first_id, uint64_t id_count) {
    return Neighbor{std::uniform_real_distribution()(generator), first_id + generator() % id_count};
  };
  SingleNode node(kSpace, kPolicy, shard_count);
  std::deque<UserShard> backups;
  for (uint32_t shard = 0; shard < shard_count; ++shard)
    backups.emplace_back(node.cache, kSpace.dimension, kPolicy.k, 0);
  const auto replicate = [&] {
    for (const auto& [index, shard] : node.shards) {
      for (const Buffer& delta : shard.users->TakeChanges().deltas)
        backups[shard.index].ApplyDelta(*delta.ReadBytes());
    }
  };
  for (uint64_t id = 0; id < user_count; ++id) {
    NeighborList list{std::vector<Neighbor>(kPolicy.target_length), {1, 0}};
    // Each entry has its own range of IDs, because a list must not hold an item twice.
    const uint64_t id_count = item_count / kPolicy.target_length;
    for (uint64_t rank = 0; Neighbor & entry : list.entries) entry = draw_entry(rank++ * id_count, id_count);
    std::ranges::sort(list.entries);
    UserShard& users = *node.shards[node.topology.GetShard(id)].users;
    users.PutUser(id, std::vector<float>(kSpace.dimension));
    users.SetList(*users.FindSlot(id), list);
  }
  replicate();
  for (const auto& [index, shard] : node.shards) shard.users->BuildReverseTable(node.runner);

  for (uint64_t round = 1; state.KeepRunning(); ++round) {
    state.PauseTiming();
    const uint64_t first_id = (round - 1) * change_count;
    std::vector<uint64_t> removed_ids(change_count);
    std::iota(removed_ids.begin(), removed_ids.end(), first_id);
    Rows<Neighbor> hits;
    while (hits.GetSize() < user_count * kPolicy.target_length * change_count / item_count)
      hits.AddRow(generator() % user_count, {}, draw_entry(first_id + item_count, change_count));
    node.DeliverRows<Hits>(hits);
    state.ResumeTiming();
    for (const auto& [index, shard] : node.shards) {
      for (UserShard* users : {shard.users.get(), &backups[shard.index]}) {
        users->ReclaimVersions(round - 1);
        users->BeginRound(round, round - 1);
      }
    }
    MergeChanges(node.context, {},
                 {node.changes, removed_ids, ItemRows(), index::VersionedItemIndex(kSpace, node.cache)});
    replicate();
  }
  state.counters["shortened_lists"] = benchmark::Counter(
      node.context.reply.counters().record().shortened_list_count(), benchmark::Counter::kAvgIterations);
  state.counters["scanned_shards"] = GetProbeCounts()["list_scan"];
}

BENCHMARK(MergeAndReplicate)
    ->ArgNames({"shards", "users", "items", "changes"})
    ->ArgsProduct({{32}, {187'500}, {20'000'000}, {3'333, 25'000, 100'000}})  // Slice 0.01 on 16 nodes.
    ->ArgsProduct({{1}, {780'000}, {2'000'000'000}, {4'000, 100'000}})        // One shard of the full size.
    ->Iterations(100)
    ->Unit(benchmark::kMillisecond);

// One node of the full size in a steady snapshot, and at window edges of 0.1% and 1% of the items.
BENCHMARK(MergeAndReplicate)
    ->ArgNames({"shards", "users", "items", "changes"})
    ->ArgsProduct({{10}, {780'000}, {2'000'000'000}, {100'000, 2'100'000, 21'000'000}})
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn::engine
