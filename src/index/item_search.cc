#include "index/item_search.h"

#include "base/scheduling.h"
#include "index/candidate_ranker.h"

namespace snapknn::index {
namespace {

// Scans each query's nearest cluster first, so that the other clusters are selected with a small tolerance.
void ScanClusters(const ClusterSet& cluster_set, CandidateRanker& ranker, ClusterScanner& scanner) {
  const std::span<const Cluster> clusters = cluster_set.GetClusters();
  const auto scan_trees = [&](const Cluster& cluster, bool is_sample) {
    for (const auto& [key, tree] : cluster.trees) {
      if (key.is_sample == is_sample) scanner.ScanSubtree(tree, tree.GetRoot(), is_sample);
    }
  };
  const std::vector<uint32_t> nearest_clusters = cluster_set.FindNearestClusters(ranker.GetBatch().points);
  std::vector<std::vector<uint32_t>> nearest_queries(clusters.size());
  for (uint32_t query = 0; query < nearest_clusters.size(); ++query)
    nearest_queries[nearest_clusters[query]].push_back(query);
  for (size_t index = 0; index < clusters.size(); ++index) {
    scanner.VisitChunks(clusters[index], nearest_queries[index], [&](std::span<const uint32_t> queries) {
      if (clusters[index].has_sample)
        ranker.GuessTolerances(queries, [&] { scan_trees(clusters[index], true); });
      scan_trees(clusters[index], false);
      ranker.LowerTolerances(queries);
    });
  }
  if (clusters.size() == 1) return;

  ParallelRunner serial_runner;
  const ClusterSelection selection = cluster_set.SelectQueries(ranker.GetBatch(), serial_runner);
  for (size_t index = 0; index < clusters.size(); ++index) {
    std::vector<uint32_t> queries = selection.ListQueries(index);
    std::erase_if(queries, [&](uint32_t query) { return nearest_clusters[query] == index; });
    scanner.VisitChunks(clusters[index], queries, [&](std::span<const uint32_t>) {
      for (const bool is_sample : {true, false}) scan_trees(clusters[index], is_sample);
    });
  }
}

// Under kInnerProduct, a zero vector has the same score with every item, so only the IDs decide the order.
bool TiesWithAllItems(Space space, const ItemQuery& query) {
  return space.metric == Metric::kInnerProduct &&
         std::ranges::all_of(std::span(query.vector, space.dimension),
                             [](float value) { return value == 0; });
}

// Answers the queries at `indices`, which tie with all items, with one pass over the IDs per distinct `after`
// key.
void SearchByIds(const RowTable& table, Space space, View view, std::span<const ItemQuery> queries,
                 std::span<const uint32_t> indices, HitVisitor visit) {
  std::map<std::optional<Neighbor>, std::vector<uint32_t>> indices_by_key;
  for (const uint32_t index : indices) indices_by_key[queries[index].after].push_back(index);
  for (const auto& [after, key_indices] : indices_by_key) {
    const float* zero_vector = queries[key_indices.front()].vector;
    const double distance = ComputeDistance(space, zero_vector, zero_vector);
    size_t limit = 0;
    for (const uint32_t index : key_indices)
      limit = std::max(limit, queries[index].limit + queries[index].excluded_ids.size());
    HitCollector collector(kUnbounded, limit);
    for (RowId row = 0; row < table.GetStore().GetRowIdLimit(); ++row) {
      CountIterationAndYield();
      if ((table.GetViews(row) & GetViewBit(view)) != 0)
        CollectRow(table, view, row, distance, {.after = after}, collector);
    }
    const std::span<const Neighbor> first_items = collector.SortHits();
    for (const uint32_t index : key_indices) {
      const ItemQuery& query = queries[index];
      std::vector<Neighbor> hits;
      for (const Neighbor& hit : first_items) {
        if (hits.size() == query.limit || hit > query.bound) break;
        if (!query.ExcludesItem(hit.item_id)) hits.push_back(hit);
      }
      visit(index, hits);
    }
  }
}

}  // namespace

SearchCounts SearchItems(const RowTable& table, const CodeIndex& codes, View view,
                         std::span<const ItemQuery> queries, const std::stop_token& stop, HitVisitor visit) {
  std::vector<uint32_t> tied_indices;
  std::vector<uint32_t> open_indices;
  std::vector<ItemQuery> open_queries;
  for (uint32_t index = 0; index < queries.size(); ++index) {
    const bool is_tied = TiesWithAllItems(codes.GetSpace(), queries[index]);
    (is_tied ? tied_indices : open_indices).push_back(index);
    if (!is_tied) open_queries.push_back(queries[index]);
  }
  SearchByIds(table, codes.GetSpace(), view, queries, tied_indices, visit);

  // The few queries whose estimates were too low are searched again, within the bounds that their hits prove.
  SearchCounts counts;
  for (const auto mode : {CandidateRanker::Mode::kSpeculative, CandidateRanker::Mode::kExact}) {
    if (open_queries.empty() || stop.stop_requested()) break;
    const std::vector<ItemQuery> batch = std::exchange(open_queries, {});
    const std::vector<uint32_t> indices = std::exchange(open_indices, {});
    CandidateRanker ranker(table, codes, view, batch, mode);
    ClusterScanner scanner(codes, ranker.GetBatch(), view, ranker, stop);
    ScanClusters(codes.GetClusterSet(), ranker, scanner);
    if (stop.stop_requested()) break;
    ranker.FinishQueries([&](size_t query, std::span<const Neighbor> hits, bool is_proven) {
      if (is_proven) return visit(indices[query], hits);
      open_indices.push_back(indices[query]);
      open_queries.push_back(batch[query]);
      if (hits.size() == batch[query].limit) open_queries.back().bound = hits.back();
    });
    counts.scanned_pair_count += scanner.TakeScannedPairCount();
    counts.read_vector_count += ranker.GetReadVectorCount();
  }
  return counts;
}

}  // namespace snapknn::index
