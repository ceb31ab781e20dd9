#include "engine/steps/paged_exclusions.h"

namespace snapknn::engine {
namespace {

// Visits each run of adjacent item IDs of one query. A query may have runs in several pages.
void VisitRuns(const BatchPage<QueryExclusions>& page,
               absl::FunctionRef<void(const QueryKey&, std::span<const uint64_t>)> visit) {
  for (const RowBatch<uint64_t>& batch : page.ReadBatches()) {
    for (size_t first = 0, end = 0; first < batch.GetSize(); first = end) {
      while (end < batch.GetSize() && batch.ids[end] == batch.ids[first]) ++end;
      visit(CreateQueryKey(batch.target, batch.ids[first]), batch.attributes.subspan(first, end - first));
    }
  }
}

}  // namespace

PagedExclusions::PagedExclusions(std::vector<BatchPage<QueryExclusions>> pages, size_t max_pass_bytes)
    : pages_(std::move(pages)) {
  std::vector<QueryKey> keys;  // The order of arrival keeps the queries of a pass in few pages.
  std::vector<std::pair<QueryKey, size_t>> run_pages;
  for (size_t page_index = 0; page_index < pages_.size(); ++page_index) {
    VisitRuns(pages_[page_index], [&](const QueryKey& key, std::span<const uint64_t> item_ids) {
      const auto [entry, is_new] = queries_.try_emplace(key);
      if (is_new) keys.push_back(key);
      entry->second.id_count += item_ids.size();
      run_pages.emplace_back(key, page_index);
    });
  }
  size_t last_pass = 0;
  for (size_t pass_bytes = 0; const QueryKey& key : keys) {
    Query& query = queries_.at(key);
    const size_t query_bytes = query.id_count * sizeof(uint64_t);
    if (pass_bytes > 0 && pass_bytes + query_bytes > max_pass_bytes) {
      ++last_pass;
      pass_bytes = 0;
    }
    pass_bytes += query_bytes;
    query.pass = last_pass;
  }
  page_indices_by_pass_.resize(last_pass + 1);
  for (const auto& [key, page_index] : run_pages) page_indices_by_pass_[GetPass(key)].insert(page_index);
}

size_t PagedExclusions::GetPass(const QueryKey& key) const {
  const auto found = queries_.find(key);
  return found == queries_.end() ? 0 : found->second.pass;
}

PagedExclusions::IdsByQuery PagedExclusions::ReadSortedIds(size_t pass) const {
  IdsByQuery ids_by_query;
  for (const size_t page_index : page_indices_by_pass_[pass]) {
    VisitRuns(pages_[page_index], [&](const QueryKey& key, std::span<const uint64_t> item_ids) {
      const Query& query = queries_.at(key);
      if (query.pass != pass) return;
      std::vector<uint64_t>& ids = ids_by_query[key];
      ids.reserve(query.id_count);
      ids.insert(ids.end(), item_ids.begin(), item_ids.end());
    });
  }
  for (auto& [key, ids] : ids_by_query) SortAndDeduplicate(ids);
  return ids_by_query;
}

}  // namespace snapknn::engine
