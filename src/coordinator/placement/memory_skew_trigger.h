// Decides when uneven memory justifies a new plan. Every attempt needs changed rows, and twice as many after
// an attempt that left the memory uneven, so a skew that no plan corrects causes no loop.
#pragma once

#include <optional>

#include "base/runtime.h"

namespace snapknn::coordinator {

struct MemorySkew {
  bool is_uneven = false;       // The nodes of one group cost the cluster a part of its memory capacity.
  bool is_nearly_full = false;  // The memory capacity refuses writes, or soon will.
  double min_row_count = 0;     // Fewer changed rows cannot cost any capacity.
};

class MemorySkewTrigger {
 public:
  explicit MemorySkewTrigger(Duration now) : plan_change_time_(now) {}

  void RecordSample(uint64_t item_count, uint64_t ball_count, bool is_for_skew);
  void RecordPlanChange(Duration now) { plan_change_time_ = now; }
  // `new_item_count` counts the inserts and replacements since the last sample. No replan may be in progress.
  bool IsPlanDue(Duration now, const MemorySkew& skew, uint64_t item_count, uint64_t ball_count,
                 uint64_t new_item_count);

 private:
  struct RowCounts {
    double item_count;
    double ball_count;
  };

  Duration plan_change_time_;
  std::optional<RowCounts> sampled_counts_;  // These are unknown for the plan of an earlier coordinator.
  int attempt_count_ = 0;                    // The replans for skew since the memory was last even.
};

}  // namespace snapknn::coordinator
