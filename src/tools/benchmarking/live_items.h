// The set of items that a snapshot must contain.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <vector>

#include "tools/benchmarking/change.h"

namespace snapknn::benchmarking {

// The first ID of a range, and the ID after its last one.
using IdRange = std::pair<uint64_t, uint64_t>;

// The IDs of a sliding window form few ranges, so the set is small at any item count.
class LiveItems {
 public:
  explicit LiveItems(uint64_t item_count) : ids_(Interval(0, item_count)) {}

  void ApplyChange(const Change& change);

  bool ContainsItem(uint64_t item_id) const { return boost::icl::contains(ids_, item_id); }
  uint64_t GetItemCount() const { return boost::icl::length(ids_); }
  std::vector<IdRange> ListRanges() const;

 private:
  using Interval = boost::icl::right_open_interval<uint64_t>;

  void SetItem(uint64_t item_id, bool is_live);

  boost::icl::interval_set<uint64_t, std::less, Interval> ids_;
};

}  // namespace snapknn::benchmarking
