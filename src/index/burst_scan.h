// Scans all codes of one topic for many users, with the filters of the kernel.
#pragma once

#include "index/burst_ranker.h"
#include "index/burst_topic.h"
#include "index/item_search.h"

namespace snapknn::index {

// What all scans of one search share. `result` has the hits that each of the `queries` has so far.
struct BurstSearch {
  const kernel::FilterKernel& kernel;
  std::span<const ItemQuery> queries;
  std::stop_token stop;
  BurstRanker ranker;
  SearchResult result;
};

// Merges the items of `topic` into the hits of the queries at `query_indices`.
void SearchBurstTopic(const BurstTopic& topic, std::span<const uint32_t> query_indices, BurstSearch& search);

}  // namespace snapknn::index
