#include "index/cascade_planner.h"

#include <algorithm>

namespace snapknn::index {
namespace {

// Costs are per probe and block, in units of one group of codes.
constexpr float kBoxCost = 0.25F;
constexpr float kCompareCost = 1.0F;
constexpr float kFindRowsCostFactor = 1.5F;
// Starting a filter costs as much as testing this share of a block's probes.
constexpr float kStartShare = 0.004F;

constexpr size_t kAveragedSampleCount = 32;
constexpr size_t kSampleIntervalStep = 512;
constexpr size_t kMaxSampleInterval = 32768;

}  // namespace

void CascadePlanner::AddSample(const Sample& sample) {
  const float weight = 1.0F / static_cast<float>(std::min(++sample_count_, kAveragedSampleCount));
  mean_.box_share += weight * (sample.box_share - mean_.box_share);
  for (size_t level = 0; level < shape_.level_count; ++level)
    mean_.level_shares[level] += weight * (sample.level_shares[level] - mean_.level_shares[level]);
  unsampled_probe_count_ = 0;
  sample_interval_ = std::min(sample_interval_ + kSampleIntervalStep, kMaxSampleInterval);

  // The cheapest way to finish with `share` of the probes, using the levels from `first_level` on.
  struct Route {
    float cost;
    size_t next_level;  // level_count: find the rows.
  };
  const size_t level_count = shape_.level_count;
  std::array<Route, kernel::kMaxLevelCount> routes;  // After each level.
  const auto find_route = [&](float share, size_t first_level) {
    const auto get_cost = [&](size_t level) {
      return (share + kStartShare) * (static_cast<float>(shape_.GetGroupCount(level)) + kCompareCost);
    };
    Route best{kFindRowsCostFactor * get_cost(level_count - 1), level_count};
    for (size_t level = first_level; level < level_count; ++level) {
      const float cost = get_cost(level) + routes[level].cost;
      if (cost < best.cost) best = {cost, level};
    }
    return best;
  };
  for (size_t level = level_count; level-- > 0;)
    routes[level] = find_route(mean_.level_shares[level], level + 1);
  const Route with_box = find_route(mean_.box_share, 0);
  const Route without_box = find_route(1, 0);
  cascade_.tests_box = with_box.cost + kBoxCost < without_box.cost;
  cascade_.levels.clear();
  for (size_t level = (cascade_.tests_box ? with_box : without_box).next_level; level < level_count;
       level = routes[level].next_level) {
    cascade_.levels.push_back(level);
  }
}

}  // namespace snapknn::index
