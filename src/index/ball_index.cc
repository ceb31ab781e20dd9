#include "index/ball_index.h"

#include <cstring>

#include "base/probe.h"
#include "index/ball_matcher.h"
#include "index/label_matcher.h"

namespace snapknn::index {
namespace {

// Balls have no versions, so they are in all views or in none.
constexpr ViewSet kAllViews =
    GetViewBit(kCurrentView) | GetViewBit(kCommittedView) | GetViewBit(kPublishedView);

// Appends `subtree` to `parts`, each of which has at most `max_row_count` rows or one leaf.
void PartitionSubtree(Subtree subtree, size_t max_row_count, std::vector<std::vector<Subtree>>& parts,
                      size_t& last_row_count) {
  if (subtree.node->row_count > max_row_count && !subtree.node->IsLeaf()) {
    for (const auto& child : subtree.node->children)
      PartitionSubtree({subtree.tree, child.get(), subtree.is_sample}, max_row_count, parts, last_row_count);
    return;
  }
  last_row_count += subtree.node->row_count;
  if (parts.empty() || last_row_count > max_row_count) {
    parts.emplace_back();
    last_row_count = subtree.node->row_count;
  }
  parts.back().push_back(subtree);
}

// A scanner that stops when its matcher overflows.
struct BoundedScan {
  BoundedScan(BallMatcher ball_matcher, const CodeGeneration& codes, const QueryPoints& queries,
              const std::stop_token& stop)
      : matcher(std::move(ball_matcher)),
        forward_stop(stop, [source = matcher.GetOverflowSource()]() mutable { source.request_stop(); }),
        scanner(codes, queries, kCurrentView, matcher, matcher.GetOverflowSource().get_token()) {}

  BallMatcher matcher;
  std::stop_callback<std::function<void()>> forward_stop;
  CellScanner scanner;
};

// Returns the hits of each task that did not go to `handle_hits`.
std::vector<JoinResult> MatchGeneration(const RowTable& table, const CodeGeneration& codes,
                                        const DistinctItems& items, const JoinOptions& options,
                                        size_t min_queries_per_sphere, size_t thread_bytes,
                                        const HitHandler& handle_hits) {
  QueryCover cover{codes.GetTransform().MapItemQueries(items.GetVectors(), options.runner)};
  if (options.marks_bursts) cover = CoverQueries(codes, cover.queries, min_queries_per_sphere);
  const QueryPoints& queries = cover.queries;
  const CellSelection selection = codes.GetCellSet().SelectQueries(queries, options.runner);
  const std::span<const Cell> cells = codes.GetCellSet().GetCells();
  const ScanPlan plan = PlanScan(cells, selection, TreeSelection::kAllTrees, options.runner.GetThreadCount());

  std::vector<JoinResult> results(plan.tasks.size());
  std::atomic<size_t> next_task = 0;
  options.runner.RunTasks(plan.worker_count, [&](size_t) {
    std::optional<BoundedScan> scan;
    const auto start_scan = [&](size_t max_bytes) {
      scan.emplace(BallMatcher(table, codes, items, options.limit, max_bytes), codes, queries, options.stop);
      if (options.marks_bursts) scan->matcher.EnableBurstMarkers(cover);
    };
    start_scan(thread_bytes);
    // The results are copied once more when they are combined.
    size_t free_hit_count = thread_bytes / sizeof(Hit) / 2;
    for (size_t index = 0; (index = next_task++) < plan.tasks.size() && !options.stop.stop_requested();) {
      const ScanTask& task = plan.tasks[index];
      const auto match_subtrees = [&](std::span<const Subtree> subtrees) {
        // A few items of a loose burst already mark its fans, whose blocks the other items then skip.
        constexpr size_t kMinBurstSize = 512;
        const std::vector<uint32_t> listed_queries = selection.ListQueries(task.cell);
        const std::span cell_queries(listed_queries);
        const size_t first_count = options.marks_bursts && cell_queries.size() >= kMinBurstSize
                                       ? std::min<size_t>(options.limit * 3 / 2, kMinBurstSize)
                                       : 0;
        scan->scanner.ScanSubtrees(cells[task.cell], cell_queries.first(first_count), subtrees);
        scan->scanner.ScanSubtrees(cells[task.cell], cell_queries.subspan(first_count), subtrees);
        results[index].scanned_pair_count += scan->scanner.TakeScannedPairCount();
        if (scan->matcher.GetOverflowSource().stop_requested()) return false;
        JoinResult result = scan->matcher.TakeResult(thread_bytes / sizeof(Hit) / 2, handle_hits);
        results[index].read_vector_count += result.read_vector_count;
        if (result.hits.size() > free_hit_count || !results[index].hits.empty()) {
          handle_hits(result.hits);
        } else {
          free_hit_count -= result.hits.size();
          results[index].hits = std::move(result.hits);
        }
        return true;
      };
      if (match_subtrees(task.subtrees) || options.stop.stop_requested()) continue;

      // Small parts cost more, since each one encodes the queries. So only a task that has overflowed is
      // repeated in parts that fit whatever their hits.
      CountProbe("match_task_split");
      std::vector<std::vector<Subtree>> parts;
      for (size_t row_count = 0; const Subtree& subtree : task.subtrees)
        PartitionSubtree(subtree, thread_bytes / BallMatcher::GetMaxBallBytes(options.limit), parts,
                         row_count);
      start_scan(SIZE_MAX);
      std::ranges::for_each(parts, match_subtrees);
      start_scan(thread_bytes);
    }
  });
  return results;
}

}  // namespace

void BallIndex::AppendBalls(std::span<const BallSpan> batches, ParallelRunner& runner,
                            const std::function<bool(TagView)>& is_selective) {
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
        const TagView filter = GetRowTag(batch->filters, row);
        const bool is_wide =
            !filter.IsEmpty() && (batch->bounds[row] == kUnbounded || (is_selective && is_selective(filter)));
        entries[index] = {batch->ids[row], bytes, kAllViews, filter, !is_wide};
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

ErasePass BallIndex::RemoveBallsIf(absl::FunctionRef<bool(uint64_t)> predicate, ParallelRunner& runner,
                                   ErasePass pass, size_t max_count) {
  pass = table_.EraseIdsIf(predicate, pass, max_count);
  codes_.ApplyChanges(table_, runner);
  return pass;
}

JoinResult BallIndex::MatchItems(ItemSpan items, const JoinOptions& options, size_t thread_bytes,
                                 const HitHandler& handle_hits) const {
  GetJoinHistory().RecordQueries(items.vectors);
  if (items.ids.empty() || GetSize() == 0) return {};
  const DistinctItems distinct_items(items);
  std::vector<JoinResult> results;
  for (const CodeGeneration* generation : codes_.ListGenerations())
    std::ranges::move(MatchGeneration(table_, *generation, distinct_items, options, min_queries_per_sphere_,
                                      thread_bytes, handle_hits),
                      std::back_inserter(results));
  results.push_back(MatchByLabels(table_, codes_.GetSpace(), items, options, thread_bytes, handle_hits));
  JoinResult result = CombineResults(std::move(results));
  GetJoinHistory().RecordCost(result.scanned_pair_count, result.read_vector_count);
  return result;
}

}  // namespace snapknn::index
