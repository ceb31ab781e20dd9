#include "index/categorized_item_index.h"

#include <algorithm>
#include <numeric>

#include "base/scheduling.h"

namespace snapknn::index {

CategorizedItemIndex::CategorizedItemIndex(Space space, row_store::RowCache& cache, const IndexTuning& tuning,
                                           EntryObserver observer)
    : space_(space), cache_(cache), tuning_(tuning), observer_(std::move(observer)), categories_(tuning) {
  AddIndexes(1);
}

void CategorizedItemIndex::AddIndexes(size_t count) {
  while (indexes_.size() < count) {
    indexes_.emplace_back(space_, cache_, kernel::GetDefaultFilterKernel(), tuning_).SetObserver(observer_);
    indexes_.back().GetJoinHistory().RecordQueries(indexes_.front().GetJoinHistory().GetQuerySample());
  }
}

size_t CategorizedItemIndex::GetSize() const {
  size_t size = 0;
  for (const VersionedItemIndex& index : indexes_) size += index.GetSize();
  return size;
}

bool CategorizedItemIndex::ContainsVersion(uint64_t id, ItemVersion version) const {
  return std::ranges::any_of(
      indexes_, [&](const VersionedItemIndex& index) { return index.ContainsVersion(id, version); });
}

void CategorizedItemIndex::VisitEntries(RowTable::EntryVisitor visit) const {
  for (const VersionedItemIndex& index : indexes_) index.VisitEntries(visit);
}

void CategorizedItemIndex::RecordQueries(std::span<const float> vectors) const {
  for (const VersionedItemIndex& index : indexes_) index.GetJoinHistory().RecordQueries(vectors);
}

bool CategorizedItemIndex::IsSelective(TagView filter) const {
  constexpr size_t kItemsPerPassingItem = 4096;
  if (filter.GetClauseCount() == 0) return false;
  const size_t max_count = GetSize() / kItemsPerPassingItem;
  size_t count = 0;
  const auto count_items = [&](uint32_t category) {
    if (count < max_count) count += indexes_[category].GetLabelPostings().CountRows(filter, max_count);
  };
  if (const std::optional<CategoryMap::Clause> clause = categories_.FindClause(filter)) {
    for (const CategoryMap::Category& category : clause->categories) count_items(category.number);
    count_items(0);
  } else {
    for (uint32_t category = 0; category < indexes_.size(); ++category) count_items(category);
  }
  return count < max_count;
}

size_t CategorizedItemIndex::GetLabelBytes() const {
  size_t byte_count = 0;
  for (const VersionedItemIndex& index : indexes_) byte_count += index.GetLabelPostings().GetBytes();
  return byte_count;
}

void CategorizedItemIndex::AppendItems(std::span<const NewEntry> items, ParallelRunner& runner) {
  if (!categories_.IsEnabled()) return indexes_.front().AppendItems(items, runner);
  for (const NewEntry& item : items) {
    CountIterationAndYield();
    categories_.CountItem(item.tag);
  }
  AddIndexes(categories_.GetSize());
  std::vector<std::vector<NewEntry>> parts(indexes_.size());
  for (const NewEntry& item : items) {
    CountIterationAndYield();
    parts[categories_.FindItemCategory(item.tag)].push_back(item);
  }
  runner.RunTasks(parts.size(), [&](size_t category) {
    if (!parts[category].empty()) indexes_[category].AppendItems(parts[category], runner);
  });
}

void CategorizedItemIndex::IndexItems(ParallelRunner& runner) {
  runner.RunTasks(indexes_.size(), [&](size_t category) { indexes_[category].IndexItems(runner); });
}

void CategorizedItemIndex::IndexPage(size_t upcoming_count, ParallelRunner& runner) {
  const double size = GetSize();
  runner.RunTasks(indexes_.size(), [&](size_t category) {
    const double fraction = size == 0 ? 1 : indexes_[category].GetSize() / size;
    indexes_[category].IndexPage(upcoming_count * fraction, runner);
  });
}

void CategorizedItemIndex::RemoveItems(std::span<const uint64_t> ids) {
  if (indexes_.size() == 1) return indexes_.front().RemoveItems(ids);
  std::vector<uint64_t> remaining_ids(ids.begin(), ids.end());
  for (const uint32_t category : ListIndexesBySize()) indexes_[category].TakeItems(remaining_ids);
}

ErasePass CategorizedItemIndex::RemoveItemsIf(absl::FunctionRef<bool(uint64_t)> predicate,
                                              ParallelRunner& runner, ErasePass pass, size_t max_count) {
  return ContinueErasePass(pass, indexes_.size(), max_count, [&](ErasePass part, size_t count) {
    return indexes_[part.index].RemoveItemsIf(predicate, runner, part, count);
  });
}

void CategorizedItemIndex::ExtractItems(size_t max_row_count,
                                        absl::FunctionRef<void(std::span<const NewEntry>)> visit,
                                        ParallelRunner& runner) {
  const auto index = std::ranges::find_if(indexes_, &VersionedItemIndex::HasRows);
  if (index != indexes_.end()) index->ExtractItems(max_row_count, visit, runner);
}

void CategorizedItemIndex::CommitRound() {
  for (VersionedItemIndex& index : indexes_) index.CommitRound();
}

void CategorizedItemIndex::AbortRound() {
  for (VersionedItemIndex& index : indexes_) index.AbortRound();
}

void CategorizedItemIndex::PublishItems(ParallelRunner& runner) {
  runner.RunTasks(indexes_.size(), [&](size_t category) { indexes_[category].PublishItems(runner); });
}

std::vector<uint32_t> CategorizedItemIndex::ListIndexesBySize() const {
  std::vector<uint32_t> categories(indexes_.size());
  std::iota(categories.begin(), categories.end(), 0);
  std::ranges::stable_sort(categories, std::greater(),
                           [&](uint32_t category) { return indexes_[category].GetSize(); });
  return categories;
}

// The largest index gives the smallest bound for the others.
SearchResult CategorizedItemIndex::SearchIndexes(std::span<const ItemQuery> queries,
                                                 IndexSearch search) const {
  if (indexes_.size() == 1) return search(indexes_.front(), queries);
  std::vector<std::vector<uint32_t>> queries_by_category(indexes_.size());
  std::vector<uint32_t> unrestricted_queries;
  for (uint32_t query = 0; query < queries.size(); ++query) {
    CountIterationAndYield();
    const std::optional<CategoryMap::Clause> clause = categories_.FindClause(queries[query].filter);
    (clause ? queries_by_category.front() : unrestricted_queries).push_back(query);
    if (!clause) continue;
    for (const CategoryMap::Category& category : clause->categories)
      queries_by_category[category.number].push_back(query);
  }
  SearchResult result{std::vector<std::vector<Neighbor>>(queries.size())};
  std::vector<ItemQuery> bounded_queries;
  for (const uint32_t category : ListIndexesBySize()) {
    std::vector<uint32_t> indices = std::move(queries_by_category[category]);
    indices.insert(indices.end(), unrestricted_queries.begin(), unrestricted_queries.end());
    if (indices.empty()) continue;
    bounded_queries.clear();
    for (const uint32_t index : indices) {
      ItemQuery& query = bounded_queries.emplace_back(queries[index]);
      if (result.hits[index].size() == query.limit) query.bound = result.hits[index].back();
    }
    SearchResult part = search(indexes_[category], bounded_queries);
    result.scanned_pair_count += part.scanned_pair_count;
    result.read_vector_count += part.read_vector_count;
    for (size_t rank = 0; rank < indices.size(); ++rank) {
      CountIterationAndYield();
      std::vector<Neighbor>& hits = result.hits[indices[rank]];
      if (hits.empty()) hits.swap(part.hits[rank]);
      const auto first_new = hits.insert(hits.end(), part.hits[rank].begin(), part.hits[rank].end());
      std::inplace_merge(hits.begin(), first_new, hits.end());
      hits.resize(std::min<size_t>(hits.size(), bounded_queries[rank].limit));
    }
  }
  return result;
}

SearchResult CategorizedItemIndex::SearchCurrent(std::span<const ItemQuery> queries, ParallelRunner& runner,
                                                 const std::stop_token& stop) const {
  return SearchIndexes(queries, [&](const VersionedItemIndex& index, std::span<const ItemQuery> part) {
    return index.SearchCurrent(part, runner, stop);
  });
}

std::vector<std::vector<Neighbor>> CategorizedItemIndex::SearchPublished(std::span<const ItemQuery> queries,
                                                                         ParallelRunner& runner,
                                                                         const std::stop_token& stop) const {
  const auto search = [&](const VersionedItemIndex& index, std::span<const ItemQuery> part) {
    return SearchResult{index.SearchPublished(part, runner, stop)};
  };
  return SearchIndexes(queries, search).hits;
}

}  // namespace snapknn::index
