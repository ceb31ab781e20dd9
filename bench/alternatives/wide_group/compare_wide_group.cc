// Compares two placements of wide balls: a copy in every crossed region, as in the engine, and one copy in a
// separate group that receives every new item. Both run the match phase on one BallIndex per node, and must
// find the same hits. journal/design/sparse-users.md has the results.
#include <fmt/core.h>

#include <Eigen/Core>

#include "base/error.h"
#include "base/hash.h"
#include "index/ball_index.h"
#include "plan_evaluation.h"

namespace snapknn {
namespace {

constexpr size_t kNewItemCount = 20'000;

// Every member receives all the items. Each ball is on one member.
struct Group {
  uint32_t size;
  std::vector<uint64_t> item_ids;
  std::vector<float> item_vectors;
  Balls balls;
};

void CopyBall(const Balls& source, size_t row, Balls& destination) {
  const index::BallSpan ball = source.GetRows(row, 1);
  destination.ids.push_back(ball.ids[0]);
  destination.vectors.insert(destination.vectors.end(), ball.vectors.begin(), ball.vectors.end());
  destination.bounds.push_back(ball.bounds[0]);
}

partition::PlannerOutput CreatePlanForBalls(const DataSet& data, const Balls& balls, uint32_t node_count,
                                            ParallelRunner& runner) {
  std::vector<float> item_sample;
  return partition::CreatePlan(CreatePlannerInput(data, balls.GetRows(), node_count, item_sample), runner);
}

std::vector<Group> PlaceInRegions(const partition::PlannerOutput& plan, const Balls& balls,
                                  std::span<const float> items, ParallelRunner& runner) {
  std::vector<Group> groups(plan.group_sizes.size());
  const auto ball_rows = plan.regions.FindCrossingBalls(balls.GetRows(), runner);
  for (size_t region = 0; region < groups.size(); ++region) {
    groups[region].size = plan.group_sizes[region];
    for (const uint32_t row : ball_rows[region]) CopyBall(balls, row, groups[region].balls);
  }
  const std::vector<uint32_t> item_regions = plan.regions.LocateItems(items, runner);
  const size_t dimension = items.size() / item_regions.size();
  for (size_t row = 0; row < item_regions.size(); ++row) {
    Group& group = groups[item_regions[row]];
    group.item_ids.push_back(row);
    std::ranges::copy(items.subspan(row * dimension, dimension), std::back_inserter(group.item_vectors));
  }
  return groups;
}

// A ball is wide if it crosses more than half of the regions of `resident_plan`.
std::vector<Group> PlaceWithWideGroup(const DataSet& data, const partition::PlannerOutput& resident_plan,
                                      uint32_t wide_group_size, uint32_t node_count,
                                      std::span<const float> items, ParallelRunner& runner) {
  std::vector<uint32_t> copy_counts(data.balls.ids.size());
  for (const auto& rows : resident_plan.regions.FindCrossingBalls(data.balls.GetRows(), runner)) {
    for (const uint32_t row : rows) ++copy_counts[row];
  }
  Balls narrow_balls;
  Balls wide_balls;
  for (size_t row = 0; row < copy_counts.size(); ++row) {
    CopyBall(data.balls, row,
             2 * copy_counts[row] > resident_plan.group_sizes.size() ? wide_balls : narrow_balls);
  }
  std::vector<Group> groups =
      PlaceInRegions(CreatePlanForBalls(data, narrow_balls, node_count - wide_group_size, runner),
                     narrow_balls, items, runner);
  groups.push_back(
      PlaceInRegions({partition::RegionMap(data.space), {wide_group_size}}, wide_balls, items, runner)
          .front());
  return groups;
}

// Prints one table row, and returns a checksum of the hits that does not depend on their order.
uint64_t RunMatchPhase(std::string_view name, const DataSet& data, std::span<const Group> groups,
                       size_t item_count, ParallelRunner& runner) {
  uint64_t checksum = 0;
  double delivery_count = 0;
  std::vector<double> ball_counts;
  std::vector<double> pair_counts;
  for (const Group& group : groups) {
    std::vector<Balls> members(group.size);
    for (size_t row = 0; row < group.balls.ids.size(); ++row) {
      CopyBall(group.balls, row, members[GetHashBucket(group.balls.ids[row], group.size)]);
    }
    for (const Balls& balls : members) {
      index::BallIndex index(data.space);
      index.InsertBalls(balls.GetRows(), runner);
      const index::JoinResult result = index.MatchItems({group.item_ids, group.item_vectors},
                                                        {.limit = 2 * data.neighbor_count, .runner = runner});
      for (const index::Hit& hit : result.hits)
        checksum += MixBits(MixBits(hit.user_id) + hit.neighbor.item_id);
      delivery_count += group.item_ids.size();
      ball_counts.push_back(balls.ids.size());
      pair_counts.push_back(result.scanned_pair_count);
    }
  }
  const auto balls = Eigen::ArrayXd::Map(ball_counts.data(), ball_counts.size());
  const auto pairs = Eigen::ArrayXd::Map(pair_counts.data(), pair_counts.size());
  fmt::print("| {} | {:.1f} | {:.1f} | {} | {:.1f} | {:.2f} |\n", name, delivery_count / item_count,
             balls.sum() / data.balls.ids.size(), balls.maxCoeff(), pairs.sum() / 1e6,
             pairs.maxCoeff() / 1e6);
  return checksum;
}

void PrintComparison(const DataSet& data, uint32_t node_count, ParallelRunner& runner) {
  fmt::print(
      "| Placement | Item copies | Ball copies | Most balls on a node | Pairs, millions "
      "| Most pairs on a node, millions |\n|---|---|---|---|---|---|\n");
  const std::vector<float> items = data.SampleItems(kNewItemCount);
  const size_t item_count = items.size() / data.space.dimension;
  const partition::PlannerOutput plan = CreatePlanForBalls(data, data.balls, node_count, runner);
  const uint64_t expected_checksum = RunMatchPhase(
      "Resident copies", data, PlaceInRegions(plan, data.balls, items, runner), item_count, runner);
  for (uint32_t size = 2; size <= node_count / 2; size *= 4) {
    SNAPKNN_CHECK(RunMatchPhase(fmt::format("Wide group of {}", size), data,
                                PlaceWithWideGroup(data, plan, size, node_count, items, runner), item_count,
                                runner) == expected_checksum);
  }
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  CLI::App app("Compares resident copies of wide balls with a separate group");
  uint32_t node_count = 500;
  app.add_option("--nodes", node_count, "Node count")->check(CLI::Range(4, 10'000));
  return snapknn::RunTool(
      app, argc, argv, {.sparse_share = 0.1, .ball_count = 300'000},
      [&](const auto& data, auto& runner) { snapknn::PrintComparison(data, node_count, runner); });
}
