#include "tools/benchmarking/live_items.h"

#include <algorithm>

#include "base/error.h"

namespace snapknn::benchmarking {
namespace {

constexpr size_t kBlockRows = 8192;

}  // namespace

void LiveItems::ApplyChange(const Change& change) {
  for (const ItemInsert& insert : change.inserts) SetItem(insert.item_id, true);
  for (const uint64_t item_id : change.expired_item_ids) SetItem(item_id, false);
  for (const uint64_t item_id : change.timed_out_item_ids) SetItem(item_id, false);
}

void LiveItems::SetItem(uint64_t item_id, bool is_live) {
  SNAPKNN_CHECK(ContainsItem(item_id) != is_live);
  item_count_ += is_live ? 1 : -1;
  if (!IsViralItem(item_id)) {
    if (item_id >= is_row_live_.size()) is_row_live_.resize(item_id + 1);
    is_row_live_[item_id] = is_live;
  } else if (is_live) {
    viral_ids_.insert(item_id);
  } else {
    viral_ids_.erase(item_id);
  }
}

bool LiveItems::ContainsItem(uint64_t item_id) const {
  return item_id < is_row_live_.size() ? is_row_live_[item_id] : viral_ids_.contains(item_id);
}

size_t LiveItems::GetBlockCount() const { return 1 + (is_row_live_.size() + kBlockRows - 1) / kBlockRows; }

std::vector<uint64_t> LiveItems::GetBlock(size_t block_index) const {
  if (block_index == 0) return {viral_ids_.begin(), viral_ids_.end()};
  std::vector<uint64_t> item_ids;
  const size_t end_row = std::min(is_row_live_.size(), block_index * kBlockRows);
  for (size_t row = (block_index - 1) * kBlockRows; row < end_row; ++row) {
    if (is_row_live_[row]) item_ids.push_back(row);
  }
  return item_ids;
}

}  // namespace snapknn::benchmarking
