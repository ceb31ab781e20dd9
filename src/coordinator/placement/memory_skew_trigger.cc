#include "coordinator/placement/memory_skew_trigger.h"

#include <algorithm>
#include <cmath>

namespace snapknn::coordinator {
namespace {

// After a plan change, the nodes drop their stale rows, and then report the lower usage.
constexpr Duration kPlanChangeDelay = 2 * kRequiredMemoryWindow + 2s;

}  // namespace

void MemorySkewTrigger::RecordSample(uint64_t item_count, uint64_t ball_count, bool is_for_skew) {
  sampled_counts_ = {static_cast<double>(item_count), static_cast<double>(ball_count)};
  if (is_for_skew) ++attempt_count_;
}

bool MemorySkewTrigger::IsPlanDue(Duration now, const MemorySkew& skew, uint64_t item_count,
                                  uint64_t ball_count, uint64_t new_item_count) {
  if (now - plan_change_time_ < kPlanChangeDelay) return false;
  if (!skew.is_uneven) attempt_count_ = 0;
  if (!skew.is_uneven || !skew.is_nearly_full) return false;
  if (!sampled_counts_) return true;
  const double changed_row_count =
      std::max<double>(new_item_count, std::abs(item_count - sampled_counts_->item_count)) +
      std::max(0.0, ball_count - sampled_counts_->ball_count);
  // Half a turnover always suffices, as it does for uneven work.
  const double max_row_count = std::max(skew.min_row_count, (item_count + ball_count) / 2.0);
  return changed_row_count >= std::min(std::ldexp(skew.min_row_count, attempt_count_), max_row_count);
}

}  // namespace snapknn::coordinator
