#include "index/ball_index.h"

#include "index/ball_matcher.h"

namespace snapknn::index {
namespace {

// Balls have no versions, so they are in all views or in none.
constexpr ViewSet kAllViews =
    GetViewBit(kCurrentView) | GetViewBit(kCommittedView) | GetViewBit(kPublishedView);

// Returns the hits of each task.
std::vector<JoinResult> MatchGeneration(const RowTable& table, const CodeGeneration& codes,
                                        const DistinctItems& items, const JoinOptions& options) {
  const QueryPoints queries = codes.GetTransform().MapItemQueries(items.GetVectors(), options.runner);
  const ClusterSelection selection = codes.GetClusterSet().SelectQueries(queries, options.runner);
  const std::span<const Cluster> clusters = codes.GetClusterSet().GetClusters();
  const ScanPlan plan =
      PlanScan(clusters, selection, TreeSelection::kAllTrees, options.runner.GetThreadCount());

  std::vector<JoinResult> results(plan.tasks.size());
  std::atomic<size_t> next_task = 0;
  options.runner.RunTasks(plan.worker_count, [&](size_t) {
    BallMatcher matcher(table, codes, items, options.limit);
    ClusterScanner scanner(codes, queries, kCurrentView, matcher, options.stop);
    for (size_t index = 0; (index = next_task++) < plan.tasks.size();) {
      const auto& [cluster, subtrees] = plan.tasks[index];
      scanner.ScanSubtrees(clusters[cluster], selection.ListQueries(cluster), subtrees);
      results[index] = matcher.TakeResult();
      results[index].scanned_pair_count = scanner.TakeScannedPairCount();
    }
  });
  return results;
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
  if (items.ids.empty() || GetSize() == 0) return {};
  const DistinctItems distinct_items(items);
  std::vector<JoinResult> results;
  for (const CodeGeneration* generation : codes_.ListGenerations())
    std::ranges::move(MatchGeneration(table_, *generation, distinct_items, options),
                      std::back_inserter(results));
  return CombineResults(std::move(results));
}

}  // namespace snapknn::index
