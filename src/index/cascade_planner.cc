#include "index/cascade_planner.h"

#include <algorithm>
#include <limits>

namespace snapknn::index {
namespace {

// A cost in CPU cycles, as a linear function of the number of words that a filter reads.
struct LinearCost {
  float constant;
  float per_word;
};
// The cost of a call includes loading the rows' codes from memory.
constexpr LinearCost kBlockQueryCost{3, 2};
constexpr LinearCost kBlockCallCost{30, 30};
constexpr LinearCost kStripQueryCost{1, 0.75F};
constexpr LinearCost kEstimateQueryCost{40, 3};
constexpr LinearCost kStripCallCost{150, 20};
// The word count of these two is rounded up to whole tiles. A single tile per query is cheaper than each of
// several, because the rows then stay in registers. journal/design/amx-filter.md has the measurements.
constexpr LinearCost kTileQueryCost{-3.8F, 0.7F};
constexpr LinearCost kTileCallCost{250, 30};

constexpr size_t kAveragedSampleCount = 32;
constexpr size_t kSampleIntervalStep = 1024;
constexpr size_t kMaxSampleInterval = 131072;

}  // namespace

void CascadePlanner::AddSample(const kernel::LevelValues& pass_rates) {
  const size_t level_count = shape_.level_count;
  const float weight = 1.0F / static_cast<float>(std::min(++sample_count_, kAveragedSampleCount));
  for (size_t level = 0; level < level_count; ++level)
    mean_pass_rates_[level] += weight * (pass_rates[level] - mean_pass_rates_[level]);
  const float queries_per_block =
      static_cast<float>(unsampled_query_count_) / static_cast<float>(unsampled_block_count_);
  unsampled_block_count_ = unsampled_query_count_ = 0;
  sample_interval_ =
      std::min(sample_interval_ + std::min(sample_interval_ + 16, kSampleIntervalStep), kMaxSampleInterval);

  const auto get_cost = [&](LinearCost cost, size_t level) {
    return cost.constant + cost.per_word * static_cast<float>(shape_.GetWordCount(level));
  };
  const auto get_tile_cost = [&](LinearCost cost, size_t level) {
    const size_t tile_count = (shape_.GetWordCount(level) - 1) / kernel::kTileWordCount + 1;
    return cost.constant + cost.per_word * static_cast<float>(tile_count * kernel::kTileWordCount);
  };
  // The cheapest way to finish a block after each level. A next level of level_count estimates the pairs.
  struct Route {
    float cost;
    size_t next_level;
  };
  std::array<Route, kernel::kMaxLevelCount> routes;
  Route first_route{std::numeric_limits<float>::infinity(), 0};
  Route first_tile_route = first_route;
  for (size_t level = level_count; level-- > 0;) {
    const float queries_per_strip = queries_per_block * mean_pass_rates_[level];
    const auto get_strip_cost = [&](LinearCost query_cost, size_t next_level) {
      return kernel::kStripCount * (queries_per_strip * get_cost(query_cost, next_level) +
                                    std::min(queries_per_strip, 1.0F) * get_cost(kStripCallCost, next_level));
    };
    routes[level] = {get_strip_cost(kEstimateQueryCost, level_count - 1), level_count};
    for (size_t next_level = level + 1; next_level < level_count; ++next_level) {
      const float cost = get_strip_cost(kStripQueryCost, next_level) + routes[next_level].cost;
      if (cost < routes[level].cost) routes[level] = {cost, next_level};
    }
    const float cost = queries_per_block * get_cost(kBlockQueryCost, level) +
                       get_cost(kBlockCallCost, level) + routes[level].cost;
    if (cost < first_route.cost) first_route = {cost, level};
    const float tile_cost = queries_per_block * get_tile_cost(kTileQueryCost, level) +
                            get_tile_cost(kTileCallCost, level) + routes[level].cost;
    if (tile_cost < first_tile_route.cost) first_tile_route = {tile_cost, level};
  }
  const auto list_levels = [&](Route route) {
    Cascade cascade;
    for (size_t level = route.next_level; level < level_count; level = routes[level].next_level)
      cascade.push_back(level);
    return cascade;
  };
  cascade_ = list_levels(first_route);
  tile_cascade_ = list_levels(first_tile_route);
  // Tiles cost more per call and less per query, so they pay from some number of queries on.
  const float extra_call_cost = get_tile_cost(kTileCallCost, first_tile_route.next_level) -
                                get_cost(kBlockCallCost, first_route.next_level);
  const float saving_per_query =
      (first_route.cost - first_tile_route.cost + extra_call_cost) / queries_per_block;
  min_tile_query_count_ =
      saving_per_query > 0 ? extra_call_cost / saving_per_query : std::numeric_limits<float>::infinity();
}

}  // namespace snapknn::index
