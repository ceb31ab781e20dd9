// Divides the exclusions of a step's queries into passes of bounded size. Every node may send a user's whole
// set, so a group member cannot hold all of them on the heap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <tuple>

#include "engine/rows/exchange.h"

namespace snapknn::engine {

// The plan, the region and the user's ID. A user's exclusions arrive once for each region that it searches.
using QueryKey = std::tuple<uint64_t, uint32_t, uint64_t>;

inline QueryKey CreateQueryKey(BatchTarget target, uint64_t user_id) {
  return {target.plan, target.region, user_id};
}

class PagedExclusions {
 public:
  using IdsByQuery = absl::flat_hash_map<QueryKey, std::vector<uint64_t>>;

  // The IDs of a pass take at most `max_pass_bytes`, unless they belong to one query.
  PagedExclusions(std::vector<BatchPage<QueryExclusions>> pages, size_t max_pass_bytes);

  // The result is at least 1.
  size_t GetPassCount() const { return page_indices_by_pass_.size(); }
  // A query without exclusions belongs to pass 0.
  size_t GetPass(const QueryKey& key) const;
  IdsByQuery ReadSortedIds(size_t pass) const;

 private:
  struct Query {
    size_t id_count = 0;
    size_t pass = 0;
  };

  std::vector<BatchPage<QueryExclusions>> pages_;
  absl::flat_hash_map<QueryKey, Query> queries_;
  std::vector<std::set<size_t>> page_indices_by_pass_;
};

}  // namespace snapknn::engine
