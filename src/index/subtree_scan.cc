#include "index/subtree_scan.h"

#include <cmath>

namespace snapknn::index {
namespace {

// Costs are in units of one pair of a query and a row, which takes about 0.05 ns on data that prunes.
constexpr double kEncodingCost = 4000;  // A task pays this for each of its queries.
constexpr double kRowReadCost = 64;     // A chunk of queries pays this for each row.
constexpr double kMinWorkerCost = 2e7;  // Starting a thread on a scan costs about a twentieth of this.
// A task's encoding may be this share of its scan if threads would otherwise be idle, and the smaller share
// if more tasks only improve the balance.
constexpr double kMaxEncodingFraction = 0.25;
constexpr double kBalancingEncodingFraction = 0.03;
constexpr size_t kMaxTasksPerThread = 4;
// The chunks of a large batch find the codes of this many rows in the CPU's cache.
constexpr size_t kMaxCachedRowCount = 3 << 17;
constexpr size_t kSubtreesPerTask = 16;

void VisitTrees(const Cell& cell, TreeSelection trees, const auto& visit) {
  for (const auto& [key, tree] : cell.trees) {
    if (trees != (key.is_sample ? TreeSelection::kMainTrees : TreeSelection::kSampleTrees))
      visit(Subtree{&tree, &tree.GetRoot(), key.is_sample});
  }
}

struct CellScan {
  double GetScanCost() const { return row_count * (query_count + kRowReadCost); }
  double GetEncodingCost() const { return query_count * kEncodingCost; }

  size_t cell;
  size_t query_count;
  size_t row_count = 0;
};

// Returns the number of tasks for a scan that deserves `thread_share` of the threads.
size_t ChooseTaskCount(const CellScan& scan, double thread_share, size_t worker_count) {
  const double max_count = scan.GetScanCost() / scan.GetEncodingCost();
  double count = 1;
  if (worker_count > 1) {
    // Whole multiples of the threads leave none idle at the end.
    const double tasks_per_thread = std::clamp<double>(
        std::floor(kBalancingEncodingFraction * max_count / thread_share), 1, kMaxTasksPerThread);
    count = std::clamp(std::floor(kMaxEncodingFraction * max_count), 1.0,
                       std::ceil(tasks_per_thread * thread_share));
  }
  if (scan.query_count > kernel::kMaxListSize)
    count *= std::ceil(scan.row_count / count / kMaxCachedRowCount);
  return static_cast<size_t>(count);
}

// Gives each subtree of at most `max_row_count` rows to the task that has the fewest rows. Each task thus
// covers the whole space, and costs about the same wherever the queries lie.
void DistributeSubtrees(Subtree subtree, size_t max_row_count, std::span<ScanTask> tasks,
                        std::span<size_t> row_counts) {
  if (subtree.node->row_count > max_row_count && !subtree.node->IsLeaf()) {
    for (const auto& child : subtree.node->children)
      DistributeSubtrees({subtree.tree, child.get(), subtree.is_sample}, max_row_count, tasks, row_counts);
    return;
  }
  const size_t index = std::ranges::min_element(row_counts) - row_counts.begin();
  row_counts[index] += subtree.node->row_count;
  tasks[index].subtrees.push_back(subtree);
}

}  // namespace

size_t GetMaxTaskCount(size_t row_count) {
  return std::max<size_t>(1, kBalancingEncodingFraction * row_count / kEncodingCost);
}

ScanPlan PlanScan(std::span<const Cell> cells, const CellSelection& selection, TreeSelection trees,
                  size_t thread_count) {
  std::vector<CellScan> scans;
  double total_cost = 0;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    CellScan scan{cell, selection.CountQueries(cell)};
    if (scan.query_count > 0)
      VisitTrees(cells[cell], trees, [&](Subtree root) { scan.row_count += root.node->row_count; });
    if (scan.row_count == 0) continue;
    scans.push_back(scan);
    total_cost += scan.GetScanCost() + scan.GetEncodingCost();
  }
  ScanPlan plan{.worker_count = std::clamp<size_t>(total_cost / kMinWorkerCost, 1, thread_count)};
  for (const CellScan& scan : scans) {
    const double thread_share =
        plan.worker_count * (scan.GetScanCost() + scan.GetEncodingCost()) / total_cost;
    const size_t task_count = ChooseTaskCount(scan, thread_share, plan.worker_count);
    plan.tasks.resize(plan.tasks.size() + task_count, {scan.cell});
    std::vector<size_t> row_counts(task_count);
    const size_t max_row_count =
        task_count == 1 ? SIZE_MAX : scan.row_count / (kSubtreesPerTask * task_count);
    VisitTrees(cells[scan.cell], trees, [&](Subtree root) {
      DistributeSubtrees(root, max_row_count, std::span(plan.tasks).last(task_count), row_counts);
    });
  }
  std::erase_if(plan.tasks, [](const ScanTask& task) { return task.subtrees.empty(); });
  plan.worker_count = std::min(plan.worker_count, plan.tasks.size());
  return plan;
}

}  // namespace snapknn::index
