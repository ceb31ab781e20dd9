// Turns the candidates of a burst search into exact hits.
#pragma once

#include "index/ball_matcher.h"

namespace snapknn::index {

// One thread reuses a ranker's buffers for many queries.
class BurstRanker {
 public:
  BurstRanker(Space space, const DistinctItems& items) : space_(space), items_(items) {}

  bool PassesFilter(const ItemQuery& query, uint32_t vector_index) const {
    return query.filter.IsEmpty() || query.filter.AcceptsLabels(items_.GetLabels(vector_index));
  }
  // Scores the distinct vectors at `vector_indices`, which must pass the filter, and merges their items into
  // the ascending `hits`, up to the query's limit. Items that `hits` already has are not repeated.
  void AddHits(const ItemQuery& query, std::span<const uint32_t> vector_indices, std::vector<Neighbor>& hits);

 private:
  // Fills order_ with the indices of distances_, in ascending order of the distance.
  void SortDistances();

  Space space_;
  const DistinctItems& items_;
  std::vector<const float*> vectors_;
  std::vector<std::span<const uint64_t>> ids_;
  std::vector<double> distances_;
  std::vector<uint32_t> order_;
  std::vector<Neighbor> new_hits_;
  std::vector<Neighbor> merged_hits_;
};

// Returns the largest key that can still enter the ascending `hits`.
inline Neighbor GetHitBound(const ItemQuery& query, std::span<const Neighbor> hits) {
  return hits.size() < query.limit ? query.bound : hits.back();
}

}  // namespace snapknn::index
