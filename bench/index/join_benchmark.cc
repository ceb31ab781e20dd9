// One node's searches at slice 0.01 on 16 nodes: 1.25 million of 20 million items, and balls that hold 100 of
// those.
#include <benchmark/benchmark.h>

#include <numeric>

#include "index/item_index.h"
#include "workload/synthetic_source.h"

namespace snapknn {
namespace {

constexpr size_t kItemCount = 1'250'000;
constexpr size_t kUserCount = 8'000;
constexpr uint32_t kNodeRank = 6;  // 100 / 16
constexpr Space kSpace;

void MeasureSearch(benchmark::State& state) {
  const auto source = CreateSyntheticSource({.distribution = static_cast<Distribution>(state.range(0))});
  std::vector<uint64_t> ids(kItemCount);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> items(kItemCount * kSpace.dimension);
  std::vector<float> users(kUserCount * kSpace.dimension);
  for (const uint64_t row : ids) {
    source->ReadItem(row, {&items[row * kSpace.dimension], kSpace.dimension});
    if (row < kUserCount) source->ReadUser(row, 0, {&users[row * kSpace.dimension], kSpace.dimension});
  }
  ParallelRunner runner;
  ItemIndex index(kSpace);
  index.InsertItems({ids, items}, runner);
  std::vector<Neighbor> bounds(kUserCount, kUnbounded);
  const BallSpan balls{std::span(ids).first(kUserCount), users, bounds};
  for (const Hit& hit : index.SearchBalls(balls, {kNodeRank, runner}).hits)
    bounds[hit.user_id] = hit.neighbor;

  uint64_t scanned_pair_count = 0;
  for (auto iteration : state)
    scanned_pair_count = index.SearchBalls(balls, {100, runner}).scanned_pair_count;
  state.SetItemsProcessed(state.iterations() * kItemCount * kUserCount);
  state.counters["scanned_share"] = static_cast<double>(scanned_pair_count) / (kItemCount * kUserCount);
}

BENCHMARK(MeasureSearch)
    ->DenseRange(0, 2)
    ->ArgName("distribution")
    ->Iterations(2)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace snapknn
