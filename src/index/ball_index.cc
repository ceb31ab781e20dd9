#include "index/ball_index.h"

#include "index/ball_matcher.h"

namespace snapknn::index {
namespace {

// Balls have no versions, so they are in all views or in none.
constexpr ViewSet kAllViews =
    GetViewBit(kCurrentView) | GetViewBit(kCommittedView) | GetViewBit(kPublishedView);

// Subtrees of one cluster for which one thread encodes the items.
struct MatchTask {
  size_t cluster;
  std::vector<std::pair<const CodeTree*, const TreeNode*>> subtrees;
  size_t row_count = 0;
};

void AddSubtree(size_t cluster, const CodeTree& tree, const TreeNode& node, size_t max_row_count,
                std::vector<MatchTask>& tasks) {
  if (node.row_count > max_row_count && !node.IsLeaf()) {
    for (const auto& child : node.children) AddSubtree(cluster, tree, *child, max_row_count, tasks);
    return;
  }
  if (tasks.empty() || tasks.back().cluster != cluster ||
      tasks.back().row_count + node.row_count > max_row_count)
    tasks.push_back({cluster});
  tasks.back().subtrees.emplace_back(&tree, &node);
  tasks.back().row_count += node.row_count;
}

std::vector<MatchTask> CreateTasks(std::span<const Cluster> clusters, size_t row_count, size_t thread_count) {
  // Each task encodes the items again, so a thread gets several tasks only if they are large.
  const size_t max_row_count = std::clamp<size_t>(row_count * 2 / (3 * thread_count), 1 << 14, 3 << 17);
  std::vector<MatchTask> tasks;
  for (size_t cluster = 0; cluster < clusters.size(); ++cluster) {
    for (const auto& [key, tree] : clusters[cluster].trees)
      AddSubtree(cluster, tree, tree.GetRoot(), max_row_count, tasks);
  }
  return tasks;
}

}  // namespace

void BallIndex::AppendBalls(BallSpan balls) {
  constexpr size_t kBatchSize = 256;
  const size_t dimension = codes_.GetSpace().dimension;
  table_.ReserveEntries(balls.ids.size());
  std::vector<std::byte> rows;
  for (size_t first = 0; first < balls.ids.size(); first += kBatchSize) {
    const size_t count = std::min(kBatchSize, balls.ids.size() - first);
    rows.clear();
    for (size_t index = first; index < first + count; ++index) {
      for (const auto bytes : {std::as_bytes(balls.vectors.subspan(index * dimension, dimension)),
                               std::as_bytes(balls.bounds.subspan(index, 1))})
        rows.insert(rows.end(), bytes.begin(), bytes.end());
    }
    table_.AddEntries(balls.ids.subspan(first, count), rows, kAllViews);
  }
  codes_.ApplyChanges(table_);
}

void BallIndex::RemoveBalls(std::span<const uint64_t> ids) {
  table_.RemoveIds(ids, kAllViews);
  codes_.ApplyChanges(table_);
}

void BallIndex::RemoveBallsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  table_.EraseIdsIf(predicate);
  codes_.ApplyChanges(table_);
}

JoinResult BallIndex::MatchItems(ItemSpan items, const JoinOptions& options) const {
  if (items.ids.empty() || codes_.IsEmpty()) return {};
  const DistinctItems distinct_items(items);
  const QueryPoints queries =
      codes_.GetTransform().MapItemQueries(distinct_items.GetVectors(), options.runner);
  const ClusterSelection selection = codes_.GetClusterSet().SelectQueries(queries, options.runner);
  const std::span<const Cluster> clusters = codes_.GetClusterSet().GetClusters();
  const size_t thread_count = options.runner.GetThreadCount();
  const std::vector<MatchTask> tasks = CreateTasks(clusters, table_.GetStore().GetRowCount(), thread_count);

  std::vector<JoinResult> results(tasks.size());
  std::atomic<size_t> next_task = 0;
  options.runner.RunTasks(std::min(tasks.size(), thread_count), [&](size_t) {
    BallMatcher matcher(table_, codes_, distinct_items, options.limit);
    ClusterScanner scanner(codes_, queries, kCurrentView, matcher, options.stop);
    for (size_t index = 0; (index = next_task++) < tasks.size();) {
      const MatchTask& task = tasks[index];
      scanner.VisitChunks(clusters[task.cluster], selection.ListQueries(task.cluster),
                          [&](std::span<const uint32_t>) {
                            for (const auto [tree, node] : task.subtrees) scanner.ScanSubtree(*tree, *node);
                          });
      results[index] = matcher.TakeResult();
      results[index].scanned_pair_count = scanner.TakeScannedPairCount();
    }
  });
  return CombineResults(std::move(results));
}

}  // namespace snapknn::index
