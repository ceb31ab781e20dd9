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
  // The cheapest way to finish a block after each level. A next level of level_count estimates the pairs.
  struct Route {
    float cost;
    size_t next_level;
  };
  std::array<Route, kernel::kMaxLevelCount> routes;
  Route first_route{std::numeric_limits<float>::infinity(), 0};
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
  }
  cascade_.clear();
  for (size_t level = first_route.next_level; level < level_count; level = routes[level].next_level)
    cascade_.push_back(level);
}

}  // namespace snapknn::index
