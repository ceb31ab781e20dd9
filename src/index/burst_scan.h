// Scans all codes of one topic for many users.
#pragma once

#include "index/burst_topic.h"
#include "index/item_search.h"

namespace snapknn::index {

// What all scans of one search share. `result` has the ascending hits that each of the `queries` has so far.
struct BurstSearch {
  // Returns the largest key that can still enter the hits of the query at `index`.
  Neighbor GetHitBound(size_t index) const {
    return result.hits[index].size() < queries[index].limit ? queries[index].bound
                                                            : result.hits[index].back();
  }
  // Merges the ascending `new_hits` into the hits of the query at `index`, up to its limit.
  void AddHits(size_t index, std::span<const Neighbor> new_hits);

  const kernel::FilterKernel& kernel;
  const DistinctItems& items;
  std::span<const ItemQuery> queries;
  std::stop_token stop;
  SearchResult result;
};

// Merges the items of `topic` into the hits of the queries at `query_indices`.
// `guess` is infinity or the result of an earlier call for the topic, and affects only the time.
double SearchBurstTopic(const BurstTopic& topic, std::span<const uint32_t> query_indices, double guess,
                        BurstSearch& search);

}  // namespace snapknn::index
