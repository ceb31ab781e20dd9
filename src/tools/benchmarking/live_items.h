// The set of items that a snapshot must contain.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "tools/benchmarking/change.h"

namespace snapknn::benchmarking {

// Takes one bit per ordinary item, so a copy per snapshot is cheap.
class LiveItems {
 public:
  explicit LiveItems(uint64_t item_count) : is_row_live_(item_count, true), item_count_(item_count) {}

  void ApplyChange(const Change& change);

  bool ContainsItem(uint64_t item_id) const;
  uint64_t GetItemCount() const { return item_count_; }

  // The blocks partition the items.
  size_t GetBlockCount() const;
  std::vector<uint64_t> GetBlock(size_t block_index) const;

 private:
  void SetItem(uint64_t item_id, bool is_live);

  std::vector<bool> is_row_live_;
  absl::flat_hash_set<uint64_t> viral_ids_;
  uint64_t item_count_;
};

}  // namespace snapknn::benchmarking
