#include "tools/benchmarking/live_items.h"

#include "base/error.h"

namespace snapknn::benchmarking {

void LiveItems::ApplyChange(const Change& change) {
  for (const ItemInsert& insert : change.inserts) SetItem(insert.item_id, true);
  for (const uint64_t item_id : change.expired_item_ids) SetItem(item_id, false);
  for (const uint64_t item_id : change.timed_out_item_ids) SetItem(item_id, false);
}

void LiveItems::SetItem(uint64_t item_id, bool is_live) {
  SNAPKNN_CHECK(ContainsItem(item_id) != is_live);
  is_live ? ids_.add(item_id) : ids_.subtract(item_id);
}

std::vector<IdRange> LiveItems::ListRanges() const {
  std::vector<IdRange> ranges;
  for (const Interval& interval : ids_) ranges.emplace_back(interval.lower(), interval.upper());
  return ranges;
}

}  // namespace snapknn::benchmarking
