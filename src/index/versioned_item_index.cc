#include "index/versioned_item_index.h"

#include "base/error.h"
#include "index/hit_collector.h"
#include "index/item_search.h"

namespace snapknn::index {
namespace {

// Each part reads the codes that it needs once, so parts are as large as the threads and the memory allow.
size_t GetPartCount(size_t query_count, size_t limit_sum, size_t thread_count) {
  constexpr size_t kMinPartSize = 48;
  constexpr size_t kMaxPartLimitSum = 1 << 19;
  const size_t min_count =
      std::max((query_count - 1) / kernel::kMaxListSize, limit_sum / kMaxPartLimitSum) + 1;
  return std::clamp<size_t>(query_count / kMinPartSize, 1, RoundUp(min_count, thread_count));
}

}  // namespace

std::vector<float> VersionedItemIndex::ReadVectors(std::span<const uint64_t> ids) const {
  std::vector<RowId> rows;
  for (const uint64_t id : ids) {
    const std::optional<RowId> row = table_.FindRow(id);
    SNAPKNN_CHECK(row.has_value());
    rows.push_back(*row);
  }
  std::vector<float> vectors(ids.size() * codes_.GetSpace().dimension);
  table_.GetStore().ReadRows(rows, std::as_writable_bytes(std::span(vectors)));
  return vectors;
}

void VersionedItemIndex::RemoveItems(std::span<const uint64_t> ids) {
  table_.RemoveIds(ids, GetViewBit(kCurrentView));
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::CommitRound() {
  table_.CommitRound();
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::AbortRound() {
  table_.AbortRound();
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::PublishItems() {
  table_.PublishCommittedView();
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::AppendItems(ItemSpan items, ItemVersion version) {
  table_.ReserveEntries(items.ids.size());
  table_.AddEntries(items.ids, std::as_bytes(items.vectors), static_cast<ViewSet>(version));
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::RemoveItemsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  table_.EraseIdsIf(predicate);
  codes_.ApplyChanges(table_);
}

JoinResult VersionedItemIndex::SearchBalls(BallSpan balls, const JoinOptions& options,
                                           std::span<const std::span<const uint64_t>> excluded_ids) const {
  const size_t ball_count = balls.ids.size();
  if (ball_count == 0 || GetSize() == 0 || codes_.IsEmpty()) return {};
  std::vector<JoinResult> parts(
      GetPartCount(ball_count, ball_count * options.limit, options.runner.GetThreadCount()));
  options.runner.RunTasks(parts.size(), [&](size_t part) {
    const size_t first = part * ball_count / parts.size();
    std::vector<ItemQuery> queries;
    for (size_t ball = first; ball < (part + 1) * ball_count / parts.size(); ++ball) {
      queries.push_back(
          {&balls.vectors[ball * codes_.GetSpace().dimension], options.limit, balls.bounds[ball]});
      if (!excluded_ids.empty()) queries.back().excluded_ids = excluded_ids[ball];
    }
    JoinResult& result = parts[part];
    const SearchCounts counts = SearchItems(table_, codes_, kCurrentView, queries, options.stop,
                                            [&](size_t query, std::span<const Neighbor> hits) {
                                              for (const Neighbor& hit : hits)
                                                result.hits.push_back({balls.ids[first + query], hit});
                                            });
    result.scanned_pair_count = counts.scanned_pair_count;
    result.read_vector_count = counts.read_vector_count;
  });
  return CombineResults(std::move(parts));
}

std::vector<std::vector<Neighbor>> VersionedItemIndex::SearchPublished(std::span<const ItemQuery> queries,
                                                                       ParallelRunner& runner,
                                                                       const std::stop_token& stop) const {
  std::vector<std::vector<Neighbor>> results(queries.size());
  if (queries.empty() || codes_.IsEmpty()) return results;
  size_t limit_sum = 0;
  for (const ItemQuery& query : queries) limit_sum += query.limit;
  const size_t part_count = GetPartCount(queries.size(), limit_sum, runner.GetThreadCount());
  runner.RunTasks(part_count, [&](size_t part) {
    const size_t first = part * queries.size() / part_count;
    const size_t end = (part + 1) * queries.size() / part_count;
    SearchItems(table_, codes_, kPublishedView, queries.subspan(first, end - first), stop,
                [&](size_t query, std::span<const Neighbor> hits) {
                  results[first + query].assign(hits.begin(), hits.end());
                });
  });
  return results;
}

}  // namespace snapknn::index
