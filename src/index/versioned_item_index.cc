#include "index/versioned_item_index.h"

#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::index {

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

void VersionedItemIndex::TakeItems(std::vector<uint64_t>& ids) {
  std::vector<uint64_t> present_ids;
  std::erase_if(ids, [&](uint64_t id) {
    CountIterationAndYield();
    if (!ContainsItem(id)) return false;
    present_ids.push_back(id);
    return true;
  });
  RemoveItems(present_ids);
}

void VersionedItemIndex::CommitRound() {
  table_.CommitRound();
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::AbortRound() {
  table_.AbortRound();
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::PublishItems(ParallelRunner& runner) {
  table_.PublishCommittedView(runner, [&](std::span<const RowId> rows) { codes_.UpdateViews(table_, rows); });
  codes_.ApplyChanges(table_);
}

void VersionedItemIndex::InsertItems(ItemSpan items, ParallelRunner& runner) {
  const size_t dimension = codes_.GetSpace().dimension;
  std::vector<NewEntry> entries(items.ids.size());
  for (size_t row = 0; row < entries.size(); ++row)
    entries[row] = CreateItemEntry(items.ids[row], &items.vectors[row * dimension], ItemVersion::kStaged,
                                   GetRowTag(items.labels, row));
  AppendItems(entries, runner);
  IndexItems(runner);
}

void VersionedItemIndex::AppendItems(std::span<const NewEntry> items, ParallelRunner& runner) {
  table_.AddEntries(items, runner);
  codes_.ApplyChanges(table_);
}

ErasePass VersionedItemIndex::RemoveItemsIf(absl::FunctionRef<bool(uint64_t)> predicate,
                                            ParallelRunner& runner, ErasePass pass, size_t max_count) {
  pass = table_.EraseIdsIf(predicate, pass, max_count);
  codes_.ApplyChanges(table_, runner);
  return pass;
}

void VersionedItemIndex::ExtractItems(size_t max_row_count,
                                      absl::FunctionRef<void(std::span<const NewEntry>)> visit,
                                      ParallelRunner& runner) {
  const RowId end_row = table_.ReadEntries(next_extracted_row_, max_row_count, [&](auto entries) {
    visit(entries);
    table_.EraseEntries(entries);
  });
  next_extracted_row_ = end_row == next_extracted_row_ ? 0 : end_row;
  codes_.ApplyChanges(table_, runner);
}

SearchResult VersionedItemIndex::SearchCurrent(std::span<const ItemQuery> queries, ParallelRunner& runner,
                                               const std::stop_token& stop) const {
  GetJoinHistory().RecordQueries(queries.size(), [&](size_t query) { return queries[query].vector; });
  if (queries.empty() || GetSize() == 0) return {std::vector<std::vector<Neighbor>>(queries.size())};
  SearchResult result = SearchItems(table_, codes_, kCurrentView, queries, runner, stop);
  GetJoinHistory().RecordCost(result.scanned_pair_count, result.read_vector_count);
  return result;
}

JoinResult VersionedItemIndex::SearchBalls(BallSpan balls, const JoinOptions& options,
                                           std::span<const std::span<const uint64_t>> excluded_ids) const {
  const size_t ball_count = balls.ids.size();
  std::vector<ItemQuery> queries(ball_count);
  for (size_t ball = 0; ball < ball_count; ++ball) {
    queries[ball] = {&balls.vectors[ball * codes_.GetSpace().dimension], options.limit, balls.bounds[ball]};
    queries[ball].filter = GetRowTag(balls.filters, ball);
    if (!excluded_ids.empty()) queries[ball].excluded_ids = excluded_ids[ball];
  }
  SearchResult search = SearchCurrent(queries, options.runner, options.stop);
  JoinResult result{.scanned_pair_count = search.scanned_pair_count,
                    .read_vector_count = search.read_vector_count};
  size_t hit_count = 0;
  for (const std::vector<Neighbor>& hits : search.hits) hit_count += hits.size();
  result.hits.reserve(hit_count);
  for (size_t ball = 0; ball < ball_count; ++ball) {
    for (const Neighbor& hit : std::exchange(search.hits[ball], {}))
      result.hits.push_back({balls.ids[ball], hit});
  }
  return result;
}

std::vector<std::vector<Neighbor>> VersionedItemIndex::SearchPublished(std::span<const ItemQuery> queries,
                                                                       ParallelRunner& runner,
                                                                       const std::stop_token& stop) const {
  return SearchItems(table_, codes_, kPublishedView, queries, runner, stop).hits;
}

}  // namespace snapknn::index
