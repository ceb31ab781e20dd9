// The search of a burst by its fans: in the flat index, and in the general one.
#include <benchmark/benchmark.h>

#include <cmath>
#include <numeric>
#include <random>

#include "index/burst_index.h"
#include "index/versioned_item_index.h"

namespace snapknn::index {
namespace {

constexpr uint32_t kDimension = 64;
constexpr size_t kFanCount = 3300;
constexpr uint32_t kLimit = 58;  // A list with the default k holds this many hot entries.

// Returns `count` vectors, each at about `distance` from one of the row-major `centers`.
std::vector<float> DrawAround(std::span<const float> centers, float distance, size_t count,
                              std::mt19937& random) {
  std::normal_distribution<float> normal;
  std::vector<float> vectors(count * kDimension);
  for (size_t index = 0; index < vectors.size(); ++index)
    vectors[index] =
        centers[index % centers.size()] + distance / std::sqrt(float{kDimension}) * normal(random);
  return vectors;
}

// Arguments: the metric, the items, their topics, their spread in thousandths, and whether the index is flat.
void SearchBurst(benchmark::State& state) {
  const Space space{kDimension, static_cast<Metric>(state.range(0))};
  std::mt19937 random(1);
  const std::vector<float> center = DrawAround(std::vector<float>(kDimension), 1, 1, random);
  const std::vector<float> fans = DrawAround(center, 0.1F, kFanCount, random);
  const std::vector<float> topics = DrawAround(center, 0.05F, state.range(2), random);
  const std::vector<float> vectors = DrawAround(topics, state.range(3) / 1000.0F, state.range(1), random);
  std::vector<uint64_t> ids(state.range(1));
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<ItemQuery> queries(kFanCount);
  for (size_t fan = 0; fan < kFanCount; ++fan) queries[fan] = {&fans[fan * kDimension], kLimit};

  ParallelRunner runner;
  std::optional<BurstIndex> flat_index;
  VersionedItemIndex general_index(space);
  const std::clock_t start = std::clock();
  if (state.range(4) != 0) {
    flat_index.emplace(space, ItemSpan{ids, vectors});
  } else {
    general_index.InsertItems({ids, vectors}, runner);
  }
  state.counters["build_ms"] = 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  SearchResult result;
  while (state.KeepRunningBatch(kFanCount))
    result = flat_index ? flat_index->SearchItems(queries) : general_index.SearchCurrent(queries, runner, {});
  state.counters["scores_per_fan"] = static_cast<double>(result.read_vector_count) / kFanCount;
  state.counters["pairs_per_fan"] = static_cast<double>(result.scanned_pair_count) / kFanCount;
}

BENCHMARK(SearchBurst)
    ->ArgNames({"metric", "items", "topics", "spread", "flat"})
    ->ArgsProduct({{0, 1, 2}, {50'000}, {1}, {1}, {0, 1}})
    ->ArgsProduct({{0}, {50, 500, 5000, 250'000}, {1}, {1}, {0, 1}})
    ->ArgsProduct({{0}, {50'000}, {1}, {50, 300}, {0, 1}})
    ->ArgsProduct({{0}, {50'000}, {2, 30, 50, 100, 500, 2000, 10'000}, {1}, {0, 1}})
    ->ArgsProduct({{0}, {5000, 15'000}, {150}, {1}, {0, 1}})
    ->ArgsProduct({{0}, {50'000}, {500}, {10, 25}, {0, 1}})
    ->ArgsProduct({{0}, {50'000}, {8}, {0}, {0, 1}})
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace snapknn::index
