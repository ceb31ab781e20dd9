// The time to map an ID to its shard. The argument is the ShardHash.
#include <benchmark/benchmark.h>

#include <vector>

#include "base/shard_map.h"

namespace snapknn {
namespace {

void MapIds(benchmark::State& state) {
  const ShardMap map(static_cast<ShardHash>(state.range(0)), 384);
  std::vector<uint64_t> ids(1 << 16);
  for (uint64_t index = 0; uint64_t& id : ids) id = MixBits(++index);
  while (state.KeepRunningBatch(std::ssize(ids))) {
    for (const uint64_t id : ids) benchmark::DoNotOptimize(map.GetShard(id));
  }
  state.SetLabel(std::string(GetShardHashName(map.GetHash())));
}
BENCHMARK(MapIds)->DenseRange(0, 1);

}  // namespace
}  // namespace snapknn
