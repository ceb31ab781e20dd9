// Runs the steps of partition transfers, and measures their speed.
#pragma once

#include "coordinator/placement/partition_transfer.h"
#include "coordinator/state/step_caller.h"

namespace snapknn::coordinator {

class PageRunner {
 public:
  PageRunner(const Term& term, StepCaller& steps) : term_(term), steps_(steps) {}

  // Runs PartitionTransfer::CreateStep(sends_page).
  Task<> RunStep(PartitionTransfer& transfer, bool sends_page);
  // Sends a page and installs it at once, since a round may follow, which would outdate it.
  Task<> RunPage(PartitionTransfer& transfer);

  // Returns the recent steps' duration per row of their busiest node, or 0 if they had too few rows to tell.
  double GetSecondsPerRow() const;

 private:
  const Term& term_;
  StepCaller& steps_;
  // These two sums decay with each page.
  double seconds_ = 0;
  double row_count_ = 0;
};

}  // namespace snapknn::coordinator
