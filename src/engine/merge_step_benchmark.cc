// One node's list work in a round of slice 0.01 on 16 nodes: the merge, and the same edits on a backup.
#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "engine/merge_step.h"
#include "engine/single_node.h"

namespace snapknn::engine {
namespace {

constexpr Space kSpace{64, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 50, .target_length = 82};
constexpr uint32_t kShardCount = 32;
constexpr uint64_t kUserCount = 187'500;
constexpr uint64_t kItemCount = 20'000'000;

// Argument: the items removed, and inserted, per round.
void MergeAndReplicate(benchmark::State& state) {
  const uint64_t change_count = state.range(0);
  std::mt19937_64 generator(1);
  const auto draw_entry = [&](uint64_t first_id, uint64_t id_count) {
    return Neighbor{std::uniform_real_distribution()(generator), first_id + generator() % id_count};
  };
  SingleNode node(kSpace, kPolicy, kShardCount);
  std::deque<UserShard> backups;
  for (uint32_t shard = 0; shard < kShardCount; ++shard)
    backups.emplace_back(node.cache, kSpace.dimension, kPolicy.k, 0);
  const auto replicate = [&] {
    for (const auto& [index, shard] : node.shards) {
      for (const std::string& delta : shard.users->TakeChanges().deltas)
        backups[shard.index].ApplyDelta(delta);
    }
  };
  for (uint64_t id = 0; id < kUserCount; ++id) {
    NeighborList list{std::vector<Neighbor>(kPolicy.target_length), {1, 0}};
    std::ranges::generate(list.entries, [&] { return draw_entry(0, kItemCount); });
    std::ranges::sort(list.entries);
    UserShard& users = *node.shards[node.topology.GetShard(id)].users;
    users.PutUser(id, std::vector<float>(kSpace.dimension));
    users.SetList(*users.FindSlot(id), list);
  }
  replicate();

  for (uint64_t round = 1; state.KeepRunning(); ++round) {
    state.PauseTiming();
    const uint64_t first_id = (round - 1) * change_count;
    std::vector<uint64_t> removed_ids(change_count);
    std::iota(removed_ids.begin(), removed_ids.end(), first_id);
    Rows<Neighbor> hits;
    while (hits.GetSize() < kUserCount * kPolicy.target_length * change_count / kItemCount)
      hits.AddRow(generator() % kUserCount, {}, draw_entry(first_id + kItemCount, change_count));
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
}

BENCHMARK(MergeAndReplicate)
    ->Arg(3'333)
    ->Arg(25'000)
    ->Arg(100'000)
    ->Iterations(100)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn::engine
