// Remembers the regions of a shard's items and balls.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "row_store/paged_vector.h"

namespace snapknn::engine {

// A lost node held about one region of a shard. With these hints, a rebuild reads and locates only the rows
// that may belong to that region. Each row has a mask, in which bit i stands for the regions that equal i
// modulo 32. While the shard moves to a new plan, it has masks under both plans.
class RegionHints {
 public:
  static constexpr uint32_t kMaskBitCount = 32;
  static uint32_t GetMask(uint32_t region) { return uint32_t{1} << region % kMaskBitCount; }

  // Removes from `rows` those that are known to be outside the regions of `mask`.
  void FilterRows(uint64_t plan_id, uint32_t mask, std::vector<uint32_t>& rows) const {
    size_t count = 0;
    for (size_t index = 0; const uint32_t row_mask : GetMasks(plan_id, rows)) {
      rows[count] = rows[index++];
      count += (row_mask & mask) != 0 ? 1 : 0;
    }
    rows.resize(count);
  }

  // Returns the mask of each of `rows`. A row without a hint may be in any region.
  std::vector<uint32_t> GetMasks(uint64_t plan_id, std::span<const uint32_t> rows) const {
    std::vector<uint32_t> masks(rows.size(), UINT32_MAX);
    const auto found = masks_by_plan_.find(plan_id);
    for (size_t index = 0; found != masks_by_plan_.end() && index < rows.size(); ++index) {
      if (rows[index] < found->second.GetSize()) masks[index] = found->second[rows[index]];
    }
    return masks;
  }

  // The rows beyond the end of `masks` lose their hints.
  void SetMasks(uint64_t plan_id, std::span<const uint32_t> rows, std::span<const uint32_t> masks) {
    row_store::PagedVector<uint32_t>& plan_masks = masks_by_plan_[plan_id];
    for (size_t index = 0; index < rows.size(); ++index) {
      plan_masks.GrowToSize(size_t{rows[index]} + 1, UINT32_MAX);
      plan_masks[rows[index]] = index < masks.size() ? masks[index] : UINT32_MAX;
    }
  }

  // Sets the masks of rows whose contents have changed. `plan_id` is the plan that serves the shard, so the
  // hints of earlier plans are obsolete.
  void ReplaceRows(uint64_t plan_id, std::span<const uint32_t> rows, std::span<const uint32_t> masks) {
    masks_by_plan_.erase(masks_by_plan_.begin(), masks_by_plan_.lower_bound(plan_id));
    masks_by_plan_.try_emplace(plan_id);
    for (const auto& [id, plan_masks] : masks_by_plan_)
      SetMasks(id, rows, masks.first(id == plan_id ? masks.size() : 0));
  }

 private:
  std::map<uint64_t, row_store::PagedVector<uint32_t>> masks_by_plan_;
};

}  // namespace snapknn::engine
