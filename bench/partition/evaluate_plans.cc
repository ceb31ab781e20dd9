// Prints a Markdown table of the copies and the balance of plans, without running a cluster.
#include <fmt/core.h>

#include <cmath>
#include <ctime>

#include "plan_evaluation.h"

namespace snapknn {
namespace {

double MeasureCpuSeconds(absl::FunctionRef<void()> function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// `region_count` 0 lets the planner choose.
void PrintPlan(const DataSet& data, uint32_t node_count, uint32_t region_count, ParallelRunner& runner) {
  const size_t seen_count = data.balls.ids.size() * 2 / 3;
  const index::BallSpan balls = data.balls.GetRows(seen_count, data.balls.ids.size() - seen_count);
  std::vector<float> item_sample;
  partition::PlannerInput input =
      CreatePlannerInput(data, data.balls.GetRows(0, seen_count), node_count, item_sample);
  input.region_count = region_count;

  ParallelRunner one_thread;
  partition::PlannerOutput plan{partition::RegionMap(data.space)};
  const double plan_seconds = MeasureCpuSeconds([&] { plan = partition::CreatePlan(input, one_thread); });
  const double item_seconds = MeasureCpuSeconds([&] { plan.regions.LocateItems(balls.vectors, one_thread); });
  const double ball_seconds = MeasureCpuSeconds([&] { plan.regions.FindCrossingBalls(balls, one_thread); });
  const PlanMetrics metrics = MeasurePlan(data, balls, plan, runner);
  fmt::print("| {} | {}{} | {} | {:.1f} | {:.1f} | {:.1f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |\n",
             node_count, plan.regions.GetRegionCount(), region_count == 0 ? " (planner)" : "",
             plan.regions.GetCellCount(), metrics.item_copies, metrics.ball_copies, metrics.search_copies,
             metrics.pair_skew, metrics.memory_skew, plan_seconds, 1e6 * item_seconds / balls.ids.size(),
             1e6 * ball_seconds / balls.ids.size());
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  CLI::App app("Measures the copies and the balance of plans");
  std::vector<uint32_t> node_counts = {16, 64, 500, 1000};
  bool has_baselines = false;
  app.add_option("--nodes", node_counts, "Node counts P")->delimiter(',')->check(CLI::Range(1, 10'000));
  app.add_flag("--baselines", has_baselines, "Also measure G = 1, sqrt(P) and P regions");
  return snapknn::RunTool(app, argc, argv, {}, [&](const auto& data, auto& runner) {
    fmt::print(
        "| P | G | Cells | Item copies | Ball copies | Search reach | Pair skew | Memory skew | Plan, s "
        "| Item, us | Ball, us |\n|---|---|---|---|---|---|---|---|---|---|---|\n");
    for (const uint32_t node_count : node_counts) {
      std::vector<uint32_t> region_counts;
      if (has_baselines)
        region_counts = {1, static_cast<uint32_t>(std::lround(std::sqrt(node_count))), node_count};
      region_counts.push_back(0);
      for (const uint32_t region_count : region_counts)
        snapknn::PrintPlan(data, node_count, region_count, runner);
    }
  });
}
