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
// The tail bound adds these. Its call reads the words of the tail.
constexpr float kTailQueryCost = 0.5F;
constexpr LinearCost kTailCallCost{150, 50};

constexpr size_t kAveragedSampleCount = 32;
constexpr size_t kSampleIntervalStep = 1024;
constexpr size_t kMaxSampleInterval = 131072;

}  // namespace

void CascadePlanner::AddSample(const kernel::LevelValues& pass_rates,
                               const std::optional<kernel::LevelValues>& tail_pass_rates) {
  const size_t level_count = shape_.level_count;
  const float weight = 1.0F / static_cast<float>(std::min(++sample_count_, kAveragedSampleCount));
  for (size_t level = 0; level < level_count; ++level) {
    mean_pass_rates_[level] += weight * (pass_rates[level] - mean_pass_rates_[level]);
    if (tail_pass_rates)
      mean_tail_pass_rates_[level] += weight * ((*tail_pass_rates)[level] - mean_tail_pass_rates_[level]);
  }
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
  const auto find_route = [&](size_t level, float pass_rate) {
    const float queries_per_strip = queries_per_block * pass_rate;
    const auto get_strip_cost = [&](LinearCost query_cost, size_t next_level) {
      return kernel::kStripCount * (queries_per_strip * get_cost(query_cost, next_level) +
                                    std::min(queries_per_strip, 1.0F) * get_cost(kStripCallCost, next_level));
    };
    Route route{get_strip_cost(kEstimateQueryCost, level_count - 1), level_count};
    for (size_t next_level = level + 1; next_level < level_count; ++next_level) {
      const float cost = get_strip_cost(kStripQueryCost, next_level) + routes[next_level].cost;
      if (cost < route.cost) route = {cost, next_level};
    }
    return route;
  };
  plans_ = {};
  for (size_t level = level_count; level-- > 0;) {
    const auto consider_plan = [&](BlockFilter filter, float call_cost, float query_cost, Route route) {
      Plan& plan = plans_[static_cast<size_t>(filter)];
      query_cost += route.cost / queries_per_block;
      if (call_cost + queries_per_block * query_cost >= plan.call_cost + queries_per_block * plan.query_cost)
        return;
      plan = {{static_cast<uint8_t>(level)}, call_cost, query_cost};
      for (size_t next = route.next_level; next < level_count; next = routes[next].next_level)
        plan.cascade.push_back(next);
    };
    routes[level] = find_route(level, mean_pass_rates_[level]);
    const float call_cost = get_cost(kBlockCallCost, level);
    const float query_cost = get_cost(kBlockQueryCost, level);
    consider_plan(BlockFilter::kPlain, call_cost, query_cost, routes[level]);
    if (has_tiles_)
      consider_plan(BlockFilter::kTiles, get_tile_cost(kTileCallCost, level),
                    get_tile_cost(kTileQueryCost, level), routes[level]);
    if (tail_pass_rates && level + 1 < level_count) {
      consider_plan(BlockFilter::kTailBound, call_cost + get_cost(kTailCallCost, level_count - 2 - level),
                    query_cost + kTailQueryCost, find_route(level, mean_tail_pass_rates_[level]));
    }
  }
  Plan& tail_plan = plans_[static_cast<size_t>(BlockFilter::kTailBound)];
  tail_plan.call_cost *= tail_bound_cost_factor_;
  tail_plan.query_cost *= tail_bound_cost_factor_;
}

}  // namespace snapknn::index
