#include "plan_evaluation.h"

#include <Eigen/Core>

namespace snapknn {
namespace {

constexpr double kUsersPerItem = 0.15;

std::vector<std::vector<float>> SplitRows(std::span<const float> vectors, std::span<const uint32_t> regions,
                                          size_t region_count) {
  const size_t dimension = vectors.size() / regions.size();
  std::vector<std::vector<float>> parts(region_count);
  for (size_t row = 0; row < regions.size(); ++row) {
    const auto vector = vectors.subspan(row * dimension, dimension);
    parts[regions[row]].insert(parts[regions[row]].end(), vector.begin(), vector.end());
  }
  return parts;
}

// Returns each user's bound after a search of its home region alone.
std::vector<Neighbor> FindHomeBounds(const DataSet& data, std::span<const float> users,
                                     const partition::RegionMap& regions,
                                     std::span<const std::vector<float>> region_items,
                                     ParallelRunner& runner) {
  const std::vector<uint32_t> homes = regions.FindHomeRegions(users, runner);
  const std::vector<std::vector<float>> region_users = SplitRows(users, homes, region_items.size());
  std::vector<std::vector<Neighbor>> region_bounds(region_items.size());
  runner.RunTasks(region_items.size(), [&](size_t region) {
    region_bounds[region] =
        FindBounds(data.space, region_users[region], region_items[region], data.neighbor_count, runner);
  });
  std::vector<Neighbor> bounds;
  bounds.reserve(homes.size());
  std::vector<size_t> next_rows(region_items.size());
  for (const uint32_t home : homes) bounds.push_back(region_bounds[home][next_rows[home]++]);
  return bounds;
}

Eigen::ArrayXd MeasureBallShares(const partition::RegionMap& regions, index::BallSpan balls,
                                 ParallelRunner& runner) {
  const std::vector<std::vector<uint32_t>> rows = regions.FindCrossingBalls(balls, runner);
  Eigen::ArrayXd shares(rows.size());
  for (size_t region = 0; region < rows.size(); ++region) shares[region] = rows[region].size();
  return shares / balls.ids.size();
}

}  // namespace

partition::PlannerInput CreatePlannerInput(const DataSet& data, index::BallSpan balls, uint32_t node_count,
                                           std::vector<float>& item_sample) {
  const partition::SampleSizes sizes = partition::GetSampleSizes(data.space, node_count);
  const size_t ball_count = std::min(sizes.ball_count, balls.ids.size());
  item_sample = data.SampleItems(sizes.item_count);
  return {.space = data.space,
          .node_count = node_count,
          .item_count = data.GetItemCount(),
          .user_count = static_cast<uint64_t>(kUsersPerItem * data.GetItemCount()),
          .item_sample = item_sample,
          .ball_sample = {balls.ids.first(ball_count), balls.vectors.first(ball_count * data.space.dimension),
                          balls.bounds.first(ball_count)}};
}

PlanMetrics MeasurePlan(const DataSet& data, index::BallSpan balls, const partition::PlannerOutput& plan,
                        ParallelRunner& runner) {
  const size_t region_count = plan.group_sizes.size();
  const std::vector<std::vector<float>> region_items =
      SplitRows(data.items, plan.regions.LocateItems(data.items, runner), region_count);
  Eigen::ArrayXd item_shares(region_count);
  Eigen::ArrayXd group_sizes(region_count);
  for (size_t region = 0; region < region_count; ++region) {
    item_shares[region] = static_cast<double>(region_items[region].size()) / data.items.size();
    group_sizes[region] = plan.group_sizes[region];
  }
  const Eigen::ArrayXd ball_shares = MeasureBallShares(plan.regions, balls, runner);
  const std::vector<Neighbor> home_bounds =
      FindHomeBounds(data, balls.vectors, plan.regions, region_items, runner);
  const Eigen::ArrayXd search_shares =
      MeasureBallShares(plan.regions, {balls.ids, balls.vectors, home_bounds}, runner);
  const auto compute_skew = [&](const Eigen::ArrayXd& loads) {
    return (loads / group_sizes).maxCoeff() * group_sizes.sum() / loads.sum();
  };
  return {.item_copies = (item_shares * group_sizes).sum(),
          .ball_copies = ball_shares.sum(),
          .search_copies = (search_shares * group_sizes).sum(),
          .pair_skew = compute_skew(item_shares * ball_shares),
          .memory_skew = compute_skew(item_shares + kUsersPerItem * ball_shares)};
}

}  // namespace snapknn
