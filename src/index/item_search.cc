#include "index/item_search.h"

#include <numeric>

#include "base/probe.h"
#include "base/scheduling.h"
#include "index/sequential_scoring.h"
#include "index/stored_rows.h"

namespace snapknn::index {
namespace {

// What all batches of the search of one generation share.
struct SearchContext {
  const RowTable& table;
  const CodeGeneration& codes;
  View view;
  ParallelRunner& runner;
  std::stop_token stop;
};

// Searches at most one chunk of queries on several threads.
class BatchSearch {
 public:
  BatchSearch(const SearchContext& context, std::span<const MappedQuery> queries, CandidateRanker::Mode mode,
              size_t thread_count)
      : context_(context),
        cells_(context.codes.GetCellSet().GetCells()),
        query_count_(queries.size()),
        ranker_(context.table, context.codes, context.view, queries, mode),
        scanners_(thread_count) {}

  // Scans each query's nearest cell first, so that the other cells are selected with a small tolerance.
  void ScanCells(std::span<const uint32_t> nearest_cells) {
    CellSelection nearest(query_count_, cells_.size());
    for (uint32_t query = 0; query < query_count_; ++query) {
      nearest.AddPair(query, nearest_cells[query]);
      if (cells_[nearest_cells[query]].has_sample) ranker_.StartGuess(query);
    }
    for (const TreeSelection trees : {TreeSelection::kSampleTrees, TreeSelection::kMainTrees}) {
      ScanTrees(nearest, trees);
      context_.runner.VisitRanges(query_count_, 512, [&](size_t first, size_t end) {
        for (size_t query = first; query < end; ++query) ranker_.LowerTolerance(query);
      });
    }
    if (cells_.size() == 1) return;
    CellSelection others = context_.codes.GetCellSet().SelectQueries(ranker_.GetBatch(), context_.runner);
    for (uint32_t query = 0; query < query_count_; ++query) others.RemovePair(query, nearest_cells[query]);
    ScanTrees(others, TreeSelection::kAllTrees);
  }

  UnscoredBatch TakeCandidates() {
    scanners_.clear();
    return {&ranker_, ranker_.TakeCandidates()};
  }

  // `visit` is called concurrently.
  void FinishQueries(CandidateRanker::ResultVisitor visit) {
    context_.runner.VisitRanges(query_count_, 32,
                                [&](size_t first, size_t end) { ranker_.FinishQueries(first, end, visit); });
  }

  uint64_t GetScannedPairCount() const { return scanned_pair_count_; }
  uint64_t GetReadVectorCount() const { return ranker_.GetReadVectorCount(); }

 private:
  void ScanTrees(const CellSelection& selection, TreeSelection trees) {
    const ScanPlan plan = PlanScan(cells_, selection, trees, scanners_.size());
    ranker_.SetScannerCount(plan.worker_count);
    std::atomic<size_t> next_task = 0;
    context_.runner.RunTasks(plan.worker_count, [&](size_t worker) {
      std::unique_ptr<CellScanner>& scanner = scanners_[worker];
      for (size_t index = 0; (index = next_task++) < plan.tasks.size();) {
        if (!scanner)
          scanner = std::make_unique<CellScanner>(context_.codes, ranker_.GetBatch(), context_.view, ranker_,
                                                  context_.stop);
        const auto& [cell, subtrees] = plan.tasks[index];
        scanner->ScanSubtrees(cells_[cell], selection.ListQueries(cell), subtrees);
      }
      if (scanner) scanned_pair_count_ += scanner->TakeScannedPairCount();
    });
  }

  const SearchContext& context_;
  const std::span<const Cell> cells_;
  const size_t query_count_;
  CandidateRanker ranker_;
  std::vector<std::unique_ptr<CellScanner>> scanners_;
  std::atomic<uint64_t> scanned_pair_count_ = 0;
};

// A batch reads the codes that it needs once, so batches are as large as a chunk and the memory allow. They
// are smaller only if the index is too small to occupy the threads.
size_t GetBatchCount(std::span<const MappedQuery> queries, size_t row_count, size_t thread_count) {
  constexpr size_t kMinBatchSize = 48;
  constexpr size_t kMaxLimitSum = 1 << 19;
  size_t limit_sum = 0;
  for (const MappedQuery& mapped : queries) limit_sum += mapped.query.limit;
  const size_t min_count =
      std::max((queries.size() - 1) / kernel::kMaxListSize, limit_sum / kMaxLimitSum) + 1;
  const size_t concurrent_count = (thread_count - 1) / GetMaxTaskCount(row_count) + 1;
  return std::clamp<size_t>(queries.size() / kMinBatchSize, 1, RoundUp(min_count, concurrent_count));
}

// Searches the queries at `indices`, and returns those whose hits are not proven.
std::vector<uint32_t> SearchBatches(const SearchContext& context, std::span<const ItemQuery> queries,
                                    std::vector<uint32_t> indices, CandidateRanker::Mode mode,
                                    SearchResult& result) {
  const CoordinateTransform& transform = context.codes.GetTransform();
  const size_t width = transform.GetPointWidth();
  AlignedVector<float> points(indices.size() * width);
  std::vector<ToleranceTerms> terms(indices.size());
  std::vector<uint32_t> nearest_cells(indices.size());
  context.runner.VisitRanges(indices.size(), 256, [&](size_t first, size_t end) {
    std::vector<const float*> vectors;
    for (size_t position = first; position < end; ++position)
      vectors.push_back(queries[indices[position]].vector);
    transform.MapUserQueries(vectors, &points[first * width], &terms[first]);
    std::ranges::copy(context.codes.GetCellSet().FindNearestCells(
                          std::span(points).subspan(first * width, vectors.size() * width)),
                      &nearest_cells[first]);
  });

  // The queries of one cell share a batch.
  std::vector<uint32_t> positions(indices.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, {}, [&](uint32_t position) { return nearest_cells[position]; });
  std::ranges::sort(nearest_cells);
  std::vector<MappedQuery> mapped_queries;
  for (const uint32_t position : positions) {
    const std::vector<Neighbor>& hits = result.hits[indices[position]];
    ItemQuery& query =
        mapped_queries
            .emplace_back(MappedQuery{queries[indices[position]], &points[position * width], terms[position]})
            .query;
    if (hits.size() == query.limit) query.bound = hits.back();
  }

  const size_t thread_count = context.runner.GetThreadCount();
  const size_t batch_count =
      GetBatchCount(mapped_queries, context.table.GetStore().GetRowCount(), thread_count);
  std::vector<uint8_t> are_proven(queries.size());
  std::vector<std::optional<BatchSearch>> searches(batch_count);
  const auto get_first = [&](size_t batch) { return batch * indices.size() / batch_count; };
  const auto scan_batch = [&](size_t batch) {
    const size_t first = get_first(batch);
    const size_t count = get_first(batch + 1) - first;
    searches[batch]
        .emplace(context, std::span(mapped_queries).subspan(first, count), mode, thread_count)
        .ScanCells(std::span(nearest_cells).subspan(first, count));
  };
  if (PrefersSequentialScoring(context.table, mapped_queries)) {
    std::vector<UnscoredBatch> batches(batch_count);
    context.runner.RunTasks(batch_count, [&](size_t batch) {
      scan_batch(batch);
      batches[batch] = searches[batch]->TakeCandidates();
    });
    result.read_vector_count += ScoreSequentially(context.table, batches, context.runner, context.stop);
  }
  Mutex mutex;
  context.runner.RunTasks(batch_count, [&](size_t batch) {
    std::optional<BatchSearch>& search = searches[batch];
    if (!search) scan_batch(batch);
    if (context.stop.stop_requested()) return;
    search->FinishQueries([&](size_t query, std::span<const Neighbor> hits, bool is_proven) {
      const uint32_t index = indices[positions[get_first(batch) + query]];
      result.hits[index].assign(hits.begin(), hits.end());
      are_proven[index] = is_proven;
    });
    {
      const MutexLock lock(mutex);
      result.scanned_pair_count += search->GetScannedPairCount();
      result.read_vector_count += search->GetReadVectorCount();
    }
    search.reset();
  });
  std::erase_if(indices, [&](uint32_t index) { return are_proven[index]; });
  return indices;
}

// Searches the queries at `indices` in one generation, and merges the hits with those that `result` has.
void SearchGeneration(const SearchContext& context, std::span<const ItemQuery> queries,
                      const std::vector<uint32_t>& indices, SearchResult& result) {
  std::vector<ItemQuery> bounded_queries(queries.begin(), queries.end());
  std::vector<std::vector<Neighbor>> earlier_hits(queries.size());
  for (const uint32_t index : indices) {
    std::swap(earlier_hits[index], result.hits[index]);
    if (earlier_hits[index].size() == queries[index].limit)
      bounded_queries[index].bound = earlier_hits[index].back();
  }
  // The few queries whose estimates were too low are searched again, within the bounds that their hits prove.
  std::vector<uint32_t> open_indices = indices;
  for (const auto mode : {CandidateRanker::Mode::kSpeculative, CandidateRanker::Mode::kExact}) {
    if (open_indices.empty() || context.stop.stop_requested()) break;
    open_indices = SearchBatches(context, bounded_queries, std::move(open_indices), mode, result);
  }
  for (const uint32_t index : indices) {
    CountIterationAndYield();
    if (earlier_hits[index].empty()) continue;
    std::vector<Neighbor> hits;
    std::ranges::merge(earlier_hits[index], result.hits[index], std::back_inserter(hits));
    hits.resize(std::min<size_t>(hits.size(), queries[index].limit));
    result.hits[index] = std::move(hits);
  }
}

// Scores all rows that have a label of the filter's rarest clause, unless a scan costs less. A scan for a
// filter that few rows pass prunes nothing. Returns whether it has answered the query.
bool SearchByLabels(const RowTable& table, Space space, View view, const ItemQuery& query,
                    std::vector<Neighbor>& hits, std::atomic<uint64_t>& read_vector_count) {
  constexpr size_t kScannedRowsPerScore = 1024;
  const size_t max_count = query.limit + table.GetStore().GetRowCount() / kScannedRowsPerScore;
  std::optional<std::vector<RowId>> rows = table.GetLabelPostings().FindRows(query.filter, max_count);
  if (!rows) return false;
  CountProbe("search_by_labels");
  std::erase_if(*rows, [&](RowId row) {
    return (table.GetViews(row) & GetViewBit(view)) == 0 || !query.filter.AcceptsLabels(table.GetTag(row));
  });
  HitCollector collector(query.bound, query.limit);
  table.GetStore().VisitRows(*rows, [&](size_t index, const std::byte* row) {
    CountIterationAndYield();
    CollectRow(table, view, (*rows)[index], ComputeDistance(space, query.vector, GetStoredVector(row)), query,
               collector);
  });
  std::ranges::copy(collector.SortHits(), std::back_inserter(hits));
  read_vector_count += rows->size();
  return true;
}

// Under kInnerProduct, a zero vector has the same score with every item, so only the IDs decide the order.
bool TiesWithAllItems(Space space, const ItemQuery& query) {
  return space.metric == Metric::kInnerProduct &&
         std::ranges::all_of(std::span(query.vector, space.dimension),
                             [](float value) { return value == 0; });
}

// Answers the queries at `indices`, which tie with all items, with one search for the smallest IDs per
// distinct `after` key and filter.
void SearchByIds(const RowTable& table, Space space, View view, std::span<const ItemQuery> queries,
                 std::span<const uint32_t> indices, SearchResult& result) {
  std::map<std::pair<std::optional<Neighbor>, std::string_view>, std::vector<uint32_t>> indices_by_key;
  for (const uint32_t index : indices)
    indices_by_key[{queries[index].after, queries[index].filter.GetBytes()}].push_back(index);
  for (const auto& [key, key_indices] : indices_by_key) {
    const ItemQuery shared_query{.after = key.first, .filter = queries[key_indices.front()].filter};
    const float* zero_vector = queries[key_indices.front()].vector;
    const double distance = ComputeDistance(space, zero_vector, zero_vector);
    size_t limit = 0;
    for (const uint32_t index : key_indices)
      limit = std::max(limit, queries[index].limit + queries[index].excluded_ids.size());
    HitCollector collector(kUnbounded, limit);
    table.VisitRowsByMinId([&](RowId first_row, RowId end_row, uint64_t min_id) {
      if (Neighbor{distance, min_id} > collector.GetBound()) return false;
      YieldIfDue();
      for (RowId row = first_row; row < end_row; ++row) {
        if ((table.GetViews(row) & GetViewBit(view)) != 0 &&
            shared_query.filter.AcceptsLabels(table.GetTag(row)))
          CollectRow(table, view, row, distance, shared_query, collector);
      }
      return true;
    });
    const std::span<const Neighbor> first_items = collector.SortHits();
    for (const uint32_t index : key_indices) {
      const ItemQuery& query = queries[index];
      std::vector<Neighbor>& hits = result.hits[index];
      for (const Neighbor& hit : first_items) {
        if (hits.size() == query.limit || hit > query.bound) break;
        if (!query.ExcludesItem(hit.item_id)) hits.push_back(hit);
      }
    }
  }
}

}  // namespace

SearchResult SearchItems(const RowTable& table, const CodeIndex& codes, View view,
                         std::span<const ItemQuery> queries, ParallelRunner& runner,
                         const std::stop_token& stop) {
  SearchResult result{std::vector<std::vector<Neighbor>>(queries.size())};
  std::vector<uint32_t> tied_indices;
  std::vector<uint32_t> open_indices;
  std::vector<uint8_t> are_answered(queries.size());
  if (std::ranges::any_of(queries,
                          [](const ItemQuery& query) { return query.filter.GetClauseCount() > 0; })) {
    std::atomic<uint64_t> read_vector_count = 0;
    runner.VisitRanges(queries.size(), 64, [&](size_t first, size_t end) {
      for (size_t index = first; index < end && !stop.stop_requested(); ++index)
        are_answered[index] = SearchByLabels(table, codes.GetSpace(), view, queries[index],
                                             result.hits[index], read_vector_count);
    });
    result.read_vector_count = read_vector_count;
  }
  for (uint32_t index = 0; index < queries.size(); ++index) {
    if (are_answered[index]) continue;
    (TiesWithAllItems(codes.GetSpace(), queries[index]) ? tied_indices : open_indices).push_back(index);
  }
  SearchByIds(table, codes.GetSpace(), view, queries, tied_indices, result);
  if (open_indices.empty()) return result;
  for (const CodeGeneration* generation : codes.ListGenerations())
    SearchGeneration({table, *generation, view, runner, stop}, queries, open_indices, result);
  return result;
}

}  // namespace snapknn::index
