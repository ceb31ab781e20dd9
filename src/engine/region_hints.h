// Remembers the regions of a shard's items and balls under one plan.
#pragma once

#include <cstdint>
#include <span>

#include "store/paged_vector.h"

namespace snapknn::engine {

// A lost node held about one region of a shard. With these hints, a rebuild reads and locates only the rows
// that may belong to that region. Each row has a mask, in which bit i stands for the regions that equal i
// modulo 32.
class RegionHints {
 public:
  static uint32_t GetMask(uint32_t region) { return uint32_t{1} << region % 32; }

  // A row without a hint for `plan_id` may be in any region.
  bool MayBeInRegions(uint64_t plan_id, uint32_t row, uint32_t mask) const {
    return plan_id != plan_id_ || row >= masks_.GetSize() || (masks_[row] & mask) != 0;
  }

  // The rows beyond the end of `masks` lose their hints.
  void SetMasks(uint64_t plan_id, std::span<const uint32_t> rows, std::span<const uint32_t> masks) {
    if (plan_id != plan_id_) masks_ = {};
    plan_id_ = plan_id;
    for (size_t index = 0; index < rows.size(); ++index) {
      masks_.GrowToSize(size_t{rows[index]} + 1, UINT32_MAX);
      masks_[rows[index]] = index < masks.size() ? masks[index] : UINT32_MAX;
    }
  }

 private:
  uint64_t plan_id_ = 0;
  store::PagedVector<uint32_t> masks_;
};

}  // namespace snapknn::engine
