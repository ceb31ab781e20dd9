#include "index/ball_index.h"

#include <cstring>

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

void BallIndex::AppendBalls(std::span<const BallSpan> batches, ParallelRunner& runner) {
  const size_t row_bytes = table_.GetStore().GetRowBytes();
  const size_t vector_bytes = row_bytes - sizeof(Neighbor);
  std::vector<std::pair<const BallSpan*, size_t>> balls;
  for (const BallSpan& batch : batches) {
    for (size_t row = 0; row < batch.ids.size(); ++row) balls.emplace_back(&batch, row);
  }
  // A stored row is the vector followed by the bound, so the rows are assembled in a buffer.
  const size_t buffer_size = std::min(balls.size(), table_.GetBatchSize(runner));
  AlignedVector<std::byte> rows(buffer_size * row_bytes);
  for (size_t offset = 0; offset < balls.size(); offset += buffer_size) {
    std::vector<NewEntry> entries(std::min(buffer_size, balls.size() - offset));
    runner.VisitRanges(entries.size(), 4096, [&](size_t first, size_t end) {
      for (size_t index = first; index < end; ++index) {
        const auto [batch, row] = balls[offset + index];
        std::byte* bytes = &rows[index * row_bytes];
        std::memcpy(bytes, &std::as_bytes(batch->vectors)[row * vector_bytes], vector_bytes);
        std::memcpy(bytes + vector_bytes, &batch->bounds[row], sizeof(Neighbor));
        entries[index] = {batch->ids[row], bytes, kAllViews};
      }
    });
    table_.AddEntries(entries, runner);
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
