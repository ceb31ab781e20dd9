// Ranks the new hot items of one round for many users. No bound prunes near-identical items, so each topic is
// a flat array of codes, and a user scans all codes of the topics that reach into its bound. Items
// that form many small topics go to a general index instead.
#pragma once

#include <atomic>
#include <deque>

#include "index/ball_matcher.h"
#include "index/burst_scan.h"
#include "index/versioned_item_index.h"

namespace snapknn::index {

class BurstIndex {
 public:
  // From this many items on, a VersionedItemIndex is as fast for one topic, and much faster for unrelated
  // items.
  static constexpr size_t kMaxUsefulSize = 262'144;

  // `items` must not be empty, and its vectors and labels must outlive the index.
  BurstIndex(Space space, ItemSpan items,
             const kernel::FilterKernel& kernel = kernel::GetDefaultFilterKernel());

  // Runs on the calling thread, and calls may run concurrently. No query may have an `after` key. After a
  // stop, the hits are incomplete.
  SearchResult SearchItems(std::span<const ItemQuery> queries, const std::stop_token& stop = {}) const;

 private:
  // Returns the index of the topic whose center has the best score.
  size_t FindNearestTopic(const float* user) const;
  void IndexClusteredItems(std::span<const uint32_t> vector_indices);
  // Merges the clustered items into the hits of the queries at `query_indices`.
  void SearchClusteredItems(std::span<const uint32_t> query_indices, BurstSearch& search) const;
  // Answers a query for which all items have the same score.
  std::vector<Neighbor> ListLowestIds(const ItemQuery& query) const;

  Space space_;
  const kernel::FilterKernel& kernel_;
  DistinctItems items_;
  std::vector<BurstTopic> topics_;
  // Each is the last result of SearchBurstTopic for the users that are nearest to a topic.
  mutable std::deque<std::atomic<double>> guesses_;
  VersionedItemIndex clustered_items_;  // These are in none of topics_.
  // Only Metric::kInnerProduct needs these IDs and labels, for zero users.
  std::vector<std::pair<uint64_t, TagView>> sorted_items_;
};

}  // namespace snapknn::index
