#include "index/burst_index.h"

#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::index {

BurstIndex::BurstIndex(Space space, ItemSpan items, const kernel::FilterKernel& kernel)
    : space_(space),
      kernel_(kernel),
      items_(items),
      clustered_items_(space, row_store::GetUnlimitedRowCache(), kernel) {
  const BurstDivision division = DivideBurst(space, items_.GetVectors());
  for (const std::vector<uint32_t>& indices : division.topics) {
    topics_.emplace_back(space, kernel.row_limits, items_, indices);
    guesses_.emplace_back(kUnbounded.distance);
  }
  if (!division.clustered_indices.empty()) IndexClusteredItems(division.clustered_indices);
  if (space.metric != Metric::kInnerProduct) return;
  for (size_t row = 0; row < items.ids.size(); ++row)
    sorted_items_.emplace_back(items.ids[row], GetRowTag(items.labels, row));
  std::ranges::sort(sorted_items_, {}, &std::pair<uint64_t, TagView>::first);
}

void BurstIndex::IndexClusteredItems(std::span<const uint32_t> vector_indices) {
  std::vector<NewEntry> entries;
  for (const uint32_t index : vector_indices) {
    for (const uint64_t id : items_.GetIds(index))
      entries.push_back(
          CreateItemEntry(id, items_.GetVectors()[index], ItemVersion::kStaged, items_.GetLabels(index)));
  }
  ParallelRunner serial_runner;
  clustered_items_.AppendItems(entries, serial_runner);
  clustered_items_.IndexItems(serial_runner);
}

void BurstIndex::SearchClusteredItems(std::span<const uint32_t> query_indices, BurstSearch& search) const {
  std::vector<ItemQuery> queries;
  for (const uint32_t index : query_indices) {
    ItemQuery& query = queries.emplace_back(search.queries[index]);
    query.bound = search.GetHitBound(index);
  }
  ParallelRunner serial_runner;
  const SearchResult result = clustered_items_.SearchCurrent(queries, serial_runner, search.stop);
  search.result.scanned_pair_count += result.scanned_pair_count;
  search.result.read_vector_count += result.read_vector_count;
  for (size_t query = 0; query < queries.size(); ++query)
    search.AddHits(query_indices[query], result.hits[query]);
}

size_t BurstIndex::FindNearestTopic(const float* user) const {
  if (topics_.size() <= 1) return 0;
  std::vector<double> offset(space_.dimension);
  std::pair<double, size_t> nearest(kUnbounded.distance, 0);
  for (size_t index = 0; index < topics_.size(); ++index) {
    const TopicQuery mapping = topics_[index].MapUser(user, offset);
    nearest = std::min(nearest, {-mapping.key_offset / mapping.key_factor, index});
  }
  return nearest.second;
}

std::vector<Neighbor> BurstIndex::ListLowestIds(const ItemQuery& query) const {
  const double distance = ComputeDistance(space_, query.vector, items_.GetVectors().front());
  std::vector<Neighbor> hits;
  for (const auto& [id, labels] : sorted_items_) {
    if (hits.size() == query.limit || Neighbor{distance, id} > query.bound) break;
    if (!query.ExcludesItem(id) && query.filter.AcceptsLabels(labels)) hits.push_back({distance, id});
  }
  return hits;
}

SearchResult BurstIndex::SearchItems(std::span<const ItemQuery> queries, const std::stop_token& stop) const {
  BurstSearch search{kernel_, items_, queries, stop, {std::vector<std::vector<Neighbor>>(queries.size())}};
  std::vector<std::vector<uint32_t>> queries_by_topic(std::max<size_t>(topics_.size(), 1));
  for (uint32_t index = 0; index < queries.size(); ++index) {
    CountIterationAndYield();
    const ItemQuery& query = queries[index];
    SNAPKNN_CHECK(!query.after.has_value());
    if (space_.metric == Metric::kInnerProduct &&
        std::all_of(query.vector, query.vector + space_.dimension, [](float value) { return value == 0; })) {
      search.result.hits[index] = ListLowestIds(query);
    } else {
      queries_by_topic[FindNearestTopic(query.vector)].push_back(index);
    }
  }
  // The hits of a user's nearest topic usually exclude the other topics.
  for (size_t topic = 0; topic < topics_.size(); ++topic)
    guesses_[topic] = SearchBurstTopic(topics_[topic], queries_by_topic[topic], guesses_[topic], search);
  for (size_t topic = 0; topic < topics_.size(); ++topic) {
    std::vector<uint32_t> indices;
    for (size_t other = 0; other < topics_.size(); ++other) {
      if (other != topic) std::ranges::copy(queries_by_topic[other], std::back_inserter(indices));
    }
    SearchBurstTopic(topics_[topic], indices, kUnbounded.distance, search);
  }
  if (clustered_items_.GetSize() > 0) {
    for (const std::vector<uint32_t>& indices : queries_by_topic) SearchClusteredItems(indices, search);
  }
  return std::move(search.result);
}

}  // namespace snapknn::index
